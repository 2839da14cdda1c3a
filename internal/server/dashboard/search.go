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
	maxSearchDuration = 5 * time.Second
	// All searches together get searchMillisPerSecond, a tenth of a core, after a burst.
	searchMillisPerSecond = 100
	searchBurstMillis     = 30_000
)

// searcher scans the manifest for names, and skips the subtrees that an earlier scan has ruled out.
type searcher struct {
	// mutex lets one search run at a time, so that other pages keep their render slots.
	mutex  sync.Mutex
	budget *rate.Limiter
	// filters is keyed by the hash of the subtree, so no filter is ever stale.
	filters map[signing.Hash]*nameFilter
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
	return d.searcher.runSearch(data, d.getUncachedTree())
}

func (d *dashboard) getUncachedTree() manifest.Tree {
	return manifest.Tree{Root: d.config.Ledger.Tree().Root, Source: uncachedPages{d.config.Ledger}}
}

func (s *searcher) runSearch(data *search, tree manifest.Tree) error {
	return s.runScan(func(start time.Time) error { return s.scanNames(data, tree, start.Add(maxSearchDuration)) })
}

var errBusy = pageError{errors.New("this mirror is busy with other searches; try again in a few seconds, or on another mirror"), http.StatusServiceUnavailable}

// runScan charges scan, which may read the whole manifest, to the budget. It returns errBusy if it does not call scan.
func (s *searcher) runScan(scan func(start time.Time) error) error {
	if !s.mutex.TryLock() {
		return errBusy
	}
	defer s.mutex.Unlock()
	if s.budget.Tokens() <= 0 {
		return errBusy
	}
	start := time.Now()
	err := scan(start)
	s.budget.ReserveN(time.Now(), int(min(time.Since(start).Milliseconds(), searchBurstMillis)))
	return err
}

// scanNames sets data.Matches to the live paths that contain every word of data.Text, in any letter
// case. It stops, and sets data.NextFrom, at a full page or at deadline.
func (s *searcher) scanNames(data *search, tree manifest.Tree, deadline time.Time) error {
	subtrees, err := listSubtrees(tree)
	if err != nil {
		return err
	}
	s.pruneFilters(subtrees)
	words, prefix := strings.Fields(foldText(data.Text)), manifest.FormatPrefix(data.Directory)
	from := max(data.From, prefix)
	for index, subtree := range subtrees {
		firstPath, filter := subtree.FirstKey.Path, s.filters[subtree.Hash]
		switch {
		case data.NextFrom != "" || (firstPath > prefix && !strings.HasPrefix(firstPath, prefix)):
			return nil
		case index+1 < len(subtrees) && subtrees[index+1].FirstKey.Path < from:
			continue
		case filter != nil && !filter.mayContain(words):
			continue
		case firstPath > from && time.Now().After(deadline):
			data.NextFrom = firstPath
			return nil
		}
		var entries []manifest.Entry
		err := manifest.Tree{Root: subtree.Hash, Source: tree.Source}.ScanLive("", manifest.Key{}, manifest.NewestEpoch, func(entry manifest.Entry) bool {
			entries = append(entries, entry)
			return true
		})
		if err != nil {
			return err
		}
		if filter == nil {
			s.filters[subtree.Hash] = newNameFilter(entries)
		}
		from = data.addMatches(entries, from, words)
	}
	return nil
}

// pruneFilters keeps only the filters of subtrees.
func (s *searcher) pruneFilters(subtrees []manifest.Reference) {
	kept := make(map[signing.Hash]*nameFilter, len(subtrees))
	for _, subtree := range subtrees {
		kept[subtree.Hash] = s.filters[subtree.Hash]
	}
	s.filters = kept
}

// addMatches ignores the entries before from, and returns from after the directories that it added.
func (s *search) addMatches(entries []manifest.Entry, from string, lowercaseWords []string) string {
	prefix := manifest.FormatPrefix(s.Directory)
	for _, entry := range entries {
		relativePath, hasPrefix := strings.CutPrefix(entry.Path, prefix)
		if entry.Path < from || !hasPrefix || !containsWords(relativePath, lowercaseWords) {
			continue
		}
		if len(s.Matches) == searchPageSize {
			s.NextFrom = entry.Path
			break
		}
		path := prefix + findShortestMatch(relativePath, lowercaseWords)
		s.Matches = append(s.Matches, searchMatch{path, entry.Object.Size})
		if directory, isDirectory := strings.CutSuffix(path, "/"); isDirectory {
			from = directory + "0" // "0" follows "/", so this skips the directory.
		}
	}
	return from
}

func containsWords(path string, lowercaseWords []string) bool {
	path = foldText(path)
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
