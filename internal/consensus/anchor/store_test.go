package anchor

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var archive = membershiptest.New(2, 2)

func openStore(t *testing.T, path string) *Store {
	t.Helper()
	file := trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
	store, err := Open(path, file, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return store
}

func TestSaveErrorLastsUntilTheAnchorIsWritten(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "anchor.json")
	store := openStore(t, path)
	require.NoError(t, os.Mkdir(path, 0o700))
	if store.SaveVoting(epoch.Anchor{LockEpoch: 1, LockRank: 1}, certificate.Checkpoint{}, certificate.Quorum{}) == nil || store.GetSaveError() == nil {
		t.Error("no error, although a directory has the anchor's path")
	}
	require.NoError(t, os.Remove(path), store.SaveCheckpoint(certificate.Checkpoint{}, certificate.Quorum{}, nil), store.GetSaveError())
	if actual := openStore(t, path).Get().Voting.LockEpoch; actual != 1 {
		t.Errorf("lockEpoch=%d after the next write, expected 1", actual)
	}
}

func TestUnreadableAnchorIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "anchor.json")
	require.NoError(t, os.Symlink(path, path))
	if _, err := Open(path, trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID}, slog.New(slog.DiscardHandler)); err == nil {
		t.Error("Open = nil for a file that fails with ELOOP")
	}
}

func TestOnlyANewKeyOrAnEarlierReleaseGivesACompleteAnchor(t *testing.T) {
	t.Parallel()
	newKey, used, format1 := trustfile.NewAnchor(archive.Genesis).Encode(), ledgertest.Open(t, archive).Advance(), ledgertest.Open(t, membershiptest.NewFormat1(2, 2))
	for name, testCase := range map[string]struct {
		files        map[string][]byte
		state        *ledger.State
		isIncomplete bool
	}{
		"new key":                        {map[string][]byte{"": newKey}, used, false},
		"absent":                         {nil, used, true},
		"damaged":                        {map[string][]byte{"": newKey[:9]}, used, true},
		"beside the marker of format 3":  {map[string][]byte{"": newKey, emptiedSuffix: nil}, used, true},
		"absent beside an empty ledger":  {nil, format1.Current(), true},
		"absent beside one of format 1":  {nil, format1.Advance(), false},
		"damaged beside one of format 1": {map[string][]byte{"": nil}, format1.Current(), true},
	} {
		path := filepath.Join(t.TempDir(), "anchor.json")
		for suffix, data := range testCase.files {
			require.NoError(t, os.WriteFile(path+suffix, data, 0o600))
		}
		store := openStore(t, path)
		require.NoError(t, store.Create(testCase.state.Header, testCase.state.Members), store.SaveCheckpoint(used.Checkpoint(), used.Certificate.Commits, nil))
		if actual := openStore(t, path); actual.Get().Voting.IsIncomplete != testCase.isIncomplete || actual.IsLost() {
			t.Errorf("%s: anchor=%+v at the next start, expected isIncomplete=%t", name, actual.Get().Voting, testCase.isIncomplete)
		}
	}
}

func TestRecordEndsTheOldGenerationAndCompletesTheAnchorOnce(t *testing.T) {
	t.Parallel()
	path, source := filepath.Join(t.TempDir(), "anchor.json"), ledgertest.Open(t, archive)
	base := source.Advance()
	first := source.Recover(certificate.Record{Generation: 1})
	require.NoError(t, openStore(t, path).StopVotingBefore(first.Header.Epoch))
	store := openStore(t, path)
	if store.SaveVoting(epoch.Anchor{LockEpoch: 2, LockRank: 1, IsIncomplete: true}, base.Checkpoint(), base.Certificate.Commits) == nil {
		t.Error("SaveVoting = nil for a lock of the old generation")
	}
	if require.NoError(t, store.StartGeneration(first.Checkpoint())); store.Get().Voting.IsIncomplete || store.RequiredEpoch() != first.Header.Epoch {
		t.Errorf("anchor=%+v, expected a complete one at epoch=%d", store.Get(), first.Header.Epoch)
	}
	lock := epoch.Anchor{LockEpoch: first.Header.Epoch + 1, LockRank: 1, IsIncomplete: true}
	if require.NoError(t, store.SaveVoting(lock, first.Checkpoint(), certificate.Quorum{}), store.StartGeneration(first.Checkpoint())); store.Get().Voting != lock {
		t.Errorf("voting=%+v after a repeated StartGeneration, expected %+v", store.Get().Voting, lock)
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
			require.NoError(t, os.WriteFile(path, testCase.anchorFile, 0o600))
		}
		file := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: checkpoints[testCase.archiveEpoch]}
		store, err := Open(path, file, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual := store.RequiredEpoch(); actual != testCase.expected {
			t.Errorf("%s: RequiredEpoch = %d, expected %d", name, actual, testCase.expected)
		}
	}
}
