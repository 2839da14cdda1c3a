package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// rawClient is one connection, which reads only what a test asks for.
type rawClient struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

func (s *testServer) dialFrom(sourceAddress string) *rawClient {
	s.t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}}
	connection, err := dialer.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(30 * time.Second))
	return &rawClient{Conn: connection, t: s.t, reader: bufio.NewReader(connection)}
}

// requestHeader expects status, and leaves the body unread.
func (c *rawClient) requestHeader(target string, expectedStatus int) (http.Header, io.Reader) {
	c.t.Helper()
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: h\r\n\r\n", target)
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // Closing would read the body.
	if err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("GET %s = %v, %v; expected status %d", target, response, err, expectedStatus)
	}
	return response.Header, response.Body
}

func (c *rawClient) requestAll(target string, expectedStatus int) http.Header {
	c.t.Helper()
	header, body := c.requestHeader(target, expectedStatus)
	if _, err := io.Copy(io.Discard, body); err != nil {
		c.t.Fatalf("GET %s: %v", target, err)
	}
	return header
}

func acceptTokensOf(member, publisher signing.PrivateKey) func(*Config) {
	return func(config *Config) {
		config.Tokens = &Tokens{
			IsAuditor:     func(signing.PublicKey) bool { return false },
			AuditInterval: time.Hour,
			FindOperator:  func(key signing.PublicKey) (int, bool) { return 0, key == member.Public() },
			IsPublisher:   func(key signing.PublicKey) bool { return key == publisher.Public() },
		}
	}
}

func (s *testServer) formatSignedTarget(query download.ObjectQuery, purpose download.TokenPurpose, key signing.PrivateKey) string {
	query.Token = query.SignToken(purpose, key, signing.Hash{}, s.ID)
	return string(query.AppendTarget(nil))
}

func TestBusyLinkSendsHeadersAtOnceRefusesOnAnOpenConnectionAndAdmitsTokens(t *testing.T) {
	catalog, member, publisher := newFakeCatalog(), signing.GenerateKey(), signing.GenerateKey()
	server := startServer(t, catalog, acceptTokensOf(member, publisher), func(config *Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{LinkMbit: func() int { return 1 }})
	})
	other := startServer(t, catalog)
	other.Verified = false
	object := publish(catalog, "f", generateData(4<<20), server, other)
	whole := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}
	target := string(whole.AppendTarget(nil))
	header, _ := server.dialFrom("127.0.0.1").requestHeader(target, http.StatusOK) // It takes the link for 36 s.
	if actual, expected := download.ParseLoad(header.Get(download.LoadHeader)), (download.Load{FreeBytesPerSecond: 115_000}); actual != expected {
		t.Errorf("load of the idle link = %+v, expected %+v", actual, expected)
	}
	// A second response keeps the queue full while the first one is being written.
	queued := make(chan struct{})
	go func() {
		flow := server.gateway.config.Bandwidth.NewFlow(bandwidth.Response{SizeBytes: object.Size})
		signalQueued := sync.OnceFunc(func() { close(queued) })
		for err := error(nil); err == nil; {
			_, err = flow.Acquire(t.Context(), object.Size, signalQueued)
		}
	}()
	<-queued

	client := server.dialFrom("127.0.0.1")
	header = client.requestAll(target, http.StatusServiceUnavailable)
	if load := download.ParseLoad(header.Get(download.LoadHeader)); load.Wait <= pacing.MaxWait || load.FreeBytesPerSecond >= 115_000 || header.Get("Retry-After") == "" {
		t.Errorf("refusal has the header %v", header)
	}
	client.requestAll("/files/f", http.StatusServiceUnavailable)
	client.requestAll(server.formatSignedTarget(whole, download.PurposeRepair, signing.GenerateKey()), http.StatusServiceUnavailable)

	group := download.ObjectQuery{Object: object, Span: content.Span{Length: content.GroupSize}}
	client.requestAll(string(group.AppendTarget(nil)), http.StatusOK)
	group.MaxWait = time.Millisecond
	client.requestAll(server.formatSignedTarget(group, download.PurposeAudit, member), http.StatusOK)
	client.requestAll(server.formatSignedTarget(group, download.PurposeAudit, publisher), http.StatusOK)
	for _, metadata := range []string{protocol.SmallQueryRoute + "x", protocol.EpochRoute} {
		if header := client.requestAll(metadata, http.StatusNotFound); header.Get(download.LoadHeader) == "" {
			t.Errorf("GET %s has no load header", metadata)
		}
	}
	if header := client.requestAll("/sha256/"+object.SHA256.String(), http.StatusServiceUnavailable); header.Get("Retry-After") == "" {
		t.Error("the refusal of a plain read has no Retry-After")
	}
	if actual := server.fetch("HEAD", "/files/f"); actual.status != http.StatusOK {
		t.Errorf("HEAD = %d, expected 200", actual.status)
	}
	request := download.Request{Object: object, Mirrors: []download.Mirror{server.Mirror, other.Mirror}}
	if _, err := newDownloader(t, download.Options{}).Read(t.Context(), request, io.Discard); err != nil {
		t.Errorf("Read with another holder: %v", err)
	}
	if err := newDownloader(t, download.Options{AuditKey: &member}).Probe(t.Context(), server.Mirror, group, true); err != nil {
		t.Errorf("audit read: %v", err)
	}
	client.requestHeader(server.formatSignedTarget(whole, download.PurposeRepair, member), http.StatusOK)
}

func TestUsedUpMonthStillServesRepairsAndSpotChecks(t *testing.T) {
	catalog, member, publisher := newFakeCatalog(), signing.GenerateKey(), signing.GenerateKey()
	usageFile := filepath.Join(t.TempDir(), "usage")
	server := startServer(t, catalog, acceptTokensOf(member, publisher), func(config *Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 10_000_000, UsageFile: usageFile})
	})
	data := generateData(900_000)
	object := publish(catalog, "f", data, server)
	for range 10 {
		server.expectBody("/files/f", data)
	}
	whole, group := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}, content.Span{Length: content.GroupSize}
	server.expectStatus(string(whole.AppendTarget(nil)), http.StatusTooManyRequests)
	server.expectStatus(server.formatSignedTarget(whole, download.PurposeRepair, publisher), http.StatusTooManyRequests)
	server.expectStatus(server.formatSignedTarget(whole, download.PurposeRepair, member), http.StatusOK)
	for range auditTokensPerInterval + 1 {
		if err := newDownloader(t, download.Options{}).SpotCheck(t.Context(), publisher, server.Mirror, object, group); err != nil {
			t.Fatalf("SpotCheck: %v", err)
		}
	}
	server.expectStatus(server.formatSignedTarget(whole, download.PurposeRepair, member), http.StatusTooManyRequests)
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

func TestStalledReadersCauseNoRefusal(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(content.MaxSpanSize)
	server := startServer(t, catalog)
	query := download.ObjectQuery{Object: publish(catalog, "f", data, server), Span: content.Span{Length: content.MaxSpanSize}}
	target := string(query.AppendTarget(nil))
	const readerCount, maxBytesPerReader = 520, 100_000
	initialBytes := measureLiveBytes()
	for range readerCount {
		server.dialFrom("127.0.0.1").requestHeader(target, http.StatusOK)
	}
	if actual := (measureLiveBytes() - initialBytes) / readerCount; actual > maxBytesPerReader {
		t.Errorf("a stalled reader retains %d bytes, expected at most %d", actual, maxBytesPerReader)
	}
	server.expectStatus(target, http.StatusOK)
	server.expectBody("/files/f", data)
}

func TestOneAddressCannotKeepOthersFromConnecting(t *testing.T) {
	const connectionLimit = 16
	for name, occupy := range map[string]func(*rawClient){
		"silent":           func(*rawClient) {},
		"idle":             func(c *rawClient) { c.requestAll("/files/", http.StatusOK) },
		"idle in Fallback": func(c *rawClient) { c.requestAll("/other", http.StatusNotFound) },
		"stalled":          func(c *rawClient) { c.requestHeader("/files/f", http.StatusOK) },
	} {
		t.Run(name, func(t *testing.T) {
			catalog := newFakeCatalog()
			server := startServer(t, catalog)
			table := server.gateway.connections
			table.mutex.Lock()
			table.connectionLimit = connectionLimit
			table.mutex.Unlock()
			publish(catalog, "f", generateData(content.MaxSpanSize), server)
			readers := []*rawClient{server.dialFrom("127.0.0.1")}
			readers[0].requestAll("/files/", http.StatusOK)
			for range connectionLimit - 1 {
				occupy(server.dialFrom("127.0.0.2"))
			}
			for range connectionLimit / 4 {
				readers = append(readers, server.dialFrom("127.0.0.1"))
			}
			for _, reader := range readers {
				reader.requestAll("/files/", http.StatusOK)
			}
			table.mutex.Lock()
			defer table.mutex.Unlock()
			if len(table.sockets) > connectionLimit {
				t.Errorf("%d connections are open, expected at most %d", len(table.sockets), connectionLimit)
			}
		})
	}
}

func TestStalledRequestBodiesYieldToANewRequestAndUploadsAreExempt(t *testing.T) {
	const bodyBytes = 2 << 20
	received := make(chan struct{}, 100)
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			inbound.ReportAdmission(request.Context())
			first, _ := io.CopyN(io.Discard, request.Body, bodyBytes-1)
			received <- struct{}{}
			rest, _ := io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, first+rest)
		})
	})
	var stalled []*rawClient
	for range maxLargeRequestBytes/bodyBytes + 2 {
		client := server.dialFrom("127.0.0.1")
		fmt.Fprintf(client, "POST /v1/query HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", bodyBytes, make([]byte, bodyBytes-1))
		<-received
		stalled = append(stalled, client)
	}
	for index, client := range stalled[:2] {
		if _, err := client.reader.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("stalled request %d: read error = %v, expected a closed connection", index, err)
		}
	}
	for route, size := range map[string]int{protocol.QueryRoute: bodyBytes, protocol.UploadRoute: maxLargeRequestBytes + bodyBytes} {
		response, err := (&http.Client{Transport: server.transport}).Post(server.URL+route, binaryType, bytes.NewReader(make([]byte, size)))
		if err != nil {
			t.Fatalf("POST %s: %v", route, err)
		}
		if actual, _ := io.ReadAll(response.Body); string(actual) != fmt.Sprint(size) {
			t.Errorf("POST %s delivered %s of %d bytes", route, actual, size)
		}
		_ = response.Body.Close()
	}
}
