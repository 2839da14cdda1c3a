package repairer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const (
	// MethodReadDamaged takes an ID, and returns the unverified bytes of a quarantined object without a stored tree.
	MethodReadDamaged = "repair.damaged/1"
	// maxDamagedRangeCount is the number of separate requests after which the rest of an object is fetched in one.
	maxDamagedRangeCount = 1024
)

// restoreDamaged writes object to output, although every holder's copy may have some damage.
func (p *puller) restoreDamaged(ctx context.Context, object content.Object, damaged *objectstore.DamagedCopy, output io.Writer) error {
	if objectstore.HasStoredTree(object.Size) {
		err := p.downloadDamagedRanges(ctx, object, damaged, output)
		if err != nil { // The next attempt uses the tree. A stall has ended ctx.
			err = errors.Join(err, p.service.recoverTree(p.ctx, object, damaged))
		}
		return err
	}
	byteCount, err := p.downloadRange(ctx, object, 0, object.Size, output)
	if err == nil {
		return nil
	}
	// A stall of that download has ended ctx.
	copies := append(p.service.fetchDamagedCopies(p.ctx, object), damaged.ReadUnverified())
	if data, isIntact := repair.MergeCopies(object, copies); isIntact {
		_, err = output.Write(data[byteCount:])
	}
	return err
}

// downloadDamagedRanges takes the intact groups from the local copy, so a source needs only the others.
func (p *puller) downloadDamagedRanges(ctx context.Context, object content.Object, damaged *objectstore.DamagedCopy, output io.Writer) error {
	for offset, rangeCount := int64(0), 1; ; rangeCount++ {
		intactLength, err := damaged.CopyIntact(output, offset, object.Size)
		offset += intactLength
		if err != nil || offset == object.Size {
			return err
		}
		length := object.Size - offset
		if rangeCount < maxDamagedRangeCount {
			length = damaged.MeasureDamage(offset, object.Size)
		}
		if _, err := p.downloadRange(ctx, object, offset, length, output); err != nil {
			return err
		}
		offset += length
	}
}

// fetchDamagedCopies asks the probable holders of object for their quarantined copies.
func (s *Service) fetchDamagedCopies(ctx context.Context, object content.Object) [][]byte {
	callCtx, cancel := context.WithTimeout(ctx, s.config.Policy.AuditTimeout)
	defer cancel()
	candidates := s.config.Locator.FindCandidates(callCtx, object)
	copies := make([][]byte, len(candidates))
	var calls sync.WaitGroup
	for index, candidate := range candidates {
		calls.Go(func() {
			data, err := s.config.Network.Call(callCtx, candidate.ID, MethodReadDamaged, object.ID[:])
			if err == nil && int64(len(data)) == object.Size {
				copies[index] = data
			}
		})
	}
	calls.Wait()
	copies = slices.DeleteFunc(copies, func(data []byte) bool { return data == nil })
	_ = s.config.Inbound.Wait(ctx, int64(len(copies))*object.Size) // The number of answers was not known before.
	return copies
}

// SetBlocked names the files whose damaged copies this server does not send.
func (s *Service) SetBlocked(blocked *blocklist.List) { s.blocked.Store(blocked) }

// HandleReadDamaged answers [MethodReadDamaged].
func (s *Service) HandleReadDamaged(_ context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
	if len(request) != len(content.ID{}) {
		return nil, fmt.Errorf("request has %d bytes, expected an ID", len(request))
	}
	damaged, object, err := s.openServableDamaged(content.ID(request))
	if err != nil {
		return nil, err
	}
	defer damaged.Close()
	if objectstore.HasStoredTree(object.Size) {
		return nil, objectstore.ErrNotFound
	}
	return damaged.ReadUnverified(), nil
}

// openServableDamaged opens the quarantined copy of id if it is live and not blocked.
func (s *Service) openServableDamaged(id content.ID) (*objectstore.DamagedCopy, content.Object, error) {
	record, found, err := s.config.Ledger.LookupID(id)
	if err != nil {
		return nil, content.Object{}, err
	}
	if !found || !record.IsLive() || s.blocked.Load().Contains(record.Object.ID, record.Path) {
		return nil, content.Object{}, objectstore.ErrNotFound
	}
	damaged, err := s.config.Holdings.OpenDamaged(record.Object)
	return damaged, record.Object, err
}
