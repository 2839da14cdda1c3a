package holdings

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// mayHaveLinks reports whether an object's name can be a link into an adopted tree.
func (s *Service) mayHaveLinks() bool {
	return len(s.config.AdoptDirectories) > 0 || s.isAdopting.Load()
}

// isLink does not rely on mayHaveLinks, since a restored directory may have links that no setting names.
func (s *Service) isLink(id content.ID) bool { return s.store.IsAdopted(id) }

// recordLink enters a new link. The scan clears hasLinks again if the archive lacks that file.
func (s *Service) recordLink(id content.ID) {
	s.withLock(func() {
		shard := s.getShard(id)
		s.recordStored(id)
		s.claims.setAttestedFlag(shard, hasLinks, true)
		if s.claims.has(shard, isClaimed) {
			s.claims.shards[shard] |= needsScan
		}
	})
}

// SetOwnCopyShards names the shards whose adopted links are to be replaced with copies, in the background.
func (s *Service) SetOwnCopyShards(shards attestation.ShardSet) {
	s.withLock(func() { s.ownCopyShards = shards })
	if !shards.IsEmpty() {
		s.ownCopyTrigger.fire()
	}
}

// replaceLinks goes on past a shard that fails, and returns the first error.
func (s *Service) replaceLinks(ctx context.Context) (firstErr error) {
	for _, shard := range s.listShards(hasLinks) {
		var isRequired bool
		s.withLock(func() { isRequired = s.ownCopyShards.Contains(shard) })
		if isRequired && ctx.Err() == nil {
			firstErr = cmp.Or(firstErr, s.replaceShardLinks(ctx, shard))
		}
	}
	return firstErr
}

func (s *Service) replaceShardLinks(ctx context.Context, shard uint32) error {
	var objects []content.Object
	err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		if isPresent && s.isLink(record.Object.ID) {
			objects = append(objects, record.Object)
		}
	})
	if err != nil {
		return err
	}
	if len(objects) > 0 {
		s.logger.Info("copying adopted files, because too few other servers keep copies of their own", "shard", shard, "object_count", len(objects))
	}
	err = s.Store(ctx, slices.Values(objects), s.openStream)
	if errors.Is(err, content.ErrMismatch) {
		for _, object := range objects {
			if s.isLink(object.ID) {
				s.ReportDamage(object.ID)
			}
		}
	}
	_, _, scanErr := s.scanShard(shard, 0)
	s.announce()
	return errors.Join(err, scanErr)
}

func (s *Service) openStream(object content.Object) (io.ReadCloser, error) {
	reader, err := s.store.Open(object)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(reader, 0, object.Size), reader}, nil
}
