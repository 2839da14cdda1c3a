package httpserver_test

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

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func echoBody(config *gateway.Config) {
	config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	})
}

func TestPipelinedRequestsKeepTheirOrderAcrossTheHandover(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(100_000)
	server := gatewaytest.StartServer(t, catalog, echoBody)
	gatewaytest.Publish(catalog, "f", data, server)
	const get = "GET /files/f HTTP/1.1\r\nHost: h\r\n\r\n"
	for _, unusual := range []struct{ request, body string }{
		{fmt.Sprintf("POST /echo HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(get), get), get},
		{fmt.Sprintf("GET /files/f HTTP/1.1\r\nHost: h\r\nRange: bytes=0-0\r\nContent-Length: %d\r\n\r\n%s", len(get), get), string(data[:1])},
		{"GET /files/f HTTP/1.1\nHost: h\n\n", string(data)},
		{"GET /files/f HTTP/1.1\r\nHost: h\r\nCookie: " + strings.Repeat("x", 20_000) + "\r\n\r\n", string(data)},
	} {
		for _, writeSize := range []int{7, 1 << 20} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
			require.NoError(t, err)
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
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
	require.NoError(t, err)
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
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(1<<20+5)
	server := gatewaytest.StartServerOn(t, listener, catalog, echoBody, func(config *gateway.Config) { config.TLS = &tls.Config{Certificates: certificates.TLS.Certificates} })
	server.URL, server.Transport = "https://"+listener.Addr().String(), certificates.Client().Transport.(*http.Transport)
	object := gatewaytest.Publish(catalog, "f", data, server)
	for range 3 {
		server.ExpectBody("/files/f", data)
	}
	server.ExpectBody("/echo", nil)
	server.ExpectBody("/files/f", data)
	var output bytes.Buffer
	reader := gatewaytest.NewDownloader(t, download.Options{TLS: server.Transport.TLSClientConfig})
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
		"silent":                   {expected: httpserver.ReadHeaderTimeout, readsResponses: true},
		"partial header":           {input: head + "GET /fi", expected: httpserver.ReadHeaderTimeout, readsResponses: true},
		"idle":                     {input: head, expected: httpserver.IdleTimeout, readsResponses: true},
		"not reading":              {input: head, expected: httpserver.WriteTimeout},
		"missing body":             {input: "POST /v1/query HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\n", expected: httpserver.ReadTimeout, readsResponses: true},
		"not reading the fallback": {input: "GET /v1/status HTTP/1.1\r\nHost: h\r\n\r\n", expected: httpserver.WriteTimeout},
		"idle at shutdown":         {input: head, shutsDown: true, readsResponses: true},
		"not reading, shutdown":    {input: head, shutsDown: true, expected: httpserver.ShutdownTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, err := gateway.New(gateway.Config{Config: verified.Config{Catalog: gatewaytest.NewCatalog(), Downloader: download.New(download.Options{})}})
				require.NoError(t, err)
				listener, offer := httpserver.NewPipeListener()
				closed, start := make(chan struct{}), time.Now()
				ctx, cancel := context.WithCancel(t.Context())
				// The bubble's clock stops when this function returns, and a shutdown needs timers.
				var serving sync.WaitGroup
				defer serving.Wait()
				defer cancel()
				serving.Go(func() { _ = g.Serve(ctx, listener) })
				client, socket := net.Pipe()
				offer(&observedConnection{Conn: httpserver.PrependInput(socket, test.input), onClose: sync.OnceFunc(func() { close(closed) })})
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

func TestShutdownWaitsForADownloadThatMakesProgress(t *testing.T) {
	const partCount, partBytes = 50, 1 << 20
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(partCount*partBytes), server)
	client := server.DialFrom("127.0.0.1")
	_, body := client.RequestHeader("/files/f", http.StatusOK)
	go func() {
		server.Gateway.WaitForRequests(t.Context())
		server.Stop()
	}()
	for index := range partCount {
		time.Sleep(2 * httpserver.ShutdownTimeout / partCount) // This sets the reader's rate.
		if index == partCount/2 {
			server.ExpectStatus("/files/", http.StatusOK)
		}
		if _, err := io.CopyN(io.Discard, body, partBytes); err != nil {
			t.Fatalf("part %d: %v", index, err)
		}
	}
}

func TestFallbackSeesPathsWithoutThePrefix(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.PublicURL = "https://example.org/mirror"
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, request.URL.Path)
		})
	})
	for target, expected := range map[string]string{"/mirror/v1/epoch": "/v1/epoch", "/v1/epoch": "/v1/epoch", "/mirror/": "/", "/mirrors": "/mirrors"} {
		server.ExpectBody(target, []byte(expected))
	}
}
