package download

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// Relay is the unread rest of a lookup's response: the proof and the bytes of a whole object. A read
// uses it in place of its first request to Mirror, so the scheduler treats it like any other response.
type Relay struct {
	Mirror Mirror

	// response belongs to the caller that sets isClaimed.
	response  *openResponse
	isClaimed atomic.Bool
}

// GetWithRelay is [Call.Get] for a route whose answer may be followed by an object. The Relay is nil
// if it is not. Its connection stays open after ctx has ended, until it is read or lifetime ends.
func (c *Call) GetWithRelay(ctx, lifetime context.Context, route string, maxBytes int64) ([]byte, *Relay, error) {
	claim, _ := lifetime.Value(countClaimKey{}).(*countClaim)
	request := &claimingRequest{routeRequest{route: route, maxBytes: maxBytes + PieceSize}, []*countClaim{cmp.Or(claim, new(countClaim))}}
	response, err := c.open(ctx, request)
	if err != nil {
		request.releaseIfUnserved(err)
		return nil, nil, err
	}
	header := &response.header
	if header.status != http.StatusOK || header.answerLength == 0 {
		request.release(0)
		answer, err := c.readAnswer(*header, response.body, maxBytes)
		return answer, nil, response.finish(err)
	}
	body := &sizedBody{LimitedReader: io.LimitedReader{R: response.body, N: header.answerLength}}
	answer, err := readBody(&countedBody{body, c}, header.answerLength, maxBytes)
	if err != nil {
		return nil, nil, response.finish(err)
	}
	response.replaceContext(lifetime)
	return answer, &Relay{Mirror: *c.Mirror, response: response}, nil
}

// claimFor reports, at most once, that r is the response of mirror to query. r may be nil.
func (r *Relay) claimFor(mirror *Mirror, query *ObjectQuery) bool {
	return r != nil && r.Mirror.URL == mirror.URL && query.Span == content.Span{Length: query.Object.Size} && !r.isClaimed.Swap(true)
}

// readResponse is [Call.get] without a request.
func (r *Relay) readResponse(ctx context.Context, call *Call, consume consumer) error {
	r.response.replaceContext(ctx)
	header := r.response.header
	header.contentLength, header.IsRelayed = header.contentLength-header.answerLength, true
	call.recordHeader(header.Header)
	return r.response.finish(consume(header, r.response.body))
}
