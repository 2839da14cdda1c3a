package listing

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MayHaveRestorableVersions implements client.Client.MayHaveRestorableVersions.
func MayHaveRestorableVersions(c *session.Client) bool { return !c.Genesis.Members.HasFormat(2) }

// versionsAnswerCount is the number of servers whose unproven lists of locations are merged.
const versionsAnswerCount = 3

// Versions implements client.Client.Versions.
func Versions(ctx context.Context, c *session.Client, path string, recursive bool) iter.Seq2[model.Version, error] {
	return IterateVersions(ctx, c, path, recursive, MayHaveRestorableVersions(c))
}

// IterateVersions is [Versions]. It shows the purges of format 1, which only the membership records, if usesMembership is set.
func IterateVersions(ctx context.Context, c *session.Client, path string, recursive, usesMembership bool) iter.Seq2[model.Version, error] {
	return NewSequence(func(yield func(model.Version) bool) error {
		path, err := ParseDirectory(path)
		if err != nil {
			return err
		}
		newest, err := c.FindNewestEpoch(ctx)
		if err != nil {
			return err
		}
		header := c.Checkpoint().Header
		var members *membership.Membership
		if usesMembership {
			if members, err = c.FetchCheckpointMembership(ctx); err != nil {
				return err
			}
		}
		var history []manifest.Entry
		var revertErr error
		isOpen, signers := true, signerIndex{client: c, members: members}
		// The zero entry ends the last path's history.
		addEntry := func(entry manifest.Entry) bool {
			// A long scan continues in the manifests of later epochs.
			if entry.AddedEpoch > header.Epoch {
				return true
			}
			if entry, revertErr = revertEntry(ctx, c, entry, header); revertErr != nil {
				return false
			}
			if len(history) > 0 && entry.Path != history[0].Path {
				for index, version := range classifyVersions(history) {
					version.AddedBy = signers.findSigner(ctx, history[index].AddedBy)
					version.SupersededBy = signers.findSigner(ctx, history[index].SupersededBy)
					version.RetiredBy = signers.findSigner(ctx, history[index].RetiredBy)
					isOpen = signers.err == nil && yield(markFormat1Purge(version, members, header.Epoch))
				}
				history = history[:0]
			}
			history = append(history, entry)
			return isOpen
		}
		err = scanVersions(ctx, c, path, recursive, addEntry)
		err = cmp.Or(err, revertErr)
		if err == nil && len(history) == 0 && isOpen && newest.IsUnconfirmed {
			return fmt.Errorf("path %q: %w", path, session.NewUnconfirmedError(newest.Number))
		}
		if err == nil {
			addEntry(manifest.Entry{})
		}
		return cmp.Or(err, signers.err)
	})
}

// markFormat1Purge returns version as purged if members, which may be nil, records its purge by lastEpoch.
func markFormat1Purge(version model.Version, members *membership.Membership, lastEpoch uint64) model.Version {
	if members != nil && version.PurgedEpoch == 0 {
		if epoch := members.FindPurgeEpoch(version.BLAKE3, version.RetiredEpoch, 0); epoch != 0 && epoch <= lastEpoch {
			version.State, version.PurgedEpoch = model.StatePurged, epoch
		}
	}
	return version
}

// HasVersion implements client.Client.HasVersion.
func HasVersion(ctx context.Context, c *session.Client, path string, epoch uint64) (isFound bool, _ error) {
	path, err := ParseDirectory(path)
	if err != nil {
		return false, err
	}
	err = scanVersions(ctx, c, path, true, func(entry manifest.Entry) bool {
		isFound = entry.AddedEpoch <= epoch
		return !isFound
	})
	return isFound, err
}

// scanVersions calls visit, until it returns false, with each entry of path and, if recursive is set, under it.
func scanVersions(ctx context.Context, c *session.Client, path string, recursive bool, visit func(manifest.Entry) bool) (err error) {
	isOpen := true
	if path != "" {
		query := protocol.Query{Scan: &protocol.Scan{Prefix: path, ChangedOnly: true}}
		err = ScanManifest(ctx, c, query, func(entry manifest.Entry) bool {
			if entry.Path != path {
				return false
			}
			isOpen = visit(entry)
			return isOpen
		})
	}
	if err == nil && isOpen && recursive {
		err = ScanManifest(ctx, c, protocol.Query{Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(path), ChangedOnly: true}}, visit)
	}
	return err
}

// revertEntry returns entry as it was under header. A later restore has cleared its reason, and a later
// purge may have overwritten an earlier one, so those take a lookup in the pages of header.
func revertEntry(ctx context.Context, c *session.Client, entry manifest.Entry, header certificate.Header) (manifest.Entry, error) {
	reverted := entry.RevertToEpoch(header.Epoch)
	if !reverted.IsRetired() || max(entry.RestoredEpoch, entry.PurgedEpoch) <= header.Epoch {
		return reverted, nil
	}
	proof, err := c.LookupPaths(ctx, header, []string{entry.Path}, entry.AddedEpoch)
	if err != nil {
		return manifest.Entry{}, fmt.Errorf("a version of path %q was purged or restored during the listing; list it again: %w", entry.Path, err)
	}
	return proof.Entries[0], nil
}

// classifyVersions converts every entry of one path, in ascending order.
func classifyVersions(history []manifest.Entry) []model.Version {
	versions := make([]model.Version, len(history))
	isRestorable := manifest.MarkRestorable(history)
	for index, entry := range history {
		state := model.StateRetired
		switch {
		case entry.IsLive():
			state = model.StateLive
		case !entry.IsRetired():
			state = model.StateSuperseded
		case entry.PurgedEpoch != 0:
			state = model.StatePurged
		case isRestorable[index]:
			state = model.StateRestorable
		}
		versions[index] = model.Version{File: NewFile(entry), State: state}
	}
	return versions
}

// LocateContents implements client.Client.LocateContents.
func LocateContents(ctx context.Context, c *session.Client, files []model.File) ([]model.File, error) {
	located := make([]model.File, 0, len(files))
	search := newVersionSearch(c)
	for part := range slices.Chunk(files, protocol.MaxVersionsQueryIDCount) {
		query := protocol.VersionsQuery{MinEpoch: c.Epoch().Number}
		for _, file := range part {
			query.IDs = append(query.IDs, file.BLAKE3)
		}
		entries, err := search.fetchVersions(ctx, query, protocol.MaxLocationsPerID)
		if err != nil {
			return nil, fmt.Errorf("find other versions with the same content: %w", err)
		}
		selected := make(map[identity.Hash]manifest.Entry, len(part))
		for _, entry := range entries {
			if other, isFound := selected[entry.Object.ID]; !isFound || compareRetirements(entry, other) > 0 {
				selected[entry.Object.ID] = entry
			}
		}
		for _, file := range part {
			if entry, isFound := selected[file.BLAKE3]; isFound {
				file = NewFile(entry)
			}
			located = append(located, file)
		}
	}
	return located, nil
}

// compareRetirements orders versions by their retired epoch and then their purged epoch. A readable one is last.
func compareRetirements(left, right manifest.Entry) int {
	return cmp.Or(
		cmp.Compare(cmp.Or(left.RetiredEpoch, manifest.NewestEpoch), cmp.Or(right.RetiredEpoch, manifest.NewestEpoch)),
		cmp.Compare(left.PurgedEpoch, right.PurgedEpoch),
	)
}

// versionSearch is the state of the sequential queries of one call.
type versionSearch struct {
	client *session.Client
	// AnswerCount falls to the number of answers that a query received, so that an unresponsive server does
	// not delay every query by FurtherAnswerTimeout. It falls to 1 only after two consecutive queries with one answer.
	answerCount     int
	hadSingleAnswer bool
}

func newVersionSearch(c *session.Client) *versionSearch {
	return &versionSearch{client: c, answerCount: versionsAnswerCount}
}

// fetchVersions returns the proven entries at the locations that several servers name for query, up to limitPerID
// for each ID and server. One server could omit a location.
func (s *versionSearch) fetchVersions(ctx context.Context, query protocol.VersionsQuery, limitPerID int) ([]manifest.Entry, error) {
	keys, err := s.fetchKeys(ctx, query, limitPerID)
	if err != nil {
		return nil, err
	}
	return LookupVersions(ctx, s.client, keys)
}

// fetchKeys returns the locations of fetchVersions, without proof.
func (s *versionSearch) fetchKeys(ctx context.Context, query protocol.VersionsQuery, limitPerID int) ([]manifest.Key, error) {
	route := fmt.Sprintf("%s?%s=%d", protocol.VersionsRoute, protocol.LocationLimitParameter, limitPerID)
	fetchKeys := func(ctx context.Context, target *session.Server) (keys []manifest.Key, _ error) {
		data, err := s.client.CallTarget(ctx, target, http.MethodPost, route, signing.Encode(query), protocol.MaxVersionsAnswerBytes)
		if err != nil {
			return nil, err
		}
		locations, err := signing.Decode[[]protocol.Location](data)
		if limit := len(query.IDs) * limitPerID; len(locations) > limit {
			return nil, fmt.Errorf("locationCount=%d exceeds the limit of %d", len(locations), limit)
		}
		for _, location := range locations {
			err = cmp.Or(err, manifest.ValidatePath(location.Path))
			keys = append(keys, manifest.Key{Path: location.Path, AddedEpoch: cmp.Or(location.AsOf, manifest.NewestEpoch)})
		}
		return keys, err
	}
	var keys []manifest.Key
	isListed, neededCount := map[manifest.Key]bool{}, s.answerCount
	err := session.CollectAnswers(ctx, s.client.Servers, session.AskPlan{AnswerCount: neededCount}, fetchKeys, func(answer []manifest.Key) int {
		for _, key := range answer {
			if !isListed[key] {
				keys, isListed[key] = append(keys, key), true
			}
		}
		neededCount--
		return neededCount
	})
	if err != nil {
		return nil, err
	}
	receivedCount := s.answerCount - neededCount
	if s.answerCount = receivedCount; !s.hadSingleAnswer {
		s.answerCount = max(receivedCount, 2)
	}
	s.hadSingleAnswer = receivedCount == 1
	return keys, nil
}
