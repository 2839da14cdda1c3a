package client_test

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOneOperatorCannotConfirmTheAbsenceOfAHash(t *testing.T) {
	t.Parallel()
	for runningCount, expected := range map[int]error{1: client.ErrUnconfirmed, 2: client.ErrNotFound} {
		mesh := apitest.Start(t, 4)
		mesh.Publish(map[string][]byte{"saved": {1}})
		archive, err := trustfile.Load(mesh.ArchiveFile)
		archive.ServerURLs, archive.ServerRegions = []string{mesh.Servers[0].URL}, nil
		require.NoError(t, err, archive.Save(mesh.ArchiveFile))
		for _, server := range mesh.Servers[runningCount:] {
			server.Kill() // The first server still has a certificate.
		}
		_, actual := openReader(t, mesh, client.Options{}).Resolve(t.Context(), "blake3:"+content.DescribeBytes([]byte{2}).ID.String(), 0)
		if !errors.Is(actual, expected) {
			t.Errorf("runningCount=%d: Resolve = %v, expected %v", runningCount, actual, expected)
		}
	}
}
