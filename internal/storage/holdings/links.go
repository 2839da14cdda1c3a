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

// linkCopier replaces links into adopted trees with copies.
type linkCopier struct {
	*environment
	inventory *inventoryKeeper
	surplus   *surplusTable
	space     *spaceMonitor
	damage    *damageChecker
	ingester  *ingester

	ownCopyTrigger trigger

	// inventory.mutex guards the fields below. urgentOwnCopyShards is a subset of ownCopyShards.
	ownCopyShards, urgentOwnCopyShards attestation.ShardSet
	// firstCopyShards and uncopiedShards are the arguments of SetFirstCopyShards.
	firstCopyShards []uint32
	uncopiedShards  attestation.ShardSet
}

// SetOwnCopyShards names the shards whose adopted links are to be replaced with copies, in the background.
// The copies leave [Service.HeadroomBytes], or for a shard in urgent, enough that the server is not full.
func (l *linkCopier) SetOwnCopyShards(shards, urgent attestation.ShardSet) {
	l.inventory.update(func(*claims) { l.ownCopyShards, l.urgentOwnCopyShards = shards, urgent })
	l.reviewDeclinedCopies()
	if !shards.IsEmpty() {
		l.ownCopyTrigger.fire()
	}
}

// SetFirstCopyShards orders the copies of the next [Service.SetOwnCopyShards]. Those of first are made first, in that order.
// Any other waits while it would take space that the links of uncopied need. The caller must not modify first.
func (l *linkCopier) SetFirstCopyShards(first []uint32, uncopied attestation.ShardSet) {
	l.inventory.update(func(*claims) { l.firstCopyShards, l.uncopiedShards = first, uncopied })
}

// declinedCopy describes a shard whose links stay, because their copies do not fit.
type declinedCopy struct {
	// requiredBytes is the space of the copies, at a time when the shard's live files had shardBytes.
	requiredBytes, shardBytes int64
}

// getOwnCopyBytes returns the space that copies of links may take.
func (l *linkCopier) getOwnCopyBytes(isUrgent bool) int64 {
	reserveBytes := 2 * computeMargin(l.store.Usage())
	if !isUrgent {
		reserveBytes = max(reserveBytes, l.space.HeadroomBytes())
	}
	return l.space.GetRepairBytes() + l.surplus.estimateEvictableBytes() - reserveBytes
}

// reviewDeclinedCopies forgets each declined copy that may fit, because space was freed or files were retired.
func (l *linkCopier) reviewDeclinedCopies() {
	var declined map[uint32]declinedCopy
	var urgent attestation.ShardSet
	l.inventory.update(func(c *claims) { declined, urgent = maps.Clone(c.declinedCopies), l.urgentOwnCopyShards })
	if len(declined) == 0 {
		return
	}
	routineBytes, urgentBytes := l.getOwnCopyBytes(false), l.getOwnCopyBytes(true)
	for shard, entry := range declined {
		fits := entry.requiredBytes <= routineBytes || (urgent.Contains(shard) && entry.requiredBytes <= urgentBytes)
		if fits || l.config.Ledger.ShardSummary(shard).ByteCount < entry.shardBytes {
			l.inventory.update(func(c *claims) {
				delete(c.declinedCopies, shard)
				c.shardFlags = nil
			})
		}
	}
}

// declineCopies reports whether the copies of objects, the links of shard, do not fit together. The shard is then
// attested as oversized, so that other servers make the copy and no drain waits for it. A part would count for nothing.
func (l *linkCopier) declineCopies(shard uint32, objects []content.Object) bool {
	entry := declinedCopy{shardBytes: l.config.Ledger.ShardSummary(shard).ByteCount}
	for _, object := range objects {
		entry.requiredBytes += objectstore.Footprint(object.Size)
	}
	var isUrgent bool
	l.inventory.update(func(*claims) { isUrgent = l.urgentOwnCopyShards.Contains(shard) })
	usableBytes := l.getOwnCopyBytes(isUrgent)
	if len(objects) == 0 || entry.requiredBytes <= usableBytes {
		return false
	}
	l.logger.Warn("too little space to copy adopted files, which stay links", "shard", shard, "required_bytes", entry.requiredBytes, "usable_bytes", max(0, usableBytes))
	l.inventory.update(func(c *claims) { c.declinedCopies[shard], c.shardFlags = entry, nil })
	return true
}

// replaceLinks goes on past a shard that fails, and returns the first error.
func (l *linkCopier) replaceLinks(ctx context.Context) (firstErr error) {
	var first []uint32
	l.inventory.update(func(*claims) { first = l.firstCopyShards })
	attempted := map[uint32]bool{}
	for _, shard := range first {
		var isFirst bool // Another adopter may have made the copy since this pass began.
		l.inventory.update(func(*claims) { isFirst = slices.Contains(l.firstCopyShards, shard) })
		if isFirst && l.isCopyPending(shard) && ctx.Err() == nil {
			attempted[shard] = true
			firstErr = cmp.Or(firstErr, l.replaceShardLinks(ctx, shard))
		}
	}
	reservedBytes := l.estimateUncopiedBytes()
	for _, shard := range l.inventory.listShards(hasLinks) {
		if attempted[shard] || !l.isCopyPending(shard) || ctx.Err() != nil {
			continue
		}
		if reservedBytes > 0 && reservedBytes+l.estimateCopyBytes(shard) > l.getOwnCopyBytes(false) {
			continue // Not declined, so that this server stays the next in line for the shard.
		}
		firstErr = cmp.Or(firstErr, l.replaceShardLinks(ctx, shard))
		reservedBytes = l.estimateUncopiedBytes()
	}
	return firstErr
}

// isCopyPending reports whether shard has links that are to be replaced, and whose copies were not declined.
func (l *linkCopier) isCopyPending(shard uint32) (isPending bool) {
	l.inventory.update(func(c *claims) {
		_, isDeclined := c.declinedCopies[shard]
		isPending = c.has(shard, hasLinks) && l.ownCopyShards.Contains(shard) && !isDeclined
	})
	return isPending
}

// estimateCopyBytes returns the space of all files of shard. It does no I/O.
func (l *linkCopier) estimateCopyBytes(shard uint32) int64 {
	summary := l.config.Ledger.ShardSummary(shard)
	return objectstore.Footprint(summary.ByteCount) + summary.FileCount*objectstore.Footprint(0)
}

// estimateUncopiedBytes returns the space of the pending copies that no adopter has made.
func (l *linkCopier) estimateUncopiedBytes() (byteCount int64) {
	var uncopied attestation.ShardSet
	l.inventory.update(func(*claims) { uncopied = l.uncopiedShards })
	for shard := range uncopied.All() {
		if l.isCopyPending(shard) {
			byteCount += l.estimateCopyBytes(shard)
		}
	}
	return byteCount
}

func (l *linkCopier) replaceShardLinks(ctx context.Context, shard uint32) error {
	var objects []content.Object
	err := l.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		if isPresent && l.store.IsAdopted(record.Object.ID) {
			objects = append(objects, record.Object)
		}
	})
	if err != nil || l.declineCopies(shard, objects) {
		return err
	}
	if len(objects) > 0 {
		l.logger.Info("copying adopted files, because too few other servers keep copies of their own", "shard", shard, "object_count", len(objects))
	}
	err = l.ingester.Store(ctx, slices.Values(objects), l.openStream)
	if errors.Is(err, content.ErrMismatch) {
		for _, object := range objects {
			if l.store.IsAdopted(object.ID) {
				l.damage.ReportDamage(object.ID)
			}
		}
	}
	_, _, scanErr := l.inventory.scanShard(shard, 0)
	l.inventory.announce()
	return errors.Join(err, scanErr)
}

func (l *linkCopier) openStream(object content.Object) (io.ReadCloser, error) {
	reader, err := l.store.Open(object)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(reader, 0, object.Size), reader}, nil
}
