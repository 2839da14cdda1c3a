package node

import (
	"os"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

func TestDataDirectoryOfFormat3IsMarked(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.start(Options{})
	m.waitUntil("the marker is upgraded", func() bool {
		marker, _ := os.ReadFile(m.joinPath("data", "volume.json")) // It is absent at first.
		return strings.Contains(string(marker), "mirrormesh-data/2")
	})
}

func TestAnchorHoldsTheCertificateOfItsEpoch(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.start(Options{})
	m.waitUntil("the anchor file has valid commits", func() bool {
		anchor, err := trustfile.LoadAnchor(m.getAnchorPath(), soleArchive.ID)
		stored := certificate.Certificate{Header: anchor.Checkpoint.Header, Commits: anchor.Commits}
		return err == nil && stored.Verify(soleArchive.ID, anchor.Checkpoint.Voters) == nil
	})
}
