package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestFalseRoutingDoesNotSetTheRegionPermanently(t *testing.T) {
	for _, origin := range []string{"", "false"} {
		f, mirrors := newFixture(), newMirrors("eu", 3)
		f.measure(testRoundTrip/2, mirrors[0])
		f.measure(testRoundTrip, mirrors[1:]...)
		f.UpdateMirror(Mirror{URL: mirrors[0].URL, Region: origin})
		f.AssumeDistances(origin, []protocol.Distance{{Region: "nonexistent", RoundTrip: 1}})
		f.measure(testRoundTrip, mirrors...)
		if actual := f.Region(); actual != "eu" {
			t.Errorf("origin=%q: region=%q after reads from a correct list, expected eu", origin, actual)
		}
	}
}

func TestJobWaitsForAProbeOfAServerThatWasDownBeforeItBegan(t *testing.T) {
	for name, test := range map[string]struct {
		knownServerCount int
		listedTime       time.Duration
	}{"late stage": {0, minDownWait}, "large table": {maxServerCount / 2, 0}} {
		f, holder, task := newFixture(), newMirrors("eu", 1), newPieceTask(1)
		for index := range test.knownServerCount {
			f.UpdateMirror(Mirror{URL: fmt.Sprint("http://", index)})
		}
		source := f.findServer(&holder[0])
		source.markDown(f.now.Add(-2*f.config.StallTimeout), errTest)
		source.probedAt, task.CanLocate = f.now.Add(-time.Millisecond), true
		job, step := f.startJob(task, newMirrors("us", 1))
		f.advance(test.listedTime)
		f.refuse(step.Start[0], Header{}, Absent)
		f.pollUntil(job, func(next Step) bool {
			step = next
			switch step.Locate {
			case Searched:
				job.AddMirrors(Searched, holder)
			case Listed:
			default:
				job.AddMirrors(Located, nil)
			}
			for _, probe := range step.Probes {
				probe.Finish(f.now, Result{})
			}
			return hasStart(step) || step.State == Exhausted
		})
		if !hasStart(step) {
			t.Errorf("%s: the job failed although the holder is back", name)
		}
	}
}

func TestFalseRegionsDoNotKeepATrueOneOutOfTheTable(t *testing.T) {
	f := newFixture()
	for index := range 2 * maxRegionCount {
		f.UpdateMirror(Mirror{URL: "http://liar", Region: fmt.Sprint("false-", index)})
	}
	f.measure(testRoundTrip, newMirrors("eu", 1)...)
	if actual := f.Region(); actual != "eu" || len(f.distances.regions) > maxRegionCount+1 {
		t.Errorf("region=%q regionCount=%d, expected eu and at most %d", actual, len(f.distances.regions), maxRegionCount+1)
	}
}

func TestHolderMapRemovesAFalseRegionAndLink(t *testing.T) {
	f, mirror := newFixture(), Mirror{URL: "http://honest"}
	f.measure(testRoundTrip, Mirror{URL: mirror.URL, Region: "false", LinkMbit: 1})
	f.ReplaceMirror(mirror)
	if region, linkRate := f.Region(), f.findServer(&mirror).linkRate; region != "" || linkRate != 0 {
		t.Errorf("region=%q linkRate=%.0f, expected none", region, linkRate)
	}
}
