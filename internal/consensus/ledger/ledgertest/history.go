package ledgertest

import (
	"context"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// SkipTo imports an epoch that follows empty ones, whose certificates no ledger has.
func (l *Ledger) SkipTo(epoch uint64) *ledger.State {
	l.t.Helper()
	state := l.Current()
	hashes, err := state.History.ListHeaderHashes(l.t.Context(), 0, state.Header.AncestorCount)
	l.requireNoError(err)
	header, ancestors := state.Header, certificate.Ancestors{}.Append(hashes, nil)
	for header.Epoch < epoch {
		parent := header
		hashes, ancestors = append(hashes, parent.Hash()), ancestors.Append([]signing.Hash{parent.Hash()}, nil)
		header.Epoch, header.ParentHash, header.VoterSetHash, header.ChangeSetHash = parent.Epoch+1, parent.Hash(), parent.NextVoterSetHash, changeset.Set{}.Hash()
		header = certificate.AddAncestry(header, parent, ancestors.Root(), state.Members)
	}
	chain := certificate.Chain{Latest: certificatetest.Certify(l.Archive, state.Checkpoint().VoterKeys, header)}
	for _, target := range append([]*ledger.Ledger{l.Ledger}, l.Followers...) {
		l.requireNoError(target.Import(l.t.Context(), chain, state.Members, nil, func(_ context.Context, start, count uint64) ([]signing.Hash, error) {
			return hashes[start:][:count], nil
		}))
	}
	return l.Current()
}

// Recover starts the generation of record from the current epoch, signed by the admin and every voter's operator.
// It adds the current record to record.Superseded.
func (l *Ledger) Recover(record certificate.Record) *ledger.State {
	l.t.Helper()
	state := l.Current()
	if !record.Supersedes(state.Header.RecordHash) {
		record.Superseded = append(slices.Clone(record.Superseded), state.Header.RecordHash)
	}
	first, members, err := state.History.DraftRecovery(record)
	l.requireNoError(err)
	first = certificate.EndorseRecovery(l.Archive.ID, first, append([]signing.PrivateKey{l.Archive.AdminKey}, l.Archive.OperatorKeys...)...)
	for _, target := range append([]*ledger.Ledger{l.Ledger}, l.Followers...) {
		l.requireNoError(target.Current().History.StartGeneration(l.t.Context(), first, members))
	}
	return l.Current()
}

// Fork returns a new ledger with the current epoch of l.
func (l *Ledger) Fork() *Ledger {
	l.t.Helper()
	fork := Open(l.t, l.Archive)
	l.requireNoError(fork.ImportLedger(l.t.Context(), l.Ledger))
	return fork
}

func (l *Ledger) requireNoError(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}
