package gateway

import (
	"maps"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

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

// unfinishedVersion describes the responses with one version that are in progress, or have ended early.
type unfinishedVersion struct {
	activeCount int
	// expiresAt is resumeTimeout after the last response that ended early.
	expiresAt time.Time
}

func (v unfinishedVersion) isResumable() bool {
	return v.activeCount > 0 || time.Now().Before(v.expiresAt)
}

// downloadTable remembers unfinished responses. A complete one cancels no other, since several processes may share an address.
type downloadTable struct {
	// mutex guards the maps in entries.
	mutex   sync.Mutex
	entries *lru.Cache[downloadKey, map[content.ID]unfinishedVersion]
}

// update adds activeDelta to the active responses with object, and remembers it at least until expiresAt.
func (d *downloadTable) update(key downloadKey, object content.ID, activeDelta int, expiresAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	versions, exists := d.entries.Get(key)
	if !exists {
		versions = map[content.ID]unfinishedVersion{}
	}
	version := versions[object]
	version.activeCount = max(0, version.activeCount+activeDelta) // The entry may have been evicted during the response.
	if expiresAt.After(version.expiresAt) {
		version.expiresAt = expiresAt
	}
	versions[object] = version
	maps.DeleteFunc(versions, func(_ content.ID, version unfinishedVersion) bool { return !version.isResumable() })
	if len(versions) == 0 {
		d.entries.Remove(key)
	} else {
		d.entries.Add(key, versions)
	}
}

func (d *downloadTable) hasOtherVersion(key downloadKey, object content.ID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	versions, _ := d.entries.Get(key)
	for other, version := range versions {
		if other != object && version.isResumable() {
			return true
		}
	}
	return false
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
	if !g.downloads.hasOtherVersion(key, file.Object.ID) {
		return nil
	}
	return newStatusError(http.StatusPreconditionFailed, "path=%q was replaced during a download from this address: read it from the start without ranges, or from /epochs/N/", file.Path)
}

// trackDownload calls send, and remembers the version of file until send has succeeded.
func (g *Gateway) trackDownload(key downloadKey, file File, send func() error) error {
	if key.path == "" {
		return send()
	}
	g.downloads.update(key, file.Object.ID, 1, time.Time{})
	err := send()
	var expiresAt time.Time
	if err != nil {
		expiresAt = time.Now().Add(resumeTimeout)
	}
	g.downloads.update(key, file.Object.ID, -1, expiresAt)
	return err
}
