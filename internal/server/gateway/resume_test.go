package gateway

import (
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

const wgetAgent, rcloneAgent = "Wget/1.21.3", "rclone/v1.60.1"

func TestAutomaticResumeNeverContinuesAnotherVersion(t *testing.T) {
	for _, agent := range []string{wgetAgent, rcloneAgent} {
		catalog := newFakeCatalog()
		server := startServer(t, catalog)
		expectStatus := func(target string, expected int, headers ...string) {
			t.Helper()
			if actual := server.fetch("GET", target, append([]string{"User-Agent", agent}, headers...)...).status; actual != expected {
				t.Errorf("agent=%s GET %s headers=%q: status=%d, expected %d", agent, target, headers, actual, expected)
			}
		}
		publish(catalog, "f", generateData(32<<20), server) // A socket's buffers hold less.
		client := server.dialFrom("127.0.0.1")
		client.requestHeader("/files/f HTTP/1.1\r\nUser-Agent: "+agent+"\r\nX-Ignored:", http.StatusOK)
		second := publish(catalog, "f", []byte("second"), server)
		expectStatus("/files/f", http.StatusPreconditionFailed, "Range", "bytes=3-")
		_ = client.Close()
		expectStatus("/files/f", http.StatusPreconditionFailed, "Range", "bytes=3-5")
		expectStatus("/files/f", http.StatusPreconditionFailed, "Range", "bytes=100-") // wget takes 416 for a complete file.
		expectStatus("/epochs/2/files/f", http.StatusPartialContent, "Range", "bytes=3-")
		if actual := server.fetch("GET", "/files/f", "Range", "bytes=3-").status; actual != http.StatusPartialContent {
			t.Errorf("another program: status=%d, expected 206", actual)
		}
		expectStatus("/files/f", http.StatusPartialContent, "Range", "bytes=3-", "If-Range", `"`+second.ID.String()+`"`)
		expectStatus("/files/f", http.StatusOK)
		expectStatus("/files/f", http.StatusPreconditionFailed, "Range", "bytes=3-") // The complete response may have been another process's.
	}
}

func TestResumeIsAcceptedUnlessAnotherVersionIsUnfinished(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	first := publish(catalog, "f", []byte("first"), server)
	key := downloadKey{client: netip.MustParseAddr("127.0.0.1"), path: "f"}
	server.gateway.downloads.update(key, first.ID, 1, time.Time{})
	for _, version := range []string{"the same version", "after a complete response", "after the timeout"} {
		switch version {
		case "after a complete response":
			server.gateway.downloads.update(key, first.ID, -1, time.Time{})
		case "after the timeout":
			server.gateway.downloads.entries.Add(key, map[content.ID]unfinishedVersion{first.ID: {expiresAt: time.Now().Add(-time.Second)}})
		}
		if actual := server.fetch("GET", "/files/f", "User-Agent", wgetAgent, "Range", "bytes=3-4").status; actual != http.StatusPartialContent {
			t.Errorf("%s: status=%d, expected 206", version, actual)
		}
		server.expectStatus("/files/", http.StatusOK) // It uses the same connection, so the earlier handler has returned.
		publish(catalog, "f", []byte(version), server)
	}
}

func TestLaterDateDoesNotValidateACopyOfWget(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	exactDate := server.fetch("HEAD", "/files/f").header.Get("Last-Modified")
	actual := server.fetch("GET", "/files/f", "User-Agent", wgetAgent, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat))
	if string(actual.body) != "first" || actual.header.Get("Last-Modified") != exactDate {
		t.Errorf("status=%d header=%v, expected the body with Last-Modified=%q", actual.status, actual.header, exactDate)
	}
	if status := server.fetch("GET", "/files/f", "User-Agent", wgetAgent, "If-Modified-Since", exactDate).status; status != http.StatusNotModified {
		t.Errorf("the exact date: status=%d, expected 304", status)
	}
}

func TestKnownIssueResumeAfterARestartContinuesAnotherVersion(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", generateData(32<<20), server)
	client := server.dialFrom("127.0.0.1")
	client.requestHeader("/files/f HTTP/1.1\r\nUser-Agent: "+wgetAgent+"\r\nX-Ignored:", http.StatusOK)
	_ = client.Close()
	restarted := startServer(t, catalog)
	publish(catalog, "f", []byte("second"), restarted)
	status := restarted.fetch("GET", "/files/f", "User-Agent", wgetAgent, "Range", "bytes=3-").status
	if status != http.StatusPartialContent && status != http.StatusPreconditionFailed {
		t.Fatalf("status=%d, expected 206 or 412", status)
	}
	knownissue.ExpectFailure(t, status == http.StatusPreconditionFailed, "the resumed download of the first version got status=%d", status)
}

// The response fits the socket's buffers, so the server's writes succeed although the client reads none of it.
func TestKnownIssueResumeOfABufferedResponseContinuesAnotherVersion(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	client := server.dialFrom("127.0.0.1")
	client.requestHeader("/files/f HTTP/1.1\r\nUser-Agent: "+wgetAgent+"\r\nX-Ignored:", http.StatusOK)
	waitUntil(t, "the response is written", func() bool { return server.gateway.downloads.entries.Len() == 0 })
	_ = client.Close()
	publish(catalog, "f", []byte("second"), server)
	status := server.fetch("GET", "/files/f", "User-Agent", wgetAgent, "Range", "bytes=3-").status
	if status != http.StatusPartialContent && status != http.StatusPreconditionFailed {
		t.Fatalf("status=%d, expected 206 or 412", status)
	}
	knownissue.ExpectFailure(t, status == http.StatusPreconditionFailed, "the resumed download of the first version got status=%d", status)
}

func TestKnownIssueInterruptedRcloneBlocksRangesOfTheNextVersion(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", generateData(32<<20), server)
	client := server.dialFrom("127.0.0.1")
	client.requestHeader("/files/f HTTP/1.1\r\nUser-Agent: "+rcloneAgent+"\r\nX-Ignored:", http.StatusOK)
	_ = client.Close()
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
	actual := server.fetch("GET", "/files/f", "User-Agent", wgetAgent, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat))
	knownissue.ExpectFailure(t, len(actual.body) == 0, "status=%d body=%q for a complete copy", actual.status, actual.body)
}
