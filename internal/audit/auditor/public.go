package auditor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxPublicReadCount bounds the reads that a server must pass in a row after failing one.
	maxPublicReadCount = 4
	// One read in longReadOdds asks for longReadGroupCount groups, and one in plainReadOdds is
	// repeated on the routes that curl uses.
	longReadOdds, longReadGroupCount = 8, 4
	plainReadOdds                    = 4
)

var errChangedLater = errors.New("the file changed after the audit began, or in an epoch that this server lacks")

// publicRead is one read through the public URL. Reads vary as readers' do, and a failed one is
// repeated until it passes, so a server cannot be honest only to requests that look like audits.
type publicRead struct {
	id               content.ID
	span             content.Span
	hasPath, isPlain bool
}

// drawPublicReads returns the last failed read, a new one, and one more for each further failure.
// The draws are independent of the challenge.
func (e *auditRun) drawPublicReads(covered population) ([]publicRead, error) {
	var reads []publicRead
	if e.failedRead != nil {
		reads = append(reads, *e.failedRead)
	}
	for range min(max(e.publicFailureCount, 1), maxPublicReadCount-1) {
		object, found, err := e.drawObject(covered, e.random.IntN(2) == 0)
		if found && object.Size == 0 {
			object, found, err = e.drawObject(covered, true)
		}
		if err != nil {
			return nil, err
		}
		if !found || object.Size == 0 {
			continue
		}
		span := audit.FindGroupSpan(object.Size, e.drawChunk(object).sample.Index)
		if e.random.IntN(longReadOdds) == 0 {
			span.Length = min(longReadGroupCount*content.GroupSize, object.Size-span.Offset)
		}
		reads = append(reads, publicRead{id: object.ID, span: span, hasPath: e.random.IntN(2) == 0, isPlain: e.random.IntN(plainReadOdds) == 0})
	}
	return reads, nil
}

func (e *auditRun) describeMirror() download.Mirror {
	return download.Mirror{ID: e.target.Status.Key, Operator: e.target.Status.OperatorIndex, URL: e.target.Statement.PublicURL}
}

// readPublicURL performs reads until one fails, and returns that one if it is to be repeated.
func (e *auditRun) readPublicURL(ctx context.Context, reads []publicRead) (*publicRead, error) {
	s, mirror := e.service, e.describeMirror()
	for _, read := range reads {
		record, isLive := s.lookUpSample(challenge.Sample{ID: read.id})
		if !isLive || record.IsStaged() || !e.claim.covers(read.id, record.AddedEpoch) {
			continue
		}
		query := download.ObjectQuery{Object: record.Object, Span: read.span}
		if read.hasPath && record.LookupEpoch() == 0 { // The path of a superseded version names other bytes, or none.
			query.Path, query.Epoch = record.Path, e.epoch
		}
		err := e.readSpan(ctx, mirror, query, record.AddedEpoch, read.isPlain)
		if err == nil || s.isExplainedByNewerEpoch(ctx, read.id, err) {
			continue
		}
		// errChangedLater gives no pass, so a server gains nothing by claiming a later epoch.
		current, isLive := s.lookUpSample(challenge.Sample{ID: read.id})
		switch {
		case !isLive || (read.hasPath && current.Path != record.Path):
			return nil, errChangedLater
		case errors.Is(err, download.ErrStale) || (errors.Is(err, download.ErrRetired) && e.target.Statement.Epoch > e.epoch):
			return &read, errChangedLater
		}
		return &read, err
	}
	return nil, nil
}

// isExplainedByNewerEpoch reports whether a certified epoch that the ledger lacks justifies err, the result of a read of id.
func (s *Service) isExplainedByNewerEpoch(ctx context.Context, id content.ID, err error) bool {
	isStale := errors.Is(err, download.ErrStale)
	if !isStale && !errors.Is(err, download.ErrRetired) {
		return false
	}
	entry, found := s.findNewerEntry(ctx, id)
	return found && (entry.IsRetired() || (isStale && !entry.IsLive()))
}

// readSpan reads as any reader would. A busy server is still a holder, so after a timeout it reads
// again with an audit token, which the server puts before its readers.
func (e *auditRun) readSpan(ctx context.Context, mirror download.Mirror, query download.ObjectQuery, addedEpoch uint64, isPlain bool) error {
	config, timeout := &e.service.config, e.computeTimeout(e.readTime)
	deadline := time.Now().Add(timeout)
	err := e.readOnce(ctx, deadline, mirror, query, addedEpoch, isPlain)
	if err == nil || time.Now().Before(deadline) || errors.Is(err, download.ErrVerification) {
		return err
	}
	query.Token = query.SignToken(download.PurposeAudit, config.Key, config.ArchiveID, mirror.ID)
	return e.readOnce(ctx, time.Now().Add(timeout), mirror, query, addedEpoch, false)
}

// isOtherHolder reports whether a server at its cap may send plain clients of id to mirrorURL.
// They verify nothing, so the auditors of that mirror must, and those read only the files that it claims.
func (e *auditRun) isOtherHolder(mirrorURL string, id content.ID, addedEpoch uint64) bool {
	return slices.ContainsFunc(e.service.Snapshot().Claimants(id), func(status *audit.ServerStatus) bool {
		return status.State == audit.Verified && status.Key != e.target.Status.Key && strings.TrimRight(status.PublicURL, "/") == mirrorURL &&
			status.Claimed.Covers(id, addedEpoch, e.service.config.Policy.ShardBits)
	})
}

// readOnce updates readTime after a read that succeeds.
func (e *auditRun) readOnce(ctx context.Context, deadline time.Time, mirror download.Mirror, query download.ObjectQuery, addedEpoch uint64, isPlain bool) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	startedAt := time.Now()
	err := e.service.config.ReadPublic(ctx, mirror, query, isPlain)
	if redirect, isRedirect := errors.AsType[*download.RedirectError](err); isRedirect && e.isOtherHolder(redirect.MirrorURL, query.Object.ID, addedEpoch) {
		err = nil
	}
	if err == nil {
		e.readTime = max(e.readTime*3/4, time.Since(startedAt))
	}
	return err
}
