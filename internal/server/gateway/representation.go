package gateway

import (
	"encoding/base64"
	"path"
	"strings"
)

const (
	binaryType = "application/octet-stream"
	// cacheControl has max-age=0 because micromamba ignores no-cache.
	cacheControl = "no-cache, max-age=0, no-transform"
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

func formatEntityTag(file File) string { return `"` + file.Object.ID.String() + `"` }

func describeFile(file File, kind ReferenceKind, date versionDate) representation {
	digest := base64.StdEncoding.EncodeToString(file.Object.SHA256[:])
	described := representation{
		entityTag:    formatEntityTag(file),
		contentType:  binaryType,
		date:         date,
		reprDigest:   "sha-256=:" + digest + ":",
		legacyDigest: "SHA-256=" + digest,
	}
	if passiveType, ok := passiveTypes[strings.ToLower(path.Ext(file.Path))]; ok && kind == ByPath {
		described.contentType = passiveType
	}
	return described
}

// addValidators adds the fields that a 304 has too.
func (d *representation) addValidators(r *request) {
	r.addHeader("ETag", d.entityTag)
	addCacheControl(r, d.date.isReplacement)
}

func (d *representation) addHeaders(r *request, contentType string) {
	d.addValidators(r)
	r.addContentType(contentType)
	r.addHeader("Accept-Ranges", "bytes")
	r.addHeader("Repr-Digest", d.reprDigest)
	r.addHeader("Digest", d.legacyDigest)
	if lastModified := d.date.formatLastModified(r); lastModified != "" {
		r.addHeader("Last-Modified", lastModified)
	}
}
