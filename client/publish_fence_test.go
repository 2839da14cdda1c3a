package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// abandonedChangeFixture is a mesh with an undecided change, which no server reports.
type abandonedChangeFixture struct {
	mesh   *apitest.Mesh
	change changeset.Change
	// publisher shares no state with the client that abandoned the change.
	publisher *client.Publisher
}

func abandonChange(t *testing.T, path string) *abandonedChangeFixture {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var pending atomic.Pointer[changeset.Change]
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if pending.CompareAndSwap(nil, &change); pending.Load().Hash() != change.Hash() {
			return certifyChange(mesh, serverIndex, change)
		}
		cancel()
		return protocol.ChangeResult{}
	})
	newPublishStep("other", "wrong")(mesh) // The mock holders pass a spot check only of published bytes.
	if _, err := publisher.Publish(ctx, []client.SourceFile{newSourceFile(path, "wrong")}, client.PublishOptions{Replace: true}); err == nil || pending.Load() == nil {
		t.Fatalf("Publish = %v with change=%v, expected an error and a pending change", err, pending.Load())
	}
	f := &abandonedChangeFixture{mesh, *pending.Load(), openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL}).NewPublisher(mesh.Source.Archive.PublisherKey)}
	if !f.isChangeValid() {
		t.Fatal("the abandoned change is invalid before any later command")
	}
	return f
}

func (f *abandonedChangeFixture) isChangeValid() bool {
	return f.mesh.Source.CheckChange(f.change) == nil
}

func publishStoredFile(t *testing.T, publisher *client.Publisher, options client.PublishOptions) (epoch uint64) {
	t.Helper()
	result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, options)
	require.NoError(t, err)
	return result.Epoch.Number
}

// interceptRoute passes the requests for route to serve, in which serveNext runs the server's previous handler.
func interceptRoute(server *apitest.Server, route string, serve func(writer http.ResponseWriter, request *http.Request, serveNext func())) {
	previous := server.GetFault()
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if serveNext := func() { previous(writer, request, honest) }; request.URL.Path == route {
			serve(writer, request, serveNext)
		} else {
			serveNext()
		}
	})
}

func TestUnchangedPublishFencesAnAbandonedChange(t *testing.T) {
	t.Parallel()
	f := abandonChange(t, "directory/file")
	startEpoch := publishStoredFile(t, f.publisher, client.PublishOptions{DryRun: true})
	if !f.isChangeValid() {
		t.Fatal("a dry run fenced the change")
	}
	if epoch := publishStoredFile(t, f.publisher, client.PublishOptions{}); epoch != startEpoch+1 || f.isChangeValid() {
		t.Errorf("epoch=%d isChangeValid=%t, expected %d and false", epoch, f.isChangeValid(), startEpoch+1)
	}
}

func TestPublishFencesOnlyItsOwnPaths(t *testing.T) {
	t.Parallel()
	update := client.PublishOptions{Directory: "table", ExcludedPatterns: []string{"**/*.log"}}
	for path, isValid := range map[string]bool{"table/secret": false, "directory/file": false, "table/a.log": true, "tables": true} {
		f := abandonChange(t, path)
		_, err := f.publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table/new", storedText), newSourceFile("directory/file", storedText)}, update)
		if err != nil || f.isChangeValid() != isValid {
			t.Errorf("path=%q: Publish = %v with isChangeValid=%t, expected nil and %t", path, err, f.isChangeValid(), isValid)
		}
	}
}

func TestRetirementFencesAnAbandonedAddition(t *testing.T) {
	t.Parallel()
	for path, isRecursive := range map[string]bool{"table/secret": false, "table": true} {
		f := abandonChange(t, "table/secret")
		for _, isDryRun := range []bool{true, false} {
			_, err := f.publisher.PlanRetirement(t.Context(), path, client.RetireOptions{Recursive: isRecursive, DryRun: isDryRun})
			if !errors.Is(err, client.ErrNotFound) || f.isChangeValid() != isDryRun {
				t.Errorf("path=%q isDryRun=%t: PlanRetirement = %v with isChangeValid=%t", path, isDryRun, err, f.isChangeValid())
			}
		}
	}
}

func TestRetirementFencesTheLongestDirectory(t *testing.T) {
	t.Parallel()
	directory := strings.Repeat("d", manifest.MaxPathBytes-2)
	for _, path := range []string{directory, directory + "/a"} {
		f := abandonChange(t, path)
		if _, err := f.publisher.PlanRetirement(t.Context(), directory, client.RetireOptions{Recursive: true}); !errors.Is(err, client.ErrNotFound) || f.isChangeValid() {
			t.Errorf("pathBytes=%d: PlanRetirement = %.200v with isChangeValid=%t", len(path), err, f.isChangeValid())
		}
	}
}

// checkAbandonedChange lets falseCount servers answer each change with answer, and requires that a command succeeds exactly if it fences.
func checkAbandonedChange(t *testing.T, answer func(*apitest.Mesh, http.ResponseWriter)) {
	for _, falseCount := range []int{3, 4} {
		f := abandonChange(t, "directory/file")
		for _, server := range f.mesh.Servers[:falseCount] {
			interceptRoute(server, protocol.ChangesRoute, func(writer http.ResponseWriter, _ *http.Request, _ func()) { answer(f.mesh, writer) })
		}
		if falseCount == len(f.mesh.Servers) {
			f.publisher.Timeout = time.Second
		}
		_, err := f.publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, client.PublishOptions{})
		if hasHonestServer := falseCount < len(f.mesh.Servers); (err == nil) != hasHonestServer || f.isChangeValid() == hasHonestServer {
			t.Errorf("falseCount=%d: Publish = %v with isChangeValid=%t", falseCount, err, f.isChangeValid())
		}
	}
}

func TestLyingServerHidesAnAbandonedChange(t *testing.T) {
	t.Parallel()
	checkAbandonedChange(t, func(mesh *apitest.Mesh, writer http.ResponseWriter) {
		_, _ = writer.Write(signing.Encode(protocol.ChangeResult{Epoch: mesh.Source.Current().Header.Epoch}))
	})
}

func TestServerWithoutTheRouteHidesAFailedRegistration(t *testing.T) {
	t.Parallel()
	checkAbandonedChange(t, func(_ *apitest.Mesh, writer http.ResponseWriter) { writer.WriteHeader(http.StatusNotFound) })
}

func TestUnchangedPublishUndoesAChangeThatPrecedesItsFence(t *testing.T) {
	t.Parallel()
	f := abandonChange(t, "directory/file")
	certifyAbandoned := sync.OnceFunc(func() { f.mesh.Source.Advance(f.change) })
	for _, server := range f.mesh.Servers {
		interceptRoute(server, protocol.ChangesRoute, func(_ http.ResponseWriter, _ *http.Request, serveNext func()) {
			certifyAbandoned()
			serveNext()
		})
	}
	result, err := f.publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, client.PublishOptions{Replace: true})
	if err != nil || result.Files[0].Action != client.ActionReplace {
		t.Fatalf("Publish = %+v, %v; expected a replacement of the change that was pending", result.Files, err)
	}
	checkRead(t, openReader(t, f.mesh, client.Options{}), "directory/file", []byte(storedText))
}

// The plan cannot tell its own earlier command from a concurrent one, whose change it must not undo.
func TestKnownIssueLateCertificateFailsTheNextPublish(t *testing.T) {
	t.Parallel()
	f := abandonChange(t, "directory/new")
	certifyAbandoned := sync.OnceFunc(func() { f.mesh.Source.Advance(f.change) })
	for _, server := range f.mesh.Servers {
		interceptRoute(server, protocol.ChangesRoute, func(_ http.ResponseWriter, _ *http.Request, serveNext func()) {
			certifyAbandoned()
			serveNext()
		})
	}
	files := []client.SourceFile{newSourceFile("directory/new", storedText)}
	// AllowPurged disables speculation, so the poll of the start epoch ends before the change is sent, and cannot see the certificate.
	_, err := f.publisher.Publish(t.Context(), files, client.PublishOptions{Replace: true, AllowPurged: true})
	if err != nil && !errors.Is(err, client.ErrConflict) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, err == nil, "Publish = %v", err)
	if _, err := f.publisher.Publish(t.Context(), files, client.PublishOptions{Replace: true}); err != nil {
		t.Errorf("the repeated Publish = %v", err)
	}
}

// The plan is from an epoch without the file, which another call then adds with the same content.
func TestPlanWhoseOperationsHaveTheirEffectStillFences(t *testing.T) {
	t.Parallel()
	var abandoned changeset.Change
	mesh, _, publisher := startContendedMesh(t, func(mesh *apitest.Mesh) {
		newPublishStep("table", storedText)(mesh)
		abandoned = mesh.Source.Sign(changesettest.Put(mesh.Source.Tree(), "table", []byte("wrong")))
	}, nil)
	result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{})
	if err != nil || result.Files[0].Action != client.ActionUnchanged || result.Epoch.Number != 3 {
		t.Fatalf("Publish = %+v, %v; expected an unchanged file in epoch 3", result, err)
	}
	if rejection, ok := errors.AsType[*changeset.Rejection](mesh.Source.CheckChange(abandoned)); !ok || rejection.Code != changeset.CodeFenced {
		t.Errorf("CheckChange = %v, expected code=%q", rejection, changeset.CodeFenced)
	}
}

func certifyFence(mesh *apitest.Mesh) {
	state := mesh.Source.Current()
	fence := &changeset.Precondition{Epoch: state.Header.Epoch, Ranges: []manifest.PathRange{{}}}
	mesh.Source.Advance(changesettest.SignAt(mesh.Source.Archive, state.Members, state.Header.Epoch, changeset.Publication{Precondition: fence}))
}

// certifyAfterFences returns a handler that certifies a fence of every path before each of the first fenceCount changes.
func certifyAfterFences(fenceCount int) func(*apitest.Mesh, int, changeset.Change) protocol.ChangeResult {
	return func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if fenceCount--; fenceCount >= 0 {
			certifyFence(mesh)
		}
		return certifyChange(mesh, serverIndex, change)
	}
}

func TestRunningPublishSignsALaterBaseAfterAFence(t *testing.T) {
	t.Parallel()
	for _, fileCount := range []int{1, 500} { // These servers keep no publication, so a large one is sent again too.
		mesh, _, publisher := startWritableMesh(t, certifyAfterFences(3))
		for _, server := range mesh.Servers {
			interceptRoute(server, protocol.ChangesRoute, func(writer http.ResponseWriter, request *http.Request, serveNext func()) {
				if request.URL.Query().Has(protocol.RebaseParameter) {
					writer.WriteHeader(http.StatusNotFound)
					return
				}
				serveNext()
			})
		}
		var files []client.SourceFile
		for index := range fileCount {
			files = append(files, newSourceFile(fmt.Sprint("table/", index), storedText))
		}
		if result, err := publisher.Publish(t.Context(), files, client.PublishOptions{}); err != nil || result.Epoch.Number != 5 {
			t.Errorf("fileCount=%d: Publish = %v with epoch=%d, expected epoch 5", fileCount, err, result.Epoch.Number)
		}
	}
}

func TestRunningPublishRepeatsAnExpiredPublication(t *testing.T) {
	t.Parallel()
	_, _, publisher := startContendedMesh(t, func(mesh *apitest.Mesh) {
		for range mesh.Source.Archive.Genesis.Policy.ValidEpochCount {
			mesh.Source.Advance()
		}
	}, nil)
	publisher.Timeout = 5 * time.Minute
	if _, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{}); err != nil {
		t.Error(err)
	}
}

// The proof of a publication has the same size for any number of files, so a slow link cannot fail a certified save.
func TestSlowVerificationFailsACertifiedSave(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var requestCount, certifiedQueryBytes atomic.Int64
		mesh, _, publisher := startContendedMesh(t, nil, func(mesh *apitest.Mesh) { certifiedQueryBytes.Store(mesh.QueryBytes.Load()) })
		for _, server := range mesh.Servers {
			interceptRoute(server, protocol.QueryRoute, func(_ http.ResponseWriter, _ *http.Request, serveNext func()) {
				if certifiedQueryBytes.Load() != 0 {
					requestCount.Add(1)
				}
				serveNext()
			})
		}
		var files []client.SourceFile
		for index := range 2000 {
			files = append(files, newSourceFile(fmt.Sprint("table/", index), storedText))
		}
		_, err := publisher.Publish(t.Context(), files, client.PublishOptions{})
		if answerBytes := mesh.QueryBytes.Load() - certifiedQueryBytes.Load(); err != nil || answerBytes > 16<<10 || requestCount.Load() > 0 {
			t.Errorf("Publish = %v with answerBytes=%d and largeQueryCount=%d after the certificate, expected at most 16 KiB and 0", err, answerBytes, requestCount.Load())
		}
	})
}

func TestChangesOfAnEarlierFormatNameTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, archive := range []membershiptest.Archive{membershiptest.NewFormat1(4, 4), membershiptest.NewFormat2(4, 4)} {
		mesh, _, publisher := makeMeshWritable(t, apitest.StartArchive(t, archive), certifyChange)
		file := newSourceFile("new", storedText)
		file.Open = func() (io.ReadCloser, error) { return nil, errors.New("the source was opened") }
		_, publishErr := publisher.Publish(t.Context(), []client.SourceFile{file}, client.PublishOptions{})
		_, retireErr := publisher.PlanRetirement(t.Context(), "directory/file", client.RetireOptions{})
		_, restoreErr := publisher.RestoreVersions(t.Context(), nil)
		for _, err := range []error{publishErr, retireErr, restoreErr} {
			if err == nil || !strings.Contains(err.Error(), "mirrormesh admin upgrade") || mesh.Source.Current().Header.Epoch != 1 {
				t.Errorf("err=%v, expected one that names the upgrade, and no epoch", err)
			}
		}
	}
}

func TestRetireRefusesAPartOfAZarrStore(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	files := map[string][]byte{}
	for _, path := range []string{"v2/.zarray", "v2/0.0", "v3/zarr.json", "v3/depth/zarr.json", "v3/depth/c/0", "group/.zgroup", "group/a/.zarray", "group/a/0"} {
		files[path] = []byte(path)
	}
	mesh.Publish(files)
	for path, isRefused := range map[string]bool{"v2/0.0": true, "v3/depth/c": true, "v3/depth": true, "group/a/0": true, "v2": false, "v3": false, "group/a": false, "directory/file": false} {
		for _, isAllowed := range []bool{false, true} {
			_, err := publisher.PlanRetirement(t.Context(), path, client.RetireOptions{Recursive: true, AllowPartialZarr: isAllowed})
			if expected := isRefused && !isAllowed; errors.Is(err, client.ErrInvalidArgument) != expected || (err == nil) == expected {
				t.Errorf("path=%q isAllowed=%t: PlanRetirement = %v, expected isRefused=%t", path, isAllowed, err, expected)
			}
		}
	}
}
