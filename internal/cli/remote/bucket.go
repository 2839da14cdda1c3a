package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// BucketScheme starts the address of a [Bucket].
const BucketScheme = "s3://"

// maxKeyBytes is four times the limit of Amazon S3. It bounds the recursion of a listing.
const maxKeyBytes = 4096

// Bucket reads the objects under one prefix of an S3 bucket. It is safe for concurrent use, except for [Bucket.List].
type Bucket struct {
	client       *s3.Client
	name, prefix string
	// locationPrefix, followed by a key, is the location of an object.
	locationPrefix string
	options        Options
}

// Listing is the outcome of [Bucket.List].
type Listing struct {
	// IsSingleObject is set if the prefix is the key of an object.
	IsSingleObject bool
	// PageCount is the number of responses. Only one by itself is a snapshot of the bucket.
	PageCount int
}

// OpenBucket connects to address, which is s3://BUCKET/PREFIX, with the AWS configuration of the environment.
// Requests are unsigned with options.IsAnonymous, or if there are no credentials.
func OpenBucket(ctx context.Context, address string, options Options) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(address, BucketScheme), "/")
	if name == "" {
		return nil, fmt.Errorf("address=%q must be s3://BUCKET/PREFIX", address)
	}
	client, err := loadClient(ctx, options.IsAnonymous)
	if err != nil {
		return nil, fmt.Errorf("AWS configuration: %w", err)
	}
	endpoint := cmp.Or(aws.ToString(client.Options().BaseEndpoint), client.Options().Region) // A name is unique only in its partition.
	return &Bucket{client: client, name: name, prefix: prefix, locationPrefix: BucketScheme + endpoint + "/" + name + "/", options: options}, nil
}

// List calls visit with each object in the directory that the prefix names, and its key relative to that.
// If there is none and the prefix is the key of an object, it visits that one by its last name.
func (b *Bucket) List(ctx context.Context, visit func(name string, object Object) error) (listing Listing, err error) {
	directory, isEmpty := b.prefix, true
	if directory != "" && !strings.HasSuffix(directory, "/") {
		directory += "/"
	}
	err = b.listPrefix(ctx, directory, &listing, func(key string, object Object) error {
		isEmpty = false
		return visit(strings.TrimPrefix(key, directory), object)
	})
	isDenied := hasStatus(err, http.StatusForbidden)
	if !isEmpty || directory == b.prefix || (err != nil && !isDenied) {
		return listing, err
	}
	name := b.prefix[strings.LastIndex(b.prefix, "/")+1:]
	object, statErr := Stat(ctx, b, name, b.locationPrefix+b.prefix)
	switch {
	case isDenied && (statErr != nil || object.Size == 0): // An empty object may mark a directory.
		return listing, err
	case hasStatus(statErr, http.StatusNotFound):
		return listing, nil
	case statErr != nil:
		return listing, statErr
	}
	listing.IsSingleObject = true
	return listing, visit(name, object)
}

// listPrefix visits the keys that start with prefix, except empty ones that end with a slash. It counts the pages in listing.
func (b *Bucket) listPrefix(ctx context.Context, prefix string, listing *Listing, visit func(key string, object Object) error) error {
	input := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	for lastGroup := ""; ; {
		page, err := b.fetchPage(ctx, &input)
		if err != nil {
			return err
		}
		listing.PageCount++
		serverTime, _ := awsmiddleware.GetServerTime(page.ResultMetadata) // Without a date, no time is old enough.
		for _, entry := range page.Contents {
			key, err := decodeKey(page, entry.Key)
			object := b.describeObject(key, aws.ToInt64(entry.Size), entry.ETag, entry.LastModified, serverTime)
			if err != nil || !strings.HasPrefix(key, prefix) || object.Size < 0 {
				return fmt.Errorf("the listing of prefix=%q has key=%.200q with size=%d", prefix, aws.ToString(entry.Key), object.Size)
			}
			if object.Size == 0 && strings.HasSuffix(key, "/") {
				continue
			}
			if err := visit(key, object); err != nil {
				return err
			}
		}
		for _, entry := range page.CommonPrefixes { // Some stores group keys although the request has no delimiter.
			group, err := decodeKey(page, entry.Prefix)
			if err != nil || !strings.HasPrefix(group, prefix) || group == prefix || len(group) > maxKeyBytes {
				return fmt.Errorf("the listing of prefix=%.200q has commonPrefix=%.200q", prefix, aws.ToString(entry.Prefix))
			}
			if group != lastGroup {
				if err := b.listPrefix(ctx, group, listing, visit); err != nil {
					return err
				}
			}
			lastGroup = group
		}
		if !aws.ToBool(page.IsTruncated) {
			return nil
		}
		if token := aws.ToString(page.NextContinuationToken); token == "" || token == aws.ToString(input.ContinuationToken) {
			return errors.New("a truncated page has no new NextContinuationToken; the store must support ListObjectsV2")
		}
		input.ContinuationToken = page.NextContinuationToken
	}
}

// fetchPage moves the client to the region that a refusal names.
func (b *Bucket) fetchPage(ctx context.Context, input *s3.ListObjectsV2Input) (*s3.ListObjectsV2Output, error) {
	page, err := b.client.ListObjectsV2(ctx, input)
	if _, header := getRefusal(err); header.Get(regionHeader) != "" && header.Get(regionHeader) != b.client.Options().Region {
		b.client = s3.New(b.client.Options(), func(options *s3.Options) { options.Region = header.Get(regionHeader) })
		page, err = b.client.ListObjectsV2(ctx, input)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), b.explainError(err))
	}
	return page, nil
}

func decodeKey(page *s3.ListObjectsV2Output, key *string) (string, error) {
	if page.EncodingType == types.EncodingTypeUrl {
		return url.QueryUnescape(aws.ToString(key))
	}
	return aws.ToString(key), nil
}

// describeObject puts the time in the version, since a gateway may give every file one ETag.
// The time is no validator, since a listing and a response have different ones on some stores.
func (b *Bucket) describeObject(key string, size int64, tag *string, modified *time.Time, serverTime time.Time) Object {
	object := Object{Location: b.locationPrefix + key, Size: size, Modified: discardPlaceholderTime(aws.ToTime(modified))}
	object.Validators.ETag = strings.Trim(strings.TrimPrefix(aws.ToString(tag), "W/"), `"`)
	object.Version = formatVersion(object.Validators.ETag, object.Modified, serverTime)
	return object
}

// probe requests the whole object, since a range of an empty one is an error.
func (b *Bucket) probe(ctx context.Context, name, location string) (response, error) {
	return b.fetch(ctx, name, location, 0)
}

func (b *Bucket) fetch(ctx context.Context, _, location string, offset int64) (response, error) {
	key := strings.TrimPrefix(location, b.locationPrefix)
	input := s3.GetObjectInput{Bucket: &b.name, Key: &key}
	if offset > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-", offset))
	}
	output, err := b.client.GetObject(ctx, &input)
	if err != nil {
		return response{}, b.explainError(err)
	}
	answer := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	serverTime, _ := awsmiddleware.GetServerTime(output.ResultMetadata) // Without a date, no time is old enough.
	result := response{Object: b.describeObject(key, 0, output.ETag, output.LastModified, serverTime), body: output.Body}
	result.offset, result.Size, err = parseRange(answer.Header, answer.ContentLength)
	if err == nil && !b.options.AllowsTypeMismatch && result.Size != 0 {
		err = checkContentCoding(path.Base(key), answer.Header)
	}
	if err != nil {
		return response{}, errors.Join(err, output.Body.Close())
	}
	return result, nil
}

// getRefusal returns the status and the header of the response that err of the SDK is about, or zero values.
func getRefusal(err error) (status int, _ http.Header) {
	if refusal, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && refusal.Response != nil && refusal.Response.Response != nil {
		return refusal.Response.StatusCode, refusal.Response.Header
	}
	return 0, nil
}

// refusalError is an answer of S3 with an error status.
type refusalError struct {
	status        int
	code, message string
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("S3 answered status=%d code=%.100q: %.500q", e.status, e.code, e.message)
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*refusalError](err)
	return ok && refusal.status == status
}

// explainError wraps no [io.EOF], which a caller could take for the end of the file.
func (b *Bucket) explainError(err error) error {
	status, _ := getRefusal(err)
	cause, ok := errors.AsType[smithy.APIError](err)
	if !ok {
		return errors.New(removeProcessOutput(err).Error())
	}
	refusal := &refusalError{status: status, code: cause.ErrorCode(), message: cause.ErrorMessage()}
	switch {
	case refusal.code == "InvalidObjectState":
		refusal.message += " The object is in an archival storage class: restore it, or pass --exclude"
	case status == http.StatusForbidden && b.client.Options().Credentials == nil:
		refusal.message += " The request had no credentials: set AWS_PROFILE, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
	case status == http.StatusForbidden:
		refusal.message += " For a public bucket, pass --no-sign-request"
	}
	return refusal
}
