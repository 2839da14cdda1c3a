package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const maxRedirectCount = 10

// Web reads http and https URLs. It is safe for concurrent use.
type Web struct {
	client  http.Client
	options Options
	// readCount counts the reads of all bodies. While it rises, a refusal for overload is caused by this client's other requests.
	readCount atomic.Int64
}

var (
	errRedirect = errors.New("refused a redirect")
	errRange    = errors.New("unusable range")
)

// NewWeb returns a client that uses the proxy of the environment, and follows redirects except from https to http.
func NewWeb(options Options) *Web {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	configureTransport(transport)
	return &Web{client: http.Client{Transport: transport, CheckRedirect: checkRedirect}, options: options}
}

func checkRedirect(request *http.Request, earlier []*http.Request) error {
	if len(earlier) > maxRedirectCount || (earlier[len(earlier)-1].URL.Scheme == "https" && request.URL.Scheme != "https") {
		return fmt.Errorf("%w: at most %d are followed, and none from https to http", errRedirect, maxRedirectCount)
	}
	request.Header.Del("Referer") // The query may have a signature.
	if first := earlier[0].URL; request.URL.User == nil && isSameServer(first, request.URL) {
		request.URL.User = first.User
	}
	return nil
}

// isSameServer reports whether target has the origin of first, or differs only by an upgrade to https.
func isSameServer(first, target *url.URL) bool {
	getPort := func(location *url.URL) string {
		return cmp.Or(location.Port(), map[string]string{"http": "80", "https": "443"}[location.Scheme])
	}
	isUpgrade := first.Scheme == "http" && getPort(first) == "80" && target.Scheme == "https" && getPort(target) == "443"
	return strings.EqualFold(first.Hostname(), target.Hostname()) && (isUpgrade || getPort(first) == getPort(target))
}

// probe uses GET, since a signed URL permits no other method.
func (w *Web) probe(ctx context.Context, name, location string) (response, error) {
	result, err := w.request(ctx, name, location, "bytes=0-0")
	if err == nil && result.Size == 0 { // No later request would check that size.
		_ = result.body.Close() // Nothing was written.
		result, err = w.request(ctx, name, location, "")
	}
	if result.Version == "" { // A generated file has other validators in each response.
		result.Validators = Validators{}
	}
	return result, err
}

func (w *Web) fetch(ctx context.Context, name, location string, offset int64) (response, error) {
	if offset == 0 {
		return w.request(ctx, name, location, "")
	}
	return w.request(ctx, name, location, fmt.Sprintf("bytes=%d-", offset))
}

// request asks for byteRange, or for the whole file if that is "" or the server has no usable answer to it.
func (w *Web) request(ctx context.Context, name, location, byteRange string) (response, error) {
	for failureCount, readCount := 1, w.readCount.Load(); ; failureCount++ {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
		if err != nil {
			return response{}, removeURL(err)
		}
		request.Header.Set("Accept-Encoding", "identity")
		if byteRange != "" {
			request.Header.Set("Range", byteRange)
		}
		client := w.client
		client.Jar, _ = cookiejar.New(nil) // It never fails. A cookie lasts for one chain of redirects.
		answer, err := client.Do(request)
		var header http.Header
		isTemporary := !errors.Is(err, errRedirect) && !errors.As(err, new(*tls.CertificateVerificationError))
		if err == nil {
			var result response
			if result, err = w.describeResponse(name, request.URL, answer); err == nil {
				result.Location = location
				return result, nil
			}
			_ = answer.Body.Close() // Nothing was written.
			status := answer.StatusCode
			if byteRange != "" && (errors.Is(err, errRange) || isRangeRefusal(status)) {
				return w.request(ctx, name, location, "")
			}
			header, isTemporary = answer.Header, status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
			if current := w.readCount.Load(); current != readCount && (status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable) {
				failureCount, readCount = min(failureCount, maxAttemptCount/2), current
			}
		}
		if err = removeURL(err); isTemporary {
			err = waitToRetry(ctx, failureCount, header, err)
		}
		if err != nil {
			return response{}, err
		}
	}
}

// isRangeRefusal reports whether status may be about the Range header, and not about the file or the credentials.
func isRangeRefusal(status int) bool {
	switch status {
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusRequestTimeout, http.StatusGone, http.StatusTooManyRequests:
		return false
	}
	return status/100 == 4 || status == http.StatusNotImplemented
}

// removeURL returns the cause of err without the URL, and without an [io.EOF] that a caller could take for the end of the file.
func removeURL(err error) error {
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		cause, _, _ := strings.Cut(urlErr.Err.Error(), ` header "`) // It would quote a malformed Location.
		return errors.New(cause)
	}
	return err
}

// describeResponse fails for an answer that is not the file called name, or a range of it.
func (w *Web) describeResponse(name string, requested *url.URL, answer *http.Response) (result response, err error) {
	switch status := answer.StatusCode; {
	case status != http.StatusOK && status != http.StatusPartialContent:
		return response{}, fmt.Errorf("the server answered status=%d %s", status, http.StatusText(status))
	case status == http.StatusPartialContent && answer.Header.Get("Content-Range") == "":
		return response{}, fmt.Errorf("%w: the server answered status=%d without Content-Range", errRange, status)
	}
	if result.offset, result.Size, err = parseRange(answer.Header, answer.ContentLength); err == nil && !w.options.AllowsTypeMismatch {
		err = cmp.Or(checkPage(name, requested, answer), checkContentCoding(name, answer.Header))
	}
	result.Target, result.body = answer.Request.URL.Path, countingBody{answer.Body, &w.readCount}
	modified, _ := http.ParseTime(answer.Header.Get("Last-Modified")) // It is zero if it is absent.
	date, _ := http.ParseTime(answer.Header.Get("Date"))              // Without a date, no time is old enough.
	tag := answer.Header.Get("ETag")
	result.Modified = discardPlaceholderTime(modified)
	result.Version, result.Validators.ETag = formatVersion(tag, result.Modified, date), tag
	if !result.Modified.IsZero() {
		result.Validators.LastModified = result.Modified.Format(time.RFC3339)
	}
	return result, err
}

// countingBody increments readCount for each read that returns bytes or the end.
type countingBody struct {
	io.ReadCloser
	readCount *atomic.Int64
}

func (b countingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 || errors.Is(err, io.EOF) {
		b.readCount.Add(1)
	}
	return count, err
}
