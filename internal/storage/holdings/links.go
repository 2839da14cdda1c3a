package holdings

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// mayHaveLinks reports whether an object's name can be a link into an adopted tree.
func (s *Service) mayHaveLinks() bool {
	return len(s.config.AdoptDirectories) > 0 || s.isAdopting.Load() || s.mayHaveStaleLinks.Load()
}

// isLink does not rely on mayHaveLinks, since a restored directory may have links that no setting names.
func (s *Service) isLink(id content.ID) bool { return s.store.IsAdopted(id) }

// recordLink enters a new link. The scan clears hasLinks again if the archive lacks that file.
func (s *Service) recordLink(id content.ID) {
	s.withLock(func() {
		shard := s.getShard(id)
		s.recordStored(id)
		s.inventory.claims.setAttestedFlag(shard, hasLinks, true)
		if s.inventory.claims.has(shard, isClaimed) {
			s.inventory.claims.shards[shard] |= needsScan
		}
	})
}

// SetOwnCopyShards names the shards whose adopted links are to be replaced with copies, in the background.
// The copies leave [Service.HeadroomBytes], or for a shard in urgent, enough that the server is not full.
func (s *Service) SetOwnCopyShards(shards, urgent attestation.ShardSet) {
	s.withLock(func() { s.ownCopyShards, s.urgentOwnCopyShards = shards, urgent })
	s.reviewDeclinedCopies()
	if !shards.IsEmpty() {
		s.ownCopyTrigger.fire()
	}
}

// SetFirstCopyShards orders the copies of the next [Service.SetOwnCopyShards]. Those of first are made first, in that order.
// Any other waits while it would take space that the links of uncopied need. The caller must not modify first.
func (s *Service) SetFirstCopyShards(first []uint32, uncopied attestation.ShardSet) {
	s.withLock(func() { s.firstCopyShards, s.uncopiedShards = first, uncopied })
}

// declinedCopy describes a shard whose links stay, because their copies do not fit.
type declinedCopy struct {
	// requiredBytes is the space of the copies, at a time when the shard's live files had shardBytes.
	requiredBytes, shardBytes int64
}

// getOwnCopyBytes returns the space that copies of links may take.
func (s *Service) getOwnCopyBytes(isUrgent bool) int64 {
	reserveBytes := 2 * computeMargin(s.store.Usage())
	if !isUrgent {
		reserveBytes = max(reserveBytes, s.HeadroomBytes())
	}
	return s.GetRepairBytes() + s.estimateEvictableBytes() - reserveBytes
}

// reviewDeclinedCopies forgets each declined copy that may fit, because space was freed or files were retired.
func (s *Service) reviewDeclinedCopies() {
	var declined map[uint32]declinedCopy
	var urgent attestation.ShardSet
	s.withLock(func() { declined, urgent = maps.Clone(s.inventory.claims.declinedCopies), s.urgentOwnCopyShards })
	if len(declined) == 0 {
		return
	}
	routineBytes, urgentBytes := s.getOwnCopyBytes(false), s.getOwnCopyBytes(true)
	for shard, entry := range declined {
		fits := entry.requiredBytes <= routineBytes || (urgent.Contains(shard) && entry.requiredBytes <= urgentBytes)
		if fits || s.config.Ledger.ShardSummary(shard).ByteCount < entry.shardBytes {
			s.withLock(func() {
				delete(s.inventory.claims.declinedCopies, shard)
				s.inventory.claims.shardFlags = nil
			})
		}
	}
}

// declineCopies reports whether the copies of objects, the links of shard, do not fit together. The shard is then
// attested as oversized, so that other servers make the copy and no drain waits for it. A part would count for nothing.
func (s *Service) declineCopies(shard uint32, objects []content.Object) bool {
	entry := declinedCopy{shardBytes: s.config.Ledger.ShardSummary(shard).ByteCount}
	for _, object := range objects {
		entry.requiredBytes += objectstore.Footprint(object.Size)
	}
	var isUrgent bool
	s.withLock(func() { isUrgent = s.urgentOwnCopyShards.Contains(shard) })
	usableBytes := s.getOwnCopyBytes(isUrgent)
	if len(objects) == 0 || entry.requiredBytes <= usableBytes {
		return false
	}
	s.logger.Warn("too little space to copy adopted files, which stay links", "shard", shard, "required_bytes", entry.requiredBytes, "usable_bytes", max(0, usableBytes))
	s.withLock(func() { s.inventory.claims.declinedCopies[shard], s.inventory.claims.shardFlags = entry, nil })
	return true
}

// replaceLinks goes on past a shard that fails, and returns the first error.
func (s *Service) replaceLinks(ctx context.Context) (firstErr error) {
	var first []uint32
	s.withLock(func() { first = s.firstCopyShards })
	attempted := map[uint32]bool{}
	for _, shard := range first {
		var isFirst bool // Another adopter may have made the copy since this pass began.
		s.withLock(func() { isFirst = slices.Contains(s.firstCopyShards, shard) })
		if isFirst && s.isCopyPending(shard) && ctx.Err() == nil {
			attempted[shard] = true
			firstErr = cmp.Or(firstErr, s.replaceShardLinks(ctx, shard))
		}
	}
	reservedBytes := s.estimateUncopiedBytes()
	for _, shard := range s.inventory.listShards(hasLinks) {
		if attempted[shard] || !s.isCopyPending(shard) || ctx.Err() != nil {
			continue
		}
		if reservedBytes > 0 && reservedBytes+s.estimateCopyBytes(shard) > s.getOwnCopyBytes(false) {
			continue // Not declined, so that this server stays the next in line for the shard.
		}
		firstErr = cmp.Or(firstErr, s.replaceShardLinks(ctx, shard))
		reservedBytes = s.estimateUncopiedBytes()
	}
	return firstErr
}

// isCopyPending reports whether shard has links that are to be replaced, and whose copies were not declined.
func (s *Service) isCopyPending(shard uint32) (isPending bool) {
	s.withLock(func() {
		_, isDeclined := s.inventory.claims.declinedCopies[shard]
		isPending = s.inventory.claims.has(shard, hasLinks) && s.ownCopyShards.Contains(shard) && !isDeclined
	})
	return isPending
}

// estimateCopyBytes returns the space of all files of shard. It does no I/O.
func (s *Service) estimateCopyBytes(shard uint32) int64 {
	summary := s.config.Ledger.ShardSummary(shard)
	return objectstore.Footprint(summary.ByteCount) + summary.FileCount*objectstore.Footprint(0)
}

// estimateUncopiedBytes returns the space of the pending copies that no adopter has made.
func (s *Service) estimateUncopiedBytes() (byteCount int64) {
	var uncopied attestation.ShardSet
	s.withLock(func() { uncopied = s.uncopiedShards })
	for shard := range uncopied.All() {
		if s.isCopyPending(shard) {
			byteCount += s.estimateCopyBytes(shard)
		}
	}
	return byteCount
}

func (s *Service) replaceShardLinks(ctx context.Context, shard uint32) error {
	var objects []content.Object
	err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		if isPresent && s.isLink(record.Object.ID) {
			objects = append(objects, record.Object)
		}
	})
	if err != nil || s.declineCopies(shard, objects) {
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
	_, _, scanErr := s.inventory.scanShard(shard, 0)
	s.inventory.announce()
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
