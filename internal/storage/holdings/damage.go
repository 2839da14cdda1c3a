package holdings

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// ErrNotHeld is wrapped by the error of [Service.ProveChunk] when the object is absent or damaged.
var ErrNotHeld = errors.New("object is not held")

// Open opens a stored object, whether or not it is claimed. The reader verifies nothing. The
// error wraps [objectstore.ErrNotFound] if the object is absent, or is an adopted file that must not be served.
func (s *Service) Open(object content.Object) (*objectstore.Reader, error) {
	reader, err := s.store.Open(object)
	if objectstore.IsLost(err) && s.inventory.hasFlags(s.getShard(object.ID), isClaimed) {
		// Any reader can name an unknown ID, which must not take the slot of a real report.
		if _, isKnown, _ := s.config.Ledger.LookupID(object.ID); isKnown {
			s.ReportDamage(object.ID)
		}
	}
	if err == nil && s.mayHaveLinks() && !reader.IsOwnCopy() {
		if err := s.checkAdopted(object.ID, reader); err != nil {
			_ = reader.Close() // Read-only.
			return nil, err
		}
	}
	return reader, err
}

// OpenDamaged opens the quarantined copy of object, whose intact groups may exist nowhere else.
func (s *Service) OpenDamaged(object content.Object) (*objectstore.DamagedCopy, error) {
	return s.store.OpenDamaged(object)
}

// ProveChunk returns a verified proof of one chunk, read from disk. It rebuilds a damaged tree
// first, which reads the whole object. If the error wraps [ErrNotHeld], [Service.Inventory] has
// already stopped covering the object. Any other error, such as an unmounted disk or a lack of
// descriptors, says nothing about the object, and the caller must not sign an answer.
func (s *Service) ProveChunk(object content.Object, index int64) (content.ChunkProof, error) {
	proof, err := s.readProof(object, index)
	if err == nil || errors.Is(err, content.ErrOutOfRange) {
		return proof, err
	}
	// Every auditor repeats an open challenge, and they share one read of what may be a large file.
	_, err, _ = s.proofChecks.Do(object.ID.String(), func() (any, error) { return nil, s.checkObject(object.ID, io.Discard) })
	if objectstore.IsLost(err) {
		if isPresent, hasErr := s.store.Has(object); !isPresent && hasErr == nil {
			return content.ChunkProof{}, fmt.Errorf("%w: %w", ErrNotHeld, err)
		}
	} else if err != nil {
		return content.ChunkProof{}, err
	}
	return s.readProof(object, index)
}

func (s *Service) readProof(object content.Object, index int64) (content.ChunkProof, error) {
	reader, err := s.store.Open(object)
	if err != nil {
		return content.ChunkProof{}, err
	}
	defer func() { _ = reader.Close() }() // Read-only.
	return content.ProveChunk(reader, reader.Tree(), object.ID, object.Size, index)
}

// ReportDamage queues a check of an object that failed a read or a verification. It never blocks,
// and a false report costs one read of the object.
func (s *Service) ReportDamage(id content.ID) {
	s.withLock(func() {
		if len(s.suspects) < maxSuspectCount {
			s.suspects[id] = true
		}
	})
	s.damageTrigger.fire()
}

func (s *Service) checkSuspects(ctx context.Context) error {
	var suspects map[content.ID]bool
	s.withLock(func() { suspects, s.suspects = s.suspects, map[content.ID]bool{} })
	for id := range suspects {
		if s.lacksTree(id) {
			s.treeTrigger.fire()
		}
		err := s.checkObject(id, writerFunc(func(int) error { return ctx.Err() }))
		if err != nil && !objectstore.IsLost(err) {
			return err
		}
	}
	return nil
}

// writerFunc is an [io.Writer] that uses only the length of each write.
type writerFunc func(byteCount int) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(len(data)) }

// checkObject hashes the stored file of id. If [objectstore.IsLost] is true of its error, the
// loss has been recorded.
func (s *Service) checkObject(id content.ID, observer io.Writer) error {
	_, checkErr := s.store.Check(id, observer)
	if objectstore.IsLost(checkErr) {
		if err := s.recordLoss(id, checkErr); err != nil {
			return err
		}
	}
	return checkErr
}

// recordLoss makes the inventory stop covering id, whose file is absent or was quarantined.
func (s *Service) recordLoss(id content.ID, cause error) error {
	if errors.Is(cause, objectstore.ErrDamaged) {
		s.metrics.damagedObjects.Inc()
		s.logger.Warn("damaged object was quarantined", "id", id, "error", cause)
	}
	wasCovered, err := s.inventory.retractObject(id)
	if wasCovered {
		s.logger.Warn("claimed object is lost and will be fetched again", "id", id, "error", cause)
		s.requestClaimScan()
	}
	return err
}

// findQuarantined sets quarantinedIDs. The claims forget the losses of a retracted shard, and no repair assigns it to a full or draining server.
func (s *Service) findQuarantined() error {
	ids := map[content.ID]bool{}
	for prefix := 0; prefix < objectstore.PrefixCount && (s.IsDraining() || s.IsFull()); prefix++ {
		quarantined, err := s.store.ListQuarantined(byte(prefix))
		if err != nil {
			return err
		}
		for _, id := range quarantined {
			record, isKnown, err := s.config.Ledger.LookupID(id)
			if err != nil {
				return err
			}
			if isKnown && record.IsLive() && s.store.MeasureQuarantined(record.Object) > 0 {
				ids[id] = true
			}
		}
	}
	s.withLock(func() { s.quarantinedIDs = ids })
	return nil
}
