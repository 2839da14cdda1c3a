// Package compatibility opens the stored data of every released version. A directory under
// testdata is never edited or regenerated; a release that stores anything new adds the next.
// The keys in it protect nothing.
package compatibility

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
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

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const waitTimeout = 3 * time.Minute

// reservedAddresses holds every address that reserveAddress has returned.
var reservedAddresses sync.Map

// reserveAddress returns a free port on a loopback address that no other test binds, so that it stays free.
// It never returns one twice.
func reserveAddress(t *testing.T) string {
	for {
		listener, err := net.Listen("tcp", "127.0.0.2:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		if _, isReserved := reservedAddresses.LoadOrStore(listener.Addr().String(), true); !isReserved {
			return listener.Addr().String()
		}
	}
}

func waitForBody(ctx context.Context, t *testing.T, url string) []byte {
	t.Helper()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if response, err := http.Get(url); err == nil {
			body, err := io.ReadAll(response.Body)
			if errors.Join(err, response.Body.Close()) == nil && response.StatusCode == http.StatusOK {
				return body
			}
		}
	}
	t.Fatalf("%s did not answer 200 within timeout=%v", url, waitTimeout)
	return nil
}

// startServer runs the stored server on new ports. It is the only holder, so nothing can be refetched.
func startServer(ctx context.Context, t *testing.T, directory string) config.Config {
	configPath := filepath.Join(directory, "config.toml")
	settings, err := config.Load(configPath)
	require.NoError(t, err)
	settings.Public.Listen, settings.Peer.Listen, settings.Admin.Listen = reserveAddress(t), reserveAddress(t), reserveAddress(t)
	settings.Public.URL, settings.Peer.Address = "http://"+settings.Public.Listen, settings.Peer.Listen
	require.NoError(t, os.WriteFile(configPath, settings.Encode(), 0o600))
	archive, err := trustfile.Load(settings.ArchiveFile)
	require.NoError(t, err)
	archive.ServerURLs = []string{settings.Public.URL}
	require.NoError(t, archive.Save(settings.ArchiveFile))
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(ctx, configPath, node.Options{LogOutput: t.Output()}) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	waitForBody(ctx, t, "http://"+settings.Admin.Listen+"/readyz")
	return settings
}

func TestStoredDataOpensWhole(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/version-*")
	if err != nil || len(fixtures) == 0 {
		t.Fatalf("no fixtures: %v", err)
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(fixture)))
			relocateDisk(t, directory, storedDataDirectory, filepath.Join(directory, "data"))
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			settings := startServer(ctx, t, directory)
			archive, err := client.Open(settings.ArchiveFile, client.Options{})
			require.NoError(t, err)
			defer func() { require.NoError(t, archive.Close()) }()
			checkSavedFiles(ctx, t, archive, directory)
			checkEvidence(ctx, t, archive, directory, settings.Public.URL)
			if !slices.Contains(format1Fixtures, filepath.Base(fixture)) {
				checkSettings(ctx, t, archive)
				checkOldVersions(ctx, t, archive)
				checkAnchor(t, archive, fixture)
			}
			if slices.Contains(format3Fixtures, filepath.Base(fixture)) {
				checkFormat3(ctx, t, fixture)
			} else if !slices.Contains(fixturesBeforeFormat3, filepath.Base(fixture)) {
				checkFormat4(ctx, t, fixture, archive, settings.Public.URL)
			}
			checkKeys(ctx, t, archive, directory)
		})
	}
}

func checkSavedFiles(ctx context.Context, t *testing.T, archive *client.Client, directory string) {
	var certificate saveproof.File
	require.NoError(t, textfile.ReadJSON(filepath.Join(directory, "certificate.json"), saveproof.MaxFileBytes, saveproof.Format, &certificate))
	finding, err := certificate.Verify()
	if err != nil || finding.ArchiveID != archive.ArchiveID() {
		t.Fatalf("Verify = %+v, %v", finding, err)
	}
	for _, claim := range finding.Files {
		var actual bytes.Buffer
		if _, err := archive.Read(ctx, claim.Path, client.ReadOptions{}, &actual); err != nil || sha256.Sum256(actual.Bytes()) != claim.SHA256 {
			t.Errorf("Read(%q) = %d bytes, %v", claim.Path, actual.Len(), err)
		}
	}
	if _, err := archive.Resolve(ctx, "retired/1", 0); !errors.Is(err, client.ErrRetired) {
		t.Errorf("Resolve(retired/1) = %v, expected ErrRetired", err)
	}
}

func checkEvidence(ctx context.Context, t *testing.T, archive *client.Client, directory, publicURL string) {
	data, err := os.ReadFile(filepath.Join(directory, "evidence.json"))
	require.NoError(t, err)
	saved, err := evidence.ParseFile(data)
	require.NoError(t, err)
	finding, err := saved.Verify(archive.ArchiveID())
	require.NoError(t, err)
	served, err := evidence.ParseFile(waitForBody(ctx, t, publicURL+"/v1/evidence/"+finding.Server.String()))
	if err != nil || served.Server() != finding.Server {
		t.Errorf("the stored evidence is against %s, %v, expected %s", served.Server(), err, finding.Server)
	}
}

// checkKeys has the stored voter certify a stored change, and a file from the stored publisher if the format is the latest.
// A fixture has no admin key, so only the upgrade from a release's programs changes the format.
func checkKeys(ctx context.Context, t *testing.T, archive *client.Client, directory string) {
	change, err := governance.LoadChangeFile(filepath.Join(directory, "change.json"))
	require.NoError(t, err)
	_, err = archive.ChangeMembership(ctx, change.ConvertChange())
	require.NoError(t, err)
	key, err := client.LoadKey(filepath.Join(directory, "publisher.key"))
	require.NoError(t, err)
	open := func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("new")), nil }
	members, err := archive.FetchMembership(ctx)
	require.NoError(t, err)
	_, err = archive.NewPublisher(key).Publish(ctx, []client.SourceFile{{Path: "new", Size: 3, Open: open}}, client.PublishOptions{})
	if members.Format == membership.LatestFormat {
		require.NoError(t, err)
	} else {
		requireUpgradeRefusal(t, err)
	}
}

func requireUpgradeRefusal(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "mirrormesh admin upgrade") {
		t.Fatalf("publish before the upgrade: err=%v, expected one that names the command", err)
	}
}
