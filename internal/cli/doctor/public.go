package doctor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxResponseBytes       = 64 << 10
	certificateWarningTime = 7 * 24 * time.Hour
	// uploadProbeBytes exceeds the request size that common proxies allow by default.
	uploadProbeBytes = 2 << 20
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

func callPublicURL(ctx context.Context, method, url string, body []byte) (*publicResponse, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "gzip")
	if len(body) > 0 { // A refusal then arrives before the body, and is not lost in a connection reset.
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
	response, err := callPublicURL(ctx, http.MethodGet, publicURL+protocol.IdentityRoute, nil)
	if err != nil {
		return []Result{newResult(name, Failed, "%v. Check public.url, DNS, the firewall and the TLS certificate.", err)}
	}
	var identity protocol.IdentityReport
	switch encoding := response.Header.Get("Content-Encoding"); {
	case response.StatusCode != http.StatusOK:
		return []Result{newResult(name, Failed, "%s answered %s. It must reach public.listen without a redirect.", response.Request.URL, response.Status)}
	case encoding != "":
		return []Result{newResult("proxy", Failed, "The proxy applies Content-Encoding %q. Turn compression off for %s.", encoding, publicURL)}
	case json.Unmarshal(response.body, &identity) != nil || identity.ID != serverKey:
		return []Result{newResult(name, Failed, "%s is answered by something other than this server.", publicURL)}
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

// checkProxy sends a large, invalid upload. The server answers 400; a proxy with a size limit answers 413.
func checkProxy(ctx context.Context, publicURL string) Result {
	response, err := callPublicURL(ctx, http.MethodPost, publicURL+protocol.UploadRoute, make([]byte, uploadProbeBytes))
	if err == nil && response.StatusCode == http.StatusRequestEntityTooLarge {
		return newResult("proxy", Failed, "The proxy limits request sizes, so publishers cannot upload. In nginx, set client_max_body_size 0.")
	}
	detail := "Responses are not recoded"
	if err == nil {
		detail += fmt.Sprintf(", and a %d-byte request is not refused for its size", uploadProbeBytes)
	}
	return newResult("proxy", Passed, "%s.", detail)
}
