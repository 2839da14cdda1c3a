package gateway

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// versionRoute precedes a versionTag, and then the path and query of a request that the stable address has redirected.
const versionRoute = "/version/"

// MirrorSelector chooses the mirror to which a reader is redirected.
type MirrorSelector interface {
	// SelectMirror returns a valid base URL without a trailing slash.
	SelectMirror(object content.Object, addedEpoch uint64, reader netip.Addr, requiresHTTPS bool) (string, error)
}

// versionTag names one version of one path, so that a mirror in another epoch cannot send another. It has no
// effect on any other path: git and browsers derive further URLs from the target of a redirect.
type versionTag struct {
	id         content.ID
	addedEpoch uint64
	pathDigest string
}

func computePathDigest(path string) string {
	digest := sha256.Sum256([]byte(path))
	return hex.EncodeToString(digest[:8])
}

func formatVersionTag(file File) string {
	return fmt.Sprintf("%s-%d-%s", file.Object.ID, file.AddedEpoch, computePathDigest(file.Path))
}

func parseVersionTag(text string) (*versionTag, error) {
	hashText, rest, _ := strings.Cut(text, "-")
	epochText, pathDigest, _ := strings.Cut(rest, "-")
	id, hashErr := signing.ParseHash(hashText)
	epoch, epochErr := parseEpoch(epochText)
	digest, digestErr := hex.DecodeString(pathDigest)
	if hashErr != nil || epochErr != nil || digestErr != nil || len(digest) != 8 {
		return nil, newStatusError(http.StatusBadRequest, "version=%.120q must be a BLAKE3 hash, an epoch and 16 hex digits, joined by hyphens", text)
	}
	return &versionTag{id, epoch, hex.EncodeToString(digest)}, nil
}

// shouldRedirect is false for S3 clients, which do not follow redirects.
func (g *Gateway) shouldRedirect(r *request, file File) bool {
	return g.config.Selector != nil && !r.isHead && file.Object.Size > 0 && !r.isS3Client
}

// redirectToMirror keeps the end of the request's URL, and puts the version of a path before it.
func (g *Gateway) redirectToMirror(r *request, file File, described *representation) error {
	reader := g.findClientAddress(r)
	// Any sender may narrow the choice, so this field needs no trusted proxy.
	requiresHTTPS := g.config.TLS != nil || strings.Contains(strings.ToLower(r.requestHeader("X-Forwarded-Proto")), "https")
	location, err := g.config.Selector.SelectMirror(file.Object, file.AddedEpoch, reader.Addr().Unmap(), requiresHTTPS)
	if err != nil {
		return err
	}
	if !r.isByHash {
		location += versionRoute + formatVersionTag(file)
	}
	location += httpwire.EscapePath(r.path)
	if r.rawQuery != "" {
		location += "?" + r.rawQuery
	}
	r.addHeader("Digest", described.legacyDigest) // aria2 checks the download against it.
	writeRedirect(r, location)
	return nil
}

func writeRedirect(r *request, location string) {
	r.addHeader("Location", location)
	r.addHeader("Cache-Control", "no-store")
	r.writeHeader(http.StatusFound, 0)
}

// serveVersionRoute serves /version/TAG/files/PATH and /version/TAG/epochs/N/files/PATH.
func (g *Gateway) serveVersionRoute(r *request, rest string) (err error) {
	tagText, _, _ := strings.Cut(rest, "/")
	if r.version, err = parseVersionTag(tagText); err != nil {
		return err
	}
	r.path = rest[len(tagText):]
	if rest, isLatest := strings.CutPrefix(r.path, "/files/"); isLatest {
		return g.serveLatestPath(r, rest)
	}
	if rest, isPinned := strings.CutPrefix(r.path, "/epochs/"); isPinned {
		return g.servePinnedPath(r, rest)
	}
	return fmt.Errorf("%w: /files/ or /epochs/ must follow the version", ErrNotFound)
}

// serveTaggedVersion serves r.version, which the stable address selected for reference. If it took that version for the
// live one, and the path has another now, the reader must retry. Serving that one could splice a resumed download.
func (g *Gateway) serveTaggedVersion(r *request, reference Reference) error {
	named := Reference{Path: reference.Path, Epoch: r.version.addedEpoch}
	readError := g.serveNamedHash(r, Reference{Kind: ByBLAKE3, Hash: r.version.id}, named)
	if !errors.Is(readError, ErrRetired) || reference.Epoch != LatestEpoch {
		return readError
	}
	switch _, err := g.config.Catalog.Resolve(r.ctx, reference); {
	case err == nil:
		return publicerror.Errorf("path=%q was replaced after the redirect; request the original URL again", reference.Path)
	case IsMiss(err):
		return readError
	default:
		return err
	}
}

// parseNamedVersion returns the version that the query of a hash URL names. Its Path is empty if there is none.
func parseNamedVersion(rawQuery string) Reference {
	if rawQuery == "" {
		return Reference{}
	}
	parameters, _ := url.ParseQuery(rawQuery) // A malformed parameter is ignored.
	epoch, err := parseEpoch(parameters.Get("epoch"))
	if err != nil {
		return Reference{}
	}
	return Reference{Path: parameters.Get("path"), Epoch: epoch}
}

// serveNamedHash serves the file of hashed, with the name, type and date of named if that has the same hash.
func (g *Gateway) serveNamedHash(r *request, hashed, named Reference) error {
	var file File
	var err error
	switch {
	case named.Path == "":
		return g.serveReference(r, hashed)
	case g.replica != nil:
		file, _, err = g.replica.ResolveLocally(named)
	default:
		file, err = g.config.Catalog.Resolve(r.ctx, named)
	}
	actualHash := file.Object.ID
	if hashed.Kind == BySHA256 {
		actualHash = file.Object.SHA256
	}
	if err != nil || actualHash != hashed.Hash {
		return g.serveReference(r, hashed)
	}
	r.addHeader("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": path.Base(file.Path)}))
	return g.serveReference(r, Reference{Path: file.Path, Epoch: file.AddedEpoch})
}
