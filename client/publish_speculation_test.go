package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestPublishThroughAServerThatIsBehindEndsInTheNewestEpoch(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"directory/file", "later"} {
		mesh, _, _ := startWritableMesh(t, certifyChange)
		mesh.Servers[0].CutOff()
		mesh.Publish(map[string][]byte{"later": []byte(storedText), "copy": []byte(storedText)})
		mesh.Source.Retire("obsolete", "directory/file", "later")
		// The other servers are unreachable until the file is hashed, or a poll has had to wait for them.
		isOpened, markOpened := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer markOpened()
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if !strings.Contains(mesh.Servers[0].URL, address) {
				<-isOpened.Done()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		publisher := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL, DialContext: dial}).NewPublisher(mesh.Source.Archive.PublisherKey)
		file := newSourceFile(path, storedText)
		file.Open = func() (io.ReadCloser, error) {
			markOpened()
			return newSourceFile(path, storedText).Open()
		}
		result, err := publisher.Publish(t.Context(), []client.SourceFile{file}, client.PublishOptions{AllowRetired: true})
		if err != nil || result.Files[0].Action != client.ActionAdd || result.Epoch.Number != 4 {
			t.Fatalf("Publish(%q) = %+v, %v; expected an addition in epoch 4", path, result, err)
		}
	}
}

func TestFalseDirectoryOfTheFirstServerDoesNotHideTheHolders(t *testing.T) {
	t.Parallel()
	mesh, reader, publisher := startWritableMesh(t, certifyChange)
	mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) {
		for index := range answer.Directory {
			answer.Directory[index].URL = mesh.Servers[0].URL
		}
	}))
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("copy", storedText)}, client.PublishOptions{}); err != nil {
		t.Fatal(err)
	}
	checkRead(t, reader, "copy", []byte(storedText))
}

func TestUploadWaitsForADirectoryThatListsAQuorum(t *testing.T) {
	t.Parallel()
	mesh, reader, publisher := startWritableMesh(t, certifyChange)
	// The first directories are those of servers that have just started.
	const shortAnswerCount = 12
	var answerCount, earlyUploadCount atomic.Int64
	shorten := rewriteAnswer(func(answer *protocol.Answer) {
		if len(answer.Directory) > 0 && answerCount.Add(1) <= shortAnswerCount {
			answer.Directory = answer.Directory[:2]
		}
	})
	for _, server := range mesh.Servers {
		serveWritable := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.UploadRoute && answerCount.Load() <= shortAnswerCount {
				earlyUploadCount.Add(1)
			}
			shorten(writer, request, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serveWritable(writer, request, honest) }))
		})
	}
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new/copy", storedText)}, client.PublishOptions{Directory: "new"})
	if err != nil || earlyUploadCount.Load() > 0 {
		t.Fatalf("Publish = %v after earlyUploadCount=%d, expected success after 0", err, earlyUploadCount.Load())
	}
	checkRead(t, reader, "new/copy", []byte(storedText))
}
