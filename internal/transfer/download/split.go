package download

import (
	"cmp"
	"context"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// sendSplitRequest asks for the two halves of first's span at once, on two connections. To the scheduler they are one response.
func sendSplitRequest(ctx context.Context, p *piece, first *spanResponse) error {
	second := &spanResponse{call: first.call, query: first.query, wakeBytes: first.wakeBytes}
	span := first.query.Span
	first.query.Span.Length = span.Length / (2 * content.GroupSize) * content.GroupSize
	second.query.Span = content.Span{Offset: first.query.Span.End(), Length: span.Length - first.query.Span.Length}
	second.query.MaxWait *= 2 // It may wait for the first half, and its refusal alone would cost a round trip.
	halves := &[2]*spanResponse{first, second}
	first.halves, second.halves = halves, halves
	p.read.downloader.mutex.Lock()
	p.responses = append(p.responses, first, second)
	p.read.downloader.mutex.Unlock()

	secondContext, cancelSecond := context.WithCancel(ctx)
	defer cancelSecond()
	request := &claimingRequest{&first.query, []*countClaim{&p.count}}
	leading := &leadingRequest{claimingRequest: request, written: make(chan struct{})}
	secondResult := make(chan error)
	go func() {
		secondResult <- first.call.get(secondContext, &followingRequest{&second.query, leading}, second.readResponse)
	}()
	err := first.call.get(ctx, leading, first.readResponse)
	request.releaseIfUnserved(err)
	leading.markWritten()
	if err != nil {
		cancelSecond()
	}
	return cmp.Or(err, <-secondResult)
}

// countVerifiedPrefix returns the length of the verified prefix of the attempt of response. The caller holds the Downloader's mutex.
func countVerifiedPrefix(response *spanResponse) int64 {
	if response.halves == nil {
		return response.verifiedBytes
	}
	first, second := response.halves[0], response.halves[1]
	if first.verifiedBytes < first.query.Span.Length {
		return first.verifiedBytes
	}
	return first.verifiedBytes + second.verifiedBytes
}

// leadingRequest is that of a first half. It closes written once it has tried to take its claim.
type leadingRequest struct {
	*claimingRequest
	once    sync.Once
	written chan struct{}
}

func (r *leadingRequest) appendRequest(request []byte, target *endpoint) []byte {
	defer r.markWritten()
	return r.claimingRequest.appendRequest(request, target)
}

func (r *leadingRequest) markWritten() { r.once.Do(func() { close(r.written) }) }

// followingRequest is that of a second half. It is written after leading, and counted if that is.
type followingRequest struct {
	outgoingRequest
	leading *leadingRequest
}

func (r *followingRequest) appendRequest(request []byte, target *endpoint) []byte {
	<-r.leading.written
	claim := new(countClaim)
	if r.leading.claims[0].holder.Load() != r.leading.claimingRequest {
		claim.holder.Store(unavailableClaim)
	}
	return (&claimingRequest{r.outgoingRequest, []*countClaim{claim}}).appendRequest(request, target)
}
