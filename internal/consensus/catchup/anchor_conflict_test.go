package catchup

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestConflictOutlastsARestartUntilItsPeerIsBlocked(t *testing.T) {
	t.Parallel()
	path, peer := filepath.Join(t.TempDir(), "anchor.json"), archive.ServerKeys[1].Public()
	openStore := func() *AnchorStore {
		store, err := OpenAnchorStore(path, trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	blocksPeer, blocksOthers := func(key signing.PublicKey) bool { return key == peer }, func(key signing.PublicKey) bool { return key != peer }
	openStore().recordConflict(peer)
	if open, blocked := openStore().CheckConflict(blocksOthers), openStore().CheckConflict(blocksPeer); open == nil || blocked != nil {
		t.Errorf("CheckConflict = %v, and %v with a block; expected an error and nil", open, blocked)
	}
	otherPeer := archive.ServerKeys[2].Public()
	openStore().recordConflict(otherPeer)
	if first, second := openStore().CheckConflict(blocksOthers), openStore().CheckConflict(blocksPeer); first == nil || second == nil {
		t.Errorf("CheckConflict = %v and %v with one of two holders blocked, expected two errors", first, second)
	}
	openStore().clearConflicts(peer, otherPeer)
	if err := openStore().CheckConflict(blocksOthers); err != nil {
		t.Errorf("CheckConflict = %v after clearConflicts", err)
	}
}
