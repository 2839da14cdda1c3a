package gateway

import (
	"errors"
	"fmt"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/s3"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/zipstream"
)

// pathRouter chooses between a file, a listing and S3, which share their URLs.
type pathRouter struct {
	files    *plain.Files
	listings *listing.Handler
	s3       *s3.Handler
	zips     *zipstream.Handler
}

// serveLatestPath serves /files/PATH, which ?epoch=N may pin.
func (h *pathRouter) serveLatestPath(r *plain.Request, rest string) error {
	return h.servePath(r, rest, r.Selected.Epoch)
}

// servePinnedPath serves /epochs/N/files/PATH and /epochs/N/zip/DIRECTORY.
func (h *pathRouter) servePinnedPath(r *plain.Request, rest string) error {
	epochText, rest, _ := strings.Cut(rest, "/")
	epoch, err := r.Selected.PinToEpoch(epochText)
	if err != nil {
		return err
	}
	if rest == "files" {
		return h.serveRoot(r, epoch)
	}
	if rawPath, isZIP := strings.CutPrefix(rest+"/", "zip/"); isZIP {
		directory, err := plain.CleanPath(rawPath)
		if err != nil {
			return err
		}
		return r.RunInView(h.files.Catalog, epoch, func(view lookup.View) error { return h.zips.Serve(r, directory, view) })
	}
	rest, ok := strings.CutPrefix(rest, "files/")
	if !ok && r.IsS3Client {
		return s3.ServeService(r, "/"+rest)
	}
	if !ok {
		return fmt.Errorf("%w: the form of a pinned URL is /epochs/N/files/PATH or /epochs/N/zip/DIRECTORY", lookup.ErrNotFound)
	}
	return h.servePath(r, rest, epoch)
}

// serveLatestRoot serves /files without a trailing slash.
func (h *pathRouter) serveLatestRoot(r *plain.Request, _ string) error {
	return h.serveRoot(r, r.Selected.Epoch)
}

func (h *pathRouter) serveRoot(r *plain.Request, epoch uint64) error {
	if s3.IsS3Request(r) {
		return h.s3.ServeBucket(r, epoch)
	}
	r.RedirectToDirectory(s3.BucketName, r.FormatEpochQuery())
	return nil
}

func (h *pathRouter) servePath(r *plain.Request, rawPath string, epoch uint64) error {
	switch {
	case rawPath == "" && s3.IsS3Request(r):
		return h.s3.ServeBucket(r, epoch)
	case r.IsS3Client:
		return h.s3.ServeObject(r, rawPath, epoch)
	}
	path, err := plain.CleanPath(rawPath)
	if err != nil {
		return err
	}
	if path == "" || strings.HasSuffix(rawPath, "/") {
		return h.listings.ServePage(r, path, rawPath, epoch)
	}
	err = h.files.ServePath(r, path, epoch)
	switch {
	case !errors.Is(err, lookup.ErrIsDirectory):
		return err
	case !r.ExpectsListing():
		return fmt.Errorf("%w; the URL of its listing ends with a slash", err)
	}
	r.RedirectToDirectory(rawPath, r.FormatEpochQuery())
	return nil
}

// serveVersionRoute serves /version/TAG/files/PATH and /version/TAG/epochs/N/files/PATH.
func (h *pathRouter) serveVersionRoute(r *plain.Request, rest string) error {
	if err := r.CutVersion(rest); err != nil {
		return err
	}
	if r.Selected.Tag != "" {
		return fmt.Errorf("%w: tag=%q has no effect under %s", lookup.ErrMalformedVersion, r.Selected.Tag, plain.VersionRoute)
	}
	if rest, isLatest := strings.CutPrefix(r.Path, "/files/"); isLatest {
		return h.serveLatestPath(r, rest)
	}
	if rest, isPinned := strings.CutPrefix(r.Path, "/epochs/"); isPinned {
		return h.servePinnedPath(r, rest)
	}
	return fmt.Errorf("%w: /files/ or /epochs/ must follow the version", lookup.ErrNotFound)
}
