package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// maxMarkedAnswerCount bounds the search for a server with a recent confirmation that precedes a poll.
const maxMarkedAnswerCount = 4

// File is one version of a path, as the certified manifest describes it.
type File struct {
	Path     string    `json:"path"`
	Size     int64     `json:"size"`
	BLAKE3   Hash      `json:"blake3"`
	SHA256   Hash      `json:"sha256"`
	Modified time.Time `json:"modified"`
	// AddedEpoch is the first epoch with this version.
	AddedEpoch uint64 `json:"added_epoch"`
	// AddedTime is the time of AddedEpoch. It is zero for a version that was added before format 4.
	AddedTime time.Time `json:"added_time,omitzero"`
	// SupersededEpoch, if not 0, is the epoch that replaced or deleted the path. The version stays readable.
	SupersededEpoch uint64 `json:"superseded_epoch,omitempty"`
	// RetiredEpoch, if not 0, is the first epoch in which this version is not readable.
	RetiredEpoch uint64 `json:"retired_epoch,omitempty"`
	// PurgedEpoch, if not 0, is the epoch in which the admins ordered the deletion of the retired bytes.
	PurgedEpoch uint64 `json:"purged_epoch,omitempty"`
	// Reason explains the retirement.
	Reason string `json:"reason,omitempty"`
}

func newFile(entry manifest.Entry) File {
	var addedTime time.Time
	if entry.AddedUnix != 0 {
		addedTime = convertModifiedTime(entry.AddedUnix)
	}
	return File{
		Path: entry.Path, Size: entry.Object.Size, BLAKE3: entry.Object.ID, SHA256: entry.Object.SHA256,
		Modified: convertModifiedTime(entry.ModifiedUnix), AddedEpoch: entry.AddedEpoch, SupersededEpoch: entry.SupersededEpoch,
		RetiredEpoch: entry.RetiredEpoch, PurgedEpoch: entry.PurgedEpoch, Reason: entry.Reason, AddedTime: addedTime,
	}
}

// convertModifiedTime clamps to the years that JSON can represent, since a manifest may hold any value.
func convertModifiedTime(unixSeconds int64) time.Time {
	first := time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	return time.Unix(min(max(unixSeconds, first.Unix()), first.AddDate(maxModifiedYear+1, 0, 0).Unix()-1), 0).UTC()
}

func (f File) object() content.Object {
	return content.Object{ID: f.BLAKE3, SHA256: f.SHA256, Size: f.Size}
}

// Resolve returns the file that reference names: a path, "blake3:HEX" or "sha256:HEX".
//
// With epoch 0 it returns the live file, after a server has confirmed it. Otherwise it returns the
// version that the path had in that epoch, whose RetiredEpoch is set if it has been retired since.
// A hash names the same bytes in every epoch, so it ignores epoch.
//
// The error wraps [ErrNotFound] or is a [*RetiredError] only after servers of several operators
// have confirmed the newest epoch, and otherwise wraps [ErrUnconfirmed]. Only the absence from an epoch other than 0 may come from the cache.
func (c *Client) Resolve(ctx context.Context, reference string, epoch uint64) (File, error) {
	target, err := parseReference(reference)
	if err != nil {
		return File{}, err
	}
	resolved, err := c.resolveRemotely(ctx, target, epoch, false, nil)
	return resolved.file, err
}

// resolution is a proven file.
type resolution struct {
	file File
	// epoch is that of the header that proves file.
	epoch uint64
	// isCached means that no server was asked under a confirmed checkpoint, so a holder must confirm file.
	isCached bool
	// mirrors is empty unless a server listed them.
	mirrors []download.Mirror
	// relay, if set, has the bytes of file.
	relay *download.Relay
}

// resolveLocally returns the live file of target if the cache proves it under a confirmed checkpoint.
func (c *Client) resolveLocally(target target) (resolution, bool) {
	if !c.isConfirmed() {
		return resolution{}, false
	}
	resolved, ok := c.resolveInCheckpoint(target)
	resolved.isCached = ok
	return resolved, ok
}

// resolveInCheckpoint returns the file of target if the cache proves it live in the checkpoint.
func (c *Client) resolveInCheckpoint(target target) (resolution, bool) {
	path, ok := target.path, true
	if path == "" {
		path, ok = c.pages.findPath(target.digest)
	}
	if !ok {
		return resolution{}, false
	}
	header := &c.epochs.newest.Load().Header
	entry, ok, err := manifest.Tree{Root: header.ManifestRoot, Source: c.pages}.Latest(path)
	if err != nil || !ok || !entry.IsLive() || target.path == "" && !target.digest.Matches(entry) {
		return resolution{}, false
	}
	return resolution{file: newFile(entry), epoch: header.Epoch}, true
}

// resolveForRead returns the file of target from the cache if it can, and otherwise from a server.
func (c *Client) resolveForRead(ctx context.Context, target target, options ReadOptions) (resolution, error) {
	if resolved, ok := c.resolveReadLocally(target, options); ok {
		return resolved, nil
	}
	release, err := c.readLookups.acquireSlot(ctx)
	if err != nil {
		return resolution{}, fmt.Errorf("resolve %s: wait for earlier lookups: %w", target, err)
	}
	defer release()
	if resolved, ok := c.resolveReadLocally(target, options); ok {
		return resolved, nil
	}
	return c.lookUpTarget(ctx, target, options.Epoch, true, c.planRelay(ctx, target, options), release)
}

// resolveReadLocally is resolveLocally for the version and the range that options select.
func (c *Client) resolveReadLocally(target target, options ReadOptions) (resolution, bool) {
	resolved, ok := c.resolveLocally(target)
	if !ok && c.hasRecentMarkedLookup() {
		resolved, ok = c.resolveInCheckpoint(target) // A holder with a later epoch still reports a change.
	}
	isSelected := options.Epoch == 0 || (resolved.file.AddedEpoch <= options.Epoch && options.Epoch <= resolved.epoch)
	// No holder confirms a read of no bytes, a refusal of its range, or a long path.
	_, length, err := options.Range.Clamp(resolved.file.Size)
	return resolved, ok && isSelected && err == nil && length > 0 && !download.IsLongPath(target.path)
}

// resolveRemotely asks one server, and several operators unless its answer is a live, fresh file.
// If the cache already proves the path absent, it starts with the operators.
// A read waits for servers that are starting, and gets mirrors unless the holder map has them.
func (c *Client) resolveRemotely(ctx context.Context, target target, epoch uint64, isRead bool, relay *relayPlan) (resolution, error) {
	return c.lookUpTarget(ctx, target, epoch, isRead, relay, func() {})
}

// lookUpTarget is resolveRemotely. It calls afterAnswer before it asks several operators about a miss, which can take seconds.
func (c *Client) lookUpTarget(ctx context.Context, target target, epoch uint64, isRead bool, relay *relayPlan, afterAnswer func()) (resolution, error) {
	query := newLookupQuery(target, epoch)
	query.WithMirrors = isRead && (c.holders.Load() == nil || target.path == "")
	cached := c.prepareQuery(query, c.checkpoint(), nil).local
	isCachedMiss := cached != nil && getAvailability(target, cached.firstEntry(), cmp.Or(query.AsOf, manifest.NewestEpoch)) == manifest.Absent
	if isCachedMiss && query.AsOf != 0 && query.AsOf <= cached.header.Epoch {
		return c.interpretLookup(target, query.AsOf, cached) // No later epoch changes an absence from a past one.
	}
	if !c.isConfirmed() && !c.isConfirmationFailing() {
		defer c.epochs.waitForColdQuery(ctx)()
	}
	result, err := c.runLookup(ctx, query, func(ctx context.Context, isFailing bool) (result *view, err error) {
		askServer := func(query protocol.Query) (*view, error) {
			pending := c.prepareQuery(query, c.checkpoint(), nil)
			pending.waits = isRead
			if query.Digest != nil || len(query.Paths) > 0 {
				pending.relay = relay
			}
			return c.askPending(ctx, pending)
		}
		query := query
		query.Newest = isFailing
		if query.AsOf != 0 {
			return c.lookUpVersion(ctx, query, isFailing, askServer, afterAnswer)
		}
		switch {
		case isCachedMiss && !isFailing:
		case c.isConfirmed() || isFailing:
			result, err = askServer(query)
		default:
			result, err = askServer(requireConfirmation(query))
		}
		if err != nil {
			return nil, err
		}
		if isFailing {
			c.epochs.recordLookup(result.answer.IsUnconfirmed)
		}
		if result != nil && isReadable(target, result) && result.answer.IsUnconfirmed && c.isConfirmed() {
			result = cmp.Or(c.findUnmarkedAnswer(ctx, query), result)
		}
		switch {
		case result == nil || !isReadable(target, result):
			afterAnswer()
		case isFailing || (!result.answer.IsUnconfirmed && c.isConfirmed()):
			return result, nil
		default:
			// A poll that no server confirms asks all of them, so one such poll decides for all concurrent reads.
			defer c.epochs.liveFilePoll.waitOrStart(ctx)()
			if c.isConfirmationFailing() {
				query.Newest = true
				if result, err = askServer(query); err != nil || isReadable(target, result) {
					return result, err
				}
			}
		}
		return c.pollOperators(ctx, query, func(answer *view) bool { return answer.isConfirmed && isReadable(target, answer) })
	})
	if err != nil {
		return resolution{}, fmt.Errorf("resolve %s: %w", target, err)
	}
	return c.interpretLookup(target, query.AsOf, result)
}

// findUnmarkedAnswer returns the answer to query of a server that has a recent confirmation, or nil after
// maxMarkedAnswerCount others. Unlike a poll, it makes no server call the voters.
func (c *Client) findUnmarkedAnswer(ctx context.Context, query protocol.Query) (result *view) {
	pending, markedCount := c.prepareQuery(query, c.checkpoint(), nil), 0
	call := func(ctx context.Context, target *server) (*view, error) { return c.sendQuery(ctx, target, pending) }
	plan := askPlan{answerCount: 1, isSmall: true, isSettled: func() bool { return true }}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_ = collectAnswers(ctx, c.servers, plan, call, func(next *view) int { // A poll follows a failure.
		if !next.answer.IsUnconfirmed {
			result = next
			return 0
		}
		markedCount++
		return min(maxMarkedAnswerCount-markedCount, 1)
	})
	return result
}

// lookUpVersion answers query, which selects an epoch. Whether that version has been retired depends on
// the newest epoch, and such a query cannot ask for a confirmation, so a separate one precedes it.
func (c *Client) lookUpVersion(ctx context.Context, query protocol.Query, isFailing bool, askServer func(protocol.Query) (*view, error), beforePoll func()) (*view, error) {
	if query.AsOf > c.checkpoint().Header.Epoch || (!c.isConfirmed() && !isFailing) {
		if _, err := askServer(requireConfirmation(protocol.Query{})); err != nil {
			return nil, err
		}
	}
	if query.AsOf <= c.checkpoint().Header.Epoch && (c.isConfirmed() || isFailing) {
		result, err := askServer(query)
		if err != nil || !result.answer.IsUnconfirmed || isFailing {
			return result, err
		}
	}
	beforePoll()
	newest, err := c.pollForEpoch(ctx, func(answer *view) bool { return answer.isConfirmed && answer.header.Epoch >= query.AsOf })
	if err == nil {
		err = newest.checkEpoch(query.AsOf)
	}
	if err != nil {
		return nil, err
	}
	return askServer(query)
}

// isReadable reports whether result, a lookup of target in the newest epoch, has found a readable file.
func isReadable(target target, result *view) bool {
	return getAvailability(target, result.firstEntry(), manifest.NewestEpoch) == manifest.Readable
}

func newLookupQuery(target target, epoch uint64) protocol.Query {
	if target.path == "" {
		return protocol.Query{Digest: &target.digest, WithMirrors: true}
	}
	return protocol.Query{Paths: []string{target.path}, AsOf: epoch, WithMirrors: true}
}

// interpretLookup returns the file in result, a lookup of target as of epoch, which is 0 or at most that of result.
func (c *Client) interpretLookup(target target, epoch uint64, result *view) (resolution, error) {
	entry, selected := result.firstEntry(), Epoch{Number: epoch}
	if epoch == 0 || target.path == "" {
		selected = Epoch{Number: result.header.Epoch, IsUnconfirmed: !result.isConfirmed}
	}
	availability := getAvailability(target, entry, selected.Number)
	if availability == manifest.Absent {
		return resolution{}, selected.ConvertMiss(fmt.Errorf("%s: %w in epoch %d", target, ErrNotFound, selected.Number))
	}
	if availability == manifest.Retired && !entry.IsLiveAt(selected.Number) {
		return resolution{}, selected.ConvertMiss(&RetiredError{newFile(entry)})
	}
	return resolution{
		file: newFile(entry), epoch: result.header.Epoch, mirrors: convertMirrors(result.answer.Mirrors, protocol.MaxMirrorCount), relay: result.relay,
	}, nil
}

// getAvailability interprets entry, the result of looking up target as of epoch. A hash names its
// version, whatever the path names now.
func getAvailability(target target, entry manifest.Entry, epoch uint64) manifest.Availability {
	if target.path == "" {
		epoch = entry.AddedEpoch
	}
	return entry.AvailabilityAt(epoch)
}
