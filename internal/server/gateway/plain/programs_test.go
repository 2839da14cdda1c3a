package plain_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

const rcloneS3 = "rclone --s3-provider Other --s3-endpoint URL "

// runProgram runs command in directory, with baseURL in place of URL.
func runProgram(t *testing.T, directory, baseURL, command string) (output string, err error) {
	arguments := strings.Fields(strings.ReplaceAll(command, "URL", baseURL))
	testprogram.Require(t, arguments[0])
	program := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	program.Dir, program.Env = directory, testprogram.BuildClientVariables(t)
	combined, err := program.CombinedOutput()
	return string(combined), err
}

// publishLongAgo publishes d/f with a time before resumeRefusalPeriod.
func publishLongAgo(catalog *gatewaytest.Catalog, data []byte, holder *gatewaytest.Server) {
	gatewaytest.Publish(catalog, "d/f", data, holder)
	catalog.EditFile("d/f", func(file *lookup.File) { file.AddedUnix = time.Now().Add(-24 * time.Hour).Unix() })
}

func TestNewWgetOrCurlNeverContinuesAnEarlierVersion(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	publishLongAgo(catalog, []byte("first"), server)
	publishLongAgo(catalog, []byte("second"), server)
	for command, expected := range map[string]string{
		"wget -c URL/files/d/f": "", "curl -f -C - -O URL/files/d/f": "", "curl -C - -O URL/files/d/f": "",
		"wget -c URL/epochs/1/files/d/f": "first", "curl -f -C - -O URL/epochs/1/files/d/f": "first", "curl -f -r 3-5 -O URL/files/d/f": "ond",
	} {
		path := filepath.Join(t.TempDir(), "f")
		writeErr := os.WriteFile(path, []byte("fir"), 0o600)
		output, err := runProgram(t, filepath.Dir(path), server.URL, command)
		actual, readErr := os.ReadFile(path)
		require.NoError(t, errors.Join(writeErr, readErr))
		if isRefused := expected == ""; (err != nil) != isRefused || (isRefused && string(actual) != "fir") || (!isRefused && string(actual) != expected) {
			t.Errorf("%s: file=%q error=%v output=%q, expected %q, or a refusal if that is empty", command, actual, err, output, expected)
		}
	}
}

// startCuttingProxy returns a proxy that ends the first whole response with d/f after cutOffset bytes, and calls
// replace before. getRanges returns the headers of the range requests so far.
func startCuttingProxy(t *testing.T, server *gatewaytest.Server, cutOffset int64, replace func()) (proxyURL string, getRanges func() []string) {
	var mutex sync.Mutex
	var ranges []string
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(server.URL, "http://")})
	proxy.ErrorLog, proxy.FlushInterval = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), -1
	proxy.ModifyResponse = func(response *http.Response) error {
		mutex.Lock()
		defer mutex.Unlock()
		request := response.Request
		if request.Header.Get("Range") != "" {
			header, err := httputil.DumpRequest(request, false)
			ranges = append(ranges, string(header))
			return err
		}
		if replace == nil || request.Method != http.MethodGet || !strings.HasSuffix(request.URL.Path, "/d/f") {
			return nil
		}
		body, err := io.ReadAll(response.Body)
		replace()
		replace = nil
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:cutOffset]), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return err
	}
	listening := httptest.NewServer(proxy)
	t.Cleanup(listening.Close)
	return listening.URL, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return ranges
	}
}

func TestLateResumeOfRcloneJoinsOnlyVersionsOfEqualSize(t *testing.T) {
	const size, cutOffset = 100_000, 40_000
	for backend, rclone := range map[string]string{"S3": rcloneS3 + "VERB :s3:files/d/", "HTTP": "rclone --http-url URL/files VERB :http:d/"} {
		for _, secondSize := range []int{size - 1, size, size + 1} {
			catalog, directory := gatewaytest.NewCatalog(), t.TempDir()
			server := gatewaytest.StartServer(t, catalog)
			first, second := bytes.Repeat([]byte{1}, size), bytes.Repeat([]byte{2}, secondSize)
			publishLongAgo(catalog, first, server)
			proxyURL, getRanges := startCuttingProxy(t, server, cutOffset, func() { publishLongAgo(catalog, second, server) })
			output, err := runProgram(t, directory, proxyURL, strings.Replace(rclone, "VERB", "copy", 1)+" .")
			actual, _ := os.ReadFile(filepath.Join(directory, "f")) // A missing file differs from any version.
			if secondSize != size {
				if err != nil || !bytes.Equal(actual, second) {
					t.Errorf("backend=%s secondSize=%d: error=%v output=%q, expected the second version", backend, secondSize, err, output)
				}
				continue
			}
			// This is rclone's limit: its resume is the same request as a new read from that offset.
			output, err = runProgram(t, directory, proxyURL, strings.Replace(rclone, "VERB", "cat -q --offset 40000", 1)+"f")
			if ranges := getRanges(); err != nil || output != string(second[cutOffset:]) || len(ranges) != 2 || ranges[0] != ranges[1] {
				t.Errorf("backend=%s: error=%v requests=%q, expected a successful read whose request equals the resume", backend, err, ranges)
			}
		}
	}
}

func TestUnknownS3ClientGetsNoListingForTheNameOfADirectory(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "d/f", []byte("data"), server)
	// rclone over S3 is such a client once it has another User-Agent.
	directory := t.TempDir()
	output, err := runProgram(t, directory, server.URL, rcloneS3+"--user-agent unknown/1 copy :s3:files/d .")
	if actual, _ := os.ReadFile(filepath.Join(directory, "f")); err != nil || string(actual) != "data" {
		t.Errorf("file=%q error=%v output=%q, expected the file of the directory", actual, err, output)
	}
	server.ExpectStatus("/files/d", http.StatusNotFound)
	// This is the client's limit: with a final slash, its request is that of any HTTP library for the listing.
	server.ExpectStatus("/files/d/", http.StatusOK)
	for _, command := range []string{"curl -fsL URL/files/d", "wget -qO- URL/files/d"} {
		if output, err := runProgram(t, directory, server.URL, command); err != nil || !strings.Contains(output, `href="f"`) {
			t.Errorf("%s: error=%v output=%q, expected the listing", command, err, output)
		}
	}
}

type corruptCatalog struct{ *gatewaytest.Catalog }

var errCorrupt = errors.New("pebble: /var/lib/mirrormesh/ledger/000004.sst: checksum mismatch")

func (corruptCatalog) Resolve(context.Context, lookup.Reference) (lookup.File, error) {
	return lookup.File{}, errCorrupt
}

func (corruptCatalog) List(context.Context, lookup.ListQuery, func(lookup.ListEntry) error) error {
	return errCorrupt
}

func TestInternalErrorIsLoggedAndNotSent(t *testing.T) {
	var log bytes.Buffer
	server := gatewaytest.StartServer(t, corruptCatalog{gatewaytest.NewCatalog()}, func(config *gateway.Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	targets := []string{"/files/f", "/files/", "/files?list-type=2", "/metalink/f"}
	for _, target := range targets {
		output, err := runProgram(t, t.TempDir(), server.URL, "curl -si URL"+target)
		if err != nil || !strings.HasPrefix(output, "HTTP/1.1 503") || strings.Contains(output, "/var/lib") {
			t.Errorf("GET %s: error=%v response=%q, expected 503 without the local path", target, err, output)
		}
	}
	server.Stop()
	if actual := strings.Count(log.String(), errCorrupt.Error()); actual != len(targets) {
		t.Errorf("the log has the cause %d times, expected %d", actual, len(targets))
	}
}
