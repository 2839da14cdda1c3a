package client

import (
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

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
	// IsUnconfirmed is set by a lookup or a read that no freshness certificate covers. A later epoch may differ.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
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
// With epoch 0 it returns the live file. Otherwise it returns the
// version that the path had in that epoch, whose RetiredEpoch is set if it has been retired since.
// A hash names the same bytes in every epoch, so it ignores epoch.
//
// The error wraps [ErrNotFound] or is a [*RetiredError] only if a freshness certificate covers the answer,
// and otherwise wraps [ErrUnconfirmed]. Resolve always asks a server, except for the absence from an epoch other than 0.
func (c *Client) Resolve(ctx context.Context, reference string, epoch uint64) (File, error) {
	target, err := parseReference(reference)
	if err != nil {
		return File{}, err
	}
	resolved, err := c.resolveRemotely(ctx, lookup{target: target, epoch: epoch})
	return resolved.file, err
}

// lookup is a request for one file.
type lookup struct {
	target target
	// epoch is 0 for the newest. A digest ignores it.
	epoch uint64
	// isRead makes the query wait for servers that are starting, and ask for mirrors unless the holder map has them.
	isRead bool
	// isPinned means that the caller already has the file, and needs to know only whether it has been retired.
	isPinned bool
	// relayLifetime, if set, asks for the file's bytes too. It must end with the read.
	relayLifetime context.Context
	// onAnswer, if set, is called once, when the first query has ended.
	onAnswer func()
}

// resolution is a proven file.
type resolution struct {
	file File
	// mirrors is empty unless a server listed them.
	mirrors []download.Mirror
	// relay, if set, has the bytes of file.
	relay *download.Relay
}

// resolveRemotely sends one query. Only an answer that would end in an error leads to further ones:
// a search if it has no certificate, and a poll if it denies a digest. [Options.SearchesBeforeMark] adds a search.
func (c *Client) resolveRemotely(ctx context.Context, request lookup) (resolution, error) {
	target := request.target
	if target.path == "" {
		request.epoch = 0
	}
	result, err := c.sendLookup(ctx, request)
	isDecided := func() bool {
		return err != nil || (request.epoch == 0 && isReadable(target, result)) || (request.epoch != 0 && request.epoch <= result.header.Epoch)
	}
	needsCertificate := !isDecided() || (err == nil && c.searchesBeforeMark && !c.freshness.isMarked())
	if err == nil && !needsCertificate && !result.isFresh {
		c.freshness.recordMark() // The reads that wait for this answer would otherwise each send a lookup.
	}
	if request.onAnswer != nil {
		request.onAnswer()
	}
	if needsCertificate && !result.isFresh && c.freshness.searchCertificate(ctx) {
		result, err = c.sendLookup(ctx, request)
	}
	if !isDecided() && result.isFresh && target.path == "" {
		result, err = c.pollOperators(ctx, target)
	}
	if err == nil {
		err = c.checkSkippedEpoch(ctx, request.epoch)
	}
	if err != nil {
		return resolution{}, fmt.Errorf("resolve %s: %w", target, err)
	}
	if !result.isFresh {
		c.freshness.recordMark()
	}
	return interpretLookup(target, request.epoch, result)
}

// sendLookup returns one server's answer to request.
func (c *Client) sendLookup(ctx context.Context, request lookup) (*view, error) {
	query := newLookupQuery(request.target, request.epoch)
	query.WithMirrors = request.isRead && (c.holders.Load() == nil || request.target.path == "")
	query.Newest = query.AsOf > c.checkpoint().Header.Epoch
	pending := c.freshness.prepareQuery(query)
	if cached := pending.local; cached != nil && query.AsOf != 0 && !query.Newest && cached.firstEntry().AvailabilityAt(query.AsOf) == manifest.Absent {
		cached.isFresh = true // No later epoch changes an absence from a past one.
		return cached, nil
	}
	pending.plan.waits = request.isRead
	if request.relayLifetime != nil {
		pending.plan.relay = c.planRelay(request.relayLifetime, request.target)
	}
	return c.askPending(ctx, pending)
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

// interpretLookup returns the file in result, a lookup of target as of epoch, which is 0 for the newest.
func interpretLookup(target target, epoch uint64, result *view) (resolution, error) {
	entry, selected := result.firstEntry(), Epoch{Number: result.header.Epoch, IsUnconfirmed: !result.isFresh}
	if err := selected.checkEpoch(epoch); err != nil {
		return resolution{}, fmt.Errorf("resolve %s: %w", target, err)
	}
	if epoch != 0 {
		selected = Epoch{Number: epoch}
	}
	availability := getAvailability(target, entry, selected.Number)
	if availability == manifest.Absent {
		return resolution{}, selected.ConvertMiss(fmt.Errorf("%s: %w in epoch %d", target, ErrNotFound, selected.Number))
	}
	if availability == manifest.Retired && !entry.IsLiveAt(selected.Number) {
		return resolution{}, selected.ConvertMiss(&RetiredError{newFile(entry)})
	}
	file := newFile(entry)
	file.IsUnconfirmed = !result.isFresh
	return resolution{file: file, mirrors: convertMirrors(result.answer.Mirrors, protocol.MaxMirrorCount), relay: result.relay}, nil
}

// getAvailability interprets entry, the result of looking up target as of epoch. A hash names its
// version, whatever the path names now.
func getAvailability(target target, entry manifest.Entry, epoch uint64) manifest.Availability {
	if target.path == "" {
		epoch = entry.AddedEpoch
	}
	return entry.AvailabilityAt(epoch)
}
