package gateway

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// bucketName is the only bucket, so that a path-style S3 URL is the file's ordinary URL.
const bucketName = "files"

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

// isS3 reports whether the client expects the responses of S3 where those differ from a web server's.
func (r *request) isS3() bool {
	for parameter := range strings.SplitSeq(r.rawQuery, "&") {
		if name, _, _ := strings.Cut(parameter, "="); slices.Contains(bucketParameters, name) {
			return true
		}
	}
	return r.isS3Client
}

// parseS3Query refuses a parameter that selects another operation, such as ?acl or ?versions.
func parseS3Query(rawQuery string, supportedNames []string) (url.Values, error) {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "parse the query: %v", err)
	}
	for name := range parameters {
		isNeutral := name == "epoch" || strings.HasPrefix(strings.ToLower(name), "x-") || strings.HasPrefix(name, "response-")
		if !isNeutral && !slices.Contains(supportedNames, name) {
			return nil, newStatusError(http.StatusNotImplemented, "parameter=%q is not supported", name)
		}
	}
	return parameters, nil
}

// s3ServiceRoute has every path of an S3 client that no other route has.
var s3ServiceRoute = route{"", func(g *Gateway, r *request, path string) error {
	return serveS3Service(r, strings.TrimPrefix(path, g.pathPrefix))
}}

// serveS3Service serves ListBuckets at the root of an endpoint. Any other path names an unknown bucket.
func serveS3Service(r *request, path string) error {
	if name, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); name != "" {
		r.writeS3Error(http.StatusNotFound, "NoSuchBucket", fmt.Sprintf("bucket=%.80q does not exist: the only bucket is %q, with path-style addressing", name, bucketName))
		return nil
	}
	parameters, err := parseS3Query(r.rawQuery, []string{"max-buckets", "prefix"})
	if err != nil {
		return err
	}
	type bucket struct{ Name, CreationDate string }
	var buckets []bucket
	if strings.HasPrefix(bucketName, parameters.Get("prefix")) {
		buckets = []bucket{{bucketName, time.Unix(0, 0).UTC().Format(s3TimeFormat)}}
	}
	return r.writeXML(http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
		Owner   struct{ ID, DisplayName string }
		Buckets []bucket `xml:"Buckets>Bucket"`
	}{Buckets: buckets})
}

// serveS3Object serves GetObject and HeadObject. A key is exact, and a directory is not an object.
func (g *Gateway) serveS3Object(r *request, key string, epoch uint64) error {
	if _, err := parseS3Query(r.rawQuery, nil); err != nil {
		return err
	}
	if path, err := cleanPath(key); err != nil || path != key {
		return fmt.Errorf("key=%q: %w", key, ErrNotFound)
	}
	return g.serveReference(r, Reference{Path: key, Epoch: epoch})
}

// serveBucket serves HeadBucket, GetBucketLocation and both versions of ListObjects.
func (g *Gateway) serveBucket(r *request, epoch uint64) error {
	parameters, err := parseS3Query(r.rawQuery, bucketParameters)
	switch {
	case err != nil:
		return err
	case r.isHead:
		r.addHeader("X-Amz-Bucket-Region", "us-east-1")
		r.addHeader("Cache-Control", "no-store")
		r.writeHeader(http.StatusOK, 0)
		return nil
	case parameters.Has("location"):
		return r.writeXML(http.StatusOK, struct {
			XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
		}{})
	}
	return g.serveS3Listing(r, parameters, epoch)
}

func findS3ErrorCode(status int) string {
	return cmp.Or(s3ErrorCodes[status], strings.ReplaceAll(http.StatusText(status), " ", ""))
}

func (r *request) writeS3Error(status int, code, message string) {
	_ = r.writeXML(status, struct { // After a failure, the server closes the connection.
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: code, Message: message})
}

// writeXML forbids caching, because other clients get another response from the same URL.
// It fails, before the response begins, if there is no memory or disk space for the document.
func (r *request) writeXML(status int, document any) error {
	encoded, err := xml.Marshal(document)
	if err != nil {
		panic(err) // Only an unsupported type fails.
	}
	body, err := r.retainBody(append([]byte(xml.Header), encoded...))
	if err != nil {
		return err
	}
	defer body.release()
	r.addContentType("application/xml")
	r.addHeader("Cache-Control", "no-store")
	r.writeHeader(status, body.length)
	if !r.isHead {
		_ = body.send(r) // The server closes a broken connection.
	}
	return nil
}
