package client_test

import (
	"encoding/json"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReplacedPublicationHasAManifestRootAndACertificate(t *testing.T) {
	t.Parallel()
	savedHeaders := make(chan certificate.Header, 1)
	_, reader, publisher := startContendedMesh(t, nil, func(mesh *apitest.Mesh) {
		savedHeaders <- mesh.Source.Current().Header
		newPublishStep("table", "other")(mesh)
	})
	result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{Replace: true})
	require.NoError(t, err)
	expected := <-savedHeaders
	if result.Epoch.Number != expected.Epoch || result.Epoch.ManifestRoot != expected.ManifestRoot {
		t.Errorf("epoch=%+v, expected that of header=%+v", result.Epoch, expected)
	}
	var file saveproof.File
	encoded, err := reader.FetchSaveCertificateAt(t.Context(), result.Files, result.Epoch.Number)
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	require.NoError(t, err)
	if finding, err := file.Verify(); err != nil || finding.ManifestRoot != expected.ManifestRoot {
		t.Errorf("Verify = %+v, %v; expected manifestRoot=%s", finding, err, expected.ManifestRoot)
	}
}

func TestSaveCertificateOfAnEpochBetweenChangesOfVoters(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 6)
	mesh.Publish(map[string][]byte{"file": {1}})
	reader := openReader(t, mesh, client.Options{})
	entry, _, err := mesh.Source.Tree().Latest("file")
	require.NoError(t, err)
	files := []client.PublishedFile{{Path: "file", Size: 1, BLAKE3: entry.Object.ID, SHA256: entry.Object.SHA256}}
	removeOperator(mesh, 5)
	removeOperator(mesh, 4)
	mesh.Source.Advance()
	removeOperator(mesh, 3)
	replacedEpoch := mesh.Publish(map[string][]byte{"file": {2}})
	for epoch := uint64(1); epoch <= replacedEpoch; epoch++ {
		if _, err := reader.FetchSaveCertificateAt(t.Context(), files, epoch); (err == nil) != (epoch < replacedEpoch) {
			t.Errorf("FetchSaveCertificateAt(%d) = %v with replacedEpoch=%d", epoch, err, replacedEpoch)
		}
	}
}
