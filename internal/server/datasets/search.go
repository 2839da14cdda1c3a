package datasets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
)

const (
	searchPageSize = 100
	// One request scans paths for at most maxSearchDuration, or less once the share is used up, and then links to the rest of the search.
	maxSearchDuration = 5 * time.Second
	// All searches together get searchCoreShare. The stable address sends few files, and gives them more.
	searchCoreShare, stableCoreShare = 0.1, 1.0
)

// hashMatch is a file that the search text names by hash.
type hashMatch struct {
	lookup.File
	// Route has the file's bytes. Retirement, if set, replaces the other fields.
	Route, Retirement string
}

type searchResults struct {
	Text, Directory string
	Hash            *hashMatch
	// DataSets is one page of DataSetCount matches. NextSkip, if not 0, starts the next one.
	DataSets               []search.DataSetMatch
	DataSetCount, NextSkip int
	Paths                  search.PathPage
	// IsLaterPage is set if the request continues one of the lists. IsComplete is set if no match can be missing.
	IsLaterPage, IsComplete bool
}

// IsEmpty reports whether the page has no match.
func (r *searchResults) IsEmpty() bool {
	return r.Hash == nil && len(r.DataSets) == 0 && len(r.Paths.Matches) == 0
}

// buildSearch lists every data set if the search text is empty.
func (s *Site) buildSearch(ctx context.Context, current *page) error {
	from := current.query.Get("from")
	data := &searchResults{Text: strings.TrimSpace(current.query.Get("q")), Directory: strings.Trim(current.query.Get("path"), "/")}
	current.Template, current.Title, current.Data = "search", cmp.Or(data.Text, "Data sets"), data
	query, queryErr := search.ParseQuery(data.Text)
	skippedCount, err := strconv.ParseUint(cmp.Or(current.query.Get("skip"), "0"), 10, 31)
	if err != nil {
		queryErr = fmt.Errorf("skip=%.40q must be a whole number", current.query.Get("skip"))
	}
	if queryErr != nil {
		return httpserver.NewStatusError(http.StatusBadRequest, "%v", queryErr)
	}
	if data.IsLaterPage = from != "" || skippedCount > 0; !data.IsLaterPage {
		if data.Hash, err = s.findHash(ctx, current, data.Text); err != nil {
			return err
		}
	}
	sourceContext, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	snapshot, err := s.index.WaitForEpoch(sourceContext, current.Epoch)
	if err != nil {
		return err
	}
	s.index.WaitForDocuments(sourceContext, snapshot)
	slot, err := s.searches.Acquire(ctx)
	if current.holdSlot(slot, err) != nil {
		return err
	}
	var found search.DataSetMatches
	allowance := slot.ComputeAllowance() / 2 // Half is for the data sets, and half for the paths.
	if from == "" {
		found = snapshot.FindDataSets(query, data.Directory, time.Now().Add(min(maxSearchDuration, allowance)))
	}
	if data.Text != "" && skippedCount == 0 {
		duration := min(maxSearchDuration, allowance/time.Duration(search.CountWorkers()))
		data.Paths = snapshot.FindPaths(query, data.Directory, from, searchPageSize, time.Now().Add(duration))
	}
	slot.ExtraTime = data.Paths.ExtraTime
	data.DataSetCount, data.DataSets = len(found.Matches), found.Matches[min(int(skippedCount), len(found.Matches)):]
	if len(data.DataSets) > searchPageSize {
		data.DataSets, data.NextSkip = data.DataSets[:searchPageSize], int(skippedCount)+searchPageSize
	}
	if found.UnreadCount > 0 {
		current.Notices = append(current.Notices, fmt.Sprintf("These results are incomplete. Data sets whose text this server has not been able to read yet: %d.", found.UnreadCount))
	}
	if found.SkippedCount > 0 {
		current.Notices = append(current.Notices, fmt.Sprintf("These results are incomplete. Data sets that this server had no time to search: %d.", found.SkippedCount))
	}
	if data.IsComplete = found.UnreadCount+found.SkippedCount == 0 && current.IsConfirmed; !data.IsComplete && data.IsEmpty() {
		current.status = http.StatusServiceUnavailable
	}
	return nil
}

// findHash returns nil unless text is a hash of the archive, with or without its algorithm.
func (s *Site) findHash(ctx context.Context, current *page, text string) (*hashMatch, error) {
	for _, algorithm := range []struct {
		name string
		kind lookup.ReferenceKind
	}{{"sha256", lookup.BySHA256}, {"blake3", lookup.ByBLAKE3}} {
		hash, err := signing.ParseHash(strings.TrimPrefix(strings.ToLower(text), algorithm.name+":"))
		if err != nil {
			continue
		}
		switch file, err := s.resolve(ctx, current, lookup.Reference{Kind: algorithm.kind, Hash: hash}); {
		case err == nil:
			match := &hashMatch{File: file, Route: algorithm.name + "/" + hash.String()}
			if live, err := s.resolve(ctx, current, lookup.Reference{Path: file.Path, Epoch: lookup.LatestEpoch}); err == nil && live.Object == file.Object {
				match.Route = "files/" + httpwire.EscapePath(file.Path)
			}
			return match, nil
		case errors.Is(err, lookup.ErrRetired):
			return &hashMatch{Retirement: err.Error()}, nil
		case !errors.Is(err, lookup.ErrNotFound):
			return nil, err
		}
	}
	return nil, nil
}
