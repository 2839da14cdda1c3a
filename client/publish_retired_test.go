package client_test

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPublishRefusesRetiredBytesUnlessAllowed(t *testing.T) {
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	mesh.Publish(map[string][]byte{"names": []byte("personal"), "duplicate": []byte(storedText), "empty": {}})
	mesh.Source.Retire("personal data", "names", "duplicate", "empty")
	publish := func(path, text string, options client.PublishOptions) error {
		_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile(path, text)}, options)
		return err
	}
	retiredEpoch := mesh.Source.Current().Header.Epoch
	for path, text := range map[string]string{"names": "personal", "renamed": "personal", "duplicate": storedText} {
		for _, isDryRun := range []bool{true, false} {
			err := publish(path, text, client.PublishOptions{DryRun: isDryRun})
			if retired, isRetired := errors.AsType[*client.RetiredError](err); !isRetired || retired.File.Reason != "personal data" {
				t.Errorf("path=%q isDryRun=%t: Publish = %v, expected the retirement", path, isDryRun, err)
			}
		}
	}
	require.Equal(t, "epoch after the refusals", mesh.Source.Current().Header.Epoch, retiredEpoch)
	require.NoError(t, publish("names", storedText, client.PublishOptions{}), publish("other-empty", "", client.PublishOptions{}))
	require.NoError(t, publish("renamed", "personal", client.PublishOptions{AllowRetired: true}), publish("duplicate", storedText, client.PublishOptions{AllowRetired: true}))
}
