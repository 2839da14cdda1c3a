package download

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// These limit the searches of one Downloader, which ask every server for an object. See journal/silent-servers.md.
const (
	// MaxSearchedServerCount bounds the servers of one search, and is the burst of searchRequestRate.
	MaxSearchedServerCount = 4096
	searchRequestRate      = 100
	// silentServersPerRequest silent servers count as one request, since the dial gate passes few.
	silentServersPerRequest = 8
	// maxSearchDelay is the longest wait for searchRequestRate. A search that needs more is refused.
	maxSearchDelay = 5 * time.Second
	// firstSearchBatchSize servers are asked before the others.
	firstSearchBatchSize = 16
	// failedSearchLifetime is how long a search that found nothing answers for its object.
	failedSearchLifetime = 10 * time.Second
	// locationLifetime is how long reads of an object start at the mirror that a Locator led to.
	locationLifetime     = 30 * time.Second
	maxSearchRecordCount = 4096
	maxRecentFindCount   = firstSearchBatchSize / 2
)

var (
	errSearchFailedRecently = fmt.Errorf("every server was asked within the last %v", failedSearchLifetime)
	errNoServerList         = errors.New("no list of the other servers is available")
	errSearchRateExceeded   = fmt.Errorf("the other servers were not all asked: searches exceed %d requests a second", searchRequestRate)
)

// Locator names the servers that a read asks after those of Request.Mirrors have failed or are
// late. Its methods must return when ctx ends, and the caller owns their results.
type Locator interface {
	// FindCandidates returns a short, current list of the servers that probably hold object.
	FindCandidates(ctx context.Context, object content.Object) []Mirror
	// ListServers returns every server that may hold object, the most probable first, or nil if it has no list.
	ListServers(ctx context.Context, object content.Object) []Mirror
}

// searchRecord is a running search or the result of an ended one.
type searchRecord struct {
	// done is nil unless the search is running.
	done chan struct{}
	// mirror is the zero value if the search found nothing.
	mirror Mirror
	// undecided holds the servers that were then busy or silent. Later reads still ask them.
	undecided []Mirror
	expiresAt time.Time
}

// searchTable makes the reads of one object share one search and its result.
type searchTable struct {
	limiter *rate.Limiter
	// locatedUntil is the expiry of the newest location, in Unix nanoseconds. It saves most reads the mutex.
	locatedUntil atomic.Int64

	mutex   sync.RWMutex
	records map[content.ID]searchRecord
	// recentFinds holds the URLs of the newest locations. Files that were saved together are on the same servers.
	recentFinds []string
}

func newSearchTable() *searchTable {
	return &searchTable{limiter: rate.NewLimiter(searchRequestRate, MaxSearchedServerCount), records: map[content.ID]searchRecord{}}
}

// findLocation returns the mirror that recently delivered id after the listed ones had not.
func (t *searchTable) findLocation(id content.ID, now time.Time) (Mirror, bool) {
	if now.UnixNano() >= t.locatedUntil.Load() {
		return Mirror{}, false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	record := t.records[id]
	return record.mirror, record.mirror.URL != "" && now.Before(record.expiresAt)
}

// replaceRecord ends a running search of id. The caller holds the mutex.
func (t *searchTable) replaceRecord(id content.ID, next searchRecord) {
	if done := t.records[id].done; done != nil {
		close(done)
	}
	if len(t.records) >= maxSearchRecordCount {
		maps.DeleteFunc(t.records, func(_ content.ID, record searchRecord) bool { return record.done == nil })
	}
	t.records[id] = next
}

func (t *searchTable) storeLocation(id content.ID, mirror Mirror) {
	expiresAt := time.Now().Add(locationLifetime)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replaceRecord(id, searchRecord{mirror: mirror, expiresAt: expiresAt})
	t.locatedUntil.Store(expiresAt.UnixNano())
	if !slices.Contains(t.recentFinds, mirror.URL) {
		t.recentFinds = append(t.recentFinds[max(0, len(t.recentFinds)+1-maxRecentFindCount):], mirror.URL)
	}
}

// deleteLocation forgets that id is at mirror.
func (t *searchTable) deleteLocation(id content.ID, mirror Mirror) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.records[id].mirror == mirror {
		delete(t.records, id)
	}
}

// joinSearch returns the current record of id. If there is none, or its mirror is among tried,
// it starts a search: the caller then leads it, and must pass record.done to finishSearch.
func (t *searchTable) joinSearch(id content.ID, tried map[string]bool) (record searchRecord, isLeader bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record = t.records[id]
	if record.done != nil || time.Now().Before(record.expiresAt) && !tried[record.mirror.URL] {
		return record, false
	}
	record = searchRecord{done: make(chan struct{})}
	t.replaceRecord(id, record)
	return record, true
}

// finishSearch ends the search that done identifies, unless a location has ended it. After an
// incomplete one, a waiting read leads the next.
func (t *searchTable) finishSearch(id content.ID, done chan struct{}, hasAskedAll bool, undecided []Mirror) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.records[id].done != done {
		return
	}
	if len(undecided) > 0 { // Such records are large, and searchRequestRate bounds only the unexpired ones.
		now := time.Now()
		maps.DeleteFunc(t.records, func(_ content.ID, record searchRecord) bool { return record.done == nil && now.After(record.expiresAt) })
	}
	t.replaceRecord(id, searchRecord{undecided: undecided, expiresAt: time.Now().Add(failedSearchLifetime)})
	if !hasAskedAll {
		delete(t.records, id)
	}
}

// orderServers moves the recent finds to the front and the silent servers to the end.
func (d *Downloader) orderServers(servers []Mirror) []Mirror {
	d.searches.mutex.RLock()
	recentFinds := slices.Clone(d.searches.recentFinds)
	d.searches.mutex.RUnlock()
	var found, responsive, silent []Mirror
	for _, server := range servers[:min(len(servers), MaxSearchedServerCount)] {
		switch {
		case d.IsSilent(server.URL):
			silent = append(silent, server)
		case slices.Contains(recentFinds, server.URL):
			found = append(found, server)
		default:
			responsive = append(responsive, server)
		}
	}
	return slices.Concat(found, responsive, silent)
}

// waitForSearchRate returns when searchRequestRate allows one request to each of servers.
func (d *Downloader) waitForSearchRate(ctx context.Context, servers []Mirror) error {
	silentCount := 0
	for _, server := range servers {
		if d.IsSilent(server.URL) {
			silentCount++
		}
	}
	reservation := d.searches.limiter.ReserveN(time.Now(), len(servers)-silentCount+silentCount/silentServersPerRequest)
	err := errSearchRateExceeded
	if delay := reservation.Delay(); delay <= maxSearchDelay {
		err = wakeup.Sleep(ctx, delay)
	}
	if err != nil {
		reservation.Cancel()
	}
	return err
}
