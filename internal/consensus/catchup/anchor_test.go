package catchup

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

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
