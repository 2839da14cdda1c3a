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

	cancel    context.CancelFunc
	consumers chan consumer
	isClaimed atomic.Bool
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// GetWithRelay is [Call.Get] for a route whose answer may be followed by an object. The Relay is nil
// if it is not. Its connection stays open after ctx has ended, until it is read or lifetime ends.
func (c *Call) GetWithRelay(ctx, lifetime context.Context, route string, maxBytes int64) ([]byte, *Relay, error) {
	lifetime, cancel := context.WithCancel(lifetime)
	defer context.AfterFunc(ctx, cancel)()
	relay := &Relay{Mirror: *c.Mirror, cancel: cancel, consumers: make(chan consumer), done: make(chan struct{})}
	claim, _ := lifetime.Value(countClaimKey{}).(*countClaim)
	request := &claimingRequest{routeRequest{route: route, maxBytes: maxBytes + PieceSize}, []*countClaim{cmp.Or(claim, new(countClaim))}}
	var answer []byte
	answered := make(chan struct{})
	consume := func(header responseHeader, body io.Reader) (err error) {
		if header.status != http.StatusOK || header.answerLength == 0 {
			request.release(0)
			answer, err = c.readAnswer(header, body, maxBytes)
			return err
		}
		answer, err = readBody(&countedBody{&sizedBody{LimitedReader: io.LimitedReader{R: body, N: header.answerLength}}, c}, header.answerLength, maxBytes)
		if err != nil {
			return err
		}
		close(answered)
		header.contentLength -= header.answerLength
		header.IsRelayed = true
		select {
		case consumeObject := <-relay.consumers:
			return consumeObject(header, body)
		case <-lifetime.Done():
			return lifetime.Err()
		}
	}
	go func() {
		defer cancel()
		defer close(relay.done)
		relay.err = c.get(lifetime, request, consume)
		request.releaseIfUnserved(relay.err)
	}()
	select {
	case <-answered:
		return answer, relay, nil
	case <-relay.done:
		return answer, nil, relay.err
	}
}

// claimFor reports, at most once, that r is the response of mirror to query. r may be nil.
func (r *Relay) claimFor(mirror *Mirror, query *ObjectQuery) bool {
	return r != nil && r.Mirror.URL == mirror.URL && query.Span == content.Span{Length: query.Object.Size} && !r.isClaimed.Swap(true)
}

// readResponse is [Call.get] without a request.
func (r *Relay) readResponse(ctx context.Context, call *Call, consume consumer) error {
	defer context.AfterFunc(ctx, r.cancel)()
	select {
	case r.consumers <- call.wrapConsumer(consume):
	case <-r.done:
	}
	<-r.done
	return r.err
}
