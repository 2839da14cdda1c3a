package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const outageServerCount, outageHolderCount = 60, 7

// outageMesh runs jobs in steps of testRoundTrip against servers whose outcome is a function of time.
type outageMesh struct {
	*fixture
	startedAt  time.Time
	mirrors    []Mirror
	getOutcome func(elapsed time.Duration, url string) Outcome
	reads      []*outageRead
	// pending holds the responses of the next step.
	pending []func()
	// lacksSearch, if set, names the reads whose search finds no further server.
	lacksSearch                             func(*outageRead) bool
	pollCount, locateCount, maxRunningCount int
}

type outageRead struct {
	job                        *Job
	wakeAt, startedAt, endedAt time.Time
	state                      State
	// hasBlockedOutput prevents every poll after the first verified bytes.
	hasBlockedOutput bool
}

func newOutageMesh(getOutcome func(time.Duration, string) Outcome) *outageMesh {
	f := newFixture()
	f.config.StallTimeout = 10 * time.Second
	return &outageMesh{fixture: f, startedAt: f.now, mirrors: newMirrors("a", outageServerCount), getOutcome: getOutcome}
}

func (m *outageMesh) startRead(firstHolderIndex int) *outageRead {
	read := &outageRead{startedAt: m.now}
	task := Task{Object: content.ID{1, byte(len(m.reads)), byte(len(m.reads) >> 8)}, ByteCount: 1000, Waits: true, CanLocate: true}
	task.Wake = func() { read.wakeAt = m.now }
	read.job = m.StartJob(m.now, task, m.mirrors[firstHolderIndex:firstHolderIndex+outageHolderCount])
	m.reads = append(m.reads, read)
	return read
}

func (m *outageMesh) getResult(url string) Result {
	if outcome := m.getOutcome(m.now.Sub(m.startedAt), url); outcome != Delivered {
		return Result{Outcome: outcome, Err: errTest}
	}
	return Result{}
}

// run starts readsPerStep reads in each step of duration.
func (m *outageMesh) run(duration time.Duration, readsPerStep int) {
	for end := m.now.Add(duration); m.now.Before(end); m.advance(testRoundTrip) {
		responses := m.pending
		m.pending = nil
		for _, respond := range responses {
			respond()
		}
		for range readsPerStep {
			m.startRead(len(m.reads) % (outageServerCount - outageHolderCount))
		}
		for _, read := range m.reads {
			if isBlocked := read.hasBlockedOutput && read.job.verifiedBytes > 0; !isBlocked && read.endedAt.IsZero() && !read.wakeAt.After(m.now) {
				m.pollRead(read)
			}
		}
		for _, known := range m.servers {
			m.maxRunningCount = max(m.maxRunningCount, known.runningCount)
		}
	}
}

func (m *outageMesh) pollRead(read *outageRead) {
	step := read.job.Poll(m.now)
	m.pollCount++
	read.wakeAt, read.state = step.WakeAt, step.State
	for _, probe := range step.Probes {
		m.pending = append(m.pending, func() { probe.Finish(m.now, m.getResult(probe.URL)) })
	}
	for _, attempt := range step.Start {
		m.pending = append(m.pending, func() {
			result := m.getResult(attempt.Mirror.URL)
			if result.Outcome == Delivered {
				attempt.RecordHeader(m.now, Header{})
				attempt.RecordBytes(m.now, 1000, 1000)
			}
			attempt.Finish(m.now, result)
		})
	}
	if step.Locate != Listed {
		m.locateCount++
		var located []Mirror
		if step.Locate == Searched && (m.lacksSearch == nil || !m.lacksSearch(read)) {
			located = m.mirrors
		}
		m.pending = append(m.pending, func() { read.job.AddMirrors(step.Locate, located) })
	}
	if step.State == Complete || step.State == Exhausted {
		read.endedAt = m.now
		read.job.Close(m.now)
	}
}

func requireReadsEnded(t *testing.T, reads []*outageRead, expected State, maxDuration time.Duration) {
	t.Helper()
	for index, read := range reads {
		if duration := read.endedAt.Sub(read.startedAt); read.state != expected || duration > maxDuration {
			t.Fatalf("read %d has state=%d after duration=%v, expected state=%d within %v", index, read.state, duration, expected, maxDuration)
		}
	}
}

func TestReadsOfAnUnreachableMeshFailWithOneSearch(t *testing.T) {
	for outcome, maxDuration := range map[Outcome]time.Duration{Failed: time.Second, NotReady: maxNotReadyWait + time.Second} {
		t.Run(fmt.Sprint("outcome=", outcome), func(t *testing.T) {
			m := newOutageMesh(func(time.Duration, string) Outcome { return outcome })
			m.run(time.Second, 1)
			m.run(2*maxNotReadyWait, 0)
			m.reads, m.pollCount, m.locateCount = nil, 0, 0
			m.run(4*time.Second, 10)
			m.run(maxDuration, 0)
			requireReadsEnded(t, m.reads, Exhausted, maxDuration)
			if m.pollCount > 3*len(m.reads) || m.locateCount > len(m.reads)/20 {
				t.Errorf("readCount=%d needed pollCount=%d and locateCount=%d, expected at most 3 and 0.05 for each", len(m.reads), m.pollCount, m.locateCount)
			}
		})
	}
}

func TestWaitingReadsResumeWithTheirHolders(t *testing.T) {
	const firstReturn, returnInterval = 4 * time.Second, 30 * time.Millisecond
	var m *outageMesh
	m = newOutageMesh(func(elapsed time.Duration, url string) Outcome {
		if index := slices.IndexFunc(m.mirrors, func(mirror Mirror) bool { return mirror.URL == url }); elapsed < firstReturn+time.Duration(index)*returnInterval {
			return NotReady
		}
		return Delivered
	})
	m.run(time.Second, 1)
	earlyCount := len(m.reads)
	m.pollCount, m.locateCount = 0, 0
	m.run(3*time.Second, 20)
	m.run(outageServerCount*returnInterval+time.Second, 0)
	requireReadsEnded(t, m.reads[earlyCount:], Complete, time.Hour)
	if m.pollCount > 5*len(m.reads) || m.locateCount > len(m.reads)/10 || m.maxRunningCount > 2*maxResumeLimit {
		t.Errorf("readCount=%d needed pollCount=%d, locateCount=%d and runningCount=%d at one server, expected at most 5 and 0.1 for each, and %d",
			len(m.reads), m.pollCount, m.locateCount, m.maxRunningCount, 2*maxResumeLimit)
	}
}

func TestBlockedOutputKeepsNoOtherReadParked(t *testing.T) {
	const outageDuration = 2 * time.Second
	m := newOutageMesh(func(elapsed time.Duration, _ string) Outcome {
		if elapsed < outageDuration {
			return NotReady
		}
		return Delivered
	})
	m.run(time.Second, 1)
	for range 2 * outageHolderCount * initialResumeLimit {
		m.startRead(0).hasBlockedOutput = true
	}
	reads := []*outageRead{m.startRead(0), m.startRead(0), m.startRead(0)}
	m.run(2*maxNotReadyWait, 0)
	requireReadsEnded(t, reads, Complete, outageDuration)
}

// Behind a proxy, a probe that gets 502 makes a stopped server seem to be back.
func TestSecondFailureKeepsNoReadParked(t *testing.T) {
	const outageDuration = 3 * time.Second
	m := newOutageMesh(func(elapsed time.Duration, url string) Outcome {
		if elapsed < outageDuration || url == "http://a0" {
			return NotReady
		}
		return Delivered
	})
	m.startRead(0)
	m.run(minOutageDuration/4, 0)
	for range 10 * initialResumeLimit {
		m.startRead(0)
	}
	m.run(minOutageDuration/4, 0)
	Probe{server: m.findServer(&m.mirrors[0]), scheduler: m.Scheduler}.Finish(m.now, Result{})
	m.run(2*maxNotReadyWait, 0)
	requireReadsEnded(t, m.reads, Complete, outageDuration+time.Second)
}

func failFirstTenServers(_ time.Duration, url string) Outcome {
	if len(url) == len("http://a0") {
		return Failed
	}
	return Delivered
}

// A repair that is beyond its search budget asks only a few servers.
func TestNarrowSearchEndsNoOtherRead(t *testing.T) {
	m := newOutageMesh(failFirstTenServers)
	for _, mirror := range m.mirrors {
		m.UpdateMirror(mirror)
	}
	m.startRead(0)
	searching := m.startRead(0)
	m.startRead(0)
	m.lacksSearch = func(read *outageRead) bool { return read != searching }
	m.run(2*time.Second, 0)
	requireReadsEnded(t, []*outageRead{searching}, Complete, 2*time.Second)
}

// The prober's search must not stand for that of another read while servers answer, as in a partition.
func TestReadsWithoutHoldersSearchWhileOtherServersAnswer(t *testing.T) {
	m := newOutageMesh(failFirstTenServers)
	for range 3 {
		for range 20 {
			m.startRead(0)
		}
		m.run(time.Second, 0)
	}
	requireReadsEnded(t, m.reads, Complete, minOutageDuration/2)
}

func TestReadsThatFindTheirHoldersDownStartNoSearch(t *testing.T) {
	m := newOutageMesh(func(time.Duration, string) Outcome { return NotReady })
	m.run(time.Second, 1)
	m.mirrors = newMirrors("b", 100+outageHolderCount)
	m.locateCount = 0
	for index := range 100 {
		m.suspects.recordFailure(m.now, m.findServer(&m.mirrors[index]))
	}
	for index := range 100 { // A read asks all suspects at once, and then has no candidate left.
		m.startRead(index)
	}
	m.run(3*testRoundTrip, 0)
	if m.locateCount > 4 {
		t.Errorf("locateCount=%d for 100 reads during an outage, expected only those of the prober", m.locateCount)
	}
}

func TestRecoveryEndsWhileServersKeepReturning(t *testing.T) {
	m := newOutageMesh(func(time.Duration, string) Outcome { return NotReady })
	m.run(2*minOutageDuration, 1)
	for range 2 * maxNotReadyWait / time.Second {
		m.recordReturn(m.now, m.findServer(&m.mirrors[0]))
		m.advance(time.Second)
	}
	if m.outage.recoveryUntil.IsZero() || m.now.Before(m.outage.recoveryUntil) {
		t.Errorf("recoveryUntil=%v at now=%v, expected a recovery that has ended", m.outage.recoveryUntil, m.now)
	}
}

func TestLookupThatDoesNotWaitLeavesDownServersToTheProber(t *testing.T) {
	m := newOutageMesh(nil)
	m.SetSeeds(m.mirrors[:2])
	for index := range m.mirrors {
		m.findServer(&m.mirrors[index]).markDown(m.now, errTest)
	}
	m.startJob(Task{Waits: true, CanLocate: true}, m.mirrors[:1])
	job, _ := m.startJob(Task{CanLocate: true}, m.mirrors[:1])
	if job.AddMirrors(Located, m.mirrors); len(job.candidates) != 2 {
		t.Errorf("candidateCount=%d, expected the 2 seeds", len(job.candidates))
	}
}
