package download

import (
	"io"
	"slices"
	"testing"
	"time"
)

func TestOutageIsSuspectedFromManyRefusalsUntilAResponse(t *testing.T) {
	t.Parallel()
	object, downloader := newTestObject(100), newTestDownloader(t, Options{})
	refuseDials := func(count int) {
		for range count {
			downloader.pool.recordDial(new(endpoint), io.EOF)
		}
		time.Sleep(minOutageTime)
	}
	expectSuspicion := func(state string, expected bool) {
		t.Helper()
		if actual := downloader.SuspectsOutage(); actual != expected {
			t.Errorf("SuspectsOutage %s = %v, expected %v", state, actual, expected)
		}
	}
	refuseDials(minOutageRefusalCount - 1)
	expectSuspicion("below minOutageRefusalCount", false)
	refuseDials(1)
	expectSuspicion("at minOutageRefusalCount", true)
	mirror := object.startMirror(t, sendBody)
	expectRead(t, downloader, object, Request{Mirrors: []Mirror{mirror.Mirror}})
	expectSuspicion("after a response", false)
	if actual := downloader.ListMeasuredURLs(); !slices.Equal(actual, []string{mirror.URL}) {
		t.Errorf("ListMeasuredURLs = %v, expected %s", actual, mirror.URL)
	}
}
