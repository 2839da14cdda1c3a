package ledger_test

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestDiskIsFullOnlyWhileAWriteWaits(t *testing.T) {
	t.Parallel()
	disk := newFullDisk()
	l := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: disk})
	waitForState := func(expected bool) {
		for deadline := time.Now().Add(time.Minute); l.IsDiskFull() != expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout waiting for isDiskFull=%t", expected)
			}
		}
	}
	next, set := l.Certify()
	result := make(chan error, 1)
	disk.isFull.Store(true)
	go func() { result <- l.Commit(next, set) }()
	waitForState(true)
	disk.isFull.Store(false)
	require.NoError(t, <-result)
	waitForState(false)
}
