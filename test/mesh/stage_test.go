package mesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func makeParts(version string, count int) map[string][]byte {
	parts := map[string][]byte{}
	for index := range count {
		parts[fmt.Sprintf("part-%s-%05d.parquet", version, index)] = fmt.Append(nil, version, index)
	}
	return parts
}

// watchFileCount lists directory until the returned function is called, and fails the test if a listing has another count than expected.
func (m *testMesh) watchFileCount(directory string, expected ...int) (stop func()) {
	reader, _ := m.openPublisher(client.Options{})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		listingCount := 0
		for ; ctx.Err() == nil; _ = wakeup.Sleep(ctx, 100*time.Millisecond) {
			count, listErr := 0, error(nil)
			for _, listErr = range reader.Walk(ctx, directory, 0) {
				count++
			}
			if errors.Is(listErr, client.ErrNotFound) {
				count, listErr = 0, nil
			}
			if listErr == nil && !slices.Contains(expected, count) {
				m.t.Errorf("a reader listed fileCount=%d, expected one of %v", count, expected)
			} else if listErr == nil {
				listingCount++
			}
		}
		if listingCount == 0 {
			m.t.Error("no listing succeeded")
		}
	})
	return func() { cancel(); running.Wait() }
}

// terminateOnceStaged runs a command until its first batch is certified, and returns what it printed.
func (m *testMesh) terminateOnceStaged(arguments ...string) string {
	m.t.Helper()
	ctx, state := m.newContext(), m.State()
	_, publisher := m.openPublisher(client.Options{})
	command := exec.CommandContext(ctx, filepath.Join(state.BinaryDirectory, testnet.ProductBinaryName), append([]string{"--archive", state.ArchiveFile}, arguments...)...)
	var output bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "MIRRORMESH_CACHE="+m.t.TempDir()), &output
	m.require(command.Start())
	for stages := []client.Stage{}; len(stages) == 0; stages, _ = publisher.ListStages(ctx) {
		m.require(wakeup.Sleep(ctx, 20*time.Millisecond))
	}
	m.require(command.Process.Signal(syscall.SIGTERM))
	if command.Wait() == nil {
		m.t.Fatal("the command succeeded despite SIGTERM")
	}
	return output.String()
}

func TestReadersSeeAllOrNoneOfALargeCommandThatIsTerminatedAndResumed(t *testing.T) {
	const oldCount, newCount = 10, 12_000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 4})
	directory := strings.Repeat("long-name/", 150) + "table" // The paths need about 13 batches.
	parts, key := makeParts("new", newCount), mesh.State().PublisherKey
	source := mesh.writeTree(parts)
	arguments := []string{"publish", source, "--as", directory, "--key", key, "--replace", "--delete"}
	mesh.run("publish", mesh.writeTree(makeParts("old", oldCount)), "--as", directory, "--key", key)
	stopWatching := mesh.watchFileCount(directory, oldCount, newCount)
	if message := mesh.terminateOnceStaged(arguments...); !strings.Contains(message, "repeating the command resumes") {
		t.Errorf("message=%.300q, expected it to say how to resume", message)
	}
	if listed := mesh.run("staged", "list", "--key", key); !bytes.Contains(listed, []byte("publish "+directory)) {
		t.Errorf("staged list printed %.300q, expected the stage", listed)
	}

	// A holder that loses its disk gets the staged ones back from the others, and still no reader finds it.
	archive, _ := mesh.openPublisher(client.Options{})
	holder := mesh.selectServers(3)[0]
	mesh.require(errors.Join(mesh.Kill(holder.Name), mesh.Wipe(holder.Name), mesh.Start(holder.Name)))
	var staged content.Object
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		for _, data := range parts {
			if staged = content.DescribeBytes(data); holder.HasObject(staged.ID) {
				return nil
			}
		}
		return errors.New("the holder has no staged object")
	}))
	if _, err := archive.Resolve(mesh.newContext(), "blake3:"+staged.ID.String(), 0); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Resolve of a staged object = %v, expected ErrNotFound", err)
	}
	for _, route := range []string{"/blake3/" + staged.ID.String(), "/sha256/" + staged.SHA256.String()} {
		if status := mesh.runCurl("--output", os.DevNull, "--write-out", "%{http_code}", holder.PublicURL+route); string(status) != fmt.Sprint(http.StatusNotFound) {
			t.Errorf("GET %s: status=%s, expected 404", route, status)
		}
	}

	mesh.run(arguments...)
	stopWatching()
	outputDirectory := filepath.Join(t.TempDir(), "output")
	mesh.run("get", "-r", directory, "-o", outputDirectory)
	mesh.require(dataset.CompareTrees(source, outputDirectory))

	defer mesh.watchFileCount(directory, newCount, 0)()
	mesh.run("retire", "-r", directory, "--key", key, "--reason", "test", "--yes")
	if listed := mesh.run("staged", "list", "--key", key); !bytes.Contains(listed, []byte("Stages: 0")) {
		t.Errorf("staged list printed %.300q, expected no stage", listed)
	}
}
