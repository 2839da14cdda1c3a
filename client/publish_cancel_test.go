package client_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// abandonedChangeFixture is a mesh with an undecided change, which stays with a voter whose status no client receives.
type abandonedChangeFixture struct {
	mesh           *apitest.Mesh
	network        *transporttest.Mesh
	stateDirectory string
	publisher      *client.Publisher
	change         changeset.Change
}

// newAbandonedChangeFixture serves no intents, so only the pending log has the change.
func newAbandonedChangeFixture(t *testing.T, path string) *abandonedChangeFixture {
	t.Helper()
	return abandonChange(t, path, false)
}

func newRegisteredChangeFixture(t *testing.T, path string) *abandonedChangeFixture {
	t.Helper()
	return abandonChange(t, path, true)
}

func abandonChange(t *testing.T, path string, hasIntents bool) *abandonedChangeFixture {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var pending atomic.Pointer[changeset.Change]
	f := &abandonedChangeFixture{stateDirectory: t.TempDir()}
	f.mesh, _, _ = startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if pending.CompareAndSwap(nil, &change); pending.Load().Hash() != change.Hash() {
			return certifyChange(mesh, serverIndex, change)
		}
		cancel()
		return protocol.ChangeResult{}
	})
	if hasIntents {
		f.network = serveIntents(t, f.mesh)
	}
	newPublishStep("other", "wrong")(f.mesh) // The mock holders pass a spot check only of published bytes.
	f.publisher = f.openPublisher(t, f.stateDirectory)
	if _, err := f.publisher.Publish(ctx, []client.SourceFile{newSourceFile(path, "wrong")}, client.PublishOptions{Replace: true}); err == nil || pending.Load() == nil {
		t.Fatalf("Publish = %v with change=%v, expected an error and a pending change", err, pending.Load())
	}
	f.change = *pending.Load()
	return f
}

func (f *abandonedChangeFixture) openPublisher(t *testing.T, stateDirectory string) *client.Publisher {
	return openReader(t, f.mesh, client.Options{StateDirectory: stateDirectory}).NewPublisher(f.mesh.Source.Archive.PublisherKey)
}

func (f *abandonedChangeFixture) isChangeValid() bool {
	return f.mesh.Source.CheckChange(f.change) == nil
}

func publishStoredFile(t *testing.T, publisher *client.Publisher, options client.PublishOptions) (epoch uint64) {
	t.Helper()
	result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, options)
	if err != nil {
		t.Fatal(err)
	}
	return result.Epoch.Number
}

func TestUnchangedPublishCancelsAnAbandonedChange(t *testing.T) {
	t.Parallel()
	for _, isSameClient := range []bool{true, false} {
		f := newAbandonedChangeFixture(t, "directory/file")
		if !isSameClient {
			f.publisher = f.openPublisher(t, f.stateDirectory)
		}
		startEpoch := publishStoredFile(t, f.publisher, client.PublishOptions{DryRun: true})
		if !f.isChangeValid() {
			t.Fatalf("isSameClient=%t: a dry run cancelled the change", isSameClient)
		}
		for range 2 {
			if epoch := publishStoredFile(t, f.publisher, client.PublishOptions{}); epoch != startEpoch+1 || f.isChangeValid() {
				t.Errorf("isSameClient=%t: epoch=%d isChangeValid=%t, expected %d and false", isSameClient, epoch, f.isChangeValid(), startEpoch+1)
			}
		}
		if _, err := f.publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{}); err != nil {
			t.Fatal(err)
		}
		if records, err := filepath.Glob(filepath.Join(f.stateDirectory, "*.pending", "*")); err != nil || len(records) > 0 {
			t.Errorf("isSameClient=%t: records=%v error=%v, expected none", isSameClient, records, err)
		}
	}
}

func TestSmallAdditionCancelsAnAbandonedChange(t *testing.T) {
	t.Parallel()
	f := newAbandonedChangeFixture(t, "directory/file")
	_, err := f.openPublisher(t, f.stateDirectory).Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
	if err != nil || f.isChangeValid() {
		t.Errorf("Publish = %v with isChangeValid=%t, expected nil and false", err, f.isChangeValid())
	}
}

func TestRetirementCancelsAnAbandonedAddition(t *testing.T) {
	t.Parallel()
	f := newAbandonedChangeFixture(t, "secret")
	for _, isDryRun := range []bool{true, false} {
		_, err := f.publisher.PlanRetirement(t.Context(), "secret", client.RetireOptions{DryRun: isDryRun})
		if !errors.Is(err, client.ErrNotFound) || f.isChangeValid() != isDryRun {
			t.Errorf("isDryRun=%t: PlanRetirement = %v with isChangeValid=%t", isDryRun, err, f.isChangeValid())
		}
	}
}

func certifyAfterOneCancellation(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
	if mesh.Source.Current().Members.CancelledLastValidEpoch == 0 {
		mesh.Source.Advance(changesettest.SignCancellation(mesh.Source.Archive, change.Files.GetLastValidEpoch()))
	}
	return certifyChange(mesh, serverIndex, change)
}

func TestRunningPublishRepeatsACancelledChange(t *testing.T) {
	t.Parallel()
	_, _, publisher := startWritableMesh(t, certifyAfterOneCancellation)
	if result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{}); err != nil || result.Epoch.Number != 3 {
		t.Errorf("Publish = %+v, %v; expected epoch 3", result, err)
	}
}

func TestUnreadablePendingLogSkipsNoCancellation(t *testing.T) {
	t.Parallel()
	f := newAbandonedChangeFixture(t, "directory/file")
	reader := openReader(t, f.mesh, client.Options{StateDirectory: f.stateDirectory})
	reader.FailPendingLogReads()
	publishStoredFile(t, reader.NewPublisher(f.mesh.Source.Archive.PublisherKey), client.PublishOptions{})
	if f.isChangeValid() {
		t.Error("the abandoned change is valid after a publish that could not list its record")
	}
}

func TestUnreadablePendingLogCausesOneCancellation(t *testing.T) {
	t.Parallel()
	f := newAbandonedChangeFixture(t, "directory/file")
	var epochs [2]uint64
	for index := range epochs {
		reader := openReader(t, f.mesh, client.Options{StateDirectory: f.stateDirectory})
		reader.FailPendingLogReads()
		epochs[index] = publishStoredFile(t, reader.NewPublisher(f.mesh.Source.Archive.PublisherKey), client.PublishOptions{})
	}
	if epochs[0] != epochs[1] {
		t.Errorf("epochs=%v after two publications of an unchanged file, expected equal ones", epochs)
	}
}
