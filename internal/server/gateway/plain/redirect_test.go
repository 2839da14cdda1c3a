package plain_test

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestNameInAHashURLNeverChangesItsBytes(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	target := "/blake3/" + gatewaytest.Publish(catalog, "d/a b.csv", []byte("first"), server).ID.String()
	gatewaytest.Publish(catalog, "other.csv", []byte("second"), server)
	for query, expected := range map[string]string{
		"?epoch=1&path=d/a%20b.csv": `inline; filename="a b.csv"`, "?epoch=2&path=other.csv": "", "?epoch=9&path=d/a%20b.csv": "",
	} {
		actual := server.Fetch("GET", target+query)
		if string(actual.Body) != "first" || actual.Header.Get("Content-Disposition") != expected {
			t.Errorf("GET %s = %q with %v, expected Content-Disposition %q", query, actual.Body, actual.Header, expected)
		}
	}
}

type fixedSelector string

func (s fixedSelector) SelectMirror(content.Object, uint64, netip.Addr, bool) (string, error) {
	return string(s), nil
}

// retiringCatalog reports every version with retiredID as retired.
type retiringCatalog struct {
	*gatewaytest.Catalog
	retiredID content.ID
}

func (c retiringCatalog) ResolveLocally(reference lookup.Reference) (lookup.File, uint64, error) {
	file, epoch, err := c.Catalog.ResolveLocally(reference)
	if err == nil && file.Object.ID == c.retiredID {
		return lookup.File{}, epoch, lookup.ErrRetired
	}
	return file, epoch, err
}

func (c retiringCatalog) Resolve(_ context.Context, reference lookup.Reference) (lookup.File, error) {
	file, _, err := c.ResolveLocally(reference)
	return file, err
}

func TestRedirectToARetiredVersionOfALivePathEndsIn503(t *testing.T) {
	behind, current := gatewaytest.NewCatalog(), gatewaytest.NewCatalog()
	object := behind.Commit("table.csv", []byte("old"))
	current.Commit("table.csv", []byte("old"))
	mirror := gatewaytest.StartServer(t, retiringCatalog{current, object.ID})
	gatewaytest.Publish(current, "table.csv", []byte("new"), mirror)
	redirector := gatewaytest.StartServer(t, behind, func(config *gateway.Config) { config.Selector = fixedSelector(mirror.URL) })
	findLocation := func(target string) string {
		return strings.TrimPrefix(redirector.Fetch("GET", target).Header.Get("Location"), mirror.URL)
	}
	mirror.ExpectStatus(findLocation("/files/table.csv"), http.StatusServiceUnavailable)
	mirror.ExpectStatus(findLocation("/epochs/1/files/table.csv"), http.StatusGone)
	current.Commit("table.csv", nil)
	mirror.ExpectStatus(findLocation("/files/table.csv"), http.StatusGone)
}

// replacingReader replaces and retires the first version that is read.
type replacingReader struct{ *gatewaytest.Catalog }

func (r replacingReader) ReadRange(_ context.Context, file lookup.File, _, _ int64, output io.Writer) (int64, error) {
	if file.AddedEpoch == 1 {
		r.Commit(file.Path, []byte("new"))
		return 0, lookup.ErrRetired
	}
	byteCount, err := io.WriteString(output, "new")
	return int64(byteCount), err
}

func (replacingReader) GetCacheStatistics() (usedBytes, fetchedBytes int64) { return 0, 0 }

func TestGatewayServesThePathsNewVersionAfterItsReadFindsTheOldOneRetired(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("table.csv", []byte("old"))
	server := gatewaytest.StartServer(t, replacingReader{catalog}, func(config *gateway.Config) { config.Local, config.Cache = nil, cache.Config{} })
	server.ExpectBody("/files/table.csv", []byte("new"))
}

func TestURLsDerivedFromARedirectNameTheirOwnFiles(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	mirror := gatewaytest.StartServer(t, catalog)
	redirector := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.Selector = fixedSelector(mirror.URL) })
	gatewaytest.Publish(catalog, "repository/info/refs", []byte("refs"), mirror)
	gatewaytest.Publish(catalog, "repository/HEAD", []byte("head 2"), mirror)
	gatewaytest.Publish(catalog, "repository/HEAD", []byte("head 3"), mirror)
	const suffix = "info/refs?service=git-upload-pack"
	targets := map[string]string{}
	for base, expectedHead := range map[string]string{"/files/repository/": "head 3", "/epochs/2/files/repository/": "head 2"} {
		targets[redirector.FollowRedirect(base+suffix)] = expectedHead
	}
	gatewaytest.Publish(catalog, "repository/info/refs", []byte("later"), mirror)
	for target, expectedHead := range targets {
		mirror.ExpectBody(target, []byte("refs"))
		mirror.ExpectBody(strings.TrimSuffix(target, suffix)+"HEAD", []byte(expectedHead))
	}
}

func TestMalformedVersionIsRefused(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	tag := plain.FormatVersionTag(lookup.File{Path: "f", AddedEpoch: 1}, false)
	for _, malformed := range []string{"", tag[1:], tag + "00", strings.Replace(tag, "-1-", "-x-", 1)} {
		server.ExpectStatus(plain.VersionRoute+malformed+"/files/f", http.StatusBadRequest)
	}
	server.ExpectStatus(plain.VersionRoute+tag, http.StatusNotFound)
	server.ExpectStatus(plain.VersionRoute+tag+plain.VersionRoute+tag+"/files/f", http.StatusNotFound)
}
