package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func newDownloader(t *testing.T, options download.Options) *download.Downloader {
	downloader := download.New(options)
	t.Cleanup(downloader.Close)
	return downloader
}

func TestRefusingServerShedsReadersAndPassesAudits(t *testing.T) {
	for name, test := range map[string]struct {
		status int
		refuse func(*testServer)
	}{
		"monthly cap": {429, func(server *testServer) { server.expectBody("/files/other", generateData(90_000)) }},
		"legal block": {451, func(server *testServer) {
			list, _ := blocklist.Parse([]string{"d/"})
			server.gateway.SetBlocked(list)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			catalog, data, member, stranger := newFakeCatalog(), generateData(70_000), signing.GenerateKey(), signing.GenerateKey()
			unassigned := signing.GenerateKey()
			usageFile := filepath.Join(t.TempDir(), "usage")
			refusing := startServer(t, catalog, func(config *Config) {
				config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 100_000, UsageFile: usageFile})
				config.Tokens = &Tokens{IsPublisher: func(signing.PublicKey) bool { return false }, AuditInterval: time.Hour}
				config.Tokens.IsAuditor = func(key signing.PublicKey) bool { return key == member.Public() }
				config.Tokens.FindOperator = func(key signing.PublicKey) (int, bool) {
					index := slices.Index([]signing.PublicKey{member.Public(), unassigned.Public()}, key)
					return index, index >= 0
				}
			})
			other := startServer(t, catalog)
			other.Verified = false
			publish(catalog, "other", generateData(90_000), refusing)
			object := publish(catalog, "d/f", data, refusing, other)
			test.refuse(refusing)

			for _, target := range []string{"/files/d/f", "/sha256/" + object.SHA256.String(), download.ObjectsRoute + object.ID.String() + "?size=70000&length=16384"} {
				if actual := refusing.fetch("GET", target); actual.status != test.status || (actual.header.Get("Retry-After") == "") != (test.status == 451) {
					t.Errorf("GET %s = %d %v, expected %d", target, actual.status, actual.header, test.status)
				}
			}
			if actual := refusing.fetch("HEAD", "/files/d/f"); actual.status != http.StatusOK {
				t.Errorf("HEAD = %d, expected 200", actual.status)
			}
			var output bytes.Buffer
			request := download.Request{Object: object, Mirrors: []download.Mirror{refusing.Mirror, other.Mirror}}
			if _, err := newDownloader(t, download.Options{}).Read(t.Context(), request, &output); err != nil || !bytes.Equal(output.Bytes(), data) {
				t.Errorf("Read with another holder: %v", err)
			}

			group, auditor := content.Span{Length: content.GroupSize}, newDownloader(t, download.Options{AuditKey: &member})
			if newDownloader(t, download.Options{AuditKey: &stranger}).ReadSpan(t.Context(), refusing.Mirror, object, group) == nil {
				t.Error("a stranger's token was accepted")
			}
			err := newDownloader(t, download.Options{AuditKey: &unassigned}).ReadSpan(t.Context(), refusing.Mirror, object, group)
			if isBlocked := test.status == http.StatusUnavailableForLegalReasons; (err != nil) != isBlocked {
				t.Errorf("read by a member that is not an auditor: error = %v with isBlocked=%t", err, isBlocked)
			}
			if auditor.ReadSpan(t.Context(), download.Mirror{ID: other.ID, URL: refusing.URL}, object, group) == nil {
				t.Error("a token for another server was accepted")
			}
			if auditor.ReadSpan(t.Context(), refusing.Mirror, object, content.Span{Length: object.Size}) == nil {
				t.Error("a token covered more than MaxAuditSpanSize")
			}
			for index := range auditTokensPerInterval + 1 {
				if err := auditor.Probe(t.Context(), refusing.Mirror, download.ObjectQuery{Object: object, Span: group}, true); (err == nil) != (index < auditTokensPerInterval) {
					t.Errorf("audit read %d: error = %v", index, err)
				}
			}
		})
	}
}

func TestRateCapSlowsAResponseWithoutChangingIt(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(600_000)
	server := startServer(t, catalog, func(config *Config) { config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerSecond: 4_000_000}) })
	object, start := publish(catalog, "f", data, server), time.Now()
	for range 3 {
		server.expectBody("/files/f", data)
	}
	if _, err := newDownloader(t, download.Options{}).Read(t.Context(), download.Request{Object: object, Mirrors: []download.Mirror{server.Mirror}}, io.Discard); err != nil {
		t.Error(err)
	}
	if actual := time.Since(start); actual < 500*time.Millisecond {
		t.Errorf("2.4 MB at 4 MB/s took only %v", actual)
	}
}

func TestPopularObjectSpreadsAndItsRetirementReachesTheCaches(t *testing.T) {
	catalog := newFakeCatalog()
	var servers []*testServer
	var all []download.Mirror
	for index := range 8 {
		servers = append(servers, startServer(t, catalog))
		servers[index].Operator = index
		all = append(all, servers[index].Mirror)
	}
	catalog.setMirrors(servers[0])
	data := generateData(20_000)
	object := publish(catalog, "f", data, servers[0])
	// The holder's count stays above the threshold however slowly this test runs.
	markPopular := func() {
		read := schedule.PieceRead{Object: object.ID, ByteCount: object.Size, CopyCount: schedule.MaxCopyCount}
		for range 100 {
			servers[0].gateway.demand.RecordRead(time.Now(), read, 0)
		}
	}
	var reader *download.Downloader
	request, sources := download.Request{Object: object, Mirrors: all[:1]}, map[string]bool{}
	for readCount := 0; len(sources) < len(all); readCount++ {
		if readCount%2 == 0 { // One reader keeps to the fastest server that it knows.
			reader = newDownloader(t, download.Options{HedgeDelay: time.Hour})
			reader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.SetCaches(schedule.SelectCaches(all)) })
		}
		markPopular()
		var output bytes.Buffer
		result, err := reader.Read(t.Context(), request, &output)
		if err != nil || !bytes.Equal(output.Bytes(), data) || readCount == 5000 {
			t.Fatalf("read %d reached %d of %d servers: %v", readCount, len(sources), len(all), err)
		}
		sources[result.Mirror.URL] = true
	}
	catalog.commit("f", nil)
	for range 50 {
		if result, err := reader.Read(t.Context(), request, io.Discard); !errors.Is(err, download.ErrRetired) {
			t.Fatalf("read of a retired object from %s: error = %v", result.Mirror.URL, err)
		}
	}
}

func TestForwardedAddressIsBelievedOnlyFromTrustedProxies(t *testing.T) {
	trusted := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, test := range []struct{ remote, forwarded, expected string }{
		{"192.0.2.1:5", "198.51.100.1", "192.0.2.1:5"},
		{"10.0.0.1:5", "", "10.0.0.1:5"},
		{"10.0.0.1:5", "203.0.113.9, 2001:db8::1, 10.0.0.2", "[2001:db8::1]:0"},
	} {
		if actual := findForwardedClient(netip.MustParseAddrPort(test.remote), test.forwarded, trusted); actual.String() != test.expected {
			t.Errorf("findForwardedClient(%+v) = %s", test, actual)
		}
	}
}
