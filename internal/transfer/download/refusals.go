package download

import (
	"net/http"
	"sync/atomic"
	"time"
)

// An outage is suspected once a refusalStreak has minOutageRefusalCount refusals and is minOutageTime old.
const (
	minOutageRefusalCount = 32
	minOutageTime         = 100 * time.Millisecond
)

// refusalStreak counts the refused dials and the 503 responses, which a starting server sends, since
// the last other response from any mirror.
type refusalStreak struct {
	count atomic.Int64
	// startedAt is the time of the first of them, in Unix nanoseconds.
	startedAt atomic.Int64
}

func (s *refusalStreak) recordRefusal() {
	if s.count.Add(1) == 1 {
		s.startedAt.Store(time.Now().UnixNano())
	}
}

func (s *refusalStreak) recordResponse(status int) {
	if status == http.StatusServiceUnavailable {
		s.recordRefusal()
	} else if s.count.Load() != 0 {
		s.count.Store(0)
	}
}

// SuspectsOutage reports whether many requests in a row, to any mirrors, were refused or got 503.
// Any other response, also to [Downloader.Get], ends the suspicion.
func (d *Downloader) SuspectsOutage() bool {
	streak := &d.pool.refusals
	return streak.count.Load() >= minOutageRefusalCount && time.Since(time.Unix(0, streak.startedAt.Load())).Abs() >= minOutageTime
}

// ListMeasuredURLs returns the URL of each mirror that has a latency sample, which includes all
// that have delivered a segment.
func (d *Downloader) ListMeasuredURLs() (urls []string) {
	d.health.mutex.RLock()
	defer d.health.mutex.RUnlock()
	for url, health := range d.health.mirrors {
		if health.latency.Load() > 0 {
			urls = append(urls, url)
		}
	}
	return urls
}
