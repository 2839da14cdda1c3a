package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// BucketScheme starts the address of a [Bucket].
const BucketScheme = "s3://"

// maxPageBytes bounds one page of a listing: 1,000 escaped keys of 1,024 bytes, with their metadata.
const maxPageBytes = 16 << 20

// Bucket reads the objects under one prefix of an S3 bucket. It is safe for concurrent use.
type Bucket struct {
	client       minio.Core
	name, prefix string
	// locationPrefix, followed by a key, is the location of an object.
	locationPrefix string
	isAnonymous    bool
}

// OpenBucket connects to address, which is s3://BUCKET/PREFIX, with the AWS configuration of the environment.
// Requests are unsigned with isAnonymous, or if there are no credentials.
func OpenBucket(ctx context.Context, address string, isAnonymous bool) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(address, BucketScheme), "/")
	host, options, err := loadClientOptions(ctx, isAnonymous)
	if err != nil {
		return nil, fmt.Errorf("AWS configuration: %w", err)
	}
	options.Transport = listingChecker{options.Transport}
	core, err := minio.NewCore(host, options)
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %q: %w", host, err)
	}
	return &Bucket{client: *core, name: name, prefix: prefix, locationPrefix: BucketScheme + host + "/" + name + "/", isAnonymous: options.Creds == nil}, nil
}

// listingChecker fails a request for a page whose answer is another document. The client would take that for the last page.
type listingChecker struct{ transport http.RoundTripper }

func (c listingChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := c.transport.RoundTrip(request)
	if err != nil || answer.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return answer, err
	}
	body := answer.Body
	defer time.AfterFunc(stallTimeout, func() { _ = body.Close() }).Stop() // That ends a stalled read.
	page, err := io.ReadAll(io.LimitReader(body, maxPageBytes))
	_ = body.Close() // Nothing was written.
	var listing struct {
		XMLName     xml.Name `xml:"ListBucketResult"`
		IsTruncated *bool
	}
	if err = cmp.Or(err, xml.Unmarshal(page, &listing)); err != nil || listing.IsTruncated == nil {
		return nil, fmt.Errorf("the answer to a listing must be a ListBucketResult with IsTruncated, of at most %d bytes: %.200q", maxPageBytes, page)
	}
	answer.Body = io.NopCloser(bytes.NewReader(page))
	return answer, nil
}

// List calls visit with each object in the directory that the prefix names, and its key relative to that.
// If there is none and the prefix is the key of an object, it visits that one by its last name, and sets isSingleObject.
func (b *Bucket) List(ctx context.Context, visit func(name string, object Object) error) (isSingleObject bool, _ error) {
	directory, isEmpty := b.prefix, true
	if directory != "" && !strings.HasSuffix(directory, "/") {
		directory += "/"
	}
	for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: directory, Recursive: true, FetchOwner: new(false)}) {
		name, hasPrefix := strings.CutPrefix(info.Key, directory)
		switch {
		case info.Err != nil:
			return false, b.explainError(info.Err)
		case !hasPrefix || info.Size < 0:
			return false, fmt.Errorf("the listing of prefix=%q has key=%.200q with size=%d", directory, info.Key, info.Size)
		case info.Size == 0 && strings.HasSuffix(info.Key, "/"): // It marks a directory.
			continue
		}
		isEmpty = false
		if err := visit(name, b.describeObject(info)); err != nil {
			return false, err
		}
	}
	if err := context.Cause(ctx); err != nil || !isEmpty || directory == b.prefix { // A cancelled listing ends without an error.
		return false, err
	}
	info, err := b.client.StatObject(ctx, b.name, b.prefix, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return false, nil
	} else if err != nil {
		return false, b.explainError(err)
	}
	return true, visit(b.prefix[strings.LastIndex(b.prefix, "/")+1:], b.describeObject(info))
}

func (b *Bucket) describeObject(info minio.ObjectInfo) Object {
	return Object{Location: b.locationPrefix + info.Key, Size: info.Size, Modified: info.LastModified.Truncate(time.Second), Version: info.ETag}
}

func (b *Bucket) fetch(ctx context.Context, location string, offset int64) (response, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, header, err := b.client.GetObject(ctx, b.name, strings.TrimPrefix(location, b.locationPrefix), options)
	if err != nil {
		return response{}, b.explainError(err)
	}
	result := response{Object: b.describeObject(info), body: body}
	if result.offset, result.Size, err = parseRange(header, info.Size); err != nil {
		return response{}, errors.Join(err, body.Close())
	}
	return result, nil
}

func (b *Bucket) explainError(err error) error {
	refusal := minio.ToErrorResponse(err)
	switch {
	case refusal.StatusCode == 0:
		return removeURL(err)
	case refusal.StatusCode == http.StatusForbidden && b.isAnonymous:
		refusal.Message += " The request had no credentials: set AWS_PROFILE, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
	case refusal.StatusCode == http.StatusForbidden:
		refusal.Message += " For a public bucket, pass --no-sign-request"
	}
	return fmt.Errorf("S3 answered status=%d code=%.100q: %.500q", refusal.StatusCode, refusal.Code, cmp.Or(refusal.Message, err.Error()))
}
