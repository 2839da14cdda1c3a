package volume

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func requireOpenError(t *testing.T, directory string, archiveID signing.Hash, expected string) {
	t.Helper()
	if _, err := Open(directory, archiveID); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("Open = %v, expected an error with %q", err, expected)
	}
}

func TestVolumeBelongsToOneProcessAndOneArchive(t *testing.T) {
	directory := t.TempDir()
	requireOpenError(t, filepath.Join(directory, "unmounted"), signing.Hash{1}, ErrMissing.Error())
	volume, err := Open(directory, signing.Hash{1})
	require.NoError(t, err)
	requireOpenError(t, directory, signing.Hash{1}, "another mirrormesh process")
	require.NoError(t, errors.Join(volume.Check(), volume.Close()))
	requireOpenError(t, directory, signing.Hash{2}, "expected format=")
}

func TestDamagedMarkerIsRewrittenAndReplacementIsNoticed(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, markerName), []byte(`{"format":"mirrormesh-dbta/1"}`), 0o644))
	volume, err := Open(directory, signing.Hash{1})
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755), os.WriteFile(filepath.Join(directory, lockName), nil, 0o644)))
	if err := errors.Join(volume.Check(), volume.Close()); !errors.Is(err, ErrMissing) {
		t.Errorf("Check = %v, expected ErrMissing", err)
	}
}

func TestDirectoryWithOtherFilesIsRefusedAndUnchanged(t *testing.T) {
	for _, name := range []string{"temporary", "ledger", "Ledger", "ledger.discarded", "pins", "gossip", "cache"} {
		directory := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name, "2026"), 0o755))
		requireOpenError(t, directory, signing.Hash{1}, name)
		if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
			t.Errorf("entries=%v err=%v, expected only %s", entries, err, name)
		}
	}
}

func TestRestoredObjectsAndALostMarkerAreAccepted(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"lost+found", ".snapshot", "objects"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	for range 2 {
		volume, err := Open(directory, signing.Hash{1})
		if err == nil {
			err = errors.Join(volume.Close(), os.Remove(filepath.Join(directory, markerName)), os.MkdirAll(filepath.Join(directory, "ledger"), 0o755))
		}
		require.NoError(t, err)
	}
}

func TestOwnDirectoryIsAcceptedAfterItsFilesWereDeleted(t *testing.T) {
	for name, isOpen := range map[string]bool{"temporary": true, holdingsStateName: false} {
		directory := t.TempDir()
		volume, err := Open(directory, signing.Hash{1})
		if err == nil && !isOpen {
			err = volume.Close()
		}
		err = errors.Join(err, os.Remove(filepath.Join(directory, markerName)), os.Remove(filepath.Join(directory, lockName)), os.WriteFile(filepath.Join(directory, name), nil, 0o644))
		if err == nil && isOpen {
			err = volume.Close()
		}
		if err == nil {
			volume, err = Open(directory, signing.Hash{1})
		}
		if err != nil || volume.Close() != nil {
			t.Errorf("Open beside %s = %v, expected nil", name, err)
		}
	}
}

func TestReplacedDirectoryIsAcceptedOnlyWithFilesWrittenSinceTheLastCheck(t *testing.T) {
	for age, isAccepted := range map[time.Duration]bool{0: true, time.Hour: false} {
		directory := filepath.Join(t.TempDir(), "data")
		require.NoError(t, os.Mkdir(directory, 0o755))
		volume, err := Open(directory, signing.Hash{1})
		require.NoError(t, err)
		path := filepath.Join(directory, "bandwidth.json")
		err = errors.Join(os.Rename(directory, directory+".old"), os.Mkdir(directory, 0o755), os.WriteFile(path, nil, 0o644),
			os.Chtimes(path, time.Time{}, time.Now().Add(-age)), volume.Close())
		require.NoError(t, err)
		if err := CheckOwnership(directory); (err == nil) != isAccepted {
			t.Errorf("age=%v: CheckOwnership = %v, expected isAccepted=%t", age, err, isAccepted)
		}
	}
}

func TestMarkerOfAnEarlierFormatIsUpgraded(t *testing.T) {
	for _, earlierFormat := range earlierFormats {
		directory := t.TempDir()
		require.NoError(t, newMarker(earlierFormat, signing.Hash{1}).save(filepath.Join(directory, markerName)))
		requireOpenError(t, directory, signing.Hash{2}, "expected format=")
		volume, err := Open(directory, signing.Hash{1})
		require.NoError(t, err)
		data, err := os.ReadFile(filepath.Join(directory, markerName))
		if err := errors.Join(err, volume.Close()); err != nil || !strings.Contains(string(data), format) {
			t.Errorf("marker=%s error=%v, expected %s", data, err, format)
		}
	}
}
