package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func (g *Gateway) serveBLAKE3(r *request, rest string) error { return g.serveHash(r, ByBLAKE3, rest) }

func (g *Gateway) serveSHA256(r *request, rest string) error { return g.serveHash(r, BySHA256, rest) }

func (g *Gateway) serveHash(r *request, kind ReferenceKind, text string) error {
	hash, err := signing.ParseHash(text)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "%v", err)
	}
	r.isByHash, r.isBySHA256 = true, kind == BySHA256
	return g.serveNamedHash(r, Reference{Kind: kind, Hash: hash}, parseNamedVersion(r.rawQuery))
}

// serveReference resolves reference and serves its file. If the holders call the file
// retired, they may be an epoch ahead: it looks for that epoch and resolves again. Their
// claim is unproven, so it changes the answer only if the manifest agrees.
func (g *Gateway) serveReference(r *request, reference Reference) error {
	r.isPinned = reference.Kind == ByPath && reference.Epoch != LatestEpoch
	file, err := g.config.Catalog.Resolve(r.ctx, reference)
	if err != nil {
		return err
	}
	r.addConfirmation(!file.IsUnconfirmed)
	readError := g.serveFile(r, file, reference.Kind)
	mayBeReplaced := reference.Kind == ByPath && reference.Epoch == LatestEpoch && errors.Is(readError, ErrRetired)
	if !errors.Is(readError, download.ErrRetired) && !mayBeReplaced {
		return readError
	}
	if _, err := g.config.Catalog.RefreshEpoch(r.ctx); err != nil {
		return err
	}
	current, err := g.config.Catalog.Resolve(r.ctx, reference)
	if err != nil || current == file {
		return cmp.Or(err, readError)
	}
	r.addConfirmation(!current.IsUnconfirmed)
	return g.serveFile(r, current, reference.Kind)
}

// serveLatestPath serves /files/PATH, which ?epoch=N may pin.
func (g *Gateway) serveLatestPath(r *request, rest string) error {
	epoch, err := parseEpochQuery(r.rawQuery)
	if err != nil {
		return err
	}
	return g.servePath(r, rest, epoch)
}

// servePinnedPath serves /epochs/N/files/PATH.
func (g *Gateway) servePinnedPath(r *request, rest string) error {
	epochText, rest, _ := strings.Cut(rest, "/")
	epoch, err := parseEpoch(epochText)
	if err != nil {
		return err
	}
	if rest == "files" {
		return g.serveRoot(r, epoch)
	}
	rest, ok := strings.CutPrefix(rest, "files/")
	if !ok && r.isS3Client {
		return serveS3Service(r, "/"+rest)
	}
	if !ok {
		return fmt.Errorf("%w: the form of a pinned URL is /epochs/N/files/PATH", ErrNotFound)
	}
	return g.servePath(r, rest, epoch)
}

// serveLatestRoot serves /files without a trailing slash.
func (g *Gateway) serveLatestRoot(r *request, _ string) error {
	epoch, err := parseEpochQuery(r.rawQuery)
	if err != nil {
		return err
	}
	return g.serveRoot(r, epoch)
}

func (g *Gateway) serveRoot(r *request, epoch uint64) error {
	if r.isS3() {
		return g.serveBucket(r, epoch)
	}
	r.redirectToDirectory(bucketName)
	return nil
}

func (g *Gateway) servePath(r *request, rawPath string, epoch uint64) error {
	switch {
	case rawPath == "" && r.isS3():
		return g.serveBucket(r, epoch)
	case r.isS3Client:
		return g.serveS3Object(r, rawPath, epoch)
	}
	path, err := cleanPath(rawPath)
	if err != nil {
		return err
	}
	if path == "" || strings.HasSuffix(rawPath, "/") {
		return g.serveListing(r, listingPage{directory: path, epoch: epoch, linkPrefixes: r.listLinkPrefixes(rawPath)})
	}
	reference := Reference{Path: path, Epoch: epoch}
	if epoch == LatestEpoch {
		r.livePath = path
	}
	if r.version != nil && r.version.pathDigest == computePathDigest(path) {
		return g.serveTaggedVersion(r, reference)
	}
	err = g.serveReference(r, reference)
	switch {
	case !errors.Is(err, ErrIsDirectory):
		return err
	case !r.expectsListing():
		return fmt.Errorf("%w; the URL of its listing ends with a slash", err)
	}
	r.redirectToDirectory(rawPath)
	return nil
}

// redirectToDirectory appends a slash. The Location is relative, so it keeps the
// scheme, host and prefix that the client used in front of a proxy.
func (r *request) redirectToDirectory(path string) {
	location := httpwire.EscapeSegment(path[strings.LastIndexByte(path, '/')+1:]) + "/" + r.formatEpochQuery()
	r.addHeader("Location", location)
	r.writeText(http.StatusMovedPermanently, location)
}

// formatEpochQuery returns the request's own ?epoch=N, or nothing.
func (r *request) formatEpochQuery() string {
	if epoch, err := parseEpochQuery(r.rawQuery); err == nil && epoch != LatestEpoch {
		return "?epoch=" + strconv.FormatUint(epoch, 10)
	}
	return ""
}

// cleanPath drops empty and "." segments, which no archive path has: rclone
// requests "c:d.txt" as "./c:d.txt".
func cleanPath(path string) (string, error) {
	isRedundant := func(segment string) bool { return segment == "" || segment == "." }
	isClean := true
	for segment := range strings.SplitSeq(path, "/") {
		if segment == ".." {
			return "", newStatusError(http.StatusBadRequest, `path=%q must not have a ".." segment`, path)
		}
		isClean = isClean && !isRedundant(segment)
	}
	if isClean {
		return path, nil
	}
	return strings.Join(slices.DeleteFunc(strings.Split(path, "/"), isRedundant), "/"), nil
}

func parseEpochQuery(rawQuery string) (uint64, error) {
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if text, ok := strings.CutPrefix(parameter, "epoch="); ok {
			return parseEpoch(text)
		}
	}
	return LatestEpoch, nil
}

func parseEpoch(text string) (uint64, error) {
	epoch, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "epoch=%q must be a decimal number below 2^63", text)
	}
	return epoch, nil
}
