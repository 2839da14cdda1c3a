package client_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestMirrorOfAPublicArchiveCannotNameAPrivateHost(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	privateService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(writer, "private text", http.StatusForbidden)
	}))
	defer privateService.Close()
	readWithFalseHint(t, privateService.URL)
	if requestCount.Load() != 0 {
		t.Errorf("a host outside the archive received requestCount=%d", requestCount.Load())
	}
}

// net/http reads HTTP_PROXY once in a process, so the reader is a child process.
func TestMirrorCannotNameAPrivateHostThroughAProxy(t *testing.T) {
	t.Parallel()
	const hintVariable = "MIRRORMESH_TEST_HINT_URL"
	if hintURL := os.Getenv(hintVariable); hintURL != "" {
		readWithFalseHint(t, hintURL)
		return
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.Errorf("the proxy received %s %.60s", request.Method, request.RequestURI)
		writer.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	port := proxy.URL[strings.LastIndex(proxy.URL, ":"):]
	for _, hintURL := range []string{"http://service.localhost" + port, "https://service.localhost" + port, proxy.URL} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), hintVariable+"="+hintURL, "HTTP_PROXY="+proxy.URL, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=public..invalid")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("hintURL=%s: %v\n%s", hintURL, err, output)
		}
	}
}

// readWithFalseHint reads a file of a public archive whose server names hintURL for every mirror.
func readWithFalseHint(t *testing.T, hintURL string) {
	t.Helper()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) {
		answer.HolderMap = nil
		for index := range answer.Mirrors {
			answer.Mirrors[index].URL = hintURL
		}
	}))
	archive, err := trustfile.Load(mesh.ArchiveFile)
	require.NoError(t, err)
	archive.ServerURLs, archive.ServerRegions = []string{"http://public..invalid"}, nil // The empty label prevents a DNS query.
	require.NoError(t, archive.Save(mesh.ArchiveFile))
	reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
	// The lookup of a whole file returns its bytes, so that read would use no hint.
	var body strings.Builder
	if _, err := reader.Read(t.Context(), "file", client.ReadOptions{Range: client.Range{Offset: 1, Length: 2}}, &body); err != nil || body.String() != "at" {
		t.Errorf("Read = %q, %v", &body, err)
	}
}
