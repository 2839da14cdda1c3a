package limits_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestOneAddressCannotKeepOthersFromConnecting(t *testing.T) {
	const connectionLimit = 16
	for name, occupy := range map[string]func(*gatewaytest.RawClient){
		"silent":           func(*gatewaytest.RawClient) {},
		"idle":             func(c *gatewaytest.RawClient) { c.RequestAll("/files/", http.StatusOK) },
		"idle in Fallback": func(c *gatewaytest.RawClient) { c.RequestAll("/other", http.StatusNotFound) },
		"stalled":          func(c *gatewaytest.RawClient) { c.RequestHeader("/files/f", http.StatusOK) },
	} {
		t.Run(name, func(t *testing.T) {
			catalog := gatewaytest.NewCatalog()
			server := gatewaytest.StartServer(t, catalog)
			table := server.Gateway.Connections
			table.SetConnectionLimits(connectionLimit, math.MaxInt)
			gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(content.MaxSpanSize), server)
			readers := []*gatewaytest.RawClient{server.DialFrom("127.0.0.1")}
			readers[0].RequestAll("/files/", http.StatusOK)
			for range connectionLimit - 1 {
				occupy(server.DialFrom("127.0.0.2"))
			}
			for range connectionLimit / 4 {
				readers = append(readers, server.DialFrom("127.0.0.1"))
			}
			for _, reader := range readers {
				reader.RequestAll("/files/", http.StatusOK)
			}
			if len(table.ListSockets()) > connectionLimit {
				t.Errorf("%d connections are open, expected at most %d", len(table.ListSockets()), connectionLimit)
			}
		})
	}
}

func TestStalledRequestBodiesYieldToANewRequestAndUploadsAreExempt(t *testing.T) {
	const bodyBytes = 2 << 20
	received := make(chan struct{}, 100)
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			inbound.ReportAdmission(request.Context())
			first, _ := io.CopyN(io.Discard, request.Body, bodyBytes-1)
			received <- struct{}{}
			rest, _ := io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, first+rest)
		})
	})
	var stalled []*gatewaytest.RawClient
	for range limits.MaxLargeRequestBytes/bodyBytes + 2 {
		client := server.DialFrom("127.0.0.1")
		fmt.Fprintf(client, "POST /v1/query HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", bodyBytes, make([]byte, bodyBytes-1))
		<-received
		stalled = append(stalled, client)
	}
	for index, client := range stalled[:2] {
		if _, err := client.Reader.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("stalled request %d: read error = %v, expected a closed connection", index, err)
		}
	}
	for route, size := range map[string]int{protocol.QueryRoute: bodyBytes, protocol.UploadRoute: limits.MaxLargeRequestBytes + bodyBytes} {
		response, err := (&http.Client{Transport: server.Transport}).Post(server.URL+route, "application/octet-stream", bytes.NewReader(make([]byte, size)))
		if err != nil {
			t.Fatalf("POST %s: %v", route, err)
		}
		if actual, _ := io.ReadAll(response.Body); string(actual) != fmt.Sprint(size) {
			t.Errorf("POST %s delivered %s of %d bytes", route, actual, size)
		}
		_ = response.Body.Close()
	}
}

func TestIdleConnectionsStayWithinTheDescriptorBudget(t *testing.T) {
	const connectionCount = 8
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	table := server.Gateway.Connections
	table.SetConnectionLimits(math.MaxInt, connectionCount)
	for range 3 * connectionCount {
		server.DialFrom("127.0.0.1").RequestAll("/files/", http.StatusOK)
	}
	if len(table.ListSockets()) > connectionCount {
		t.Errorf("%d connections are open, expected at most %d", len(table.ListSockets()), connectionCount)
	}
}
