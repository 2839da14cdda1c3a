package zipstream_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func newRandomData(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data) // It never fails.
	return data
}

// runShell runs script in a directory that has body as a.zip.
func runShell(t *testing.T, body []byte, script string) (directory string, _ error) {
	testprogram.Require(t, "unzip", "python3", "sha256sum")
	directory = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.zip"), body, 0o600))
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir, command.Env = directory, append(os.Environ(), "LC_ALL=C.UTF-8")
	if output, err := command.CombinedOutput(); err != nil {
		return directory, fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return directory, nil
}

func TestIndependentProgramsExtractAndCheckTheArchive(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server, holder := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	files := map[string][]byte{"empty": {}, "SHA256SUMS": []byte("own"), "a b/größe '$x.csv": []byte("a,b"), "back\\slash": {1}, "new\nline": {2}, "large": newRandomData(5 << 20)}
	for index := range 200 {
		files[fmt.Sprintf("many/%d", index)] = newRandomData(index * 700)
	}
	for name, data := range files {
		gatewaytest.Publish(catalog, "top/survey/"+name, data, holder)
	}
	target := fmt.Sprintf("/epochs/%d/zip/top/survey", len(files))
	gatewaytest.Publish(catalog, "top/survey/later", []byte("later"), holder)
	response := server.Fetch("GET", target)
	if response.ReadError != nil || response.ContentLength != int64(len(response.Body)) || server.Fetch("HEAD", target).ContentLength != response.ContentLength {
		t.Fatalf("status=%d contentLength=%d byteCount=%d: %v", response.Status, response.ContentLength, len(response.Body), response.ReadError)
	}
	if actual := response.Header.Get("Content-Disposition"); actual != "attachment; filename=survey-epoch-206.zip" {
		t.Errorf("Content-Disposition = %q", actual)
	}
	holder.ExpectBody(target+"/", response.Body)
	for _, extract := range []string{"unzip -q -^ a.zip", "python3 -m zipfile -e a.zip ."} {
		directory, err := runShell(t, response.Body, extract+"; sha256sum --strict -c SHA256SUMS; test $(wc -l <SHA256SUMS) = 206; test ! -e survey/later")
		require.NoError(t, err)
		for name, expected := range files {
			if actual, err := os.ReadFile(filepath.Join(directory, "survey", name)); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%s: name=%q has %d bytes, expected %d: %v", extract, name, len(actual), len(expected), err)
			}
		}
	}
}

func TestTruncatedArchiveDoesNotOpenAsItsLastMember(t *testing.T) {
	var nested bytes.Buffer
	writer := zip.NewWriter(&nested)
	if _, err := writer.Create("inner"); err != nil || writer.Close() != nil {
		t.Fatal(err)
	}
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "d/1", newRandomData(100_000), server)
	gatewaytest.Publish(catalog, "d/2.zip", nested.Bytes(), server)
	gatewaytest.Publish(catalog, "d/3", []byte("no holder yet"))
	truncated := server.Fetch("GET", "/epochs/3/zip/d")
	if truncated.ReadError == nil || !bytes.Contains(truncated.Body, nested.Bytes()) {
		t.Fatalf("status=%d byteCount=%d, expected a short body with the nested ZIP", truncated.Status, len(truncated.Body))
	}
	if _, err := zip.NewReader(bytes.NewReader(truncated.Body), int64(len(truncated.Body))); err == nil {
		t.Error("archive/zip opens the truncated archive")
	}
	if _, err := runShell(t, truncated.Body, "if unzip -l a.zip | grep inner || unzip -t a.zip || python3 -m zipfile -l a.zip; then exit 1; fi"); err != nil {
		t.Error(err)
	}
	gatewaytest.StoreData(t, server.Store, []byte("no holder yet"))
	if complete := server.Fetch("GET", "/epochs/3/zip/d"); complete.ReadError != nil || !bytes.HasPrefix(complete.Body, truncated.Body) {
		t.Errorf("the truncated body is no prefix of the archive, so a retry by wget corrupts it: %v", complete.ReadError)
	}
}

// retiringCatalog lists the path "retired/b" as retired.
type retiringCatalog struct{ *gatewaytest.Catalog }

func (c retiringCatalog) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	return c.Catalog.List(ctx, query, func(entry lookup.ListEntry) error {
		entry.File.IsRetired = entry.File.Path == "retired/b"
		return visit(entry)
	})
}

func TestArchiveThatCannotBeCompleteIsRefused(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, retiringCatalog{catalog})
	for _, path := range []string{"retired/a", "retired/b", "blocked/a"} {
		gatewaytest.Publish(catalog, path, newRandomData(100_000), server)
	}
	blocked, err := blocklist.Parse([]string{"blake3:" + gatewaytest.Publish(catalog, "blocked/b", []byte("b"), server).ID.String()})
	require.NoError(t, err)
	server.Gateway.Reader.SetBlocked(blocked)
	gatewaytest.Publish(catalog, "unavailable/a", []byte("no holder"))
	for target, expected := range map[string]int{
		"5/zip/retired": http.StatusGone, "5/zip/blocked": http.StatusUnavailableForLegalReasons, "5/zip/unavailable": http.StatusServiceUnavailable,
		"5/zip/absent": http.StatusNotFound, "5/zip/retired/a": http.StatusNotFound, "6/zip/retired": http.StatusNotFound, "1/zip/a/%2E%2E": http.StatusBadRequest,
		"1/zip": http.StatusOK, "1/zip/": http.StatusOK,
	} {
		server.ExpectStatus("/epochs/"+target, expected)
	}
}

// repeatingCatalog lists fileCount files of fileBytes each in every directory.
type repeatingCatalog struct {
	*gatewaytest.Catalog
	fileCount, fileBytes int64
}

func (c repeatingCatalog) List(_ context.Context, _ lookup.ListQuery, visit func(lookup.ListEntry) error) (err error) {
	for index := int64(0); index < c.fileCount && err == nil; index++ {
		err = visit(lookup.ListEntry{Name: "a", File: lookup.File{Object: content.Object{Size: c.fileBytes}}})
	}
	return err
}

func TestArchiveIsRefusedPastItsSizeLimit(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("d/a", nil)
	for fileCount, expected := range map[int64]int{63: http.StatusOK, 64: http.StatusForbidden} {
		if actual := gatewaytest.StartServer(t, repeatingCatalog{catalog, fileCount, 16 << 40}).Fetch("HEAD", "/epochs/1/zip/d").Status; actual != expected {
			t.Errorf("fileCount=%d: status = %d, expected %d", fileCount, actual, expected)
		}
	}
}

func TestArchiveCountsAgainstTheMonthlyCap(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 1 << 20})
	})
	gatewaytest.Publish(catalog, "d/a", newRandomData(600_000), server)
	server.ExpectStatus("/epochs/1/zip/d", http.StatusOK)
	server.ExpectStatus("/epochs/1/zip/d", http.StatusTooManyRequests)
}

type fixedSelector string

func (s fixedSelector) SelectMirror(content.Object, uint64, netip.Addr, bool) (string, error) {
	return string(s), nil
}

func TestStableAddressRedirectsAnArchive(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	mirror := gatewaytest.StartServer(t, catalog)
	redirector := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.Selector = fixedSelector(mirror.URL) })
	gatewaytest.Publish(catalog, "a b/c", []byte("c"), mirror)
	const target = "/epochs/1/zip/a%20b"
	if actual := redirector.Fetch("GET", target).Header.Get("Location"); actual != mirror.URL+target {
		t.Errorf("Location = %q, expected %q", actual, mirror.URL+target)
	}
	redirector.ExpectStatus("/epochs/1/zip/absent", http.StatusNotFound)
}

func TestChecksumListAvoidsTheNameOfTheDirectory(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "SHA256SUMS/a", []byte("a"), server)
	body := server.Fetch("GET", "/epochs/1/zip/SHA256SUMS").Body
	reader, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	require.NoError(t, err)
	list, err := reader.Open("SHA256SUMS.txt")
	require.NoError(t, err)
	if actual, err := io.ReadAll(list); err != nil || !strings.HasSuffix(string(actual), "  SHA256SUMS/a\n") {
		t.Errorf("the checksum list is %q: %v", actual, err)
	}
}

func TestArchiveHasNoNameThatLeavesItsDirectoryOnWindows(t *testing.T) {
	for path, expected := range map[string]int{
		`d/..\..\a.bat`: http.StatusForbidden, `d/a\../..\b`: http.StatusForbidden, `\d/a`: http.StatusForbidden, `C:/a`: http.StatusForbidden,
		`d/a\..b`: http.StatusOK, `d/C:`: http.StatusOK,
	} {
		catalog := gatewaytest.NewCatalog()
		server := gatewaytest.StartServer(t, catalog)
		gatewaytest.Publish(catalog, path, []byte("a"), server)
		directory, _, _ := strings.Cut(path, "/")
		server.ExpectStatus("/epochs/1/zip/"+url.PathEscape(directory), expected)
	}
}

func TestOnlyWhatIsSentCountsAsADownload(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	var downloadCount, byteCount atomic.Int64
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Usage = func(_ string, counts usage.Counts) {
			downloadCount.Add(counts.DownloadCount)
			byteCount.Add(counts.ByteCount)
		}
	})
	const size = 2 << 20
	object := gatewaytest.Publish(catalog, "d/1", newRandomData(size), server)
	gatewaytest.Publish(catalog, "d/2", []byte("no holder"))
	gatewaytest.Publish(catalog, "d/3", newRandomData(size), server)
	catalog.SetMirrors(server)
	for _, test := range []struct {
		target   string
		headers  []string
		expected [2]int64
	}{
		{"/metalink/d/1?pieces=all", nil, [2]int64{}}, {"/epochs/3/zip/d", nil, [2]int64{1, size}},
		{"/files/d/1", nil, [2]int64{1, size}}, {"/sha256/" + object.SHA256.String(), nil, [2]int64{1, size}},
		{"/files/d/1", []string{"Range", "bytes=5-9"}, [2]int64{0, 5}}, {"/files/d/1", []string{"Range", "bytes=0-1,90000-90002"}, [2]int64{1, 5}},
	} {
		response := server.Fetch("GET", test.target, test.headers...)
		if actual := [2]int64{downloadCount.Swap(0), byteCount.Swap(0)}; actual != test.expected || response.Status >= http.StatusMultipleChoices {
			t.Errorf("GET %s %q: status=%d, downloads and bytes = %v, expected %v", test.target, test.headers, response.Status, actual, test.expected)
		}
	}
}
