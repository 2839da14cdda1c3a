package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// The servers of apitest store no uploads, so these tests publish content that the mesh already serves.
const storedText = "stored"

func newSourceFile(path, text string) client.SourceFile {
	return client.SourceFile{Path: path, Size: int64(len(text)), Open: func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil }}
}

// startWritableMesh returns a mesh with the file "directory/file", whose servers sign a receipt
// for every upload and pass each change to answerChange, one at a time.
func startWritableMesh(t *testing.T, answerChange func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult) (*apitest.Mesh, *client.Client, *client.Publisher) {
	return makeMeshWritable(t, startMesh(t, 4), answerChange)
}

func makeMeshWritable(t *testing.T, mesh *apitest.Mesh, answerChange func(*apitest.Mesh, int, changeset.Change) protocol.ChangeResult) (*apitest.Mesh, *client.Client, *client.Publisher) {
	mesh.Publish(map[string][]byte{"directory/file": []byte(storedText)})
	archive := mesh.Source.Archive
	var mutex sync.Mutex
	// A cancelled request may still be running when the test ends. It must finish before the ledgers close.
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		answerChange = func(*apitest.Mesh, int, changeset.Change) protocol.ChangeResult { return protocol.ChangeResult{} }
	})
	for index, server := range mesh.Servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path != protocol.UploadRoute && request.URL.Path != protocol.ChangesRoute {
				honest.ServeHTTP(writer, request)
				return
			}
			body, _ := io.ReadAll(request.Body)
			if change, err := signing.Decode[changeset.Change](body); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				_, _ = writer.Write(signing.Encode(answerChange(mesh, index, change)))
			} else if header, err := protocol.ReadUploadHeader(bytes.NewReader(body)); err == nil {
				offer, _ := header.Verify(archive.ID)
				receipt := offer.DescribeReceipt()
				signature := signing.Sign(archive.ServerKeys[index], archive.ID, receipt).Signature
				_, _ = writer.Write(signing.Encode(protocol.UploadResult{Receipt: &signature}))
			}
		})
	}
	reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
	return mesh, reader, reader.NewPublisher(archive.PublisherKey)
}

func certifyChange(mesh *apitest.Mesh, _ int, change changeset.Change) protocol.ChangeResult {
	if rejection, ok := errors.AsType[*changeset.Rejection](mesh.Source.CheckChange(change)); ok && rejection.Code == changeset.CodeApplied {
		return protocol.ChangeResult{Epoch: rejection.Epoch}
	} else if ok {
		return protocol.ChangeResult{Rejection: rejection}
	}
	return protocol.ChangeResult{Epoch: mesh.Source.Advance(change).Header.Epoch}
}

func TestPublishRefusesInvalidSetsBeforeAnyChange(t *testing.T) {
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	valid := newSourceFile("valid", storedText)
	for name, test := range map[string]struct {
		file     client.SourceFile
		expected error
	}{
		"invalid path":                {newSourceFile("a/../b", storedText), client.ErrInvalidArgument},
		"repeated path":               {valid, client.ErrInvalidArgument},
		"file under a listed file":    {newSourceFile("valid/a", storedText), client.ErrConflict},
		"file under an existing file": {newSourceFile("directory/file/a", storedText), client.ErrConflict},
		"file at a directory":         {newSourceFile("directory", storedText), client.ErrConflict},
		"other content":               {newSourceFile("directory/file", "other"), client.ErrConflict},
	} {
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{valid, test.file}, client.PublishOptions{}); !errors.Is(err, test.expected) {
			t.Errorf("%s: Publish = %v, expected %v", name, err, test.expected)
		}
	}
	resized := newSourceFile("resized", storedText)
	resized.Size++
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{resized}, client.PublishOptions{}); err == nil || !strings.Contains(err.Error(), "changed after it was listed") {
		t.Errorf("Publish with a wrong size = %v", err)
	}
	if actual := mesh.Source.Current().Header.Epoch; actual != 1 {
		t.Errorf("epoch=%d, expected 1", actual)
	}
}

func TestPublishSurvivesOneFalseAnswerAndIsRepeatable(t *testing.T) {
	for name, falseResult := range map[string]protocol.ChangeResult{
		"rejection":    {Rejection: &changeset.Rejection{Code: changeset.CodeInvalid, Message: "false"}},
		"old epoch":    {Epoch: 1},
		"future epoch": {Epoch: 1 << 40},
		"fence":        {Rejection: &changeset.Rejection{Code: changeset.CodeFenced, Path: "copy", Epoch: 1}},
		"stale prior":  {Rejection: &changeset.Rejection{Code: changeset.CodeStale, Path: "copy"}},
		"precondition": {Rejection: &changeset.Rejection{Code: changeset.CodePrecondition, Path: "directory/file"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, reader, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
				if serverIndex == 0 {
					return falseResult
				}
				return certifyChange(mesh, serverIndex, change)
			})
			for index, expected := range []client.Action{client.ActionAdd, client.ActionUnchanged} {
				result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("copy", storedText)}, client.PublishOptions{})
				if err != nil || result.Files[0].Action != expected || result.Epoch.Number != uint64(2+index) {
					t.Fatalf("Publish = %+v, %v; expected action=%s in epoch %d", result, err, expected, 2+index)
				}
			}
			checkRead(t, reader, "copy", []byte(storedText))
		})
	}
}

func TestPublishFailsUnlessTheManifestHasTheFile(t *testing.T) {
	_, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, _ int, _ changeset.Change) protocol.ChangeResult {
		return protocol.ChangeResult{Epoch: mesh.Source.Advance().Header.Epoch}
	})
	publisher.Timeout = time.Second
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("copy", storedText)}, client.PublishOptions{}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("Publish with every server falsely reporting success = %v, expected ErrUnavailable", err)
	}
}

func TestRetireKeepsAVersionThatReplacedThePlannedOne(t *testing.T) {
	mesh, reader, publisher := startWritableMesh(t, certifyChange)
	files, err := publisher.PlanRetirement(t.Context(), "directory", client.RetireOptions{Recursive: true})
	if err != nil || len(files) != 1 {
		t.Fatalf("PlanRetirement = %v, %v; expected one file", files, err)
	}
	mesh.Publish(map[string][]byte{"directory/file": []byte("replacement")})
	if _, err := publisher.Retire(t.Context(), files, "obsolete"); !errors.Is(err, client.ErrConflict) {
		t.Errorf("Retire = %v, expected ErrConflict", err)
	}
	checkRead(t, reader, "directory/file", []byte("replacement"))
}

func TestPublishRetriesWhileEveryServerIsUnavailable(t *testing.T) {
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	recoveryTime := time.Now().Add(time.Hour)
	var mutex sync.Mutex
	for _, server := range mesh.Servers {
		serveWritable := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			mutex.Lock()
			isDown := time.Now().Before(recoveryTime)
			mutex.Unlock()
			if isDown {
				panic(http.ErrAbortHandler)
			}
			serveWritable(writer, request, honest)
		})
	}
	files, defaultTimeout := []client.SourceFile{newSourceFile("directory/file", storedText)}, publisher.Timeout
	publisher.Timeout = 300 * time.Millisecond
	if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{}); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("Publish with every server down = %v, expected ErrUnavailable", err)
	}
	mutex.Lock()
	publisher.Timeout, recoveryTime = defaultTimeout, time.Now().Add(time.Second)
	mutex.Unlock()
	if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{}); err != nil {
		t.Errorf("Publish with every server down for 1 s = %v, expected success", err)
	}
}

func TestPublishReportsASourceThatChangesDuringTheUpload(t *testing.T) {
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	for _, server := range mesh.Servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.UploadRoute {
				http.Error(writer, "content does not match its hash", http.StatusBadRequest)
				return
			}
			honest.ServeHTTP(writer, request)
		})
	}
	var isHashed atomic.Bool
	file := newSourceFile("changing", "old")
	file.Open = func() (io.ReadCloser, error) {
		if isHashed.Swap(true) {
			return newSourceFile("", "new").Open()
		}
		return newSourceFile("", "old").Open()
	}
	publisher.Timeout = time.Second
	_, err := publisher.Publish(t.Context(), []client.SourceFile{file}, client.PublishOptions{})
	if err == nil || errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), `"changing" changed`) {
		t.Errorf("Publish = %v, expected an error that names the changed source", err)
	}
	_, err = publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("constant", "old")}, client.PublishOptions{})
	if !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("Publish of a constant source that every holder rejects = %v, expected ErrUnavailable", err)
	}
}

func TestModifiedTimeOutsideRFC3339IsNotRecorded(t *testing.T) {
	_, reader, publisher := startWritableMesh(t, certifyChange)
	for modifiedUnix, expected := range map[int64]int64{1 << 40: 0, -1 << 40: 0, -1e9: -1e9, 1e9: 1e9} {
		file := newSourceFile(fmt.Sprint(modifiedUnix), storedText)
		file.ModifiedTime = time.Unix(modifiedUnix, 0)
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{file}, client.PublishOptions{}); err != nil {
			t.Fatal(err)
		}
		if actual, err := reader.Resolve(t.Context(), file.Path, 0); err != nil || actual.Modified.Unix() != expected {
			t.Errorf("modifiedUnix=%d: Resolve = %v, %v; expected modifiedUnix=%d", modifiedUnix, actual.Modified, err, expected)
		}
	}
}
