package mesh

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

const resumedPieceBytes = 1 << 20

// startInterruptingProxy returns the URL of a proxy that sends earlierPrefix as the start of tree/file
// and then closes the connection, once. To a client, the file is replaced at that moment.
func startInterruptingProxy(t *testing.T, serverURL string, earlierPrefix []byte) string {
	target, err := url.Parse(serverURL)
	require.NoError(t, err)
	var hasInterrupted atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode != http.StatusOK || response.Request.Method != http.MethodGet ||
			!strings.HasSuffix(response.Request.URL.Path, "/files/tree/file") || hasInterrupted.Swap(true) {
			return nil
		}
		original := response.Body
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(earlierPrefix), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return original.Close()
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestManualCommandsNeverJoinTwoVersions(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	earlier, expected := bytes.Repeat([]byte{1}, 2*resumedPieceBytes), bytes.Repeat([]byte{2}, 2*resumedPieceBytes)
	source, modified := mesh.writeTree(map[string][]byte{"file": expected}), time.Now().Add(-time.Hour) // A partial copy has a later time.
	mesh.require(os.Chtimes(filepath.Join(source, "file"), modified, modified))
	mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey)
	serverURL := mesh.State().Servers[0].PublicURL
	mesh.waitForPage(serverURL+"/metalink/tree/file", "<url")

	for _, client := range []string{"wget", "rclone"} {
		t.Run(client, func(t *testing.T) {
			testprogram.Require(t, client)
			arguments := findManualCommand(t, "Copy or update a tree with "+client, startInterruptingProxy(t, serverURL, earlier[:resumedPieceBytes]))
			directory := t.TempDir()
			command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
			command.Dir, command.Env = directory, testprogram.BuildClientVariables(t)
			if command.Run() != nil {
				runClient(t, directory, arguments...)
			}
			requireFile(t, filepath.Join(directory, "tree/file"), expected)
		})
	}
	t.Run("aria2", func(t *testing.T) {
		// Version 1 of aria2's control file, for a download that has only the first of two pieces.
		control, err := binary.Append(nil, binary.BigEndian, struct {
			Version                                uint16
			Extension, InfoHashLength, PieceLength uint32
			TotalLength, UploadLength              uint64
			BitfieldLength                         uint32
			Bitfield                               byte
			InFlightPieceCount                     uint32
		}{Version: 1, PieceLength: resumedPieceBytes, TotalLength: uint64(len(earlier)), BitfieldLength: 1, Bitfield: 0x80})
		directory := filepath.Join(t.TempDir(), aria2Directory)
		mesh.require(err)
		mesh.require(os.Mkdir(directory, 0o700))
		mesh.require(os.WriteFile(filepath.Join(directory, "file"), earlier, 0o600))
		mesh.require(os.WriteFile(filepath.Join(directory, "file.aria2"), control, 0o600))
		runClient(t, filepath.Dir(directory), buildAria2Command(t, serverURL, "tree/file")...)
		requireFile(t, filepath.Join(directory, "file"), expected)
	})
}
