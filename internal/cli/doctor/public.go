package doctor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxResponseBytes       = 64 << 10
	certificateWarningTime = 7 * 24 * time.Hour
	// uploadProbeBytes fills the HTTP client's write buffer, so that the start of a longer body is sent.
	uploadProbeBytes = 8 << 10
)

var publicClient = &http.Client{
	Timeout:       checkTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Transport:     &http.Transport{DisableCompression: true, DisableKeepAlives: true, ExpectContinueTimeout: checkTimeout / 2},
}

// publicResponse is a response whose body has been read and closed.
type publicResponse struct {
	http.Response
	body []byte
}

func callPublicURL(ctx context.Context, method, url string, body io.Reader, contentLength int64) (*publicResponse, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "gzip")
	request.ContentLength = contentLength
	if body != nil { // A refusal then arrives before the body, and is not lost in a connection reset.
		request.Header.Set("Expect", "100-continue")
	}
	response, err := publicClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	result := &publicResponse{Response: *response}
	result.body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	return result, err
}

func checkPublicURL(ctx context.Context, publicURL string, serverKey signing.PublicKey) []Result {
	const name = "public URL"
	response, err := callPublicURL(ctx, http.MethodGet, publicURL+protocol.IdentityRoute, nil, 0)
	if err != nil {
		return []Result{newResult(name, Failed, "%v. Check public.url, DNS, the firewall and the TLS certificate.", err)}
	}
	var identity protocol.IdentityReport
	switch encoding := response.Header.Get("Content-Encoding"); {
	case response.StatusCode != http.StatusOK:
		return []Result{newResult(name, Failed, "%s answered %s. It must reach public.listen without a redirect.", response.Request.URL, response.Status)}
	case encoding != "":
		return []Result{newCompressionFailure(publicURL, encoding)}
	case json.Unmarshal(response.body, &identity) != nil || identity.ID != serverKey:
		return []Result{newResult(name, Failed, "%s is answered by something other than this server.", publicURL)}
	}
	// A proxy may leave the short identity uncompressed. The dashboard's first page has several kilobytes.
	if page, err := callPublicURL(ctx, http.MethodGet, publicURL+"/", nil, 0); err == nil && page.Header.Get("Content-Encoding") != "" {
		return []Result{newCompressionFailure(publicURL, page.Header.Get("Content-Encoding"))}
	}
	results := []Result{newResult(name, Passed, "%s reaches this server.", publicURL), checkProxy(ctx, publicURL)}
	target := response.Request.URL
	if err := dialEachAddress(ctx, net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme))); err != nil {
		results[0] = newResult(name, Warning, "One address of %s does not answer: %v. Fix it or remove its DNS record.", target.Hostname(), err)
	}
	if response.TLS != nil {
		expiry, outcome := response.TLS.PeerCertificates[0].NotAfter, Passed
		if time.Until(expiry) < certificateWarningTime {
			outcome = Warning
		}
		results = append(results, newResult("TLS certificate", outcome, "It expires on %s.", expiry.Format(time.DateOnly)))
	}
	return results
}

func newCompressionFailure(publicURL, encoding string) Result {
	return newResult("proxy", Failed, "The proxy applies Content-Encoding %q. Turn compression off for %s.", encoding, publicURL)
}

// checkProxy announces an upload of the largest file, and sends only an invalid start. It passes
// only on the server's own refusal of that start. A proxy with a size limit answers 413.
func checkProxy(ctx context.Context, publicURL string) Result {
	const name = "proxy"
	start := bytes.Repeat([]byte{0xff}, uploadProbeBytes)
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	remainder, _ := io.Pipe() // It blocks until it is closed.
	context.AfterFunc(ctx, func() { _ = remainder.Close() })
	response, err := callPublicURL(ctx, http.MethodPost, publicURL+protocol.UploadRoute, io.MultiReader(bytes.NewReader(start), remainder), content.MaxObjectSize)
	_, expectedRefusal := protocol.ReadUploadHeader(bytes.NewReader(start))
	switch {
	case err != nil:
		return newResult(name, Warning, "The start of an upload got no answer: %v. The proxy may buffer requests. In nginx, set proxy_request_buffering off.", err)
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return newResult(name, Failed, "The proxy limits request sizes, so publishers cannot upload large files. In nginx, set client_max_body_size 0.")
	case response.StatusCode == http.StatusBadRequest && bytes.Contains(response.body, []byte(expectedRefusal.Error())):
		return newResult(name, Passed, "The tested responses are not recoded, and an upload of any announced size reaches this server.")
	case response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests:
		return newResult(name, Warning, "An upload was answered with %s, so uploads were not checked. Run doctor again when the server is ready.", response.Status)
	}
	return newResult(name, Failed, "The proxy answers an upload with %s. It must pass POST requests to this server.", response.Status)
}
