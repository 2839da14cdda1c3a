package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startMesh returns a mesh on loopback, or in memory if t runs under testing/synctest, whose clock starts in the year 2000.
// That clock would not advance while a goroutine waits for a socket.
func startMesh(t testing.TB, serverCount int) *apitest.Mesh {
	if time.Now().Year() == 2000 {
		return apitest.StartInMemory(t, serverCount)
	}
	return apitest.Start(t, serverCount)
}

func openReader(t testing.TB, mesh *apitest.Mesh, options client.Options) *client.Client {
	t.Helper()
	if mesh.Network != nil && options.DialContext == nil {
		options.DialContext = mesh.Network.DialContext
	}
	reader, err := client.Open(mesh.ArchiveFile, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := reader.Close(); err != nil {
			t.Error(err)
		}
	})
	return reader
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// generateFiles returns fileCount small files, 100 to a subdirectory of directory.
func generateFiles(directory string, fileCount int) map[string][]byte {
	files := map[string][]byte{}
	for index := range fileCount {
		path := fmt.Sprintf("%s/%03d/file-%05d", directory, index/100, index)
		files[path] = []byte(path)
	}
	return files
}

func checkRead(t testing.TB, reader *client.Client, reference string, expected []byte) {
	t.Helper()
	var actual bytes.Buffer
	if _, err := reader.Read(t.Context(), reference, client.ReadOptions{}, &actual); err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Fatalf("Read(%q) = %.40q, %v; expected %.40q", reference, actual.Bytes(), err, expected)
	}
}

func checkReadError(t testing.TB, reader *client.Client, reference string, expected error) error {
	t.Helper()
	var output bytes.Buffer
	_, err := reader.Read(t.Context(), reference, client.ReadOptions{}, &output)
	if !errors.Is(err, expected) || output.Len() > 0 {
		t.Fatalf("Read(%q) wrote %d bytes and returned %v, expected no bytes and %v", reference, output.Len(), err, expected)
	}
	return err
}

// warmUp reads reference until a read needs no metadata request.
func warmUp(t testing.TB, mesh *apitest.Mesh, reader *client.Client, reference string) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		before := mesh.QueryCount.Load()
		if _, err := reader.Read(t.Context(), reference, client.ReadOptions{}, io.Discard); err != nil {
			t.Fatal(err)
		}
		if mesh.QueryCount.Load() == before {
			return
		}
	}
	t.Fatalf("every read of %q sends a metadata request", reference)
}

func collectValues[T any](t testing.TB, sequence iter.Seq2[T, error]) (values []T) {
	t.Helper()
	for value, err := range sequence {
		require.NoError(t, err)
		values = append(values, value)
	}
	return values
}

func findError[T any](sequence iter.Seq2[T, error]) error {
	for _, err := range sequence {
		if err != nil {
			return err
		}
	}
	return nil
}

// rewriteAnswer returns a fault that edits the answer to every query.
func rewriteAnswer(edit func(*protocol.Answer)) apitest.Fault {
	return apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
		answer, err := signing.Decode[protocol.Answer](body)
		if !strings.HasPrefix(request.URL.Path, protocol.QueryRoute) || err != nil {
			return body
		}
		edit(&answer)
		return signing.Encode(answer)
	})
}

func pauseRequest(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body) // net/http notices a closed connection only after the body.
	<-request.Context().Done()
}
