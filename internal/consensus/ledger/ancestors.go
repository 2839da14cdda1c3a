package ledger

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxFetchedAncestorCount bounds the header hashes in one result of an [AncestorFetcher].
const MaxFetchedAncestorCount = 1 << 15

// AncestorFetcher returns count header hashes of a history, from its ancestor with index start.
type AncestorFetcher func(ctx context.Context, start, count uint64) ([]signing.Hash, error)

// History reads the header hashes that precede one epoch, from the upgrade to format 4 on. The ledger keeps all of them,
// also of epochs that an import skipped, so that it can prove to any verifier that its newest header descends from the verifier's.
type History struct {
	ledger *Ledger
	state  *State
}

func makeAncestorKey(node certificate.AncestorNode) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(ancestorPrefix), byte(node.Level)), node.Index)
}

func writeAncestorNodes(writes batch) func(certificate.AncestorNode, signing.Hash) {
	return func(node certificate.AncestorNode, value signing.Hash) { writes.set(makeAncestorKey(node), value[:]) }
}

func (h History) readNode(node certificate.AncestorNode) (value signing.Hash, _ error) {
	length := 0
	_, err := h.ledger.database.get(makeAncestorKey(node), func(stored []byte) error { length = len(stored); copy(value[:], stored); return nil })
	if err == nil && length != len(value) {
		err = h.ledger.database.reportCorruption("the ancestor node with level=%d and index=%d has length=%d", node.Level, node.Index, length)
	}
	return value, err
}

// findIndex returns the index of epoch among the ancestors.
func (h History) findIndex(epoch uint64) (index uint64, exists bool) {
	header, baseEpochs := h.state.Header, h.state.Members.BaseEpochs
	earlierCount, exists := baseEpochs.CountEpochsBefore(epoch, header.Epoch)
	totalCount, _ := baseEpochs.CountEpochsBefore(header.Epoch, header.Epoch)
	distance := totalCount - earlierCount
	return header.AncestorCount - distance, exists && distance > 0 && distance <= header.AncestorCount
}

// FindHeaderHash returns the hash of the header of epoch. The error wraps [ErrNotStored] for a later epoch, a skipped
// one, and one before format 4 whose certificate is not stored.
func (h History) FindHeaderHash(epoch uint64) (signing.Hash, error) {
	if index, exists := h.findIndex(epoch); exists {
		return h.readNode(certificate.AncestorNode{Index: index})
	}
	stored, err := h.ledger.Certificate(epoch)
	return stored.Header.Hash(), err
}

// ListHeaderHashes is an [AncestorFetcher]. The ancestors end before the epoch of h.
func (h History) ListHeaderHashes(_ context.Context, start, count uint64) ([]signing.Hash, error) {
	if total := h.state.Header.AncestorCount; count > MaxFetchedAncestorCount || start > total || count > total-start {
		return nil, fmt.Errorf("start=%d and count=%d must be within ancestorCount=%d, and count at most %d: %w", start, count, total, MaxFetchedAncestorCount, ErrNotStored)
	}
	hashes := make([]signing.Hash, 0, count)
	first, end := makeAncestorKey(certificate.AncestorNode{Index: start}), makeAncestorKey(certificate.AncestorNode{Index: start + count})
	err := h.ledger.database.scan(first, end, func(_, value []byte) (bool, error) {
		if len(value) == hashBytes {
			hashes = append(hashes, signing.Hash(value))
		}
		return true, nil
	})
	if err == nil && uint64(len(hashes)) != count {
		err = h.ledger.database.reportCorruption("ancestorCount=%d from start=%d, expected %d", len(hashes), start, count)
	}
	return hashes, err
}

// Prove returns the proof that later, a header of this history, descends from the header of epoch.
// It is nil if a verifier needs none, or if the history does not have epoch.
func (h History) Prove(epoch uint64, later certificate.Header) (*certificate.AncestryProof, error) {
	index, exists := h.findIndex(epoch)
	if !exists || epoch == 0 || epoch+1 == later.Epoch || index >= later.AncestorCount {
		return nil, nil
	}
	return certificate.ProveAncestor(index, later.AncestorCount, h.readNode)
}

// FindRecovery returns the transition that started the generation, which is the zero transition in generation 0.
func (h History) FindRecovery() (certificate.Transition, error) {
	firstEpoch := membership.GetGeneration(h.state.Header.Epoch) * membership.EpochsPerGeneration
	first, isStored, err := getDecoded[certificate.Transition](h.ledger.database, makeEpochKey(transitionPrefix, firstEpoch))
	if err == nil && firstEpoch > 0 && (!isStored || first.Recovery == nil) {
		err = h.ledger.database.reportCorruption("epoch=%d lacks its recovery", firstEpoch)
	}
	return first, err
}

// DraftRecovery is [certificate.DraftRecovery] with the epoch of h as the base.
func (h History) DraftRecovery(record certificate.Record) (certificate.Transition, *membership.Membership, error) {
	record.BaseHash = h.state.HeaderHash
	return certificate.DraftRecovery(record, h.state.Certificate, h.state.Members, h.state.ancestors.ComputeChildRoot(h.state.Header))
}

// StartGeneration imports first, the signed transition of a recovery whose base is the epoch of h, with its membership.
func (h History) StartGeneration(ctx context.Context, first certificate.Transition, members *membership.Membership) error {
	chain := certificate.Chain{Transitions: []certificate.Transition{first}, Latest: first.Certificate}
	fetchPages := func(context.Context, []signing.Hash) ([]*manifest.Page, error) { return nil, manifest.ErrMissingPage }
	return h.ledger.Import(ctx, chain, members, fetchPages, func(context.Context, uint64, uint64) ([]signing.Hash, error) {
		return []signing.Hash{h.state.HeaderHash}, nil
	})
}

// ancestorUpdate holds the verified header hashes that lead from base to target.
type ancestorUpdate struct {
	base, target certificate.Header
	hashes       []signing.Hash
}

// fetchAncestors returns the ancestors of chain.Latest that base lacks. If they exclude base, the error wraps [ErrNotDescendant].
func fetchAncestors(ctx context.Context, base *State, chain certificate.Chain, fetch AncestorFetcher) (ancestorUpdate, error) {
	target := chain.Latest.Header
	update := ancestorUpdate{base: base.Header, target: target}
	for start := base.Header.AncestorCount; start < target.AncestorCount; start += MaxFetchedAncestorCount {
		count := min(MaxFetchedAncestorCount, target.AncestorCount-start)
		hashes, err := fetch(ctx, start, count)
		if err == nil && uint64(len(hashes)) != count {
			err = fmt.Errorf("the source sent %d header hashes, expected %d", len(hashes), count)
		}
		if err != nil {
			return update, err
		}
		update.hashes = append(update.hashes, hashes...)
	}
	if root := base.ancestors.Append(update.hashes, nil).Root(); root != target.AncestorRoot {
		return update, fmt.Errorf("the header hashes give ancestorRoot=%s, expected %s", root, target.AncestorRoot)
	}
	for _, transition := range chain.Transitions {
		if header := transition.Certificate.Header; header != target && update.checkIncludes(header) != nil {
			return update, fmt.Errorf("the transition of epoch=%d is of another history than epoch=%d", header.Epoch, target.Epoch)
		}
	}
	return update, update.checkIncludes(base.Header)
}

// checkIncludes checks that the target descends from header, which is not before the base, if that has an ancestry.
func (u ancestorUpdate) checkIncludes(header certificate.Header) error {
	offset := header.AncestorCount - u.base.AncestorCount
	if certificate.HasAncestry(header) && (offset >= uint64(len(u.hashes)) || u.hashes[offset] != header.Hash()) {
		return fmt.Errorf("%w: epoch=%d is not among the ancestors of epoch=%d", ErrNotDescendant, header.Epoch, u.target.Epoch)
	}
	return nil
}

// write stores the nodes that state, which is not before the base, lacks. The next synced write makes them durable.
func (u ancestorUpdate) write(db *database, state *State) (certificate.Ancestors, error) {
	ancestors := state.ancestors
	if err := u.checkIncludes(state.Header); err != nil {
		return ancestors, err
	}
	for chunk := range slices.Chunk(u.hashes[state.Header.AncestorCount-u.base.AncestorCount:], MaxFetchedAncestorCount) {
		err := db.write(pebble.NoSync, func(writes batch) error { ancestors = ancestors.Append(chunk, writeAncestorNodes(writes)); return nil })
		if err != nil {
			return ancestors, err
		}
	}
	return ancestors, nil
}
