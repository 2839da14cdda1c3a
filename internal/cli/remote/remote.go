// Package remote reads the objects of an S3 bucket or of web servers, for an import.
//
// Invariant: the bytes that one [Reader] returns are from responses that have the object's size and,
// if the object has validators, agree in theirs.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// Concurrency is the number of objects to request at once.
	Concurrency = 32
	// A request or a read is tried maxAttemptCount times in a row, over about 25 s.
	maxAttemptCount = 8
	maxRetryDelay   = 8 * time.Second
	// maxRetryAfter is the longest delay that a server may request.
	maxRetryAfter = time.Hour
	// stallTimeout bounds the wait for the header of a response, and for each read of its body.
	stallTimeout = time.Minute
	// minModifiedAge is the age from which a time in whole seconds, or an ETag that is made of it, tells versions apart.
	minModifiedAge = 2 * time.Second
)

// firstRetryDelay doubles with each failure. Tests lower it.
var firstRetryDelay = 250 * time.Millisecond

// ErrChanged is wrapped by the error for an object that differs from its description.
var ErrChanged = errors.New("changed after it was listed")

// Options configures a [Bucket] or a [Web].
type Options struct {
	// IsAnonymous signs no request to a bucket.
	IsAnonymous bool
	// AllowsTypeMismatch accepts HTML, JSON, XML or a compressed response under a name that states another type.
	AllowsTypeMismatch bool
}

// Object describes one version of a remote file.
type Object struct {
	// Location is a URL. It may have credentials, so no message has it.
	Location string
	Size     int64
	// Modified is zero if it is unknown.
	Modified time.Time
	// Version changes with the bytes. It is "" if the server gives no such value. It may also differ for the same bytes.
	Version string
	// Validators are the parts of the version that a response repeats. They are empty if responses may differ in them.
	Validators Validators
	// Target is the path after redirects, to which Version belongs. It may differ for the same bytes, and may have credentials.
	Target string
}

// CheckSize fails with [ErrChanged] if current has another size than o.
func (o Object) CheckSize(current Object) error {
	if current.Size != o.Size && current.Size != unknownSize {
		return fmt.Errorf("%w: it has size=%d, expected size=%d", ErrChanged, current.Size, o.Size)
	}
	return nil
}

// Validators are the fields of a response that tell versions apart. Each is "" if it is absent.
type Validators struct {
	ETag         string `cbor:"1,keyasint,omitempty"`
	LastModified string `cbor:"2,keyasint,omitempty"`
}

// conflictsWith reports whether a field that both have differs.
func (v Validators) conflictsWith(other Validators) bool {
	differ := func(first, second string) bool { return first != "" && second != "" && first != second }
	return differ(v.ETag, other.ETag) || differ(v.LastModified, other.LastModified)
}

// isConfirmedBy reports whether v is empty, or shares a field with other and has no conflict.
func (v Validators) isConfirmedBy(other Validators) bool {
	isShared := (v.ETag != "" && other.ETag != "") || (v.LastModified != "" && other.LastModified != "")
	return v == Validators{} || (isShared && !v.conflictsWith(other))
}

// formatVersion returns "" unless every change after serverTime alters tag or modified.
func formatVersion(tag string, modified, serverTime time.Time) string {
	switch {
	case modified.IsZero() && !strings.HasPrefix(tag, "W/"): // A weak tag can only show a change.
		return tag
	case !modified.IsZero() && serverTime.Sub(modified) >= minModifiedAge:
		return tag + " " + modified.UTC().Format(time.RFC3339Nano)
	}
	return ""
}

// discardPlaceholderTime returns zero for Unix time 0, which servers send for an unknown time.
func discardPlaceholderTime(modified time.Time) time.Time {
	if modified.Unix() == 0 {
		return time.Time{}
	}
	return modified
}

// Store is a [*Bucket] or a [*Web]. Its requests are retried after a temporary failure. name is that of the file in the archive.
type Store interface {
	// probe makes the cheapest request whose response describes the object. One of unknown size has all bytes.
	probe(ctx context.Context, name, location string) (response, error)
	// fetch requests the bytes from offset on.
	fetch(ctx context.Context, name, location string, offset int64) (response, error)
}

// Stat describes the file at location. It reads the whole file if the server states no size.
func Stat(ctx context.Context, store Store, name, location string) (Object, error) {
	for failureCount := 1; ; failureCount++ {
		requestContext, cancel := context.WithCancelCause(ctx)
		result, err := store.probe(requestContext, name, location)
		if err != nil {
			cancel(nil)
			return Object{}, err
		}
		body := &stream{body: result.body, cancel: cancel}
		if result.Size == unknownSize {
			result.Size, err = io.Copy(io.Discard, body)
		} else {
			_, _ = io.CopyN(io.Discard, body, 2) // Reading the end of a range frees the connection.
		}
		if body.disconnect(); err == nil {
			return result.Object, nil
		}
		if err := waitToRetry(ctx, failureCount, nil, fmt.Errorf("the response ended at offset=%d: %s", result.Size, err.Error())); err != nil {
			return Object{}, err
		}
	}
}

// response is the part of an object that starts at offset.
type response struct {
	Object
	body   io.ReadCloser
	offset int64
}

// unknownSize is the size of a response that states none.
const unknownSize = -1

// parseRange returns the first offset of a response with header and contentLength, and the size of the whole object.
func parseRange(header http.Header, contentLength int64) (offset, size int64, _ error) {
	text := header.Get("Content-Range")
	if text == "" {
		return 0, contentLength, nil
	}
	var last int64
	if _, err := fmt.Sscanf(text, "bytes %d-%d/%d", &offset, &last, &size); err != nil || offset < 0 || offset > last || last >= size {
		return 0, 0, fmt.Errorf("%w: the server sent Content-Range=%.100q, expected bytes FIRST-LAST/SIZE", errRange, text)
	}
	return offset, size, nil
}

func configureTransport(transport *http.Transport) {
	// An object that is stored with a Content-Encoding keeps its bytes.
	transport.DisableCompression, transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = true, 2*Concurrency, stallTimeout
}

// waitToRetry returns cause if failureCount attempts are enough. header is that of the refusal, or nil.
func waitToRetry(ctx context.Context, failureCount int, header http.Header, cause error) error {
	if failureCount >= maxAttemptCount {
		return cause
	}
	delay, err := computeRetryDelay(failureCount, header)
	if err != nil {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return wakeup.Sleep(ctx, delay)
}

// computeRetryDelay returns at least the Retry-After of header, and fails if that exceeds maxRetryAfter.
func computeRetryDelay(failureCount int, header http.Header) (time.Duration, error) {
	var requested time.Duration
	text := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		requested = time.Duration(seconds) * time.Second
	} else if retryTime, err := http.ParseTime(text); err == nil {
		serverTime, err := http.ParseTime(header.Get("Date"))
		if err != nil {
			serverTime = time.Now()
		}
		requested = retryTime.Sub(serverTime)
	}
	if requested > maxRetryAfter {
		return 0, fmt.Errorf("the response has Retry-After=%.100q, expected at most %v", text, maxRetryAfter)
	}
	return max(requested, 0) + backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, failureCount-1), nil
}
