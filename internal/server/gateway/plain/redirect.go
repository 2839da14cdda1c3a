package plain

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// VersionRoute precedes a versionTag, and then the path and query of a request that the stable address has redirected.
const VersionRoute = "/version/"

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

func formatVersionTag(file lookup.File) string {
	return fmt.Sprintf("%s-%d-%s", file.Object.ID, file.AddedEpoch, computePathDigest(file.Path))
}

func parseVersionTag(text string) (*versionTag, error) {
	hashText, rest, _ := strings.Cut(text, "-")
	epochText, pathDigest, _ := strings.Cut(rest, "-")
	id, hashErr := signing.ParseHash(hashText)
	epoch, epochErr := ParseEpoch(epochText)
	digest, digestErr := hex.DecodeString(pathDigest)
	if hashErr != nil || epochErr != nil || digestErr != nil || len(digest) != 8 {
		return nil, httpserver.NewStatusError(http.StatusBadRequest, "version=%.120q must be a BLAKE3 hash, an epoch and 16 hex digits, joined by hyphens", text)
	}
	return &versionTag{id, epoch, hex.EncodeToString(digest)}, nil
}

// shouldRedirect is false for S3 clients, which do not follow redirects.
func (h *Files) shouldRedirect(r *Request, file lookup.File) bool {
	return h.Selector != nil && !r.IsHead && file.Object.Size > 0 && !r.IsS3Client
}

// redirectToMirror keeps the end of the request's URL, and puts the version of a path before it.
func (h *Files) redirectToMirror(r *Request, file lookup.File, described *representation) error {
	reader := r.FindClientAddress()
	// Any sender may narrow the choice to HTTPS, so that needs no trusted proxy.
	location, err := h.Selector.SelectMirror(file.Object, file.AddedEpoch, reader.Addr().Unmap(), r.IsHTTPS())
	if err != nil {
		return err
	}
	if !r.isByHash {
		location += VersionRoute + formatVersionTag(file)
	}
	location += httpwire.EscapePath(r.Path)
	if r.RawQuery != "" {
		location += "?" + r.RawQuery
	}
	r.AddHeader("Digest", described.legacyDigest) // aria2 checks the download against it.
	writeRedirect(r, location)
	return nil
}

// serveTaggedVersion serves r.version, which the stable address selected for reference. If it took that version for the
// live one, and the path has another now, the reader must retry. Serving that one could splice a resumed download.
func (h *Files) serveTaggedVersion(r *Request, reference lookup.Reference) error {
	named := lookup.Reference{Path: reference.Path, Epoch: r.version.addedEpoch}
	readError := h.serveNamedHash(r, lookup.Reference{Kind: lookup.ByBLAKE3, Hash: r.version.id}, named)
	if !errors.Is(readError, lookup.ErrRetired) || reference.Epoch != lookup.LatestEpoch {
		return readError
	}
	switch _, err := h.Catalog.Resolve(r.Context, reference); {
	case err == nil:
		return publicerror.Errorf("path=%q was replaced after the redirect; request the original URL again", reference.Path)
	case lookup.IsMiss(err):
		return readError
	default:
		return err
	}
}

// parseNamedVersion returns the version that the query of a hash URL names. Its Path is empty if there is none.
func parseNamedVersion(rawQuery string) lookup.Reference {
	if rawQuery == "" {
		return lookup.Reference{}
	}
	parameters, _ := url.ParseQuery(rawQuery) // A malformed parameter is ignored.
	epoch, err := ParseEpoch(parameters.Get("epoch"))
	if err != nil {
		return lookup.Reference{}
	}
	return lookup.Reference{Path: parameters.Get("path"), Epoch: epoch}
}

// serveNamedHash serves the file of hashed, with the name, type and date of named if that has the same hash.
func (h *Files) serveNamedHash(r *Request, hashed, named lookup.Reference) error {
	var file lookup.File
	var err error
	switch {
	case named.Path == "":
		return h.ServeReference(r, hashed)
	case h.Replica != nil:
		file, _, err = h.Replica.ResolveLocally(named)
	default:
		file, err = h.Catalog.Resolve(r.Context, named)
	}
	actualHash := file.Object.ID
	if hashed.Kind == lookup.BySHA256 {
		actualHash = file.Object.SHA256
	}
	if err != nil || actualHash != hashed.Hash {
		return h.ServeReference(r, hashed)
	}
	r.AddHeader("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": path.Base(file.Path)}))
	return h.ServeReference(r, lookup.Reference{Path: file.Path, Epoch: file.AddedEpoch})
}

func writeRedirect(r *Request, location string) {
	r.AddHeader("Location", location)
	r.AddHeader("Cache-Control", "no-store")
	r.WriteHeader(http.StatusFound, 0)
}

// CutVersion records the tag with which rest, the part of a path after VersionRoute, starts. It leaves what follows in Path.
func (r *Request) CutVersion(rest string) (err error) {
	tagText, _, _ := strings.Cut(rest, "/")
	r.version, err = parseVersionTag(tagText)
	r.Path = rest[len(tagText):]
	return err
}

const redirectedQuery = download.RedirectedQuery

// offerOtherHolder answers a plain client that a bandwidth cap refused. It adds the URL of a random
// audited holder to refusal, or redirects there if RedirectAtCap is set. An HTTPS server
// offers only HTTPS holders.
func (h *Files) offerOtherHolder(r *Request, file lookup.File, refusal error) error {
	mirrors, err := h.Catalog.Mirrors(r.Context, file)
	mirrors = slices.DeleteFunc(slices.Clone(mirrors), func(mirror download.Mirror) bool {
		return !mirror.Verified || mirror.ID == h.ServerID || h.HasHTTPSURL && !httpwire.IsHTTPS(mirror.URL) ||
			strings.ContainsAny(mirror.URL, "\r\n") || h.IsClaimant != nil && !h.IsClaimant(mirror.ID, file.Object.ID)
	})
	if err != nil || len(mirrors) == 0 {
		return refusal
	}
	location := FormatHashURL(mirrors[rand.IntN(len(mirrors))], file)
	if !h.RedirectAtCap || r.RawQuery == redirectedQuery {
		return fmt.Errorf("%w, such as %s", refusal, location)
	}
	r.AddHeader("Location", location+"?"+redirectedQuery)
	r.WriteText(http.StatusTemporaryRedirect, location)
	return nil
}

// FormatHashURL returns the URL of file on mirror that can never return other content.
func FormatHashURL(mirror download.Mirror, file lookup.File) string {
	return strings.TrimRight(mirror.URL, "/") + "/blake3/" + file.Object.ID.String()
}
