package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func echoBody(config *Config) {
	config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	})
}

func TestPipelinedRequestsKeepTheirOrderAcrossTheHandover(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(100_000)
	server := startServer(t, catalog, echoBody)
	publish(catalog, "f", data, server)
	const get = "GET /files/f HTTP/1.1\r\nHost: h\r\n\r\n"
	for _, unusual := range []struct{ request, body string }{
		{fmt.Sprintf("POST /echo HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(get), get), get},
		{fmt.Sprintf("GET /files/f HTTP/1.1\r\nHost: h\r\nRange: bytes=0-0\r\nContent-Length: %d\r\n\r\n%s", len(get), get), string(data[:1])},
		{"GET /files/f HTTP/1.1\nHost: h\n\n", string(data)},
		{"GET /files/f HTTP/1.1\r\nHost: h\r\nCookie: " + strings.Repeat("x", 20_000) + "\r\n\r\n", string(data)},
	} {
		for _, writeSize := range []int{7, 1 << 20} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			for input := get + get + get + unusual.request + "GET /files/f HTTP/1.0\r\n\r\n"; input != ""; {
				count, _ := io.WriteString(connection, input[:min(writeSize, len(input))])
				input = input[count:]
			}
			reader := bufio.NewReader(connection)
			for index, expected := range []string{string(data), string(data), string(data), unusual.body, string(data)} {
				response, err := http.ReadResponse(reader, nil)
				if err != nil {
					t.Fatalf("%.40q: response %d: %v", unusual.request, index, err)
				}
				if actual, _ := io.ReadAll(response.Body); string(actual) != expected {
					t.Fatalf("%.40q: response %d has %d wrong bytes", unusual.request, index, len(actual))
				}
				_ = response.Body.Close()
			}
			if _, err := reader.ReadByte(); err != io.EOF {
				t.Errorf("after the last response: %v, expected EOF", err)
			}
			_ = connection.Close()
		}
	}
}

// RFC 9112, section 5.1. A proxy that reads such a field as Content-Length would take the second request for a body.
func TestWhitespaceBeforeAColonIsRefused(t *testing.T) {
	server := startServer(t, newFakeCatalog())
	connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	const second = "GET /files/ HTTP/1.0\r\n\r\n"
	fmt.Fprintf(connection, "GET /files/ HTTP/1.1\r\nHost: h\r\nContent-Length : %d\r\n\r\n%s", len(second), second)
	if actual, _ := io.ReadAll(connection); !bytes.HasPrefix(actual, []byte("HTTP/1.1 400 ")) || bytes.Count(actual, []byte("HTTP/1.")) != 1 {
		t.Errorf("received %.40q in %d responses, expected one with status 400", actual, bytes.Count(actual, []byte("HTTP/1.")))
	}
}

func TestHTTPSOverIPv6ServesPlainAndVerifyingClients(t *testing.T) {
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	catalog, data := newFakeCatalog(), generateData(1<<20+5)
	server := startServerOn(t, listener, catalog, echoBody, func(config *Config) { config.TLS = &tls.Config{Certificates: certificates.TLS.Certificates} })
	server.URL, server.transport = "https://"+listener.Addr().String(), certificates.Client().Transport.(*http.Transport)
	object := publish(catalog, "f", data, server)
	for range 3 {
		server.expectBody("/files/f", data)
	}
	server.expectBody("/echo", nil)
	server.expectBody("/files/f", data)
	var output bytes.Buffer
	reader := newDownloader(t, download.Options{TLS: server.transport.TLSClientConfig})
	if _, err := reader.Read(t.Context(), download.Request{Object: object, Mirrors: []download.Mirror{server.Mirror}}, &output); err != nil || !bytes.Equal(output.Bytes(), data) {
		t.Errorf("Read over HTTPS: %v", err)
	}
}

type observedConnection struct {
	net.Conn
	onClose func()
}

func (c *observedConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func TestStalledClientsAreDisconnected(t *testing.T) {
	const head = "HEAD /files/ HTTP/1.1\r\nHost: h\r\n\r\n"
	for name, test := range map[string]struct {
		input          string
		shutsDown      bool
		readsResponses bool
		expected       time.Duration
	}{
		"silent":                   {expected: readHeaderTimeout, readsResponses: true},
		"partial header":           {input: head + "GET /fi", expected: readHeaderTimeout, readsResponses: true},
		"idle":                     {input: head, expected: idleTimeout, readsResponses: true},
		"not reading":              {input: head, expected: writeTimeout},
		"missing body":             {input: "POST /v1/query HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\n", expected: readTimeout, readsResponses: true},
		"not reading the fallback": {input: "GET /v1/status HTTP/1.1\r\nHost: h\r\n\r\n", expected: writeTimeout},
		"idle at shutdown":         {input: head, shutsDown: true, readsResponses: true},
		"not reading, shutdown":    {input: head, shutsDown: true, expected: shutdownTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, err := New(Config{Catalog: newFakeCatalog(), Downloader: download.New(download.Options{})})
				if err != nil {
					t.Fatal(err)
				}
				listener, closed, start := newHandoverListener(nil), make(chan struct{}), time.Now()
				ctx, cancel := context.WithCancel(t.Context())
				// The bubble's clock stops when this function returns, and a shutdown needs timers.
				var serving sync.WaitGroup
				defer serving.Wait()
				defer cancel()
				serving.Go(func() { _ = g.Serve(ctx, listener) })
				client, socket := net.Pipe()
				listener.offer(&observedConnection{Conn: &replayConnection{Conn: socket, unread: []byte(test.input)}, onClose: sync.OnceFunc(func() { close(closed) })})
				if test.readsResponses {
					go func() { _, _ = io.Copy(io.Discard, client) }()
				}
				synctest.Wait()
				if test.shutsDown {
					cancel()
				}
				<-closed
				if time.Since(start) != test.expected {
					t.Errorf("closed after %v, expected %v", time.Since(start), test.expected)
				}
			})
		})
	}
}
