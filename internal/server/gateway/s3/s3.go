// Package s3 serves the read-only subset of the S3 API.
package s3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
)

// Handler is safe for concurrent use.
type Handler struct {
	Files    *plain.Files
	Listings *listing.Handler
}

// BucketName is the only bucket, so that a path-style S3 URL is the file's ordinary URL.
const BucketName = "files"

var (
	// bucketParameters identify an S3 request for the bucket, whatever its header.
	bucketParameters = []string{
		"list-type", "prefix", "delimiter", "marker", "max-keys", "encoding-type", "start-after", "continuation-token", "fetch-owner", "location",
	}
	s3ErrorCodes = map[int]string{
		http.StatusBadRequest:                   "InvalidArgument",
		http.StatusNotFound:                     "NoSuchKey",
		http.StatusRequestedRangeNotSatisfiable: "InvalidRange",
	}
)

// IsS3Request reports whether the client expects the responses of S3 where those differ from a web server's.
func IsS3Request(r *plain.Request) bool {
	for parameter := range strings.SplitSeq(r.RawQuery, "&") {
		if name, _, _ := strings.Cut(parameter, "="); slices.Contains(bucketParameters, name) {
			return true
		}
	}
	return r.IsS3Client
}

// parseS3Query refuses a parameter that selects another operation, such as ?acl or ?versions.
func parseS3Query(rawQuery string, supportedNames []string) (url.Values, error) {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, httpserver.NewStatusError(http.StatusBadRequest, "parse the query: %v", err)
	}
	for name := range parameters {
		isNeutral := name == "epoch" || strings.HasPrefix(strings.ToLower(name), "x-") || strings.HasPrefix(name, "response-")
		if !isNeutral && !slices.Contains(supportedNames, name) {
			return nil, httpserver.NewStatusError(http.StatusNotImplemented, "parameter=%q is not supported", name)
		}
	}
	return parameters, nil
}

// ServeService serves ListBuckets at the root of an endpoint. Any other path names an unknown bucket.
func ServeService(r *plain.Request, path string) error {
	if name, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); name != "" {
		writeErrorCode(r, http.StatusNotFound, "NoSuchBucket", fmt.Sprintf("bucket=%.80q does not exist: the only bucket is %q, with path-style addressing", name, BucketName))
		return nil
	}
	parameters, err := parseS3Query(r.RawQuery, []string{"max-buckets", "prefix"})
	if err != nil {
		return err
	}
	type bucket struct{ Name, CreationDate string }
	var buckets []bucket
	if strings.HasPrefix(BucketName, parameters.Get("prefix")) {
		buckets = []bucket{{BucketName, time.Unix(0, 0).UTC().Format(s3TimeFormat)}}
	}
	return writeXML(r, http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
		Owner   struct{ ID, DisplayName string }
		Buckets []bucket `xml:"Buckets>Bucket"`
	}{Buckets: buckets})
}

// ServeObject serves GetObject and HeadObject. A key is exact, and a directory is not an object.
func (h *Handler) ServeObject(r *plain.Request, key string, epoch uint64) error {
	if _, err := parseS3Query(r.RawQuery, nil); err != nil {
		return err
	}
	if path, err := plain.CleanPath(key); err != nil || path != key {
		return fmt.Errorf("key=%q: %w", key, lookup.ErrNotFound)
	}
	return h.Files.ServePath(r, key, epoch)
}

// ServeBucket serves HeadBucket, GetBucketLocation and both versions of ListObjects.
func (h *Handler) ServeBucket(r *plain.Request, epoch uint64) error {
	parameters, err := parseS3Query(r.RawQuery, bucketParameters)
	switch {
	case err != nil:
		return err
	case r.IsHead:
		r.AddHeader("X-Amz-Bucket-Region", "us-east-1")
		r.AddHeader("Cache-Control", "no-store")
		r.WriteHeader(http.StatusOK, 0)
		return nil
	case parameters.Has("location"):
		return writeXML(r, http.StatusOK, struct {
			XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
		}{})
	}
	return h.serveS3Listing(r, parameters, epoch)
}

// WriteError sends an error document with the code of status.
func WriteError(r *plain.Request, status int, message string) {
	writeErrorCode(r, status, cmp.Or(s3ErrorCodes[status], strings.ReplaceAll(http.StatusText(status), " ", "")), message)
}

func writeErrorCode(r *plain.Request, status int, code, message string) {
	_ = writeXML(r, status, struct { // After a failure, the server closes the connection.
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: code, Message: message})
}

// writeXML fails, before the response begins, if there is no memory or disk space for the document.
func writeXML(r *plain.Request, status int, document any) error {
	body, err := retainXML(r, document)
	if err == nil {
		sendXML(r, status, body)
	}
	return err
}

// retainXML returns the encoding of document, for sendXML.
func retainXML(r *plain.Request, document any) (limits.Body, error) {
	encoded := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(encoded).Encode(document); err != nil {
		panic(err) // Only an unsupported type fails.
	}
	return r.Socket.RetainBody(bytes.Clone(encoded.Bytes())) // The buffer's spare capacity would not be charged.
}

// sendXML releases body. It forbids caching, because other clients get another response from the same URL.
func sendXML(r *plain.Request, status int, body limits.Body) {
	defer body.Release()
	r.AddContentType("application/xml")
	r.AddHeader("Cache-Control", "no-store")
	r.WriteHeader(status, body.Length)
	if !r.IsHead {
		_ = r.SendBody(&body) // The server closes a broken connection.
	}
}
