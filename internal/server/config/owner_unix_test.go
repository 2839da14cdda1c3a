//go:build unix

package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAddAdoptDirectoryKeepsTheLinkAndTheOwner(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "managed.toml"), filepath.Join(t.TempDir(), "config.toml")
	userID, groupID := os.Getuid(), os.Getgid()
	if userID == 0 {
		userID, groupID = 1234, 5678
	}
	if err := errors.Join(os.WriteFile(target, []byte(minimalFile), 0o640), os.Chown(target, userID, groupID),
		os.Symlink(target, link), AddAdoptDirectory(link, "/srv/a")); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(target); err != nil || len(actual.Storage.AdoptDirectories) != 1 {
		t.Errorf("the link's target has adopt_directories=%q, err=%v", actual.Storage.AdoptDirectories, err)
	}
	var actual syscall.Stat_t
	if err := syscall.Stat(link, &actual); err != nil || int(actual.Uid) != userID || int(actual.Gid) != groupID {
		t.Errorf("owner=%d:%d, err=%v, expected %d:%d", actual.Uid, actual.Gid, err, userID, groupID)
	}
}
