package client_test

import (
	"errors"
	"strings"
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
	require.NoError(t, publish("names", storedText, client.PublishOptions{}), publish("other-empty", "", client.PublishOptions{}), publish("empty", "", client.PublishOptions{}))
	require.NoError(t, publish("renamed", "personal", client.PublishOptions{AllowRetired: true}), publish("duplicate", storedText, client.PublishOptions{AllowRetired: true}))
}

func TestRefusalNamesEveryFileWithRetiredBytes(t *testing.T) {
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	mesh.Publish(map[string][]byte{"old/LICENSE": []byte("license"), "old/names": []byte("personal"), "new/duplicate": []byte(storedText)})
	mesh.Source.Retire("personal data", "old/LICENSE", "old/names", "new/duplicate")
	files := []client.SourceFile{newSourceFile("new/LICENSE", "license"), newSourceFile("new/clean", "clean"), newSourceFile("new/duplicate", storedText), newSourceFile("new/names", "personal")}
	for _, isDryRun := range []bool{true, false} {
		_, err := publisher.Publish(t.Context(), files, client.PublishOptions{DryRun: isDryRun})
		if !errors.Is(err, client.ErrRetired) {
			t.Fatalf("isDryRun=%t: Publish = %v, expected ErrRetired", isDryRun, err)
		}
		for _, file := range files {
			require.Equal(t, "presence of "+file.Path+" in "+err.Error(), strings.Contains(err.Error(), file.Path), file.Path != "new/clean")
		}
	}
}

func TestResumedStageRefusesBytesThatWereRetiredSinceItsInterruption(t *testing.T) {
	mesh := startStagingMesh(t)
	mesh.Publish(map[string][]byte{"names": []byte("personal")})
	files := append(listNumberedFiles("new", 0, largeFileCount), newSourceFile("data/names", "personal"))
	mesh.interruptPublish(t, files)
	mesh.Source.Retire("personal data", "names")
	if _, err := mesh.publisher.Publish(t.Context(), files, replaceDirectory); !errors.Is(err, client.ErrRetired) || mesh.manifestChangeCount.Load() != 0 {
		t.Errorf("Publish = %v with manifestChangeCount=%d, expected ErrRetired and 0", err, mesh.manifestChangeCount.Load())
	}
}
