package download

import (
	"errors"
	"testing"
)

func TestNewConnectionReportsItsSegmentSize(t *testing.T) {
	mirror, actual := newTestObject(1).startMirror(t, sendBody), 0
	err := newTestDownloader(t, Options{}).pool.get(t.Context(), mirror.URL, routeRequest{}, func(segmentBytes int) bool {
		actual = segmentBytes
		return false
	}, nil)
	if !errors.Is(err, errNotNeeded) || actual < 536 {
		t.Errorf("segmentBytes=%d err=%v, expected at least TCP's minimum of 536", actual, err)
	}
}
