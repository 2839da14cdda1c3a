package client_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestFileThatReplacesADirectoryIsUploadedBeforeTheDeletion(t *testing.T) {
	t.Parallel()
	mesh, reader, publisher := startWritableMesh(t, certifyChange)
	options := client.PublishOptions{Replace: true, Directory: "/", Delete: true}
	unreadable := newSourceFile("directory", storedText)
	unreadable.Open = func() (io.ReadCloser, error) { return nil, errors.New("read error") }
	_, err := publisher.Publish(t.Context(), []client.SourceFile{unreadable}, options)
	if epoch := mesh.Source.Current().Header.Epoch; err == nil || epoch != 1 {
		t.Fatalf("Publish of an unreadable file = %v with epoch=%d, expected an error in epoch 1", err, epoch)
	}
	var lateUploadCount atomic.Int32
	for _, server := range mesh.Servers[:3] { // A save needs 3 receipts, so none of these is a straggler.
		serveWritable := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.UploadRoute && mesh.Source.Current().Header.Epoch > 1 {
				lateUploadCount.Add(1)
			}
			serveWritable(writer, request, honest)
		})
	}
	serveWritable := mesh.Servers[3].GetFault()
	mesh.Servers[3].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == protocol.UploadRoute {
			writer.WriteHeader(http.StatusInsufficientStorage)
			return
		}
		serveWritable(writer, request, honest)
	})
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory", storedText)}, options); err != nil || lateUploadCount.Load() > 0 {
		t.Errorf("Publish = %v with lateUploadCount=%d, expected no upload after the deletion", err, lateUploadCount.Load())
	}
	checkRead(t, reader, "directory", []byte(storedText))
}

func TestExcludedPathUnderANewFileIsAConflictOfThePlan(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	newPublishStep("directory/.DS_Store", "kept")(mesh)
	for _, isDryRun := range []bool{true, false} {
		options := client.PublishOptions{Directory: "/", Delete: true, DryRun: isDryRun, IsExcluded: func(path string) bool { return strings.HasSuffix(path, ".DS_Store") }}
		_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory", storedText)}, options)
		if epoch := mesh.Source.Current().Header.Epoch; !errors.Is(err, client.ErrConflict) || epoch != 2 {
			t.Errorf("isDryRun=%t: Publish = %v with epoch=%d, expected ErrConflict in epoch 2", isDryRun, err, epoch)
		}
	}
}

func TestBlockListExcusesASpotCheckOnlyOfContentInTheArchive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		for _, server := range mesh.Servers {
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if apitest.IsObjectRequest(request) {
					writer.WriteHeader(http.StatusUnavailableForLegalReasons)
					return
				}
				serveWritable(writer, request, honest)
			})
		}
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("renamed", storedText)}, client.PublishOptions{}); err != nil {
			t.Errorf("Publish of blocked content = %v", err)
		}
		publisher.Timeout = time.Second
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", "new")}, client.PublishOptions{}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("Publish of new content that no holder returns = %v, expected ErrUnavailable", err)
		}
	})
}

func TestUpdateIsNotSubmittedIfTheDirectoryChangedDuringItsUpload(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"directory/file", "directory/extra"} {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		publishOther := sync.OnceFunc(func() { newPublishStep(path, "other")(mesh) })
		added := newSourceFile("directory/new", storedText)
		added.Open = func() (io.ReadCloser, error) { // A new file is first opened after the plan.
			publishOther()
			return newSourceFile("", storedText).Open()
		}
		files := []client.SourceFile{newSourceFile("directory/file", storedText), added}
		_, err := publisher.Publish(t.Context(), files, client.PublishOptions{Replace: true, Directory: "directory", Delete: true})
		if epoch := mesh.Source.Current().Header.Epoch; !errors.Is(err, client.ErrConflict) || epoch != 2 {
			t.Errorf("path=%q: Publish = %v with epoch=%d, expected ErrConflict in epoch 2", path, err, epoch)
		}
	}
}
