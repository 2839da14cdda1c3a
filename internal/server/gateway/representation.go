package gateway

import (
	"encoding/base64"
	"net/http"
	"path"
	"strings"
	"time"
)

const (
	binaryType   = "application/octet-stream"
	cacheControl = "no-cache, no-transform"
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
	entityTag   string
	contentType string
	// lastModified is empty, and modifiedUnix 0, if the time is unknown.
	lastModified string
	modifiedUnix int64
	reprDigest   string
	legacyDigest string
}

// describeFile replaces a modification time after now with now, as RFC 9110, section 8.8.2.1, requires.
func describeFile(file File, kind ReferenceKind, now time.Time) representation {
	digest := base64.StdEncoding.EncodeToString(file.Object.SHA256[:])
	described := representation{
		entityTag:    `"` + file.Object.ID.String() + `"`,
		contentType:  binaryType,
		reprDigest:   "sha-256=:" + digest + ":",
		legacyDigest: "SHA-256=" + digest,
	}
	if kind != ByPath {
		return described
	}
	if passiveType, ok := passiveTypes[strings.ToLower(path.Ext(file.Path))]; ok {
		described.contentType = passiveType
	}
	if modified := time.Unix(min(file.ModifiedUnix, now.Unix()), 0).UTC(); file.ModifiedUnix != 0 && modified.Year() >= 1 {
		described.lastModified, described.modifiedUnix = modified.Format(http.TimeFormat), modified.Unix()
	}
	return described
}

// addValidators adds the fields that a 304 has too. Caches revalidate even a
// hash URL, because its file can be retired.
func (d *representation) addValidators(r *request) {
	r.addHeader("ETag", d.entityTag)
	r.addHeader("Cache-Control", cacheControl)
}

func (d *representation) addHeaders(r *request, contentType string) {
	d.addValidators(r)
	r.addContentType(contentType)
	r.addHeader("Accept-Ranges", "bytes")
	r.addHeader("Repr-Digest", d.reprDigest)
	r.addHeader("Digest", d.legacyDigest)
	r.addHeader("Access-Control-Allow-Origin", "*")
	if d.lastModified != "" {
		r.addHeader("Last-Modified", d.lastModified)
	}
}
