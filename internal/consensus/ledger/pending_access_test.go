package ledger

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestEveryFileAccessOfALargeCommitIsPendingUntilItReturns(t *testing.T) {
	fileSystem, pendingCounts := &failStopFS{failure: &failure{}}, map[errorfs.OpKind]int32{}
	fileSystem.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		pendingCounts[operation.Kind] = fileSystem.accesses.counts[0].Load()
		return nil
	}))
	// Only the calls matter, and not their results. The injector sees no removal of an absent name.
	_ = fileSystem.MkdirAll("table", 0o755)
	_ = fileSystem.Link("table", "link")
	_, _ = fileSystem.Stat("table")
	_ = fileSystem.Remove("table")
	_ = fileSystem.RemoveAll("directory")
	for name, kind := range map[string]errorfs.OpKind{"Link": errorfs.OpLink, "Stat": errorfs.OpStat, "Remove": errorfs.OpRemove, "RemoveAll": errorfs.OpRemoveAll} {
		if pendingCounts[kind] != 1 {
			t.Errorf("pendingCount=%d during %s, expected 1", pendingCounts[kind], name)
		}
	}
	if actual := fileSystem.accesses.counts[0].Load(); actual != 0 {
		t.Errorf("pendingCount=%d after the calls, expected 0", actual)
	}
}
