package compatibility

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/publish"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

var fixtureDirectory = flag.String("generate", "", "write the stored data of this build to the new `directory`")

// fixtureGenerator runs commands on a mesh, whose first server becomes the fixture.
type fixtureGenerator struct {
	*upgradedMesh
	directory string
	server    testnet.Server
}

// TestGenerateFixture stores what [TestStoredDataOpensWhole] checks. The fixture's server ends as the only member, so it can save by itself.
func TestGenerateFixture(t *testing.T) {
	if *fixtureDirectory == "" {
		t.Skip("needs -generate DIRECTORY")
	}
	directory, err := filepath.Abs(*fixtureDirectory)
	require.NoError(t, err, os.Mkdir(directory, 0o755))
	m, binaryDirectory := &upgradedMesh{t: t}, t.TempDir()
	runShell(t, `go build -trimpath -o "$1/" ./cmd/...`, binaryDirectory)
	m.Network, err = testnet.Up(m.newContext(), testnet.Options{
		Topology:  testnet.Topology{Seed: *seed, OperatorCount: 4, ServerCount: 4, Acceleration: *acceleration, RetentionPeriod: 2400 * time.Hour},
		Directory: filepath.Join(t.TempDir(), "mesh"), BinaryDirectory: binaryDirectory, Attached: true,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Down()) })
	g := fixtureGenerator{m, directory, m.State().Servers[0]}
	diskDirectory := filepath.Join(t.TempDir(), "disk-2")
	g.runProduct("disk", "add", diskDirectory, "--force", "--config", g.server.ConfigFile)
	g.saveSettings()
	g.saveVersions()
	g.saveStage()
	g.excludeCheat()
	g.runAsAdmin("recover", "--config", g.server.ConfigFile, "--output", filepath.Join(t.TempDir(), "recovery.json"))
	require.NoError(t, testnet.WaitUntilReady(g.newContext(), []testnet.Server{g.server}))
	g.publishFiles("saved", g.State().PublisherKey, listSavedFiles(), "--certificate", filepath.Join(directory, "certificate.json"))
	_, err = testnet.Fetch(g.newContext(), g.server.PublicURL+"/files/"+downloadedPath)
	require.NoError(t, err)
	g.runAsAdmin("publisher", "add", signing.NewKeyFromSeed(signing.Hash{1}).Public().String(), "--output", filepath.Join(directory, "change.json"))
	require.NoError(t, g.Stop(g.server.Name))
	runShell(t, `cp -r "$2" "$1/data"; cp -r "$3" "$(dirname "$4")/anchor" "$1"; cp "$4" "$1/server.key"; cp "$5" "$1/publisher.key"; cp "$6" "$1/archive.json"
		cp testdata/vectors/certificate/valid-aggregate.json "$1/aggregate-certificate.json"; find "$1" -type d -empty -delete`,
		directory, g.server.DataDirectory, diskDirectory, g.server.KeyFile, g.State().PublisherKey, g.State().ArchiveFile)
	relocateDisk(t, directory, g.server.DataDirectory, storedDataDirectory)
	require.NoError(t, os.CopyFS(filepath.Join(directory, "ledger-before-recovery"), os.DirFS(filepath.Join(g.State().Servers[1].DataDirectory, "ledger"))))
	settings := g.State().BuildConfig(g.server)
	settings.ArchiveFile, settings.KeyFile, settings.DataDirectory, settings.Storage.Disks = "archive.json", "server.key", "data", []string{"disk-2"}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.toml"), settings.Encode(), 0o644))
}

// listSavedFiles returns enough files that each disk gets some, and one with a stored tree.
func listSavedFiles() map[string]string {
	files := map[string]string{"empty": "", "large": strings.Repeat("0123456789", 14_000)}
	for index := range 10 {
		files[fmt.Sprint(index)] = fmt.Sprintln("saved", index)
	}
	return files
}

func (g fixtureGenerator) runAsAdmin(arguments ...string) {
	g.t.Helper()
	g.runProduct(append(arguments, "--key", g.State().AdminKey, "--yes")...)
}

func (g fixtureGenerator) publishFiles(directory, keyFile string, textByName map[string]string, flags ...string) {
	source := g.t.TempDir()
	for name, text := range textByName {
		require.NoError(g.t, os.WriteFile(filepath.Join(source, name), []byte(text), 0o600))
	}
	g.runProduct(append([]string{"publish", source, "--as", directory, "--key", keyFile}, flags...)...)
}

func (g fixtureGenerator) saveSettings() {
	table := "server,region,link_mbit_s\n"
	for _, server := range g.State().Servers {
		table += server.Name + ",eu,2000\n"
	}
	tablePath := filepath.Join(g.t.TempDir(), "servers.csv")
	require.NoError(g.t, os.WriteFile(tablePath, []byte(table), 0o600))
	g.runAsAdmin("admin", "regions", "eu,us", "--servers", tablePath)
	g.runAsAdmin("admin", "address", "https://archive.example.org")
}

func (g fixtureGenerator) saveVersions() {
	key, limitedKey := g.State().PublisherKey, filepath.Join(g.t.TempDir(), "laboratory.key")
	g.runAsAdmin("publisher", "add", strings.TrimSpace(g.runProduct("keygen", limitedKey)), "--name", "Laboratory", "--prefix", "files")
	g.publishFiles("files", limitedKey, map[string]string{"replaced.txt": "first\n", "deleted.txt": "deleted\n"}, "--tag", "v1")
	g.publishFiles("files", limitedKey, map[string]string{"replaced.txt": "second\n"}, "--replace", "--delete")
	g.runProduct("tag", "files", "v2", "--key", key)
	g.publishFiles("retired", key, map[string]string{"1": "retired\n", "2": "purged\n"})
	g.runProduct("retire", "-r", "retired", "--key", key, "--reason", "withdrawn", "--yes")
	g.runAsAdmin("admin", "purge", "retired/2")
}

// saveStage interrupts a publish between its last batch and its commit.
func (g fixtureGenerator) saveStage() {
	defer publish.LimitBatches(2)()
	archive, err := client.Open(g.State().ArchiveFile, client.Options{})
	key, keyErr := client.LoadKey(g.State().PublisherKey)
	require.NoError(g.t, err, keyErr)
	var files []client.SourceFile
	for index := range stagedFileCount {
		text := formatStagedText(index)
		open := func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil }
		files = append(files, client.SourceFile{Path: fmt.Sprint("staged/", index), Size: int64(len(text)), Open: open})
	}
	errInterrupted := errors.New("interrupted")
	_, err = archive.NewPublisher(key).Publish(g.newContext(), files, client.PublishOptions{CheckSource: func(context.Context) error { return errInterrupted }})
	require.ErrorIs(g.t, err, errInterrupted)
	require.NoError(g.t, archive.Close())
}

// excludeCheat saves the evidence against the last server, and then removes every operator but the first.
func (g fixtureGenerator) excludeCheat() {
	ctx, servers := g.newContext(), g.State().Servers
	require.NoError(g.t, g.SetByzantine("equivocate-inventory", servers[3].Name))
	evidenceFile, err := testnet.WaitForEvidence(ctx, servers[:1], servers[3])
	require.NoError(g.t, err, os.WriteFile(filepath.Join(g.directory, "evidence.json"), evidenceFile, 0o644), g.Stop(servers[3].Name))
	for index := 3; index > 0; index-- {
		operator := servers[index].Operator
		g.runAsAdmin("operator", "remove", operator, "--key", filepath.Join(g.Directory(), "operators", operator+".key"))
	}
	require.NoError(g.t, g.Stop(servers[1].Name, servers[2].Name))
}
