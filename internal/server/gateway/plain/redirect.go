package plain

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"mime"
	"net/http"
	"net/netip"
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

// computePathDigest returns another digest if isUnconfirmed. The mirror then repeats the mark of the redirect, which a client that follows
// it does not see. A mirror of an earlier release takes that tag for another path's, and answers from its own epoch with its own mark.
func computePathDigest(path string, isUnconfirmed bool) string {
	digest := sha256.Sum256([]byte(path))
	if isUnconfirmed {
		return hex.EncodeToString(digest[8:16])
	}
	return hex.EncodeToString(digest[:8])
}

func formatVersionTag(file lookup.File, isUnconfirmed bool) string {
	return fmt.Sprintf("%s-%d-%s", file.Object.ID, file.AddedEpoch, computePathDigest(file.Path, isUnconfirmed))
}

func parseVersionTag(text string) (*versionTag, error) {
	hashText, rest, _ := strings.Cut(text, "-")
	epochText, pathDigest, _ := strings.Cut(rest, "-")
	id, hashErr := signing.ParseHash(hashText)
	epoch, epochErr := lookup.ParseEpoch(epochText)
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
		location += VersionRoute + formatVersionTag(file, r.isUnconfirmed && !r.isPinned)
	}
	location += httpwire.EscapePath(r.Path)
	if r.RawQuery != "" {
		location += "?" + r.RawQuery
	}
	r.AddHeader("Digest", described.legacyDigest) // aria2 checks the download against it.
	if endpoint, isKey := strings.CutSuffix(location, "/files/"+httpwire.EscapePath(file.Path)); isKey && r.isGDAL {
		return writeS3Redirect(r, location, endpoint)
	}
	writeRedirect(r, location)
	return nil
}

// writeS3Redirect answers GDAL, whose /vsicurl/ and anonymous /vsis3/ send the same request. The first follows location.
// The second follows only the error document of S3, for this one file, and keeps its scheme.
func writeS3Redirect(r *Request, location, endpointURL string) error {
	_, endpoint, _ := strings.Cut(endpointURL, "://")
	body := xml.Header + "<Error><Code>TemporaryRedirect</Code><Endpoint>" + EscapeXML(endpoint) + "</Endpoint></Error>"
	r.AddHeader("Location", location)
	r.AddHeader("Cache-Control", "no-store")
	r.AddContentType("application/xml")
	r.WriteHeader(http.StatusFound, int64(len(body)))
	_, err := r.Write([]byte(body))
	return err
}

// serveTaggedVersion serves r.version, which the stable address selected for reference. If it took that version for the
// live one, and the path has another now, the reader must retry. Serving that one could splice a resumed download.
func (h *Files) serveTaggedVersion(r *Request, reference lookup.Reference) error {
	file, readError := h.Catalog.Resolve(r.Context, lookup.Reference{Path: reference.Path, Epoch: r.version.addedEpoch})
	switch {
	case readError == nil && file.Object.ID == r.version.id:
		readError = h.serveNamedVersion(r, file)
	case readError == nil, errors.Is(readError, lookup.ErrNotFound), errors.Is(readError, lookup.ErrIsDirectory):
		// The stable address has verified the version, so this server has not reached its epoch.
		return publicerror.Errorf("this server lacks the version of path=%q from epoch=%d; request the original URL again", reference.Path, r.version.addedEpoch)
	}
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

// serveNamedVersion serves file, whose URL does not end in its name or may select another version by itself.
func (h *Files) serveNamedVersion(r *Request, file lookup.File) error {
	r.AddHeader("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": path.Base(file.Path)}))
	return h.serveResolved(r, lookup.Reference{Path: file.Path, Epoch: file.AddedEpoch}, file)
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
	mirror := mirrors[rand.IntN(len(mirrors))]
	if r.isUnconfirmed && r.livePath != "" { // The holder would confirm the hash of a replaced version.
		return fmt.Errorf("%w, such as %s/files/%s", refusal, strings.TrimRight(mirror.URL, "/"), httpwire.EscapePath(r.livePath))
	}
	location := FormatHashURL(mirror, file)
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
