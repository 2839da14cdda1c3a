package client_test

import (
	"strconv"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestClientThatFetchesAuditedMapsOutlastsItsOnlySeed(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	archive, err := trustfile.Load(mesh.ArchiveFile)
	require.NoError(t, err)
	archive.ServerURLs, archive.ServerRegions = []string{mesh.Servers[0].URL}, nil
	require.NoError(t, archive.Save(mesh.ArchiveFile))
	reader := openReader(t, mesh, client.Options{})
	if _, err := reader.FetchAuditedMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	mesh.Servers[0].Kill()
	if _, err := reader.FetchAuditedMap(t.Context()); err != nil {
		t.Errorf("FetchAuditedMap without the seed: %v", err)
	}
}

func TestAuditSamplesEveryVersionThatIsNotRetired(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("old"), "retired": []byte("withdrawn")})
	mesh.Source.Retire("obsolete", "retired")
	inventory := attestation.Inventory{Epoch: mesh.Publish(map[string][]byte{"file": []byte("new")})}
	objects, err := openReader(t, mesh, client.Options{}).ListAuditedObjects(t.Context(), inventory, client.AuditOptions{})
	if err != nil || len(objects) != 2 || objects[0] != content.DescribeBytes([]byte("old")) {
		t.Errorf("objects=%v error=%v, expected the old and the new version", objects, err)
	}
}

func TestLargeAuditSamplesTheWholeManifest(t *testing.T) {
	t.Parallel()
	const fileCount = 33_000
	mesh, operations := apitest.Start(t, 1), make([]changeset.Operation, fileCount)
	for index := range operations {
		operations[index] = changesettest.Add(strconv.Itoa(100_000+index), []byte{1})
	}
	inventory := attestation.Inventory{Epoch: mesh.Source.Apply(operations...).Header.Epoch}
	objects, err := openReader(t, mesh, client.Options{}).ListAuditedObjects(t.Context(), inventory, client.AuditOptions{SampleCount: 688})
	if err != nil || len(objects) != fileCount {
		t.Errorf("objectCount=%d error=%v, expected %d", len(objects), err, fileCount)
	}
}
