package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	// minModifiedAge is the age from which a time in whole seconds, or an ETag that is made of it, tells versions apart.
	minModifiedAge   = 2 * time.Second
	maxRedirectCount = 10
)

// Web reads http and https URLs. It is safe for concurrent use.
type Web struct{ client http.Client }

var errRedirect = errors.New("refused a redirect")

// NewWeb returns a client that uses the proxy of the environment, and follows redirects except from https to http.
func NewWeb() *Web {
	return &Web{http.Client{Transport: newTransport(), CheckRedirect: func(request *http.Request, earlier []*http.Request) error {
		if len(earlier) > maxRedirectCount || (earlier[0].URL.Scheme == "https" && request.URL.Scheme != "https") {
			return fmt.Errorf("%w: at most %d are followed, and none from https to http", errRedirect, maxRedirectCount)
		}
		request.Header.Del("Referer") // The query may have a signature.
		return nil
	}}}
}

// Stat describes the file at location. It uses GET, since a signed URL permits no other method,
// and reads the whole file if the server states no size.
func (w *Web) Stat(ctx context.Context, location string) (Object, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	result, err := w.request(ctx, location, "bytes=0-0")
	if err != nil {
		return Object{}, err
	}
	body := &stream{body: result.body, cancel: cancel}
	defer body.disconnect()
	if result.Size == unknownSize {
		result.Size, err = io.Copy(io.Discard, body)
	} else {
		_, _ = io.CopyN(io.Discard, body, 2) // Reading the end of a range frees the connection.
	}
	return result.Object, err
}

func (w *Web) fetch(ctx context.Context, location string, offset int64) (response, error) {
	if offset == 0 {
		return w.request(ctx, location, "")
	}
	return w.request(ctx, location, fmt.Sprintf("bytes=%d-", offset))
}

// request asks for byteRange, or for the whole file if that is "" or outside it.
func (w *Web) request(ctx context.Context, location, byteRange string) (response, error) {
	for failureCount := 1; ; failureCount++ {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
		if err != nil {
			return response{}, removeURL(err)
		}
		request.Header.Set("Accept-Encoding", "identity")
		if byteRange != "" {
			request.Header.Set("Range", byteRange)
		}
		answer, err := w.client.Do(request)
		isTemporary := !errors.Is(err, errRedirect) && !errors.As(err, new(*tls.CertificateVerificationError))
		if err == nil {
			status := answer.StatusCode
			if status == http.StatusOK || status == http.StatusPartialContent {
				return describeResponse(location, answer)
			}
			_ = answer.Body.Close() // Nothing was written.
			if status == http.StatusRequestedRangeNotSatisfiable && byteRange != "" {
				return w.request(ctx, location, "")
			}
			err = fmt.Errorf("the server answered status=%d %s", status, http.StatusText(status))
			isTemporary = status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
		}
		if err = removeURL(err); isTemporary {
			err = waitToRetry(ctx, failureCount, err)
		}
		if err != nil {
			return response{}, err
		}
	}
}

// removeURL returns the cause of err without the URL, and without an [io.EOF] that a caller could take for the end of the file.
func removeURL(err error) error {
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		cause, _, _ := strings.Cut(urlErr.Err.Error(), ` header "`) // It would quote a malformed Location.
		return errors.New(cause)
	}
	return err
}

// describeResponse gives the object a version only if every later change alters it.
func describeResponse(location string, answer *http.Response) (response, error) {
	result := response{Object: Object{Location: location, Target: answer.Request.URL.Path}, body: answer.Body}
	var err error
	if result.offset, result.Size, err = parseRange(answer.Header, answer.ContentLength); err != nil {
		return response{}, errors.Join(err, answer.Body.Close())
	}
	tag := answer.Header.Get("ETag")
	result.Modified, err = http.ParseTime(answer.Header.Get("Last-Modified"))
	date, _ := http.ParseTime(answer.Header.Get("Date")) // Without a date, no time is old enough.
	if err != nil && !strings.HasPrefix(tag, "W/") {     // A weak tag can only show a change.
		result.Version = tag
	} else if err == nil && date.Sub(result.Modified) >= minModifiedAge {
		result.Version = tag + " " + result.Modified.Format(time.RFC3339)
	}
	return result, nil
}
