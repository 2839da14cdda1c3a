// Package plain serves one file to an HTTP client that does not verify it: dates, conditions, ranges and redirects.
//
// Invariant: such a client receives only bytes of [verified.Reader.CopyRange]. Every response has a
// Content-Length, so a failure shows as a short body.
package plain

import (
	"cmp"
	"encoding/base64"
	"errors"
	"net/http"
	"net/url"
	"path"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Config configures Files. Catalog and Reader are required.
type Config struct {
	Catalog  lookup.Catalog
	Reader   *verified.Reader
	ServerID signing.PublicKey
	// HasHTTPSURL is set if the server's public URL is HTTPS.
	HasHTTPSURL bool
	// Usage, if set, counts what is sent.
	Usage usage.RecordFunc
	Redirects
}

// Redirects says when a client is sent to another server.
type Redirects struct {
	// RedirectAtCap sends a client that the bandwidth limits refuse to another holder, instead of an error.
	// It is off by default, because that client cannot verify the holder's bytes. See journal/review.md.
	RedirectAtCap bool
	// IsClaimant, if set, reports whether server has attested to id. Auditors fail a redirect to any other server.
	IsClaimant func(server signing.PublicKey, id content.ID) bool
	// Selector, if set, redirects every read instead of relaying it.
	Selector MirrorSelector
}

// Files serves single files. It is safe for concurrent use.
type Files struct {
	Config
	dates *lru.Cache[string, versionDate]
}

// NewFiles returns the handler for config.
func NewFiles(config Config) *Files {
	dates, _ := lru.New[string, versionDate](maxRememberedDates) // It fails only for a size below 1.
	return &Files{Config: config, dates: dates}
}

// ServePath serves the file of a clean path as of epoch.
func (h *Files) ServePath(r *Request, path string, epoch uint64) error {
	reference := lookup.Reference{Path: path, Epoch: epoch}
	if epoch == lookup.LatestEpoch {
		r.livePath = path
	}
	for _, isUnconfirmed := range []bool{false, true} {
		if r.version != nil && r.version.pathDigest == computePathDigest(path, isUnconfirmed) {
			r.AddConfirmation(!isUnconfirmed)
			return h.serveTaggedVersion(r, reference)
		}
	}
	return h.ServeReference(r, reference)
}

// ServeHash serves the file whose hash of that kind is text.
func (h *Files) ServeHash(r *Request, kind lookup.ReferenceKind, text string) error {
	hash, err := signing.ParseHash(text)
	if err != nil {
		return httpserver.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	r.isByHash, r.isBySHA256 = true, kind == lookup.BySHA256
	if r.Selected.Epoch != lookup.LatestEpoch {
		parameters, _ := url.ParseQuery(r.RawQuery) // Without its path, the response only lacks a name.
		named, err := h.Catalog.Resolve(r.Context, lookup.Reference{Path: parameters.Get("path"), Epoch: r.Selected.Epoch})
		if err == nil && (kind == lookup.ByBLAKE3 && named.Object.ID == hash || kind == lookup.BySHA256 && named.Object.SHA256 == hash) {
			return h.serveNamedVersion(r, named)
		}
	}
	return h.ServeReference(r, lookup.Reference{Kind: kind, Hash: hash})
}

// ServeReference resolves reference and serves its file.
func (h *Files) ServeReference(r *Request, reference lookup.Reference) error {
	file, err := h.Catalog.Resolve(r.Context, reference)
	if err != nil {
		return err
	}
	return h.serveResolved(r, reference, file)
}

// serveResolved serves file, the result of reference. If the holders call the file
// retired, they may be an epoch ahead: it looks for that epoch and resolves again. Their
// claim is unproven, so it changes the answer only if the manifest agrees.
func (h *Files) serveResolved(r *Request, reference lookup.Reference, file lookup.File) error {
	r.isPinned = reference.Kind == lookup.ByPath && reference.Epoch != lookup.LatestEpoch
	r.AddConfirmation(!file.IsUnconfirmed)
	readError := h.serveFile(r, file, reference.Kind)
	mayBeReplaced := reference.Kind == lookup.ByPath && reference.Epoch == lookup.LatestEpoch && errors.Is(readError, lookup.ErrRetired)
	if !errors.Is(readError, download.ErrRetired) && !mayBeReplaced {
		return readError
	}
	if _, err := h.Catalog.RefreshEpoch(r.Context); err != nil {
		return err
	}
	current, err := h.Catalog.Resolve(r.Context, reference)
	if err != nil || current == file {
		return cmp.Or(err, readError)
	}
	r.AddConfirmation(!current.IsUnconfirmed)
	return h.serveFile(r, current, reference.Kind)
}

const (
	binaryType = "application/octet-stream"
	// CacheControl has max-age=0 because micromamba ignores no-cache.
	CacheControl = "no-cache, max-age=0, no-transform"
)

// passiveTypes holds the types that a browser displays without running script.
// HTML, SVG, XML and JavaScript are absent on purpose: they would run on the
// origin of the institution that hosts the mirror.
var passiveTypes = map[string]string{
	".txt":  "text/plain; charset=utf-8",
	".md":   "text/plain; charset=utf-8",
	".csv":  "text/csv",
	".tsv":  "text/tab-separated-values",
	".json": "application/json",
	".png":  "image/png",
	".jpg":  "image/jpeg",
	".jpeg": "image/jpeg",
	".gif":  "image/gif",
	".webp": "image/webp",
	".mp3":  "audio/mpeg",
	".mp4":  "video/mp4",
}

// representation holds the response fields that depend only on the manifest.
type representation struct {
	entityTag    string
	contentType  string
	date         versionDate
	reprDigest   string
	legacyDigest string
}

// FormatEntityTag returns the ETag of file.
func FormatEntityTag(file lookup.File) string { return `"` + file.Object.ID.String() + `"` }

func describeFile(file lookup.File, kind lookup.ReferenceKind, date versionDate) representation {
	digest := base64.StdEncoding.EncodeToString(file.Object.SHA256[:])
	described := representation{
		entityTag:    FormatEntityTag(file),
		contentType:  binaryType,
		date:         date,
		reprDigest:   "sha-256=:" + digest + ":",
		legacyDigest: "SHA-256=" + digest,
	}
	if passiveType, ok := passiveTypes[strings.ToLower(path.Ext(file.Path))]; ok && kind == lookup.ByPath {
		described.contentType = passiveType
	}
	return described
}

// addValidators adds the fields that a 304 has too.
func (d *representation) addValidators(r *Request) {
	r.AddHeader("ETag", d.entityTag)
	AddCacheControl(r, d.date.isReplacement)
}

func (d *representation) addHeaders(r *Request, contentType string) {
	d.addValidators(r)
	r.AddContentType(contentType)
	r.AddHeader("Accept-Ranges", "bytes")
	r.AddHeader("Repr-Digest", d.reprDigest)
	r.AddHeader("Digest", d.legacyDigest)
	if lastModified := d.date.formatLastModified(r); lastModified != "" {
		r.AddHeader("Last-Modified", lastModified)
	}
}
