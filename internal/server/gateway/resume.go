package gateway

import (
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	maxUnfinishedDownloadCount = 1024
	// resumeTimeout is how long after its end an incomplete response is remembered.
	resumeTimeout = 10 * time.Minute
)

// downloadKey identifies the reads of one unpinned path by wget or rclone, which resume by themselves
// and without a validator. It is zero for any other read.
type downloadKey struct {
	client   netip.Addr
	isRclone bool
	path     string
}

// unfinishedDownload is a response that is in progress, or has ended early.
type unfinishedDownload struct {
	object content.ID
	// expiresAt is zero while the response is in progress.
	expiresAt time.Time
}

func (g *Gateway) findDownloadKey(r *request, file File, kind ReferenceKind) downloadKey {
	if kind != ByPath || r.isPinned || r.isHead || (!r.isRclone() && !r.isWget()) {
		return downloadKey{}
	}
	return downloadKey{g.findClientAddress(r).Addr(), r.isRclone(), strings.Clone(file.Path)} // The path may be part of a larger request.
}

// checkResume refuses a range that would continue the client's unfinished download of another version.
// Ignoring Range would not do: wget then skips the start of the body.
func (g *Gateway) checkResume(r *request, key downloadKey, file File) error {
	if key.path == "" {
		return nil
	}
	field := r.requestHeader("Range")
	if field == "" || strings.HasPrefix(field, "bytes=0-") || r.requestHeader("If-Range") != "" || r.requestHeader("If-Match") != "" {
		return nil
	}
	earlier, exists := g.downloads.Get(key)
	if !exists || earlier.object == file.Object.ID || (!earlier.expiresAt.IsZero() && time.Now().After(earlier.expiresAt)) {
		return nil
	}
	return newStatusError(http.StatusPreconditionFailed, "path=%q was replaced during this client's download: read it from the start", file.Path)
}

// trackDownload calls send, and remembers the version of file until send has succeeded.
func (g *Gateway) trackDownload(key downloadKey, file File, send func() error) error {
	if key.path == "" {
		return send()
	}
	g.downloads.Add(key, unfinishedDownload{object: file.Object.ID})
	err := send()
	if err == nil {
		g.downloads.Remove(key)
	} else {
		g.downloads.Add(key, unfinishedDownload{object: file.Object.ID, expiresAt: time.Now().Add(resumeTimeout)})
	}
	return err
}
