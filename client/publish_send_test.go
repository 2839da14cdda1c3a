package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// generateLargeChange returns files whose change has about 1.2 MB, so that its hedge follows after 37 s.
// Its tests are not parallel: the mock servers commit it within the timeout, and share the process with other tests.
func generateLargeChange() (files []client.SourceFile) {
	for index := range 300 {
		files = append(files, newSourceFile(fmt.Sprintf("%04000d", index), storedText))
	}
	return files
}

func TestLargeChangeLeavesAServerThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		var hungURL atomic.Pointer[string]
		for _, server := range mesh.Servers {
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == protocol.ChangesRoute {
					hungURL.CompareAndSwap(nil, &server.URL)
				}
				if hungURL.Load() == &server.URL {
					pauseRequest(writer, request, honest)
					return
				}
				serveWritable(writer, request, honest)
			})
		}
		publisher.Timeout = 29 * time.Second // Below the timeout of one request.
		if _, err := publisher.Publish(t.Context(), generateLargeChange(), client.PublishOptions{}); err != nil {
			t.Error(err)
		}
	})
}

// slowChangeConnection delays each write of a change.
type slowChangeConnection struct {
	net.Conn
	isSlow atomic.Bool
}

func (c *slowChangeConnection) Write(data []byte) (int, error) {
	if bytes.HasPrefix(data, []byte("POST ")) || bytes.HasPrefix(data, []byte("GET ")) {
		requestLine, _, _ := bytes.Cut(data, []byte("\n"))
		c.isSlow.Store(bytes.Contains(requestLine, []byte(protocol.ChangesRoute)))
	}
	if c.isSlow.Load() {
		time.Sleep(time.Duration(len(data)) * time.Second / 60_000)
	}
	return c.Conn.Write(data)
}

func TestTimeoutStartsWhenTheChangeHasBeenSent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, _ := makeMeshWritable(t, apitest.StartInMemory(t, 4), certifyChange)
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := mesh.Network.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &slowChangeConnection{Conn: connection}, nil
		}
		publisher := openReader(t, mesh, client.Options{DialContext: dial}).NewPublisher(mesh.Source.Archive.PublisherKey)
		publisher.Timeout = 19 * time.Second // Sending takes more than 20 s.
		if _, err := publisher.Publish(t.Context(), generateLargeChange(), client.PublishOptions{}); err != nil {
			t.Error(err)
		}
	})
}

func TestUnchangedFileIsUploadedUnlessTwoOperatorsHaveIt(t *testing.T) {
	t.Parallel()
	for holderCount, expected := range []bool{true, true, false} {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		var uploadCount atomic.Int32
		for _, server := range mesh.Servers[holderCount:] {
			serveWritable := server.GetFault()
			server.SetFault(newEmptyHolderFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == protocol.UploadRoute {
					uploadCount.Add(1)
				}
				serveWritable(writer, request, honest)
			}))
		}
		result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, client.PublishOptions{})
		if err != nil || result.Files[0].Restored != expected || (uploadCount.Load() > 0) != expected {
			t.Errorf("holderCount=%d: Publish = %+v, %v after uploadCount=%d; expected restored=%t", holderCount, result.Files, err, uploadCount.Load(), expected)
		}
	}
}

func TestUnchangedFileFailsIfNoHolderConfirmsOrTakesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		for _, server := range mesh.Servers {
			server.SetFault(nil) // The honest servers of apitest have no route for uploads.
		}
		publisher.Timeout = time.Second
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, client.PublishOptions{}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("Publish = %v, expected ErrUnavailable", err)
		}
	})
}

func TestFailedSourceCheckPublishesNothing(t *testing.T) {
	t.Parallel()
	_, reader, publisher := startWritableMesh(t, certifyChange)
	expected := errors.New("changed")
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{CheckSource: func(context.Context) error { return expected }})
	if _, resolveErr := reader.Resolve(t.Context(), "new", 0); !errors.Is(err, expected) || !errors.Is(resolveErr, client.ErrNotFound) {
		t.Errorf("Publish = %v and Resolve = %v, expected the error of the check and ErrNotFound", err, resolveErr)
	}
}

func TestKnownIssueUploadReportsNoProgressBeforeItsCertificate(t *testing.T) {
	t.Parallel()
	var reportedBytes, bytesAtSubmission atomic.Int64
	_, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if mesh.Source.CheckChange(change) == nil {
			bytesAtSubmission.Store(reportedBytes.Load())
		}
		return certifyChange(mesh, serverIndex, change)
	})
	options := client.PublishOptions{OnProgress: func(_ int, byteCount int64) { reportedBytes.Add(byteCount) }}
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, options)
	require.NoError(t, err)
	require.Equal(t, "reportedBytes", reportedBytes.Load(), int64(len(storedText)))
	knownissue.ExpectFailure(t, bytesAtSubmission.Load() > 0, "reportedBytes=%d after all uploads", bytesAtSubmission.Load())
}
