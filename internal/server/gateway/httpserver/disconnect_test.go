package httpserver_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const requestTimeout = 30 * time.Second

func TestRequestEndsWithItsConnection(t *testing.T) {
	for _, target := range []string{"/v1/epoch", "/fallback"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			contexts := make(chan context.Context)
			server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
				config.Fallback = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					contexts <- request.Context()
					<-request.Context().Done()
				})
			})
			client := server.DialFrom("127.0.0.1")
			fmt.Fprintf(client, "GET %s HTTP/1.1\r\nHost: h\r\n\r\n", target)
			ctx := <-contexts
			require.NoError(t, client.Close())
			select {
			case <-ctx.Done():
			case <-time.After(requestTimeout):
				t.Error("the context of the request has not ended")
			}
		})
	}
}

func TestHalfClosedClientNeverGetsTheEmptyAnswerOfACanceledHandler(t *testing.T) {
	t.Parallel()
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	})
	client := server.DialFrom("127.0.0.1")
	fmt.Fprint(client, "POST /fallback HTTP/1.1\r\nHost: h\r\n\r\n")
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	if actual, err := io.ReadAll(client); err != nil || (len(actual) > 0 && !strings.HasPrefix(string(actual), "HTTP/1.1 503")) {
		t.Errorf("response = %q, %v; expected 503 or a closed connection", actual, err)
	}
}

func TestHalfClosedClientGetsResponsesThatBeginLate(t *testing.T) {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	for _, target := range []string{"/v1/epoch", "/fallback"} {
		for _, tlsVersion := range []uint16{0, tls.VersionTLS12, tls.VersionTLS13} {
			t.Run(fmt.Sprint(target, ",", tlsVersion), func(t *testing.T) {
				t.Parallel()
				proceed := make(chan struct{})
				server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
					if tlsVersion != 0 {
						config.TLS = &tls.Config{Certificates: certificates.TLS.Certificates, MaxVersion: tlsVersion}
					}
					config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						select {
						case <-proceed:
							fmt.Fprint(writer, "late")
						case <-request.Context().Done():
						}
					})
				})
				client := server.DialFrom("127.0.0.1")
				var stream net.Conn = bufferedConnection{client.Conn, client.Reader}
				if tlsVersion != 0 {
					stream = tls.Client(stream, &tls.Config{InsecureSkipVerify: true})
				}
				fmt.Fprint(stream, strings.Repeat("GET "+target+" HTTP/1.1\r\nHost: h\r\n\r\n", 2))
				require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
				responses := bufio.NewReader(stream)
				for range 2 {
					_, err := client.Reader.Peek(1) // It returns after the server has noticed the FIN.
					require.NoError(t, err)
					select {
					case proceed <- struct{}{}:
					case <-time.After(requestTimeout):
						t.Fatal("the handler has been canceled")
					}
					response, err := http.ReadResponse(responses, nil)
					require.NoError(t, err)
					if actual, err := io.ReadAll(response.Body); errors.Join(err, response.Body.Close()) != nil || response.StatusCode != http.StatusOK || string(actual) != "late" {
						t.Fatalf("status=%d body=%q, %v; expected the whole response", response.StatusCode, actual, err)
					}
				}
			})
		}
	}
}

type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConnection) Read(data []byte) (int, error) { return c.reader.Read(data) }

func TestHalfClosedClientGetsAllOfASlowResponse(t *testing.T) {
	t.Parallel()
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = writer.Write(make([]byte, 8<<10))
			if wakeup.Sleep(request.Context(), 2500*time.Millisecond) == nil {
				fmt.Fprint(writer, "end")
			}
		})
	})
	client := server.DialFrom("127.0.0.1")
	_, body := client.RequestHeader("/fallback", http.StatusOK)
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	if actual, err := io.ReadAll(body); err != nil || !strings.HasSuffix(string(actual), "end") {
		t.Errorf("the body has byteCount=%d, %v; expected all of it", len(actual), err)
	}
}

func TestHeaderAboveItsDocumentedLimitIsRefused(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	for byteCount, expected := range map[int]int{32_000: http.StatusOK, 33_000: http.StatusRequestHeaderFieldsTooLarge} {
		server.DialFrom("127.0.0.1").RequestHeader("/files/?"+strings.Repeat("x", byteCount), expected)
	}
}
