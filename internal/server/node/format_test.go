package node

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

func TestAnchorHoldsTheCertificateOfItsEpoch(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.start(Options{})
	m.waitUntil("the anchor file has valid commits", func() bool {
		anchor, err := trustfile.LoadAnchor(m.getAnchorPath(), soleArchive.ID)
		stored := certificate.Certificate{Header: anchor.Checkpoint.Header, Commits: anchor.Commits}
		return err == nil && stored.Verify(soleArchive.ID, anchor.Checkpoint.VoterKeys) == nil
	})
}
