package repairer

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// MethodReadProof takes an ID and a big-endian 64-bit offset. It returns the proof of the largest
	// span at that offset, from the tree of a quarantined object.
	MethodReadProof = "repair.proof/1"
	// ReadProofRequestBytes is the length of its request.
	ReadProofRequestBytes = len(content.ID{}) + 8
)

// recoverTree takes the tree of a damaged copy from other damaged copies, if the local one is not
// intact. Without a tree, the copy's intact groups can be neither used nor served.
func (s *Service) recoverTree(ctx context.Context, object content.Object, damaged *objectstore.DamagedCopy) error {
	if damaged.HasIntactTree() {
		return nil
	}
	candidates := slices.Clone(s.config.Locator.FindCandidates(ctx, object))
	return damaged.RecoverTree(func(span content.Span) iter.Seq[[]byte] {
		request := binary.BigEndian.AppendUint64(object.ID[:], uint64(span.Offset))
		return func(yield func([]byte) bool) {
			for index, candidate := range candidates {
				callCtx, cancel := context.WithTimeout(ctx, s.config.Policy.AuditTimeout)
				proof, err := s.config.Network.Call(callCtx, candidate.ID, MethodReadProof, request)
				cancel()
				if err == nil && s.config.Inbound.Wait(ctx, int64(len(proof))) == nil && !yield(proof) {
					candidates[0], candidates[index] = candidate, candidates[0] // The next span asks this holder first.
					return
				}
			}
		}
	})
}

// HandleReadProof answers [MethodReadProof].
func (s *Service) HandleReadProof(_ context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
	if len(request) != ReadProofRequestBytes {
		return nil, fmt.Errorf("request has %d bytes, expected an ID and an offset", len(request))
	}
	damaged, object, err := s.openServableDamaged(content.ID(request))
	if err != nil {
		return nil, err
	}
	defer damaged.Close()
	offset := binary.BigEndian.Uint64(request[len(content.ID{}):])
	if offset >= uint64(object.Size) {
		return nil, fmt.Errorf("offset=%d must be less than size=%d", offset, object.Size)
	}
	return damaged.ReadProof(content.AlignSpan(object.Size, int64(offset), object.Size-int64(offset)))
}
