package objects_test

import (
	"io"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/objects"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func acceptTokensOf(member, publisher signing.PrivateKey) func(*gateway.Config) {
	return func(config *gateway.Config) {
		config.Tokens = &objects.Tokens{
			IsAuditor:     func(signing.PublicKey) bool { return false },
			AuditInterval: time.Hour,
			FindOperator:  func(key signing.PublicKey) (int, bool) { return 0, key == member.Public() },
			IsPublisher:   func(key signing.PublicKey) bool { return key == publisher.Public() },
		}
	}
}

func TestBusyLinkSendsHeadersAtOnceRefusesOnAnOpenConnectionAndAdmitsTokens(t *testing.T) {
	catalog, member, publisher := gatewaytest.NewCatalog(), signing.GenerateKey(), signing.GenerateKey()
	server := gatewaytest.StartServer(t, catalog, acceptTokensOf(member, publisher), func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{LinkMbit: func() int { return 1 }})
	})
	other := gatewaytest.StartServer(t, catalog)
	other.Verified = false
	object := gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(4<<20), server, other)
	whole := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}
	target := string(whole.AppendTarget(nil))
	header, _ := server.DialFrom("127.0.0.1").RequestHeader(target, http.StatusOK) // It takes the link for 36 s.
	if actual, expected := download.ParseLoad(header.Get(download.LoadHeader)), (download.Load{FreeBytesPerSecond: 115_000}); actual != expected {
		t.Errorf("load of the idle link = %+v, expected %+v", actual, expected)
	}
	// A second response keeps the queue full while the first one is being written.
	queued := make(chan struct{})
	go func() {
		flow := server.Config.Bandwidth.NewFlow(bandwidth.Response{SizeBytes: object.Size})
		signalQueued := sync.OnceFunc(func() { close(queued) })
		for err := error(nil); err == nil; {
			_, err = flow.Acquire(t.Context(), object.Size, signalQueued)
		}
	}()
	<-queued

	client := server.DialFrom("127.0.0.1")
	header = client.RequestAll(target, http.StatusServiceUnavailable)
	if load := download.ParseLoad(header.Get(download.LoadHeader)); load.Wait <= pacing.MaxWait || load.FreeBytesPerSecond >= 115_000 || header.Get("Retry-After") == "" {
		t.Errorf("refusal has the header %v", header)
	}
	client.RequestAll("/files/f", http.StatusServiceUnavailable)
	client.RequestAll(server.FormatSignedTarget(whole, download.PurposeRepair, signing.GenerateKey()), http.StatusServiceUnavailable)

	group := download.ObjectQuery{Object: object, Span: content.Span{Length: content.GroupSize}}
	client.RequestAll(string(group.AppendTarget(nil)), http.StatusOK)
	group.MaxWait = time.Millisecond
	client.RequestAll(server.FormatSignedTarget(group, download.PurposeAudit, member), http.StatusOK)
	client.RequestAll(server.FormatSignedTarget(group, download.PurposeAudit, publisher), http.StatusOK)
	for _, metadata := range []string{protocol.SmallQueryRoute + "x", protocol.EpochRoute} {
		if header := client.RequestAll(metadata, http.StatusNotFound); header.Get(download.LoadHeader) == "" {
			t.Errorf("GET %s has no load header", metadata)
		}
	}
	if header := client.RequestAll("/sha256/"+object.SHA256.String(), http.StatusServiceUnavailable); header.Get("Retry-After") == "" {
		t.Error("the refusal of a plain read has no Retry-After")
	}
	if actual := server.Fetch("HEAD", "/files/f"); actual.Status != http.StatusOK {
		t.Errorf("HEAD = %d, expected 200", actual.Status)
	}
	request := download.Request{Object: object, Mirrors: []download.Mirror{server.Mirror, other.Mirror}}
	if _, err := gatewaytest.NewDownloader(t, download.Options{}).Read(t.Context(), request, io.Discard); err != nil {
		t.Errorf("Read with another holder: %v", err)
	}
	if err := gatewaytest.NewDownloader(t, download.Options{AuditKey: &member}).Probe(t.Context(), server.Mirror, group, true); err != nil {
		t.Errorf("audit read: %v", err)
	}
	client.RequestHeader(server.FormatSignedTarget(whole, download.PurposeRepair, member), http.StatusOK)
}

func TestUsedUpMonthStillServesRepairsAndSpotChecks(t *testing.T) {
	catalog, member, publisher := gatewaytest.NewCatalog(), signing.GenerateKey(), signing.GenerateKey()
	usageFile := filepath.Join(t.TempDir(), "usage")
	server := gatewaytest.StartServer(t, catalog, acceptTokensOf(member, publisher), func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 10_000_000, UsageFile: usageFile})
	})
	data := gatewaytest.GenerateData(900_000)
	object := gatewaytest.Publish(catalog, "f", data, server)
	for range 10 {
		server.ExpectBody("/files/f", data)
	}
	whole, group := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}, content.Span{Length: content.GroupSize}
	server.ExpectStatus(string(whole.AppendTarget(nil)), http.StatusTooManyRequests)
	server.ExpectStatus(server.FormatSignedTarget(whole, download.PurposeRepair, publisher), http.StatusTooManyRequests)
	server.ExpectStatus(server.FormatSignedTarget(whole, download.PurposeRepair, member), http.StatusOK)
	for range objects.AuditTokensPerInterval + 1 {
		if err := gatewaytest.NewDownloader(t, download.Options{}).SpotCheck(t.Context(), publisher, server.Mirror, object, group); err != nil {
			t.Fatalf("SpotCheck: %v", err)
		}
	}
	server.ExpectStatus(server.FormatSignedTarget(whole, download.PurposeRepair, member), http.StatusTooManyRequests)
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

func TestStalledReadersCauseNoRefusal(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(content.MaxSpanSize)
	server := gatewaytest.StartServer(t, catalog)
	query := download.ObjectQuery{Object: gatewaytest.Publish(catalog, "f", data, server), Span: content.Span{Length: content.MaxSpanSize}}
	target := string(query.AppendTarget(nil))
	const readerCount, maxBytesPerReader = 520, 100_000
	initialBytes := measureLiveBytes()
	for range readerCount {
		server.DialFrom("127.0.0.1").RequestHeader(target, http.StatusOK)
	}
	if actual := (measureLiveBytes() - initialBytes) / readerCount; actual > maxBytesPerReader {
		t.Errorf("a stalled reader retains %d bytes, expected at most %d", actual, maxBytesPerReader)
	}
	server.ExpectStatus(target, http.StatusOK)
	server.ExpectBody("/files/f", data)
}
