package client_test

import (
	"context"
	"io"
	"net"
	"strings"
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
		result, err := publisher.Publish(t.Context(), []client.SourceFile{file}, client.PublishOptions{})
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
