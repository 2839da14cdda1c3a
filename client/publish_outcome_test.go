package client_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startContendedMesh is startWritableMesh with another publisher, who acts before and after the first change that has operations.
func startContendedMesh(t *testing.T, runBefore, runAfter func(*apitest.Mesh)) (*apitest.Mesh, *client.Client, *client.Publisher) {
	return startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if publication, _ := change.Files.Publication.DecodeUnverified(); len(publication.Operations) == 0 {
			return certifyChange(mesh, serverIndex, change)
		}
		if runBefore != nil {
			runBefore(mesh)
		}
		result := certifyChange(mesh, serverIndex, change)
		if runAfter != nil {
			runAfter(mesh)
		}
		runBefore, runAfter = nil, nil
		return result
	})
}

func newPublishStep(path, text string) func(*apitest.Mesh) {
	return func(mesh *apitest.Mesh) { mesh.Publish(map[string][]byte{path: []byte(text)}) }
}

func TestPublishSucceedsOnceIfItsVersionEndsBeforeItIsSeen(t *testing.T) {
	t.Parallel()
	for name, runAfter := range map[string]func(*apitest.Mesh){
		"replaced": newPublishStep("table", "other"),
		"retired":  func(mesh *apitest.Mesh) { mesh.Source.Retire("withdrawn", "table") },
	} {
		mesh, _, publisher := startContendedMesh(t, nil, runAfter)
		result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{Replace: true})
		if err != nil || result.Epoch.Number != 2 || !strings.HasSuffix(result.BaseURL, "/epochs/2/files/") {
			t.Errorf("%s: Publish = %+v, %v; expected epoch 2", name, result, err)
		}
		if actual := mesh.Source.Current().Header.Epoch; actual != 3 {
			t.Errorf("%s: epoch=%d, expected 3", name, actual)
		}
	}
}

func TestLatePollDoesNotRepeatARetiredPublication(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		retired := make(chan struct{})
		mesh, _, publisher := startContendedMesh(t, nil, func(mesh *apitest.Mesh) {
			mesh.Source.Retire("withdrawn", "table")
			close(retired)
		})
		// No poll is complete before the retirement, or before its timeout if the client submits only afterwards.
		for _, server := range mesh.Servers[2:] {
			honestFault := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if isEpochPoll(request) {
					select {
					case <-retired:
					case <-time.After(2 * time.Second):
					}
				}
				honestFault(writer, request, honest)
			})
		}
		_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{})
		if actual := mesh.Source.Current().Header.Epoch; err != nil || actual != 3 {
			t.Errorf("Publish = %v with epoch=%d, expected one publication and its retirement in epoch 3", err, actual)
		}
	})
}

func TestPublishReportsAConflictUnlessOneEpochEqualsTheSource(t *testing.T) {
	t.Parallel()
	for path, runBefore := range map[string]func(*apitest.Mesh){
		"directory/file":  newPublishStep("directory/file", "other"),
		"directory/extra": newPublishStep("directory/extra", "other"),
	} {
		_, _, publisher := startContendedMesh(t, runBefore, nil)
		files := []client.SourceFile{newSourceFile("directory/file", storedText), newSourceFile("directory/new", storedText)}
		_, err := publisher.Publish(t.Context(), files, client.PublishOptions{Replace: true, Directory: "directory", Delete: true})
		if !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), path) {
			t.Errorf("Publish = %v, expected a conflict in path=%q", err, path)
		}
	}
}

func TestRejectionsOfServersThatAreBehindAreNotFinal(t *testing.T) {
	t.Parallel()
	for _, code := range []changeset.Code{changeset.CodeStale, changeset.CodePathConflict} {
		var staleCount int
		mesh, _, _ := makeMeshWritable(t, apitest.Start(t, 10), func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
			// No current server certifies the change before each stale one has answered.
			if serverIndex < 3 {
				staleCount++
				return protocol.ChangeResult{Rejection: &changeset.Rejection{Code: code}}
			} else if staleCount < 3 {
				return protocol.ChangeResult{Epoch: 1}
			}
			return certifyChange(mesh, serverIndex, change)
		})
		for _, server := range mesh.Servers[:3] {
			server.CutOff()
			server.IsIsolated.Store(true)
		}
		mesh.Publish(map[string][]byte{"table": []byte("old")})
		reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[3].URL})
		for reader.Epoch().Number < 2 { // The plan must not rest on a stale server.
			if _, err := reader.Refresh(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		publisher := reader.NewPublisher(mesh.Source.Archive.PublisherKey)
		result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{Replace: true})
		if err != nil || result.Epoch.Number != 3 {
			t.Errorf("code=%s: Publish = %+v, %v; expected epoch 3", code, result, err)
		}
	}
}

func TestRejectionOfCurrentServersIsFinal(t *testing.T) {
	t.Parallel()
	_, _, publisher := startContendedMesh(t, newPublishStep("table/part", "other"), nil)
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("Publish = %v, expected ErrConflict", err)
	}
}

func TestPublishFailsIfTheSourceGrowsAfterItWasHashed(t *testing.T) {
	t.Parallel()
	for _, canSeek := range []bool{false, true} {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		path := filepath.Join(t.TempDir(), "log")
		require.NoError(t, os.WriteFile(path, []byte(storedText), 0o600))
		var openCount, uploadCount atomic.Int32
		file := newSourceFile("log", storedText)
		file.Open = func() (io.ReadCloser, error) {
			if canSeek {
				return os.Open(path)
			} else if openCount.Add(1) > 1 {
				return newSourceFile("", storedText+"more").Open()
			}
			return newSourceFile("", storedText).Open()
		}
		// The file on disk grows after every holder has received it, and before any answers.
		grown := make(chan struct{})
		for _, server := range mesh.Servers {
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if canSeek && request.URL.Path == protocol.UploadRoute {
					body, _ := io.ReadAll(request.Body)
					request.Body = io.NopCloser(bytes.NewReader(body))
					if int(uploadCount.Add(1)) == len(mesh.Servers) {
						_ = os.WriteFile(path, []byte(storedText+"more"), 0o600) // After a failure Publish succeeds.
						close(grown)
					}
					<-grown
				}
				serveWritable(writer, request, honest)
			})
		}
		_, err := publisher.Publish(t.Context(), []client.SourceFile{file}, client.PublishOptions{})
		if epoch := mesh.Source.Current().Header.Epoch; err == nil || !strings.Contains(err.Error(), `"log"`) || epoch != 1 {
			t.Errorf("canSeek=%t: Publish = %v with epoch=%d, expected an error that names the source in epoch 1", canSeek, err, epoch)
		}
	}
}

func TestRetireReportsAConflictIfThePathStaysReadable(t *testing.T) {
	t.Parallel()
	for name, runBefore := range map[string]func(*apitest.Mesh){
		"replaced and retired": func(mesh *apitest.Mesh) {
			newPublishStep("directory/file", "other")(mesh)
			mesh.Source.RetireVersion("routine", "directory/file", 1)
		},
		"added": newPublishStep("directory/new", "other"),
	} {
		_, _, publisher := startContendedMesh(t, runBefore, nil)
		options := client.RetireOptions{Recursive: true, AllVersions: true}
		files, err := publisher.PlanRetirement(t.Context(), "directory", options)
		if err == nil {
			_, err = publisher.Retire(t.Context(), files, "withdrawn")
		}
		if err == nil && name == "added" {
			err = publisher.CheckRetirement(t.Context(), "directory", options, files)
		}
		if !errors.Is(err, client.ErrConflict) {
			t.Errorf("%s: err=%v, expected ErrConflict", name, err)
		}
	}
}

func TestRetireSucceedsIfThePathIsPublishedAfterwards(t *testing.T) {
	t.Parallel()
	_, _, publisher := startContendedMesh(t, nil, newPublishStep("directory/file", "other"))
	options := client.RetireOptions{AllVersions: true}
	files, err := publisher.PlanRetirement(t.Context(), "directory/file", options)
	if err == nil {
		_, err = publisher.Retire(t.Context(), files, "withdrawn")
	}
	if err == nil {
		err = publisher.CheckRetirement(t.Context(), "directory/file", options, files)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestRetireOfADeletedPathIgnoresAnEarlierRetirement(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	mesh.Source.Retire("withdrawn", "directory/file")
	newPublishStep("directory/file", "other")(mesh)
	mesh.Source.Apply(changesettest.Delete(mesh.Source.Tree(), "directory/file"))
	if _, err := publisher.PlanRetirement(t.Context(), "directory/file", client.RetireOptions{}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("PlanRetirement = %v, expected ErrNotFound", err)
	}
}

func TestPublishThroughAnIsolatedServerConfirmsNoEpochForReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, reader, publisher := startWritableMesh(t, certifyChange)
		mesh.Servers[0].CutOff()
		mesh.Servers[0].IsIsolated.Store(true)
		mesh.Source.Retire("withdrawn", "directory/file")
		for _, server := range mesh.Servers[1:] {
			server.SetFault(pauseRequest)
		}
		ctx, cancel := context.WithCancel(t.Context())
		file := newSourceFile("directory/file", "other bytes")
		file.Open = func() (io.ReadCloser, error) { // The plan has the answer of the isolated server.
			cancel()
			return nil, context.Canceled
		}
		if _, err := publisher.Publish(ctx, []client.SourceFile{file}, client.PublishOptions{Replace: true}); err == nil {
			t.Fatal("Publish succeeded without a current server")
		}
		if reader.HasConfirmedCache() {
			t.Error("the answer of an isolated server lets reads use the cache")
		}
	})
}

func TestDryRunRefusesPurgedBytes(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	mesh.Source.Retire("withdrawn", "directory/file")
	files := []client.SourceFile{newSourceFile("copy", storedText)}
	if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{DryRun: true, AllowRetired: true}); err != nil {
		t.Errorf("Publish of retired bytes = %v", err)
	}
	mesh.Source.Purge("directory/file", 1)
	for _, allowsRetired := range []bool{false, true} {
		if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{DryRun: true, AllowRetired: allowsRetired}); !errors.Is(err, client.ErrPurged) {
			t.Errorf("Publish of purged bytes with AllowRetired=%t = %v, expected ErrPurged", allowsRetired, err)
		}
	}
}

func TestOneHolderCannotVetoAllowPurged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		mesh.Source.Retire("withdrawn", "directory/file")
		mesh.Source.Purge("directory/file", 1)
		// A save needs 3 of the 4 holders, and no third receipt precedes the false answer by much.
		answered, markAnswered := context.WithCancel(t.Context())
		defer markAnswered()
		for index, server := range mesh.Servers {
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == protocol.UploadRoute && index == 0 {
					_, _ = writer.Write(signing.Encode(protocol.UploadResult{Purged: []uint32{0}}))
					time.AfterFunc(300*time.Millisecond, markAnswered)
					return
				} else if request.URL.Path == protocol.UploadRoute {
					<-answered.Done()
				}
				serveWritable(writer, request, honest)
			})
		}
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("copy", storedText)}, client.PublishOptions{AllowPurged: true}); err != nil {
			t.Error(err)
		}
	})
}

func isEpochPoll(request *http.Request) bool {
	encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, protocol.SmallQueryRoute))
	query, err := signing.Decode[protocol.Query](encoded)
	return err == nil && query.Newest && query.Rows == nil && len(query.Paths) == 0
}

func TestAllowPurgedCoversAPurgeDuringTheUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, publisher := startContendedMesh(t, func(mesh *apitest.Mesh) { mesh.Source.Purge("directory/file", 1) }, nil)
		mesh.Source.Retire("withdrawn", "directory/file")
		publisher.Timeout = 15 * time.Second
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("copy", storedText)}, client.PublishOptions{AllowPurged: true}); err != nil {
			t.Error(err)
		}
	})
}

func TestResultOmitsChangesThatAnotherPublisherMade(t *testing.T) {
	t.Parallel()
	_, _, publisher := startContendedMesh(t, func(mesh *apitest.Mesh) {
		mesh.Source.Apply(changesettest.Add("directory/both", []byte(storedText)), changesettest.Delete(mesh.Source.Tree(), "directory/file"))
	}, nil)
	files := []client.SourceFile{newSourceFile("directory/both", storedText), newSourceFile("directory/new", storedText)}
	result, err := publisher.Publish(t.Context(), files, client.PublishOptions{Directory: "directory", Delete: true})
	if err != nil || len(result.Deleted) > 0 || result.Files[0].Action != client.ActionUnchanged || result.Files[1].Action != client.ActionAdd {
		t.Errorf("Publish = %+v, %v; expected one unchanged file, one addition and no deletion", result, err)
	}
}
