package dashboard

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	searchPageSize     = 100
	maxSearchTextBytes = 256
	// One request scans for at most maxSearchDuration, and then links to the rest of the search.
	maxSearchDuration = 3 * time.Second
	// All searches together get searchMillisPerSecond, a tenth of a core, after a burst.
	searchMillisPerSecond = 100
	searchBurstMillis     = 30_000
	entriesPerClockCheck  = 256
)

// searcher scans the manifest for names. It keeps no index: see journal/dashboard-health-and-search.md.
type searcher struct {
	// mutex lets one search run at a time, so that other pages keep their render slots.
	mutex  sync.Mutex
	budget *rate.Limiter
}

// uncachedPages reads pages without evicting those that readers use from the ledger's cache.
type uncachedPages struct{ *ledger.Ledger }

func (p uncachedPages) Page(hash signing.Hash) (*manifest.Page, error) {
	data, err := p.EncodedPage(hash)
	if err != nil {
		return nil, err
	}
	return manifest.ParsePage(data)
}

type searchMatch struct {
	// Path ends in "/" for a directory, whose contents are then not listed.
	Path string
	Size int64
}

type search struct {
	Text, Directory string
	// From is the first path that this page considers, and NextFrom that of the next page, if there is one.
	From, NextFrom string
	Matches        []searchMatch
}

func (d *dashboard) buildSearch(current *page, query url.Values) error {
	data := &search{Text: strings.TrimSpace(query.Get("q")), Directory: strings.Trim(query.Get("path"), "/"), From: query.Get("from")}
	current.Template, current.Title, current.Data = "search", "Search", data
	if len(data.Text) > maxSearchTextBytes {
		return pageError{fmt.Errorf("the search text has %d bytes, and the limit is %d", len(data.Text), maxSearchTextBytes), http.StatusBadRequest}
	}
	if data.Text == "" {
		return nil
	}
	return d.searcher.runSearch(data, manifest.Tree{Root: d.config.Ledger.Tree().Root, Source: uncachedPages{d.config.Ledger}})
}

func (s *searcher) runSearch(data *search, tree manifest.Tree) error {
	errBusy := pageError{errors.New("this mirror is busy with other searches; try again in a few seconds, or on another mirror"), http.StatusServiceUnavailable}
	if !s.mutex.TryLock() {
		return errBusy
	}
	defer s.mutex.Unlock()
	if s.budget.Tokens() <= 0 {
		return errBusy
	}
	start := time.Now()
	err := data.scanNames(tree, start.Add(maxSearchDuration))
	s.budget.ReserveN(time.Now(), int(min(time.Since(start).Milliseconds(), searchBurstMillis)))
	return err
}

// scanNames sets Matches to the live paths that contain every word of Text, in any letter case.
// It stops, and sets NextFrom, at a full page or at deadline.
func (s *search) scanNames(tree manifest.Tree, deadline time.Time) (err error) {
	words, prefix, entryCount := strings.Fields(strings.ToLower(s.Text)), formatPrefix(s.Directory), 0
	for from, mustScan := s.From, true; mustScan && err == nil; {
		mustScan = false
		err = tree.Scan(prefix, manifest.Key{Path: from}, func(entry manifest.Entry) bool {
			entryCount++
			isMatch := entry.IsLive() && containsWords(entry.Path[len(prefix):], words)
			isLate := entryCount%entriesPerClockCheck == 0 && entry.Path != s.From && time.Now().After(deadline)
			if isLate || (isMatch && len(s.Matches) == searchPageSize) {
				s.NextFrom = entry.Path
				return false
			}
			if !isMatch {
				return true
			}
			path := prefix + findShortestMatch(entry.Path[len(prefix):], words)
			s.Matches = append(s.Matches, searchMatch{path, entry.Object.Size})
			if directory, isDirectory := strings.CutSuffix(path, "/"); isDirectory {
				from, mustScan = directory+"0", true // "0" follows "/", so this skips the directory.
			}
			return !mustScan
		})
	}
	return err
}

func containsWords(path string, lowercaseWords []string) bool {
	path = strings.ToLower(path)
	return !slices.ContainsFunc(lowercaseWords, func(word string) bool { return !strings.Contains(path, word) })
}

// findShortestMatch returns the first directory of path that contains the words, or else path.
func findShortestMatch(path string, lowercaseWords []string) string {
	for end := range len(path) {
		if path[end] == '/' && containsWords(path[:end+1], lowercaseWords) {
			return path[:end+1]
		}
	}
	return path
}
