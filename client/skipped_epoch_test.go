package client_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestEpochThatARecoverySkippedIsNotAnsweredByItsBase(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	baseEpoch := mesh.Publish(map[string][]byte{"data/file": []byte("base")})
	warmReader := openReader(t, mesh, client.Options{})
	checkRead(t, warmReader, "data/file", []byte("base"))
	mesh.Source.Recover(certificate.Record{Generation: 1})
	mesh.Publish(map[string][]byte{"data/added": {1}})
	warmReader.ExpireCertificate()
	ctx := t.Context()
	for name, run := range map[string]func(reader *client.Client, epoch uint64) error{
		"Read": func(reader *client.Client, epoch uint64) error {
			_, err := reader.Read(ctx, "data/file", client.ReadOptions{Epoch: epoch}, io.Discard)
			return err
		},
		"Walk": func(reader *client.Client, epoch uint64) error { return findError(reader.Walk(ctx, "data", epoch)) },
		"Diff": func(reader *client.Client, epoch uint64) error {
			return findError(reader.Diff(ctx, "", epoch, mesh.Source.Current().Header.Epoch))
		},
	} {
		for _, reader := range []*client.Client{openReader(t, mesh, client.Options{}), warmReader} {
			if err := run(reader, baseEpoch+1); !errors.Is(err, client.ErrSkippedEpoch) {
				t.Errorf("%s in a skipped epoch: err=%v, expected ErrSkippedEpoch", name, err)
			}
			if err := run(reader, baseEpoch); err != nil {
				t.Errorf("%s in the base epoch: %v", name, err)
			}
		}
	}
}

func TestSecondRecoverySkipsAnEpochThatTheFirstHasKept(t *testing.T) {
	t.Parallel()
	mesh, backup := apitest.Start(t, 1), apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("draft")})
	backup.Publish(map[string][]byte{"file": []byte("draft")})
	citedEpoch := mesh.Publish(map[string][]byte{"file": []byte("final"), "added": {1}})
	mesh.Source.Recover(certificate.Record{Generation: 1})
	reader := openReader(t, mesh, client.Options{})
	cited, err := reader.ResolveCached(t.Context(), "file", citedEpoch)
	cache := newCache(t, reader, "")
	_, readErr := cache.ReadFile(t.Context(), cited, client.Range{}, io.Discard)
	require.NoError(t, err, readErr)
	mesh.RecoverFrom(t, backup)
	reader.ExpireCertificate()
	checkRead(t, reader, "file", []byte("draft"))
	for _, path := range []string{"file", "added"} {
		if file, err := reader.ResolveCached(t.Context(), path, citedEpoch); !errors.Is(err, client.ErrSkippedEpoch) {
			t.Errorf("ResolveCached(%q): addedEpoch=%d err=%v, expected ErrSkippedEpoch", path, file.AddedEpoch, err)
		}
	}
	if _, err := cache.ReadFile(t.Context(), cited, client.Range{}, io.Discard); !errors.Is(err, client.ErrSkippedEpoch) {
		t.Errorf("ReadFile of a cached version of the lost history: err=%v, expected ErrSkippedEpoch", err)
	}
}

func TestCacheErasesRetiredFilesAfterARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, backup, directory := apitest.StartInMemory(t, 1), apitest.StartInMemory(t, 1), t.TempDir()
		secret, files := generateBytes(1000), map[string][]byte{"other": {1}}
		readFile := func(path string) {
			snapshot, err := newCache(t, openReader(t, mesh, client.Options{}), directory).OpenSnapshot(t.Context(), client.SnapshotOptions{})
			require.NoError(t, err)
			_, err = snapshot.ReadFile(path)
			require.NoError(t, err)
		}
		backup.Publish(files)
		mesh.Publish(files)
		mesh.Publish(map[string][]byte{"secret": secret})
		readFile("secret")
		mesh.RecoverFrom(t, backup)
		backup.Publish(map[string][]byte{"secret": secret})
		backup.Source.Retire("consent", "secret")
		names, err := filepath.Glob(filepath.Join(directory, "content-*", "blocks"))
		require.NoError(t, err)
		isOnDisk := func() bool {
			image, err := os.ReadFile(names[0])
			require.NoError(t, err)
			return bytes.Contains(image, secret)
		}
		require.Equal(t, "isOnDisk", isOnDisk(), true)
		readFile("other")
		for deadline := time.Now().Add(20 * time.Second); isOnDisk(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the retired file is still in the cache")
			}
		}
	})
}
