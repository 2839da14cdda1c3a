package download

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// maxRequiredPathBytes is the longest encoded path for which a mirror may not answer 414. With a URL prefix
// and the other parameters it fits the request line of 8,000 bytes that RFC 9110 recommends and nginx allows.
const maxRequiredPathBytes = 7000

// probeDialInterval makes every second audit of the default policy open a connection.
const probeDialInterval = 45 * time.Second

// One probe in uncountedProbeOdds looks like a hedge, so that a mirror cannot treat hedges worse than audits.
const uncountedProbeOdds = 2

// RedirectedQuery marks a plain request that has been redirected once, and so is not redirected again.
const RedirectedQuery = "redirected"

// RedirectError reports that a mirror proved a span, and redirected the plain read to that object on MirrorURL.
type RedirectError struct {
	// MirrorURL has no trailing slash.
	MirrorURL string
}

func (e *RedirectError) Error() string {
	return fmt.Sprintf("the plain route redirects to mirrorURL=%.200q", e.MirrorURL)
}

// ReadSpan is Probe of span, without a path and without a plain read.
func (d *Downloader) ReadSpan(ctx context.Context, mirror Mirror, object content.Object, span content.Span) error {
	return d.Probe(ctx, mirror, ObjectQuery{Object: object, Span: span}, false)
}

// Probe reads and verifies one span from one mirror, with no hedging and no
// failover, and discards the bytes. Auditors use it to check a public URL. The
// request looks like any reader's; only after a refusal does it carry a token.
//
// With isPlain it then reads the same bytes as curl would, by query.Path or by
// ID, and compares them. A cap, a block or an overload may refuse that read. If they
// redirect it, the error is a *[RedirectError], which the caller judges.
func (d *Downloader) Probe(ctx context.Context, mirror Mirror, query ObjectQuery, isPlain bool) error {
	if !d.isBlocked(mirror) {
		if err := d.pool.checkListener(ctx, mirror.URL); err != nil {
			return &Error{ID: query.Object.ID, Failures: []Failure{{Mirror: mirror, Err: err}}}
		}
	}
	err := d.probe(ctx, d.options.AuditKey, mirror, query, isPlain)
	if failed, ok := errors.AsType[*Error](err); ok && isLongPath(query.Path) {
		if refusal, ok := errors.AsType[*StatusError](failed.Failures[0].Err); ok && refusal.Status == http.StatusRequestURITooLong {
			query.Path, query.Epoch = "", 0
			return d.probe(ctx, d.options.AuditKey, mirror, query, isPlain)
		}
	}
	return err
}

// checkListener replaces the idle connections to baseURL if the last dial is older than probeDialInterval. An open connection
// outlasts a firewall rule, a DNS record and a certificate.
func (p *connectionPool) checkListener(ctx context.Context, baseURL string) error {
	target, err := p.findEndpoint(baseURL)
	if err != nil {
		return err
	}
	if dialedAt := target.dialedAt.Load(); dialedAt == nil || time.Since(*dialedAt) < probeDialInterval {
		return nil
	}
	fresh, err := p.dial(ctx, target)
	if err == nil {
		p.discardIdle(baseURL)
		p.putIdle(fresh)
	}
	return err
}

// isLongPath reports whether a proxy may refuse a request that names path.
func isLongPath(path string) bool {
	return len("%00")*len(path) > maxRequiredPathBytes && measureEncodedPath(path) > maxRequiredPathBytes
}

// measureEncodedPath returns the length of the longer encoding of path: as a query parameter, or in the plain route.
func measureEncodedPath(path string) int {
	return max(len(url.QueryEscape(path)), len((&url.URL{Path: path}).EscapedPath()))
}

// SpotCheck is ReadSpan for a publisher, whose key signs the audit token that an uncertified object needs.
func (d *Downloader) SpotCheck(ctx context.Context, key signing.PrivateKey, mirror Mirror, object content.Object, span content.Span) error {
	query := ObjectQuery{Object: object, Span: span}
	query.Token = query.SignToken(PurposeAudit, key, d.options.ArchiveID, mirror.ID)
	return d.probe(ctx, &key, mirror, query, false)
}

func (d *Downloader) probe(ctx context.Context, key *signing.PrivateKey, mirror Mirror, query ObjectQuery, isPlain bool) error {
	// The mirror learns of the audit only after its last response.
	countedPaths := new([]string)
	defer func() {
		for _, path := range *countedPaths {
			if d.options.OnAuditRead != nil {
				d.options.OnAuditRead(mirror, query.Object.ID, path, query.Span)
			}
		}
	}()
	readerQuery := query
	readerQuery.Path, readerQuery.Epoch = "", 0 // No reader names the path.
	verified, err := d.probeObject(ctx, key, mirror, readerQuery, countedPaths)
	defer verified.release()
	if err == nil && isPlain && query.Span.Length > 0 {
		err = d.probePlain(ctx, mirror, &query, verified.buffer.data, countedPaths)
		if err != nil && query.Path != "" {
			// The path may have changed since query.Epoch.
			repeated, repeatError := d.probeObject(ctx, key, mirror, query, countedPaths)
			repeated.release()
			if errors.Is(repeatError, ErrStale) {
				err = repeatError
			}
		}
	}
	if _, isRedirect := errors.AsType[*RedirectError](err); err == nil || isRedirect || errors.Is(err, ErrStale) {
		return err
	}
	return &Error{ID: query.Object.ID, Failures: []Failure{{Mirror: mirror, Err: err}}}
}

// probeObject returns a response to release, with an error too. It appends query.Path to countedPaths if mirror has counted the read.
func (d *Downloader) probeObject(ctx context.Context, key *signing.PrivateKey, mirror Mirror, query ObjectQuery, countedPaths *[]string) (*spanResponse, error) {
	// With these parameters, the request cannot be told from a reader's.
	query.MaxWait = schedule.MaxNewReadWait
	d.UseScheduler(func(scheduler *schedule.Scheduler) { query.Region = scheduler.Region() })
	single := &spanResponse{call: &Call{Mirror: &mirror, downloader: d}, query: query}
	if d.isBlocked(mirror) {
		return single, errBlocked
	}
	request := &claimingRequest{&single.query, []*countClaim{{}}}
	if rand.IntN(uncountedProbeOdds) == 0 {
		request.claims[0].holder.Store(unavailableClaim)
	}
	err := single.call.get(ctx, request, func(header responseHeader, body io.Reader) error {
		if header.status == http.StatusOK && query.Token.Text == "" && request.claims[0].holder.Load() == request {
			*countedPaths = append(*countedPaths, query.Path)
		}
		return single.readResponse(header, body)
	})
	if yieldsToAudit(err) && key != nil {
		single.query.Token = query.SignToken(PurposeAudit, *key, d.options.ArchiveID, mirror.ID)
		single.query.MaxWait = 0
		err = single.call.get(ctx, &single.query, single.readResponse)
	}
	return single, err
}

// probePlain reads an ID as a redirected client does too, so that the target of a redirect is audited for it.
func (d *Downloader) probePlain(ctx context.Context, mirror Mirror, query *ObjectQuery, expected []byte, countedPaths *[]string) error {
	if query.Path == "" {
		if err := d.comparePlainRead(ctx, mirror, plainRequest{query, true}, expected, countedPaths); err != nil {
			return err
		}
	}
	return d.comparePlainRead(ctx, mirror, plainRequest{query, false}, expected, countedPaths)
}

func (d *Downloader) comparePlainRead(ctx context.Context, mirror Mirror, request plainRequest, expected []byte, countedPaths *[]string) error {
	query := request.ObjectQuery
	err := d.pool.get(ctx, mirror.URL, request, nil, func(header responseHeader, body io.Reader) error {
		if header.location != "" && !request.isRedirected {
			if mirrorURL, isSameObject := strings.CutSuffix(header.location, plainRequest{&ObjectQuery{Object: query.Object}, true}.formatRoute()); isSameObject {
				return &RedirectError{MirrorURL: mirrorURL}
			}
		}
		if header.status != http.StatusOK && header.status != http.StatusPartialContent {
			return &StatusError{Status: header.status}
		}
		*countedPaths = append(*countedPaths, query.Path)
		actual, err := io.ReadAll(io.LimitReader(body, query.Span.Length+1))
		if err == nil && !bytes.Equal(actual, expected) {
			err = &wrongBytesError{query.Span.Offset, errors.New("the plain route differs from the verified bytes")}
		}
		return err
	})
	if yieldsToAudit(err) {
		return nil
	}
	return err
}

// yieldsToAudit reports whether err is a refusal that an honest server may make
// and that an audit token lifts.
func yieldsToAudit(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	return ok && (refusal.Status == http.StatusTooManyRequests ||
		refusal.Status == http.StatusUnavailableForLegalReasons || refusal.Status == http.StatusServiceUnavailable)
}

// plainRequest asks for a query's span with the header fields of curl, so that a
// mirror cannot be honest to auditors alone.
type plainRequest struct {
	*ObjectQuery
	isRedirected bool
}

func (r plainRequest) formatRoute() string {
	route := "/blake3/" + r.Object.ID.String()
	if r.Path != "" {
		route = (&url.URL{Path: "/files/" + r.Path}).EscapedPath()
	}
	if r.isRedirected {
		route += "?" + RedirectedQuery
	}
	return route
}

func (r plainRequest) appendRequest(request []byte, target *endpoint) []byte {
	request = append(request, target.requestPrefix+r.formatRoute()+target.requestSuffix...)
	if r.Span.Length < r.Object.Size {
		request = fmt.Appendf(request, "Range: bytes=%d-%d\r\n", r.Span.Offset, r.Span.End()-1)
	}
	return append(request, "User-Agent: curl/8.5.0\r\nAccept: */*\r\n\r\n"...)
}
