package gateway

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// liveParameter marks the redirect of a request for the live file of a path.
const liveParameter = "live"

// MirrorSelector chooses the mirror to which a reader is redirected.
type MirrorSelector interface {
	// SelectMirror returns a valid base URL without a trailing slash.
	SelectMirror(object content.Object, addedEpoch uint64, reader netip.Addr, requiresHTTPS bool) (string, error)
}

// shouldRedirect is false for S3 clients, which do not follow redirects.
func (g *Gateway) shouldRedirect(r *request, file File) bool {
	return g.config.Selector != nil && !r.isHead && file.Object.Size > 0 && !r.hasS3Header()
}

// redirectToMirror names the file by its hash, so that a mirror in another epoch cannot send another version.
func (g *Gateway) redirectToMirror(r *request, file File, kind ReferenceKind, described *representation) error {
	reader := g.findClientAddress(r)
	// Any sender may narrow the choice, so this field needs no trusted proxy.
	requiresHTTPS := g.config.TLS != nil || strings.Contains(strings.ToLower(r.requestHeader("X-Forwarded-Proto")), "https")
	location, err := g.config.Selector.SelectMirror(file.Object, file.AddedEpoch, reader.Addr().Unmap(), requiresHTTPS)
	if err != nil {
		return err
	}
	if r.isBySHA256 {
		location += "/sha256/" + file.Object.SHA256.String()
	} else {
		location += "/blake3/" + file.Object.ID.String()
	}
	if kind == ByPath {
		location += "?epoch=" + strconv.FormatUint(file.AddedEpoch, 10) + "&path=" + httpwire.EscapePath(file.Path)
	}
	if kind == ByPath && !r.isPinned {
		location += "&" + liveParameter + "=1"
	}
	r.addHeader("Location", location)
	r.addHeader("Digest", described.legacyDigest) // aria2 checks the download against it.
	r.addHeader("Cache-Control", "no-store")
	r.writeHeader(http.StatusFound, 0)
	return nil
}

// findNamedVersion returns the version that a redirect names in the query, if that has the requested hash.
func (g *Gateway) findNamedVersion(r *request, hash signing.Hash) (File, bool) {
	if r.rawQuery == "" {
		return File{}, false
	}
	parameters, _ := url.ParseQuery(r.rawQuery) // A malformed parameter is ignored.
	epoch, err := parseEpoch(parameters.Get("epoch"))
	if err != nil {
		return File{}, false
	}
	var file File
	if reference := (Reference{Path: parameters.Get("path"), Epoch: epoch}); g.replica != nil {
		file, _, err = g.replica.ResolveLocally(reference)
	} else {
		file, err = g.config.Catalog.Resolve(r.ctx, reference)
	}
	if r.isBySHA256 {
		return file, err == nil && file.Object.SHA256 == hash
	}
	return file, err == nil && file.Object.ID == hash
}

// checkRetiredRedirect returns the error for a hash URL whose version is retired. If the redirector took that version
// for the live one and the path has another now, the reader must retry. Serving that one could splice a resumed download.
func (g *Gateway) checkRetiredRedirect(r *request, retiredError error) error {
	parameters, _ := url.ParseQuery(r.rawQuery) // A malformed parameter is ignored.
	if !parameters.Has(liveParameter) {
		return retiredError
	}
	_, err := g.config.Catalog.Resolve(r.ctx, Reference{Path: parameters.Get("path"), Epoch: LatestEpoch})
	switch {
	case err == nil:
		return fmt.Errorf("path=%q was replaced after the redirect; request the original URL again", parameters.Get("path"))
	case errors.Is(err, ErrRetired), errors.Is(err, ErrNotFound), errors.Is(err, ErrIsDirectory):
		return retiredError
	}
	return err
}

// serveNamedVersion gives a redirected reader the file's name, type and date.
func (g *Gateway) serveNamedVersion(r *request, file File) error {
	r.addHeader("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": path.Base(file.Path)}))
	return g.serveReference(r, Reference{Path: file.Path, Epoch: file.AddedEpoch})
}
