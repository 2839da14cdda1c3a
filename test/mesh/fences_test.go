package mesh

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

var (
	slowFileCount = flag.Int("slow-files", 1000, "files that the slow publisher sends over 2 Mbit/s")
	fenceInterval = flag.Duration("fence-interval", 500*time.Millisecond, "time between the commands beside the slow publisher")
)

func (m *testMesh) openPublisher(options client.Options) (*client.Client, *client.Publisher) {
	m.t.Helper()
	archive, err := client.Open(m.State().ArchiveFile, options)
	m.require(err)
	m.t.Cleanup(func() { m.require(archive.Close()) })
	key, err := client.LoadKey(m.State().PublisherKey)
	m.require(err)
	return archive, archive.NewPublisher(key)
}

// postChange delivers change as a server that had kept it would, and returns the code of its rejection, or "".
func (m *testMesh) postChange(change changeset.Change) changeset.Code {
	m.t.Helper()
	var result protocol.ChangeResult
	m.require(testnet.WaitForEach(m.newContext(), m.selectServers(0), func(server testnet.Server) error {
		response, err := http.Post(server.PublicURL+protocol.ChangesRoute, protocol.ContentType, bytes.NewReader(signing.Encode(change)))
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		result, err = signing.Decode[protocol.ChangeResult](body)
		return err
	}))
	if result.Rejection == nil {
		return ""
	}
	return result.Rejection.Code
}

func TestAbandonedChangeUndoesNoLaterCommand(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	keyFile, tree := mesh.State().PublisherKey, mesh.writeTree(map[string][]byte{"a": {1}})
	for _, directory := range []string{"kept", "unfenced"} {
		mesh.run("publish", tree, "--as", directory, "--key", keyFile)
	}
	archive, _ := mesh.openPublisher(client.Options{})
	key, err := client.LoadKey(keyFile)
	mesh.require(err)
	abandon := func(kind changeset.Kind, path string) changeset.Change {
		operation := changeset.Operation{Kind: kind, Path: path, Object: content.DescribeBytes([]byte{1})}
		if kind == changeset.Delete {
			file, err := archive.Resolve(mesh.newContext(), path, 0)
			mesh.require(err)
			operation.Prior.AddedEpoch, operation.Object = file.AddedEpoch, content.Object{}
		}
		epoch := archive.Epoch().Number
		publication := changeset.Publication{LastValidEpoch: epoch + mesh.policy.ValidEpochCount, Operations: []changeset.Operation{operation}}
		return changeset.Change{Files: changeset.SignPublication(key, archive.ArchiveID(), epoch, publication)}
	}
	deletion, unfenced, addition := abandon(changeset.Delete, "kept/a"), abandon(changeset.Delete, "unfenced/a"), abandon(changeset.Add, "secret/a")
	mesh.run("publish", tree, "--as", "kept", "--key", keyFile)
	mesh.requireExitCode(3, "not found", "retire", "-r", "secret", "--key", keyFile, "--reason", "test", "--yes")
	names := testnet.Names(mesh.State().Servers)
	mesh.require(mesh.Kill(names...))
	mesh.startServers()
	actual := []changeset.Code{mesh.postChange(deletion), mesh.postChange(addition), mesh.postChange(unfenced)}
	if expected := []changeset.Code{changeset.CodeFenced, changeset.CodeFenced, ""}; !slices.Equal(actual, expected) {
		t.Errorf("codes=%q, expected %q", actual, expected)
	}
}

// Earlier releases created a file under this name before each save, which a volume without inodes refused.
func TestFullVoterRefusesEveryIntent(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	state := mesh.State()
	mesh.require(os.WriteFile(filepath.Join(state.Servers[0].DataDirectory, "intents"), nil, 0o600))
	mesh.run("publish", mesh.writeTree(map[string][]byte{"a": {1}}), "--as", "tree", "--key", state.PublisherKey)
	mesh.run("retire", "tree/a", "--key", state.PublisherKey, "--reason", "test", "--yes")
	mesh.requireStatus(http.StatusGone, state.Servers[0].PublicURL+"/files/tree/a")
}

// throttledConnection shares limiter with the other connections of its client.
type throttledConnection struct {
	net.Conn
	limiter *rate.Limiter
}

func (c throttledConnection) Write(data []byte) (writtenCount int, err error) {
	for part := range slices.Chunk(data, c.limiter.Burst()) {
		time.Sleep(c.limiter.ReserveN(time.Now(), len(part)).Delay())
		count, err := c.Conn.Write(part)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func newTextFile(path, text string) client.SourceFile {
	return client.SourceFile{Path: path, Size: int64(len(text)), Open: func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil }}
}

func TestSlowPublisherDoesNotStarve(t *testing.T) {
	for name, runOther := range map[string]func(context.Context, *client.Publisher, int) error{
		"alone": func(context.Context, *client.Publisher, int) error { return nil },
		"unchanged file between its paths": func(ctx context.Context, other *client.Publisher, _ int) error {
			_, err := other.Publish(ctx, []client.SourceFile{newTextFile("table/00500.log", "log")}, client.PublishOptions{})
			return err
		},
		"writer of excluded paths": func(ctx context.Context, other *client.Publisher, index int) error {
			_, err := other.Publish(ctx, []client.SourceFile{newTextFile(fmt.Sprintf("table/%05d.log", index), "log")}, client.PublishOptions{})
			return err
		},
		"fence of all its paths": func(ctx context.Context, other *client.Publisher, _ int) error {
			_, err := other.PlanRetirement(ctx, "table", client.RetireOptions{Recursive: true, OldVersions: true})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
			_, other := mesh.openPublisher(client.Options{NoWait: true})
			_, err := other.Publish(mesh.newContext(), []client.SourceFile{newTextFile("table/00500.log", "log")}, client.PublishOptions{})
			mesh.require(err)
			limiter := rate.NewLimiter(2e6/8, 4096)
			_, slow := mesh.openPublisher(client.Options{NoWait: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return throttledConnection{connection, limiter}, nil
			}})
			files := make([]client.SourceFile, *slowFileCount)
			for index := range files {
				files[index] = newTextFile(fmt.Sprintf("table/%05d", index), fmt.Sprint(index))
			}
			otherContext, stopOther := context.WithCancel(mesh.newContext())
			var commands sync.WaitGroup
			defer commands.Wait()
			defer stopOther()
			commands.Go(func() {
				for index := 0; testnet.Sleep(otherContext, *fenceInterval) == nil; index++ {
					if err := runOther(otherContext, other, index); err != nil && otherContext.Err() == nil {
						t.Errorf("command %d of the other publisher: %v", index, err)
					}
				}
			})
			startTime := time.Now()
			result, err := slow.Publish(mesh.newContext(), files, client.PublishOptions{Directory: "table", Delete: true, ExcludedPatterns: []string{"**/*.log"}})
			mesh.require(err)
			t.Logf("saved fileCount=%d in epoch=%d after %v", len(files), result.Epoch.Number, time.Since(startTime))
		})
	}
}
