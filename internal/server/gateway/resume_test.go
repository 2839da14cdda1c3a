package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

const wgetAgent, rcloneAgent = "Wget/1.21.3", "rclone/v1.60.1"

// followRedirect returns the target, on the same server, to which a GET of target is redirected.
func (s *testServer) followRedirect(target string, headers ...string) string {
	s.t.Helper()
	response := s.fetch("GET", target, headers...)
	base, baseErr := url.Parse(target)
	location, err := url.Parse(response.header.Get("Location"))
	if response.status != http.StatusFound || baseErr != nil || err != nil {
		s.t.Fatalf("GET %s = %d with %v, expected a redirect", target, response.status, response.header)
	}
	return base.ResolveReference(location).RequestURI()
}

func TestAutomaticResumeNeverContinuesAnotherVersion(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	address := startServer(t, catalog, func(config *Config) { config.Selector = fixedSelector(server.URL) })
	publish(catalog, "f", []byte("first"), server)
	second := publish(catalog, "f", []byte("second"), server)
	publish(catalog, "unreplaced", []byte("only"), server)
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
			for _, current := range []*testServer{server, address} {
				status := current.fetch("GET", test.target, append([]string{"User-Agent", agent}, test.headers...)...).status
				if (status == http.StatusPreconditionFailed) != test.isRefused || (status >= http.StatusBadRequest) != test.isRefused {
					t.Errorf("agent=%s GET %s headers=%q: status=%d, expected isRefused=%t", agent, test.target, test.headers, status, test.isRefused)
				}
			}
		}
	}
	if actual := server.fetch("GET", "/files/f", "Range", "bytes=3-").status; actual != http.StatusPartialContent {
		t.Errorf("another program: status=%d, expected 206", actual)
	}
}

// A seek of rclone mount, or the last part of a large copy, sends the same request as a resume.
func TestRangeIsAcceptedAfterTheRefusalPeriod(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	for _, age := range []time.Duration{resumeRefusalPeriod, -2 * resumeRefusalPeriod} {
		publish(catalog, "f", []byte("second"), server)
		catalog.editFile("f", func(file *File) { file.AddedUnix = time.Now().Add(-age).Unix() })
		if actual := server.fetch("GET", "/files/f", "User-Agent", rcloneAgent, "Range", "bytes=3-"); string(actual.body) != "ond" {
			t.Errorf("age=%v: status=%d body=%q, expected the range", age, actual.status, actual.body)
		}
	}
}

func TestWgetResumesItsOwnVersionAtTheTargetOfItsRedirect(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog, func(config *Config) { config.PublicURL = "http://example.org/prefix" })
	publish(catalog, "d/a?b", []byte("first"), server)
	for target, expected := range map[string]string{
		"/files/d/a%3Fb": "/epochs/1/files/d/a%3Fb", "/prefix/files/d/a%3Fb?x": "/prefix/epochs/1/files/d/a%3Fb",
	} {
		if actual := server.followRedirect(target, "User-Agent", wgetAgent); actual != expected {
			t.Errorf("GET %s is redirected to %q, expected %q", target, actual, expected)
		}
	}
	publish(catalog, "d/a?b", []byte("second"), server)
	if actual := server.fetch("GET", "/epochs/1/files/d/a%3Fb", "User-Agent", wgetAgent, "Range", "bytes=3-"); string(actual.body) != "st" {
		t.Errorf("status=%d body=%q, expected the end of the first version", actual.status, actual.body)
	}
}

func TestLongResponseToRcloneEndsWithinTheRefusalPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFakeCatalog()
		object := catalog.commit("f", []byte("first"))
		writer := &liveVersionWriter{Writer: io.Discard, ctx: t.Context(), catalog: catalog, path: "f", object: object, checkedAt: time.Now()}
		for _, live := range []string{"first", "second"} {
			catalog.commit("f", []byte(live))
			time.Sleep(resumeRefusalPeriod / 2)
			if _, err := writer.Write([]byte{1}); (err == nil) != (live == "first") {
				t.Errorf("live=%q: error=%v, expected one only for other content", live, err)
			}
		}
	})
}

// startDownload reads the header of a response with path "f", and closes the connection.
func startDownload(server *testServer, agent string) (resumeTarget string) {
	resumeTarget = "/files/f"
	if agent == wgetAgent {
		resumeTarget = server.followRedirect(resumeTarget, "User-Agent", agent)
	}
	client := server.dialFrom("127.0.0.1")
	client.requestHeader(resumeTarget+" HTTP/1.1\r\nUser-Agent: "+agent+"\r\nX-Ignored:", http.StatusOK)
	_ = client.Close()
	return resumeTarget
}

// expectNoJoin resumes a download of first, both where the program does so by itself and at the original URL.
func expectNoJoin(server *testServer, agent, resumeTarget string, first []byte) {
	server.t.Helper()
	for _, target := range []string{resumeTarget, "/files/f"} {
		actual := server.fetch("GET", target, "User-Agent", agent, "Range", "bytes=3-")
		if actual.status != http.StatusPreconditionFailed && (len(actual.body) == 0 || !bytes.HasPrefix(first[3:], actual.body)) {
			server.t.Errorf("agent=%s GET %s: status=%d body=%.20q, expected 412 or bytes of the first version", agent, target, actual.status, actual.body)
		}
	}
}

func TestResumeAfterARestartContinuesAnotherVersion(t *testing.T) {
	for _, agent := range []string{wgetAgent, rcloneAgent} {
		catalog, first := newFakeCatalog(), generateData(32<<20) // A socket's buffers hold less.
		server, restarted := startServer(t, catalog), startServer(t, catalog)
		publish(catalog, "f", first, server, restarted)
		resumeTarget := startDownload(server, agent)
		server.stop()
		publish(catalog, "f", []byte("second"), restarted)
		expectNoJoin(restarted, agent, resumeTarget, first)
	}
}

// The response fits the socket's buffers, so the server's writes succeed although the client reads none of it.
func TestResumeOfABufferedResponseContinuesAnotherVersion(t *testing.T) {
	for _, agent := range []string{wgetAgent, rcloneAgent} {
		catalog, first := newFakeCatalog(), []byte("first")
		server := startServer(t, catalog)
		publish(catalog, "f", first, server)
		resumeTarget := startDownload(server, agent)
		publish(catalog, "f", []byte("second"), server)
		expectNoJoin(server, agent, resumeTarget, first)
	}
}

func TestCacheHasNoResponseForWgetOrRclone(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	for _, target := range []string{"/epochs/1/files/f", "/files/"} {
		for agent, isStorable := range map[string]bool{wgetAgent: false, rcloneAgent: false, "curl/8": true} {
			header := server.fetch("GET", target, "User-Agent", agent).header
			if header.Get("Vary") != "User-Agent" || strings.Contains(header.Get("Cache-Control"), "no-store") == isStorable {
				t.Errorf("agent=%s GET %s: header=%v, expected Vary and isStorable=%t", agent, target, header, isStorable)
			}
		}
	}
}

func TestLaterDateDoesNotValidateACopyOfWget(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	exactDate := server.fetch("HEAD", "/files/f").header.Get("Last-Modified")
	headers := []string{"User-Agent", wgetAgent, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat)}
	actual := server.fetch("GET", server.followRedirect("/files/f", headers...), headers...)
	if string(actual.body) != "first" || actual.header.Get("Last-Modified") != exactDate {
		t.Errorf("status=%d header=%v, expected the body with Last-Modified=%q", actual.status, actual.header, exactDate)
	}
	if status := server.fetch("GET", "/files/f", "User-Agent", wgetAgent, "If-Modified-Since", exactDate).status; status != http.StatusNotModified {
		t.Errorf("the exact date: status=%d, expected 304", status)
	}
}

func TestKnownIssueReplacementBlocksRangesOfRclone(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	publish(catalog, "f", []byte("second"), server)
	if status := server.fetch("GET", "/files/f", "User-Agent", rcloneAgent, "Range", "bytes=0-2").status; status != http.StatusPartialContent {
		t.Fatalf("the first range: status=%d, expected 206", status)
	}
	status := server.fetch("GET", "/files/f", "User-Agent", rcloneAgent, "Range", "bytes=3-5").status
	knownissue.ExpectFailure(t, status == http.StatusPartialContent, "the second range of a new copy got status=%d", status)
}

func TestKnownIssueWgetIsSentACopyWithALaterDateAgain(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("unchanged"), server)
	server.expectStatus("/files/f", http.StatusOK)
	actual := server.fetch("GET", "/epochs/1/files/f", "User-Agent", wgetAgent, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat))
	knownissue.ExpectFailure(t, len(actual.body) == 0, "status=%d body=%q for a complete copy", actual.status, actual.body)
}
