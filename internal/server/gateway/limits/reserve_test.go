package limits_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/objects"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestAuditsAndRepairsAreServedWhileDownloadsFillTheTable(t *testing.T) {
	const connectionLimit = 64
	catalog, member := gatewaytest.NewCatalog(), signing.GenerateKey()
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		isMember := func(key signing.PublicKey) bool { return key == member.Public() }
		config.Tokens = &objects.Tokens{
			AuditInterval: time.Minute, IsAuditor: isMember, IsPublisher: func(signing.PublicKey) bool { return false },
			FindOperator: func(key signing.PublicKey) (int, bool) { return 0, isMember(key) },
		}
	})
	server.Gateway.Connections.SetConnectionLimits(connectionLimit, math.MaxInt)
	object := gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(content.MaxSpanSize), server)
	for index := range connectionLimit {
		server.DialFrom(fmt.Sprint("127.0.1.", index+1)).RequestHeader("/files/f", http.StatusOK)
	}
	for index := range connectionLimit { // These send nothing.
		server.DialFrom(fmt.Sprint("127.0.2.", index+1))
	}
	query := download.ObjectQuery{Object: object, Span: content.Span{Length: content.GroupSize}}
	for _, target := range []string{"/files/f", "/other", string(query.AppendTarget(nil))} {
		reader := server.DialFrom("127.0.0.1")
		reader.RequestAll(target, http.StatusServiceUnavailable)
		if _, err := reader.Reader.ReadByte(); !errors.Is(err, io.EOF) {
			t.Errorf("after GET %s, the read error is %v, expected a closed connection", target, err)
		}
	}
	for _, purpose := range []download.TokenPurpose{download.PurposeAudit, download.PurposeRepair} {
		server.DialFrom("127.0.0.1").RequestAll(server.FormatSignedTarget(query, purpose, member), http.StatusOK)
	}
	if actual, expected := len(server.Gateway.Connections.ListSockets()), connectionLimit*33/32; actual > expected {
		t.Errorf("%d connections are open, expected at most %d", actual, expected)
	}
}

func TestIdleConnectionsDoNotDisplaceTransfersWithTokens(t *testing.T) {
	const connectionLimit, reserveCount = 256, 8
	table := limits.NewTable(nil)
	table.SetConnectionLimits(connectionLimit, math.MaxInt)
	acceptFrom := func(subnet, host int) *limits.Socket {
		connection, _ := net.Pipe()
		return table.Accept(addressedConnection{connection, net.IPv4(10, 0, byte(subnet), byte(host))}, bandwidth.New(bandwidth.Config{}))
	}
	for index := range connectionLimit {
		acceptFrom(0, index).MarkBusy()
	}
	// One member fills the reserve, and keeps three quarters of it.
	var transfers []*limits.Socket
	for range reserveCount {
		transfer := acceptFrom(1, 1)
		transfer.MarkBusy()
		require.NoError(t, transfer.AdmitRequest(true))
		transfers = append(transfers, transfer)
	}
	for index := range 100 {
		if acceptFrom(2, index) == nil {
			t.Fatalf("the connection with index=%d is refused before its request", index)
		}
	}
	for index, transfer := range transfers {
		if isOpen := transfer.Context().Err() == nil; isOpen != (index < reserveCount*3/4) {
			t.Errorf("the transfer with index=%d has isOpen=%v, expected only the oldest %d to be open", index, isOpen, reserveCount*3/4)
		}
	}
}

type addressedConnection struct {
	net.Conn
	address net.IP
}

func (c addressedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.address} }

func TestOneReaderBehindAProxyCannotKeepOthersFromConnecting(t *testing.T) {
	const connectionLimit = 16
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	})
	server.Gateway.Connections.SetConnectionLimits(connectionLimit, math.MaxInt)
	gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(content.MaxSpanSize), server)
	for range connectionLimit {
		client := server.DialFrom("127.0.0.1")
		fmt.Fprint(client, "GET /files/f HTTP/1.1\r\nHost: h\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n")
		_, err := client.Reader.ReadByte()
		require.NoError(t, err)
	}
	if actual := server.Fetch(http.MethodGet, "/files/", "X-Forwarded-For", "192.0.2.2").Status; actual != http.StatusOK {
		t.Errorf("another reader has status=%d, expected %d", actual, http.StatusOK)
	}
}
