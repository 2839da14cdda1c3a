package read

import (
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Resolve implements client.Client.Resolve.
func Resolve(ctx context.Context, c *session.Client, reference string, epoch uint64) (model.File, error) {
	target, err := parseReference(reference)
	if err != nil {
		return model.File{}, err
	}
	resolved, err := resolveRemotely(ctx, c, lookup{target: target, epoch: epoch})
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
	// acceptsCached means that a live file under the checkpoint will do while a certificate covers that.
	acceptsCached bool
	// relayLifetime, if set, asks for the file's bytes too. It must end with the read.
	relayLifetime context.Context
	// onAnswer, if set, is called once, when the first query has ended.
	onAnswer func()
	// progress is set if the read is one of many.
	progress *sharedProgress
}

// resolution is a proven file.
type resolution struct {
	file model.File
	// mirrors is empty unless a server listed them.
	mirrors []download.Mirror
	// relay, if set, has the bytes of file.
	relay *download.Relay
	// isSpeculative means that file must not be returned, even with a mark, unless a further lookup finds it.
	isSpeculative bool
}

// resolveRemotely sends one query. An answer without a certificate leads to a search for one, which the
// client repeats at most every 10 s while none succeeds, and an answer that denies a digest to a poll.
func resolveRemotely(ctx context.Context, c *session.Client, request lookup) (resolution, error) {
	target := request.target
	if target.path == "" {
		request.epoch = 0
	}
	result, err := sendLookup(ctx, c, request)
	isDecided := func() bool {
		return err != nil || (request.epoch == 0 && isReadable(target, result)) || (request.epoch != 0 && request.epoch <= result.Header.Epoch)
	}
	isFound := err == nil && !result.IsFresh && c.Freshness.SearchCertificate(ctx)
	if err == nil && !result.IsFresh && !isFound {
		c.Freshness.RecordMark() // The reads that wait for this answer would otherwise each send a lookup.
	}
	if request.onAnswer != nil {
		request.onAnswer()
	}
	if isFound {
		result, err = sendLookup(ctx, c, request)
	}
	if !isDecided() && result.IsFresh && target.path == "" {
		result, err = pollOperators(ctx, c, target)
	}
	if err == nil {
		err = c.CheckSkippedEpoch(ctx, request.epoch)
	}
	if err != nil {
		return resolution{}, fmt.Errorf("resolve %s: %w", target, err)
	}
	if !result.IsFresh {
		c.Freshness.RecordMark()
	}
	return interpretLookup(target, request.epoch, result)
}

// sendLookup returns one server's answer to request.
func sendLookup(ctx context.Context, c *session.Client, request lookup) (*session.View, error) {
	query := newLookupQuery(request.target, request.epoch)
	query.WithMirrors = request.isRead && (c.Holders.Load() == nil || request.target.path == "")
	query.Newest = query.AsOf > c.Checkpoint().Header.Epoch
	pending := c.Freshness.PrepareQuery(query)
	if cached := pending.Local; cached != nil && query.AsOf != 0 && !query.Newest && cached.FirstEntry().AvailabilityAt(query.AsOf) == manifest.Absent {
		cached.IsFresh = true // No later epoch changes an absence from a past one.
		return cached, nil
	}
	pending.Plan.Waits, pending.AcceptsCachedFile = request.isRead, request.acceptsCached
	if request.relayLifetime != nil {
		c.PlanRelay(request.relayLifetime, &pending.Plan, request.target.String(), request.target.path)
	}
	return c.AskPending(ctx, pending)
}

// isReadable reports whether result, a lookup of target in the newest epoch, has found a readable file.
func isReadable(target target, result *session.View) bool {
	return getAvailability(target, result.FirstEntry(), manifest.NewestEpoch) == manifest.Readable
}

func newLookupQuery(target target, epoch uint64) protocol.Query {
	if target.path == "" {
		return protocol.Query{Digest: &target.digest, WithMirrors: true}
	}
	return protocol.Query{Paths: []string{target.path}, AsOf: epoch, WithMirrors: true}
}

// interpretLookup returns the file in result, a lookup of target as of epoch, which is 0 for the newest.
func interpretLookup(target target, epoch uint64, result *session.View) (resolution, error) {
	entry, selected := result.FirstEntry(), model.Epoch{Number: result.Header.Epoch, IsUnconfirmed: !result.IsFresh}
	if err := session.CheckEpoch(selected, epoch); err != nil {
		return resolution{}, fmt.Errorf("resolve %s: %w", target, err)
	}
	if epoch != 0 {
		selected = model.Epoch{Number: epoch}
	}
	availability := getAvailability(target, entry, selected.Number)
	if availability == manifest.Absent {
		return resolution{}, selected.ConvertMiss(fmt.Errorf("%s: %w in epoch %d", target, model.ErrNotFound, selected.Number))
	}
	if availability == manifest.Retired && !entry.IsLiveAt(selected.Number) {
		return resolution{}, selected.ConvertMiss(&model.RetiredError{File: listing.NewFile(entry)})
	}
	file := listing.NewFile(entry)
	file.IsUnconfirmed = !result.IsFresh
	return resolution{file: file, mirrors: session.ConvertMirrors(result.Answer.Mirrors, protocol.MaxMirrorCount), relay: result.Relay}, nil
}

// getAvailability interprets entry, the result of looking up target as of epoch. A hash names its
// version, whatever the path names now.
func getAvailability(target target, entry manifest.Entry, epoch uint64) manifest.Availability {
	if target.path == "" {
		epoch = entry.AddedEpoch
	}
	return entry.AvailabilityAt(epoch)
}
