package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestShortProcessErasesRetiredBytesBeforeItEnds(t *testing.T) {
	mesh, directory, secret := apitest.Start(t, 1), t.TempDir(), generateBytes(1000)
	mesh.Publish(map[string][]byte{"secret": secret, "other": {1}})
	readAndClose := func(path string) (hasSecret bool) {
		archive, err := client.Open(mesh.ArchiveFile, client.Options{})
		require.NoError(t, err)
		cache, cacheErr := client.NewCache(archive, client.CacheOptions{Directory: directory, SizeBytes: 16 << 20})
		file, err := archive.Resolve(t.Context(), path, 0)
		require.NoError(t, cacheErr, err)
		_, err = cache.ReadFile(t.Context(), file, client.Range{}, io.Discard)
		require.NoError(t, err, archive.Close())
		names, _ := filepath.Glob(filepath.Join(directory, "content-*", "blocks"))
		image, err := os.ReadFile(names[0])
		require.NoError(t, err)
		return bytes.Contains(image, secret[:100])
	}
	require.Equal(t, "hasSecret before the retirement", readAndClose("secret") && readAndClose("other"), true)
	later := map[string][]byte{}
	for index := range 500 { // The lookup of one path does not fetch the pages of these.
		later[fmt.Sprintf("later/%04d", index)] = []byte{2}
	}
	mesh.Publish(later)
	mesh.Source.Retire("personal data", "secret")
	mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		time.Sleep(30 * time.Millisecond)
		honest.ServeHTTP(writer, request)
	})
	hasSecret := true
	for attemptCount := 0; hasSecret && attemptCount < 5; attemptCount++ { // On a loaded machine, one Close may time out.
		hasSecret = readAndClose("other")
	}
	require.Equal(t, "hasSecret", hasSecret, false)
}
