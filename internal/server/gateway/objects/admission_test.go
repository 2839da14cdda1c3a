package objects_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/objects"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestRefusingServerShedsReadersAndPassesAudits(t *testing.T) {
	for name, test := range map[string]struct {
		status int
		refuse func(*gatewaytest.Server)
	}{
		"monthly cap": {429, func(server *gatewaytest.Server) { server.ExpectBody("/files/other", gatewaytest.GenerateData(90_000)) }},
		"legal block": {451, func(server *gatewaytest.Server) {
			list, _ := blocklist.Parse([]string{"d/"})
			server.Gateway.Reader.SetBlocked(list)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			catalog, data, member, stranger := gatewaytest.NewCatalog(), gatewaytest.GenerateData(70_000), signing.GenerateKey(), signing.GenerateKey()
			unassigned := signing.GenerateKey()
			usageFile := filepath.Join(t.TempDir(), "usage")
			refusing := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
				config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 100_000, UsageFile: usageFile})
				config.Tokens = &objects.Tokens{IsPublisher: func(signing.PublicKey) bool { return false }, AuditInterval: time.Hour}
				config.Tokens.IsAuditor = func(key signing.PublicKey) bool { return key == member.Public() }
				config.Tokens.FindOperator = func(key signing.PublicKey) (int, bool) {
					index := slices.Index([]signing.PublicKey{member.Public(), unassigned.Public()}, key)
					return index, index >= 0
				}
			})
			other := gatewaytest.StartServer(t, catalog)
			other.Verified = false
			gatewaytest.Publish(catalog, "other", gatewaytest.GenerateData(90_000), refusing)
			object := gatewaytest.Publish(catalog, "d/f", data, refusing, other)
			test.refuse(refusing)

			for _, target := range []string{"/files/d/f", "/sha256/" + object.SHA256.String(), download.ObjectsRoute + object.ID.String() + "?size=70000&length=16384"} {
				if actual := refusing.Fetch("GET", target); actual.Status != test.status || (actual.Header.Get("Retry-After") == "") != (test.status == 451) {
					t.Errorf("GET %s = %d %v, expected %d", target, actual.Status, actual.Header, test.status)
				}
			}
			if actual := refusing.Fetch("HEAD", "/files/d/f"); actual.Status != http.StatusOK {
				t.Errorf("HEAD = %d, expected 200", actual.Status)
			}
			var output bytes.Buffer
			request := download.Request{Object: object, Mirrors: []download.Mirror{refusing.Mirror, other.Mirror}}
			if _, err := gatewaytest.NewDownloader(t, download.Options{}).Read(t.Context(), request, &output); err != nil || !bytes.Equal(output.Bytes(), data) {
				t.Errorf("Read with another holder: %v", err)
			}

			group, auditor := content.Span{Length: content.GroupSize}, gatewaytest.NewDownloader(t, download.Options{AuditKey: &member})
			if gatewaytest.NewDownloader(t, download.Options{AuditKey: &stranger}).ReadSpan(t.Context(), refusing.Mirror, object, group) == nil {
				t.Error("a stranger's token was accepted")
			}
			err := gatewaytest.NewDownloader(t, download.Options{AuditKey: &unassigned}).ReadSpan(t.Context(), refusing.Mirror, object, group)
			if isBlocked := test.status == http.StatusUnavailableForLegalReasons; (err != nil) != isBlocked {
				t.Errorf("read by a member that is not an auditor: error = %v with isBlocked=%t", err, isBlocked)
			}
			if auditor.ReadSpan(t.Context(), download.Mirror{ID: other.ID, URL: refusing.URL}, object, group) == nil {
				t.Error("a token for another server was accepted")
			}
			if auditor.ReadSpan(t.Context(), refusing.Mirror, object, content.Span{Length: object.Size}) == nil {
				t.Error("a token covered more than MaxAuditSpanSize")
			}
			for index := range objects.AuditTokensPerInterval + 1 {
				if err := auditor.Probe(t.Context(), refusing.Mirror, download.ObjectQuery{Object: object, Span: group}, true); (err == nil) != (index < objects.AuditTokensPerInterval) {
					t.Errorf("audit read %d: error = %v", index, err)
				}
			}
		})
	}
}

func TestRateCapSlowsAResponseWithoutChangingIt(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(600_000)
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerSecond: 4_000_000})
	})
	object, start := gatewaytest.Publish(catalog, "f", data, server), time.Now()
	for range 3 {
		server.ExpectBody("/files/f", data)
	}
	if _, err := gatewaytest.NewDownloader(t, download.Options{}).Read(t.Context(), download.Request{Object: object, Mirrors: []download.Mirror{server.Mirror}}, io.Discard); err != nil {
		t.Error(err)
	}
	if actual := time.Since(start); actual < 500*time.Millisecond {
		t.Errorf("2.4 MB at 4 MB/s took only %v", actual)
	}
}

func TestPopularObjectSpreadsAndItsRetirementReachesTheCaches(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	var servers []*gatewaytest.Server
	var all []download.Mirror
	for index := range 8 {
		servers = append(servers, gatewaytest.StartServer(t, catalog))
		servers[index].Operator = index
		all = append(all, servers[index].Mirror)
	}
	catalog.SetMirrors(servers[0])
	data := gatewaytest.GenerateData(20_000)
	object := gatewaytest.Publish(catalog, "f", data, servers[0])
	// The holder's count stays above the threshold however slowly this test runs.
	markPopular := func() {
		read := schedule.PieceRead{Object: object.ID, ByteCount: object.Size, CopyCount: schedule.MaxCopyCount}
		for range 100 {
			servers[0].Gateway.Objects.Demand().RecordRead(time.Now(), read, 0)
		}
	}
	var reader *download.Downloader
	request, sources := download.Request{Object: object, Mirrors: all[:1]}, map[string]bool{}
	for readCount := 0; len(sources) < len(all); readCount++ {
		if readCount%2 == 0 { // One reader keeps to the fastest server that it knows.
			reader = gatewaytest.NewDownloader(t, download.Options{HedgeDelay: time.Hour})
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
	catalog.Commit("f", nil)
	for range 50 {
		if result, err := reader.Read(t.Context(), request, io.Discard); !errors.Is(err, download.ErrRetired) {
			t.Fatalf("read of a retired object from %s: error = %v", result.Mirror.URL, err)
		}
	}
}
