package plain

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// wget, curl and rclone resume a download with a range and no validator. The rules of this file depend only
// on the request and the manifest, so every server applies them alike. See journal/stateless-http-rules.md.
const (
	// resumeRefusalPeriod is how long after a replacement every such range of rclone is refused.
	resumeRefusalPeriod = 10 * time.Minute
	// replacementCheckInterval is how often a response to rclone checks that its version is still live.
	replacementCheckInterval = time.Minute
)

// checkResume refuses a range that may continue a download of an earlier version of the path.
// Ignoring Range would not do: wget then skips the start of the body.
func checkResume(r *Request, catalog lookup.Catalog, file lookup.File, date versionDate) error {
	if r.isPinned || r.IsHead || !date.isReplacement || r.GetHeader("If-Range") != "" || r.GetHeader("If-Match") != "" {
		return nil
	}
	field := r.GetHeader("Range")
	firstText, lastText, _ := strings.Cut(strings.TrimPrefix(field, "bytes="), "-")
	if first, ok := parsePosition(firstText); !ok || first == 0 {
		return nil
	}
	addedTime := time.Unix(file.AddedUnix, 0).UTC()
	isRefused := r.isWget || (r.isCurl && lastText == "") || (r.IsRclone && r.GetDate().Sub(addedTime).Abs() < resumeRefusalPeriod)
	// Over S3, rclone resumes up to the last byte of its version. It notices by itself only that a file has grown.
	if last, ok := parsePosition(lastText); ok && r.IsRclone && !isRefused && last >= file.Object.Size {
		err := catalog.ScanVersions(r.Context, file, 0, func(version lookup.File) { isRefused = isRefused || last == version.Object.Size-1 })
		if err != nil {
			return err
		}
	}
	if !isRefused {
		return nil
	}
	return httpserver.NewStatusError(http.StatusPreconditionFailed, "path=%q was replaced in epoch=%d, and range=%.80q may continue an earlier version: read it from the start, or from /epochs/%[2]d/",
		file.Path, file.AddedEpoch, field)
}

// redirectToEpoch sends wget, which resumes at the target of a redirect, to a URL that has only this version.
// The Location is relative, so it keeps the scheme, host and prefix that the client used in front of a proxy.
func redirectToEpoch(r *Request, file lookup.File) {
	root := strings.Repeat("../", strings.Count(r.Path, "/")-1)
	if r.isUnconfirmed { // The server may have a certificate again when wget returns.
		root += VersionRoute[1:] + formatVersionTag(file, true) + "/"
	}
	writeRedirect(r, fmt.Sprintf("%sepochs/%d/files/%s", root, file.AddedEpoch, httpwire.EscapePath(file.Path)))
}

// liveVersionWriter fails once path names other content than object. rclone resumes at the original URL, so
// a long response has to end while checkResume still refuses that.
type liveVersionWriter struct {
	io.Writer
	ctx       context.Context
	catalog   lookup.Catalog
	path      string
	object    content.Object
	checkedAt time.Time
}

func (w *liveVersionWriter) Write(data []byte) (int, error) {
	if time.Since(w.checkedAt) >= replacementCheckInterval {
		w.checkedAt = time.Now()
		live, err := w.catalog.Resolve(w.ctx, lookup.Reference{Path: w.path, Epoch: lookup.LatestEpoch})
		if err == nil && live.Object != w.object {
			return 0, fmt.Errorf("path=%q was replaced in epoch=%d, during a response to rclone", live.Path, live.AddedEpoch)
		}
	}
	return w.Writer.Write(data)
}
