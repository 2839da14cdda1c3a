package session

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestLookupsUseARegionThatIsMeasuredAfterTheHolderMap(t *testing.T) {
	near, far := download.Mirror{URL: "http://eu.invalid", Region: "eu"}, download.Mirror{URL: "http://oc.invalid", Region: "oc", Operator: 1}
	downloader := download.New(download.Options{})
	defer downloader.Close()
	list, err := newServerList(downloader, "", &trustfile.File{
		ServerURLs: []string{near.URL, far.URL}, ServerRegions: map[string]string{near.URL: "eu", far.URL: "oc"},
	})
	require.NoError(t, err)
	downloader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.AssumeRoundTrip("oc", 280*time.Millisecond) })
	list.setLearned([]download.Mirror{near, far}, map[string][]download.Mirror{"eu": {near}, "oc": {far}})
	downloader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.AssumeRoundTrip("eu", 20*time.Millisecond) })
	if actual := list.planLookup(AskPlan{AnswerCount: 3}); actual.Mirrors[0].URL != near.URL || actual.PreferredURL != near.URL {
		t.Errorf("planLookup: firstURL=%s preferredURL=%s, expected %s", actual.Mirrors[0].URL, actual.PreferredURL, near.URL)
	}
}
