package plain_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

const wgetAgent, rcloneAgent = "Wget/1.21.3", "rclone/v1.60.1"

func TestAutomaticResumeNeverContinuesAnotherVersion(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	address := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.Selector = fixedSelector(server.URL) })
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	second := gatewaytest.Publish(catalog, "f", []byte("second"), server)
	gatewaytest.Publish(catalog, "unreplaced", []byte("only"), server)
	for _, agent := range []string{wgetAgent, rcloneAgent} {
		for _, test := range []struct {
			target    string
			headers   []string
			isRefused bool
		}{
			{"/files/f", []string{"Range", "bytes=3-"}, true},
			{"/files/f", []string{"Range", "bytes=3-5"}, true},
			{"/files/f", []string{"Range", "bytes=100-"}, true}, // wget takes 416 for a complete file.
			{"/files/f", nil, false},
			{"/files/f", []string{"Range", "bytes=0-2"}, false},
			{"/files/f", []string{"Range", "bytes=3-", "If-Range", `"` + second.ID.String() + `"`}, false},
			{"/epochs/2/files/f", []string{"Range", "bytes=3-"}, false},
			{"/files/unreplaced", []string{"Range", "bytes=3-"}, false},
		} {
			for _, current := range []*gatewaytest.Server{server, address} {
				status := current.Fetch("GET", test.target, append([]string{"User-Agent", agent}, test.headers...)...).Status
				if (status == http.StatusPreconditionFailed) != test.isRefused || (status >= http.StatusBadRequest) != test.isRefused {
					t.Errorf("agent=%s GET %s headers=%q: status=%d, expected isRefused=%t", agent, test.target, test.headers, status, test.isRefused)
				}
			}
		}
	}
	if actual := server.Fetch("GET", "/files/f", "Range", "bytes=3-").Status; actual != http.StatusPartialContent {
		t.Errorf("another program: status=%d, expected 206", actual)
	}
}

// A seek of rclone mount, or the last part of a large copy, sends the same request as a resume.
func TestRangeIsAcceptedAfterTheRefusalPeriod(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	for _, age := range []time.Duration{plain.ResumeRefusalPeriod, -2 * plain.ResumeRefusalPeriod} {
		gatewaytest.Publish(catalog, "f", []byte("second"), server)
		catalog.EditFile("f", func(file *lookup.File) { file.AddedUnix = time.Now().Add(-age).Unix() })
		if actual := server.Fetch("GET", "/files/f", "User-Agent", rcloneAgent, "Range", "bytes=3-"); string(actual.Body) != "ond" {
			t.Errorf("age=%v: status=%d body=%q, expected the range", age, actual.Status, actual.Body)
		}
	}
}

func TestWgetResumesItsOwnVersionAtTheTargetOfItsRedirect(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.PublicURL = "http://example.org/prefix" })
	gatewaytest.Publish(catalog, "d/a?b", []byte("first"), server)
	for target, expected := range map[string]string{
		"/files/d/a%3Fb": "/epochs/1/files/d/a%3Fb", "/prefix/files/d/a%3Fb?x": "/prefix/epochs/1/files/d/a%3Fb",
	} {
		if actual := server.FollowRedirect(target, "User-Agent", wgetAgent); actual != expected {
			t.Errorf("GET %s is redirected to %q, expected %q", target, actual, expected)
		}
	}
	gatewaytest.Publish(catalog, "d/a?b", []byte("second"), server)
	if actual := server.Fetch("GET", "/epochs/1/files/d/a%3Fb", "User-Agent", wgetAgent, "Range", "bytes=3-"); string(actual.Body) != "st" {
		t.Errorf("status=%d body=%q, expected the end of the first version", actual.Status, actual.Body)
	}
}

func TestLongResponseToRcloneEndsWithinTheRefusalPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := gatewaytest.NewCatalog()
		object := catalog.Commit("f", []byte("first"))
		writer := plain.NewLiveVersionWriter(t.Context(), catalog, "f", object)
		for _, live := range []string{"first", "second"} {
			catalog.Commit("f", []byte(live))
			time.Sleep(plain.ResumeRefusalPeriod / 2)
			if _, err := writer.Write([]byte{1}); (err == nil) != (live == "first") {
				t.Errorf("live=%q: error=%v, expected one only for other content", live, err)
			}
		}
	})
}

// startDownload reads the header of a response with path "f", and closes the connection.
func startDownload(server *gatewaytest.Server, agent string) (resumeTarget string) {
	resumeTarget = "/files/f"
	if agent == wgetAgent {
		resumeTarget = server.FollowRedirect(resumeTarget, "User-Agent", agent)
	}
	client := server.DialFrom("127.0.0.1")
	client.RequestHeader(resumeTarget+" HTTP/1.1\r\nUser-Agent: "+agent+"\r\nX-Ignored:", http.StatusOK)
	_ = client.Close()
	return resumeTarget
}

// expectNoJoin resumes a download of first, both where the program does so by itself and at the original URL.
func expectNoJoin(server *gatewaytest.Server, agent, resumeTarget string, first []byte) {
	server.T.Helper()
	for _, target := range []string{resumeTarget, "/files/f"} {
		actual := server.Fetch("GET", target, "User-Agent", agent, "Range", "bytes=3-")
		if actual.Status != http.StatusPreconditionFailed && (len(actual.Body) == 0 || !bytes.HasPrefix(first[3:], actual.Body)) {
			server.T.Errorf("agent=%s GET %s: status=%d body=%.20q, expected 412 or bytes of the first version", agent, target, actual.Status, actual.Body)
		}
	}
}

func TestResumeAfterARestartContinuesAnotherVersion(t *testing.T) {
	for _, agent := range []string{wgetAgent, rcloneAgent} {
		catalog, first := gatewaytest.NewCatalog(), gatewaytest.GenerateData(32<<20) // A socket's buffers hold less.
		server, restarted := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
		gatewaytest.Publish(catalog, "f", first, server, restarted)
		resumeTarget := startDownload(server, agent)
		server.Stop()
		gatewaytest.Publish(catalog, "f", []byte("second"), restarted)
		expectNoJoin(restarted, agent, resumeTarget, first)
	}
}

// The response fits the socket's buffers, so the server's writes succeed although the client reads none of it.
func TestResumeOfABufferedResponseContinuesAnotherVersion(t *testing.T) {
	for _, agent := range []string{wgetAgent, rcloneAgent} {
		catalog, first := gatewaytest.NewCatalog(), []byte("first")
		server := gatewaytest.StartServer(t, catalog)
		gatewaytest.Publish(catalog, "f", first, server)
		resumeTarget := startDownload(server, agent)
		gatewaytest.Publish(catalog, "f", []byte("second"), server)
		expectNoJoin(server, agent, resumeTarget, first)
	}
}

func TestCacheHasNoResponseForWgetOrRclone(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	for _, target := range []string{"/epochs/1/files/f", "/files/"} {
		for agent, isStorable := range map[string]bool{wgetAgent: false, rcloneAgent: false, "curl/8": true} {
			header := server.Fetch("GET", target, "User-Agent", agent).Header
			if header.Get("Vary") != "User-Agent" || strings.Contains(header.Get("Cache-Control"), "no-store") == isStorable {
				t.Errorf("agent=%s GET %s: header=%v, expected Vary and isStorable=%t", agent, target, header, isStorable)
			}
		}
	}
}

func TestLaterDateDoesNotValidateACopyOfWget(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	exactDate := server.Fetch("HEAD", "/files/f").Header.Get("Last-Modified")
	headers := []string{"User-Agent", wgetAgent, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat)}
	actual := server.Fetch("GET", server.FollowRedirect("/files/f", headers...), headers...)
	if string(actual.Body) != "first" || actual.Header.Get("Last-Modified") != exactDate {
		t.Errorf("status=%d header=%v, expected the body with Last-Modified=%q", actual.Status, actual.Header, exactDate)
	}
	if status := server.Fetch("GET", "/files/f", "User-Agent", wgetAgent, "If-Modified-Since", exactDate).Status; status != http.StatusNotModified {
		t.Errorf("the exact date: status=%d, expected 304", status)
	}
}

func TestKnownIssueReplacementBlocksRangesOfRclone(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	gatewaytest.Publish(catalog, "f", []byte("second"), server)
	if status := server.Fetch("GET", "/files/f", "User-Agent", rcloneAgent, "Range", "bytes=0-2").Status; status != http.StatusPartialContent {
		t.Fatalf("the first range: status=%d, expected 206", status)
	}
	status := server.Fetch("GET", "/files/f", "User-Agent", rcloneAgent, "Range", "bytes=3-5").Status
	knownissue.ExpectFailure(t, status == http.StatusPartialContent, "the second range of a new copy got status=%d", status)
}

func TestKnownIssueWgetIsSentACopyWithALaterDateAgain(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("unchanged"), server)
	server.ExpectStatus("/files/f", http.StatusOK)
	actual := server.Fetch("GET", "/epochs/1/files/f", "User-Agent", wgetAgent, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat))
	knownissue.ExpectFailure(t, len(actual.Body) == 0, "status=%d body=%q for a complete copy", actual.Status, actual.Body)
}
