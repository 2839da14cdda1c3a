package gateway

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

func TestNameInAHashURLNeverChangesItsBytes(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	target := "/blake3/" + publish(catalog, "d/a b.csv", []byte("first"), server).ID.String()
	publish(catalog, "other.csv", []byte("second"), server)
	for query, expected := range map[string]string{
		"?epoch=1&path=d/a%20b.csv": `inline; filename="a b.csv"`, "?epoch=2&path=other.csv": "", "?epoch=9&path=d/a%20b.csv": "",
	} {
		actual := server.fetch("GET", target+query)
		if string(actual.body) != "first" || actual.header.Get("Content-Disposition") != expected {
			t.Errorf("GET %s = %q with %v, expected Content-Disposition %q", query, actual.body, actual.header, expected)
		}
	}
}

type fixedSelector string

func (s fixedSelector) SelectMirror(content.Object, uint64, netip.Addr, bool) (string, error) {
	return string(s), nil
}

// retiringCatalog reports every version with retiredID as retired.
type retiringCatalog struct {
	*fakeCatalog
	retiredID content.ID
}

func (c retiringCatalog) ResolveLocally(reference Reference) (File, uint64, error) {
	file, epoch, err := c.fakeCatalog.ResolveLocally(reference)
	if err == nil && file.Object.ID == c.retiredID {
		return File{}, epoch, ErrRetired
	}
	return file, epoch, err
}

func (c retiringCatalog) Resolve(_ context.Context, reference Reference) (File, error) {
	file, _, err := c.ResolveLocally(reference)
	return file, err
}

func TestRedirectToARetiredVersionOfALivePathEndsIn503(t *testing.T) {
	behind, current := newFakeCatalog(), newFakeCatalog()
	object := behind.commit("table.csv", []byte("old"))
	current.commit("table.csv", []byte("old"))
	mirror := startServer(t, retiringCatalog{current, object.ID})
	publish(current, "table.csv", []byte("new"), mirror)
	redirector := startServer(t, behind, func(config *Config) { config.Selector = fixedSelector(mirror.URL) })
	findLocation := func(target string) string {
		return strings.TrimPrefix(redirector.fetch("GET", target).header.Get("Location"), mirror.URL)
	}
	mirror.expectStatus(findLocation("/files/table.csv"), http.StatusServiceUnavailable)
	mirror.expectStatus(findLocation("/epochs/1/files/table.csv"), http.StatusGone)
	current.commit("table.csv", nil)
	mirror.expectStatus(findLocation("/files/table.csv"), http.StatusGone)
}

// replacingReader replaces and retires the first version that is read.
type replacingReader struct{ *fakeCatalog }

func (r replacingReader) ReadRange(_ context.Context, file File, _, _ int64, output io.Writer) (int64, error) {
	if file.AddedEpoch == 1 {
		r.commit(file.Path, []byte("new"))
		return 0, ErrRetired
	}
	byteCount, err := io.WriteString(output, "new")
	return int64(byteCount), err
}

func TestGatewayServesThePathsNewVersionAfterItsReadFindsTheOldOneRetired(t *testing.T) {
	catalog := newFakeCatalog()
	catalog.commit("table.csv", []byte("old"))
	server := startServer(t, replacingReader{catalog}, func(config *Config) { config.Local, config.Cache = nil, cache.Config{} })
	server.expectBody("/files/table.csv", []byte("new"))
}

func TestURLsDerivedFromARedirectNameTheirOwnFiles(t *testing.T) {
	catalog := newFakeCatalog()
	mirror := startServer(t, catalog)
	redirector := startServer(t, catalog, func(config *Config) { config.Selector = fixedSelector(mirror.URL) })
	publish(catalog, "repository/info/refs", []byte("refs"), mirror)
	publish(catalog, "repository/HEAD", []byte("head 2"), mirror)
	publish(catalog, "repository/HEAD", []byte("head 3"), mirror)
	const suffix = "info/refs?service=git-upload-pack"
	targets := map[string]string{}
	for base, expectedHead := range map[string]string{"/files/repository/": "head 3", "/epochs/2/files/repository/": "head 2"} {
		targets[redirector.followRedirect(base+suffix)] = expectedHead
	}
	publish(catalog, "repository/info/refs", []byte("later"), mirror)
	for target, expectedHead := range targets {
		mirror.expectBody(target, []byte("refs"))
		mirror.expectBody(strings.TrimSuffix(target, suffix)+"HEAD", []byte(expectedHead))
	}
}

func TestMalformedVersionIsRefused(t *testing.T) {
	server := startServer(t, newFakeCatalog())
	tag := formatVersionTag(File{Path: "f", AddedEpoch: 1})
	for _, malformed := range []string{"", tag[1:], tag + "00", strings.Replace(tag, "-1-", "-x-", 1)} {
		server.expectStatus(versionRoute+malformed+"/files/f", http.StatusBadRequest)
	}
	server.expectStatus(versionRoute+tag, http.StatusNotFound)
	server.expectStatus(versionRoute+tag+versionRoute+tag+"/files/f", http.StatusNotFound)
}
