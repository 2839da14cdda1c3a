package httpserver_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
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
	for _, requestLine := range []string{"GET /v1/epoch", "GET /fallback", "POST /fallback"} {
		t.Run(requestLine, func(t *testing.T) {
			t.Parallel()
			server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
				config.Fallback = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
			})
			client := server.DialFrom("127.0.0.1")
			fmt.Fprintf(client, "%s HTTP/1.1\r\nHost: h\r\n\r\n", requestLine)
			require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
			if actual, err := io.ReadAll(client); err != nil || (len(actual) > 0 && !strings.HasPrefix(string(actual), "HTTP/1.1 503")) {
				t.Errorf("response = %q, %v; expected 503 or a closed connection", actual, err)
			}
		})
	}
}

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
