package ledger_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFailedOpeningOfABlobFileIsNotCorruption(t *testing.T) {
	t.Parallel()
	for errno, expected := range map[syscall.Errno]error{syscall.EMFILE: syscall.EMFILE, syscall.EIO: ledger.ErrUnreadable, syscall.ENOENT: ledger.ErrUnreadable} {
		var isFailing atomic.Bool
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".blob") {
				return errno
			}
			return nil
		}))
		l := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: fileSystem})
		// Only a page of 512 bytes or more is in a blob file.
		root := l.Publish(map[string][]byte{strings.Repeat("a", 600): nil}).Header.ManifestRoot
		require.NoError(t, l.Flush())
		isFailing.Store(true)
		if page, err := l.EncodedPage(root); !errors.Is(err, expected) || errors.Is(err, ledger.ErrCorrupt) {
			t.Errorf("errno=%v: EncodedPage = %d bytes, %v, expected %v", errno, len(page), err, expected)
		}
		isFailing.Store(false)
		if _, err := l.EncodedPage(root); errno == syscall.EMFILE && err != nil {
			t.Errorf("EncodedPage after EMFILE = %v", err)
		}
	}
}

// storedHead is the record that the released programs check before they decode any other.
type storedHead struct {
	Version   int          `cbor:"1,keyasint"`
	ArchiveID signing.Hash `cbor:"2,keyasint"`
	Epoch     uint64       `cbor:"3,keyasint"`
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// swapHeadVersion sets the version in the head of the closed ledger at path, and returns the previous one.
func swapHeadVersion(t *testing.T, path string, version int) (previous int) {
	t.Helper()
	db, err := pebble.Open(path, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	value, closer, err := db.Get([]byte("it"))
	require.NoError(t, err)
	head, err := signing.Decode[storedHead](value)
	previous, head.Version = head.Version, version
	require.NoError(t, errors.Join(err, closer.Close(), db.Set([]byte("it"), signing.Encode(head), pebble.Sync), db.Close()))
	return previous
}

func TestHeadHasTheFormatAsItsVersionAndALaterOneIsRefused(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ genesisFormat, format, expected int }{{1, 1, 1}, {1, 2, 2}, {2, 2, 2}, {2, 3, 3}} {
		path, expected := filepath.Join(t.TempDir(), "ledger"), testCase.expected
		founded := membershiptest.NewCustom(1, 1, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Format = testCase.genesisFormat })
		l := ledgertest.OpenDirectory(t, founded, path, ledger.Options{})
		l.Advance()
		if testCase.format > testCase.genesisFormat {
			change := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, LastValidEpoch: 100, Format: testCase.format}}
			l.Advance(changeset.Change{Membership: new(change.Endorse(founded.ID, founded.AdminKey))})
		}
		require.NoError(t, l.Close())
		afterCommit := swapHeadVersion(t, path, 1)
		require.NoError(t, ledgertest.OpenDirectory(t, founded, path, ledger.Options{}).Close())
		if swapHeadVersion(t, path, membership.LatestFormat+1); afterCommit != expected {
			t.Errorf("version=%d after a commit, expected %d", afterCommit, expected)
		}
		before, _ := filepath.Glob(filepath.Join(path, "*"))
		_, err := ledger.Open(path, founded.Genesis, ledger.Options{})
		if after, _ := filepath.Glob(filepath.Join(path, "*")); err == nil || ledger.NeedsRecovery(err) || !slices.Equal(before, after) {
			t.Errorf("Open of a later version = %v with files=%v, expected a refusal and %v", err, after, before)
		}
	}
}

func TestEveryPrefixOfABackupHoldsAWholeEpoch(t *testing.T) {
	t.Parallel()
	source, path := ledgertest.Open(t, archive), filepath.Join(t.TempDir(), "backup")
	importEpoch := func(path string) (uint64, error) {
		restored := ledgertest.Open(t, archive)
		err := errors.Join(restored.ImportBackup(t.Context(), path), verifyIndex(t, restored.Ledger))
		return restored.Current().Header.Epoch, errors.Join(err, restored.Close())
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { source.MaintainBackup(ctx, path); close(stopped) }()
	defer func() { cancel(); <-stopped }()
	var data []byte
	for index, name := range []string{"a", "b", "c"} {
		epoch, previousSize := source.Publish(makeFiles(name, 200)).Header.Epoch, len(data)
		for actual, deadline := uint64(0), time.Now().Add(time.Minute); actual != epoch; time.Sleep(time.Millisecond) {
			var err error
			if actual, err = importEpoch(path); err != nil || time.Now().After(deadline) {
				t.Fatalf("the backup has epoch=%d err=%v, expected %d", actual, err, epoch)
			}
		}
		var err error
		data, err = os.ReadFile(path)
		require.NoError(t, err)
		for size := len(data) - 1; index > 0 && size >= previousSize; size -= len(data) / 10 {
			require.NoError(t, os.WriteFile(path+".copy", data[:size], 0o600))
			if actual, err := importEpoch(path + ".copy"); err != nil || actual != epoch-1 {
				t.Errorf("size=%d of %d: epoch=%d err=%v, expected %d", size, len(data), actual, err, epoch-1)
			}
		}
	}
}

// A compaction that outlives a failed opening panics on the closed file cache.
func TestFailedOpeningLeavesNoCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		// Each opening flushes one table, and the fourth is due for a compaction.
		for epoch := range uint64(8) {
			l := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: memory})
			l.Advance()
			memory = memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, l.Close())
			for listIndex := int64(1); ; listIndex++ {
				clone := memory.CrashClone(vfs.CrashCloneCfg{})
				if !openWithFailedListing(t, clone, listIndex) {
					break
				}
				reopened := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: clone})
				if actual := reopened.Current().Header.Epoch; actual != epoch+1 {
					t.Fatalf("listIndex=%d: epoch=%d, expected %d", listIndex, actual, epoch+1)
				}
				require.NoError(t, reopened.Close())
			}
		}
	})
}

// openWithFailedListing injects EIO into List call number listIndex of an opening, and reports whether it made that call.
func openWithFailedListing(t *testing.T, fileSystem vfs.FS, listIndex int64) bool {
	var listCount, pendingOpenCount atomic.Int64
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Kind == errorfs.OpList && listCount.Add(1) == listIndex:
			return syscall.EIO
		case operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst"):
			pendingOpenCount.Add(1)
			time.Sleep(10 * time.Millisecond)
			pendingOpenCount.Add(-1)
		}
		return nil
	})
	opened, err := ledger.Open(directory, archive.Genesis, ledger.Options{FileSystem: errorfs.Wrap(fileSystem, injector)})
	if listIndex > 1 && listCount.Load() < listIndex {
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		return false
	}
	synctest.Wait()
	if !errors.Is(err, syscall.EIO) || pendingOpenCount.Load() != 0 {
		t.Fatalf("listIndex=%d: Open = %v with pendingOpenCount=%d, expected EIO and 0", listIndex, err, pendingOpenCount.Load())
	}
	return true
}
