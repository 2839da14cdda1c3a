package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// A directory on another file system stands in for a file system without hard links.
func TestKnownIssueRefusedLinkKeepsEveryPin(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "abandoned-")
	if err != nil {
		t.Skipf("no second file system: %v", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	n, data := &node{config: config.Config{DataDirectory: t.TempDir()}}, []byte("lost save")
	entry := manifest.Entry{Path: "lost", Object: content.DescribeBytes(data), AddedEpoch: 1}
	source := objectstore.FormatObjectPath(n.config.DataDirectory, entry.Object.ID)
	if err := errors.Join(os.MkdirAll(filepath.Dir(source), 0o755), os.WriteFile(source, data, 0o644)); err != nil {
		t.Fatal(err)
	}
	if err := os.Link(source, filepath.Join(directory, "probe")); !errors.Is(err, syscall.EXDEV) {
		t.Skipf("link to directory=%s: err=%v, expected EXDEV", directory, err)
	}
	_, err = n.linkLostFile(directory, entry)
	knownissue.ExpectFailure(t, err == nil, "err=%v leaves the report incomplete, so no pin expires", err)
}
