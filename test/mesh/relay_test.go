package mesh

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// measureArrival returns the size of the largest file that server is writing.
func measureArrival(server testnet.Server) (byteCount int64) {
	paths, _ := filepath.Glob(filepath.Join(server.DataDirectory, "temporary", "*")) // The pattern is valid.
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			byteCount = max(byteCount, info.Size())
		}
	}
	return byteCount
}

// waitForArrivals returns the running servers that are writing a file of minBytes, once there are serverCount, the furthest first.
func (m *testMesh) waitForArrivals(serverCount int, minBytes int64) (receivers []testnet.Server) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		sizes := map[string]int64{}
		receivers = slices.DeleteFunc(m.selectResponsive(), func(server testnet.Server) bool {
			sizes[server.Name] = measureArrival(server)
			return sizes[server.Name] < minBytes
		})
		slices.SortFunc(receivers, func(left, right testnet.Server) int { return int(sizes[right.Name] - sizes[left.Name]) })
		if len(receivers) < serverCount {
			return errors.New("too few servers are receiving the upload")
		}
		return nil
	}))
	return receivers
}

func TestUploadOutlastsKilledRelaysHoldersAndPublisher(t *testing.T) {
	const largeSize = 48 << 20
	mesh := startMesh(t, testnet.Topology{OperatorCount: 10})
	// The cap leaves time for the faults.
	mesh.restartWithStorage(mesh.State().Servers, func(_ testnet.Server, storage *config.Storage) { storage.ReceiveBytesPerSecond = 6_000_000 })
	mesh.publish("confirmed", 30, drawSmallOrLarge)
	var large []dataset.File
	startPublisher := func(ctx context.Context) <-chan error {
		exited := make(chan error, 1)
		go func() {
			var err error
			large, err = mesh.tryPublish(ctx, "large", 1, dataset.FixedSize(largeSize))
			exited <- err
		}()
		return exited
	}

	ctx, killPublisher := context.WithCancel(mesh.newContext())
	defer killPublisher()
	exited := startPublisher(ctx)
	feeder := mesh.waitForArrivals(4, largeSize/8)[0]
	mesh.require(mesh.Kill(feeder.Name))
	relay := mesh.waitForArrivals(3, largeSize/3)[1]
	mesh.require(mesh.Kill(relay.Name))
	mesh.waitForArrivals(2, largeSize/2)
	killPublisher()
	if err := <-exited; err == nil {
		t.Fatal("the publisher finished before it was killed")
	}

	exited = startPublisher(mesh.newContext())
	paused := mesh.waitForArrivals(1, largeSize*2/3)[0]
	mesh.require(mesh.Pause(paused.Name))
	mesh.require(<-exited)
	mesh.files = append(mesh.files, large...)
	// The publisher has exited. One of the signers loses its disk.
	signer := slices.DeleteFunc(mesh.selectHolders(large[0]), func(server testnet.Server) bool { return server.Name == paused.Name })[0]
	mesh.require(mesh.Kill(signer.Name))
	mesh.require(mesh.DeleteObjects(signer.Name))
	mesh.require(mesh.Resume(paused.Name))
	mesh.require(mesh.Start(feeder.Name, relay.Name, signer.Name))
	mesh.requireSavedFiles()
	mesh.waitForHolders(mesh.files, mesh.policy.HolderTarget(10))
}
