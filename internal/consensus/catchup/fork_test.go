package catchup

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// replaceVoter certifies an epoch in which the standby of operator takes its vote.
func replaceVoter(l *ledgertest.Ledger, operator int) {
	members := l.Current().Members
	standby := l.Archive.ServerKeys[members.ActiveServers(operator)[1]]
	claim := membership.NewVoteClaim(l.Archive.ID, standby, members.Operators[operator].Name, l.Current().Header.Epoch)
	l.Advance(changeset.Change{Membership: &claim})
}

// newBranches returns two ledgers that share epoch 1. The first replaces a voter in epoch 4, and
// ends at epoch 5. The former voters have extended the second to forkEpoch.
func newBranches(t *testing.T, forkEpoch uint64) (original, fork *ledgertest.Ledger) {
	original, fork = ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	original.Followers = []*ledger.Ledger{fork.Ledger}
	publishFiles(original, "shared", 1)
	original.Followers = nil
	publishFiles(original, "original", 1)
	original.Advance()
	replaceVoter(original, 3)
	original.Advance()
	publishFiles(fork, "fork", 1)
	for fork.Current().Header.Epoch < forkEpoch {
		fork.Advance()
	}
	return original, fork
}

func TestForkOfAnyLengthYieldsToTheChangeOfItsVoters(t *testing.T) {
	t.Parallel()
	for _, forkEpoch := range []uint64{2, 3, 4, 5, 20} {
		original, fork := newBranches(t, forkEpoch)
		mesh := newMesh(t)
		peer, forked := joinServer(t, mesh, 1, original, nil), joinServer(t, mesh, 0, fork, nil)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		forked.ComparePeer(ctx, peer.self)
		err := forked.Run(ctx)
		cancel()
		if actual := forked.anchor.getCheckpoint().Header; !errors.Is(err, ErrObsoleteLedger) || actual != original.Current().Header {
			t.Fatalf("forkEpoch=%d: Run = %v with an anchor at epoch=%d, expected ErrObsoleteLedger and the peer's epoch", forkEpoch, err, actual.Epoch)
		}
	}
}

func TestFormerVotersCannotMoveAServerToTheirBranch(t *testing.T) {
	t.Parallel()
	original, fork := newBranches(t, 2)
	replaceVoter(fork, 2)
	for range 10 {
		fork.Advance()
	}
	mesh, expected := newMesh(t), original.Current()
	peer, honest := joinServer(t, mesh, 0, fork, nil), joinServer(t, mesh, 1, original, nil)
	honest.ComparePeer(t.Context(), peer.self)
	err := honest.importSnapshot(t.Context(), expected, peer.self)
	if err == nil || len(honest.obsolete) > 0 || original.Current() != expected {
		t.Errorf("importSnapshot = %v with %d reports of an obsolete ledger, expected an error and none", err, len(honest.obsolete))
	}
}

func TestEmptyLedgerImportsOnlyTheBranchOfItsAnchor(t *testing.T) {
	t.Parallel()
	original, fork := newBranches(t, 7)
	mesh := newMesh(t)
	empty := joinServer(t, mesh, 2, ledgertest.Open(t, archive), nil)
	empty.anchor.save(t.Context(), original.Current().Checkpoint(), nil)
	for operator, source := range []*ledgertest.Ledger{fork, original} {
		claim := hint{operator, joinServer(t, mesh, operator, source, nil).self, source.Current().Header.Epoch}
		_, err := empty.fetchNewerEpoch(t.Context(), empty.ledger.Current(), claim)
		if (err == nil) != (source == original) {
			t.Fatalf("fetchNewerEpoch(isOriginal=%v) = %v", source == original, err)
		}
	}
	forked := joinServer(t, mesh, 3, fork, nil)
	forked.anchor = empty.anchor
	if err := forked.checkAnchor(); !errors.Is(err, ErrObsoleteLedger) {
		t.Errorf("checkAnchor = %v on the other branch, expected ErrObsoleteLedger", err)
	}
}

func TestSaveErrorLastsUntilTheAnchorIsWritten(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "anchor.json")
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	checkpoint := ledgertest.Open(t, membershiptest.New(1, 1)).Current().Checkpoint()
	store := newAnchorStore(path, trustfile.Anchor{}, slog.New(slog.DiscardHandler))
	store.save(t.Context(), checkpoint, nil)
	if store.GetSaveError() == nil {
		t.Error("GetSaveError = nil, although a directory has the anchor's path")
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	store.save(t.Context(), checkpoint, nil)
	if err := store.GetSaveError(); err != nil {
		t.Errorf("GetSaveError = %v after a successful write", err)
	}
}

func TestRequiredEpochFollowsTheAnchorFileAndTheArchiveFile(t *testing.T) {
	t.Parallel()
	founded := membershiptest.New(1, 1)
	source := ledgertest.Open(t, founded)
	checkpoints := []certificate.Checkpoint{source.Current().Checkpoint()}
	for range 3 {
		checkpoints = append(checkpoints, source.Advance().Checkpoint())
	}
	encode := func(epoch int) []byte {
		return trustfile.Anchor{ArchiveID: founded.ID, Checkpoint: checkpoints[epoch]}.Encode()
	}
	for name, testCase := range map[string]struct {
		anchorFile   []byte
		archiveEpoch int
		expected     uint64
	}{
		"after init":         {encode(0), 0, 0},
		"no anchor":          {nil, 0, 1},
		"truncated anchor":   {encode(0)[:100], 0, 1},
		"edited epoch":       {bytes.Replace(encode(3), []byte(`"epoch": 3`), []byte(`"epoch": 0`), 1), 0, 1},
		"another archive":    {trustfile.Anchor{ArchiveID: archive.ID, Checkpoint: checkpoints[0]}.Encode(), 0, 1},
		"CRLF":               {bytes.ReplaceAll(encode(3), []byte("\n"), []byte("\r\n")), 0, 3},
		"later anchor":       {encode(3), 2, 3},
		"later archive file": {encode(0), 2, 2},
	} {
		path := filepath.Join(t.TempDir(), "anchor.json")
		if testCase.anchorFile != nil {
			if err := os.WriteFile(path, testCase.anchorFile, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		file := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: checkpoints[testCase.archiveEpoch]}
		store, err := OpenAnchorStore(path, file, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual := store.RequiredEpoch(); actual != testCase.expected {
			t.Errorf("%s: RequiredEpoch = %d, expected %d", name, actual, testCase.expected)
		}
	}
}
