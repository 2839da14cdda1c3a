package download

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

// countClaim gives one of the requests for the same bytes the right to be counted by its server. The others
// have [usage.UncountedHeader]. The right returns if that request is refused or fails before its response.
type countClaim struct {
	holder atomic.Pointer[claimingRequest]
}

// unavailableClaim holds the claims of reads that no server is to count.
var unavailableClaim = new(claimingRequest)

type countClaimKey struct{}

// WithRelayCounting returns the lifetime for the calls of [Call.GetWithRelay] of one read, of which servers count one.
func WithRelayCounting(ctx context.Context) context.Context {
	return context.WithValue(ctx, countClaimKey{}, new(countClaim))
}

type uncountedKey struct{}

// WithoutCounting returns a context whose reads no server counts as a reader's.
func WithoutCounting(ctx context.Context) context.Context {
	return context.WithValue(ctx, uncountedKey{}, true)
}

// claimingRequest has a claim for each span. It takes them when it is written, since a request that loses the race for a connection never is.
type claimingRequest struct {
	outgoingRequest
	claims []*countClaim
}

func (r *claimingRequest) appendRequest(request []byte, target *endpoint) []byte {
	request = r.outgoingRequest.appendRequest(request, target)
	countedLength, hasUncounted := len(request), false
	request = append(request[:countedLength-len("\r\n")], usage.UncountedHeader+": "...)
	for _, claim := range r.claims {
		digit := byte('0')
		if !claim.holder.CompareAndSwap(nil, r) && claim.holder.Load() != r {
			digit, hasUncounted = '1', true
		}
		request = append(request, digit)
	}
	if !hasUncounted {
		return append(request[:countedLength-len("\r\n")], "\r\n"...)
	}
	return append(request, "\r\n\r\n"...)
}

// release returns the claim of the span with spanIndex, if r has it.
func (r *claimingRequest) release(spanIndex int) { r.claims[spanIndex].holder.CompareAndSwap(r, nil) }

// releaseIfUnserved releases every claim if err shows that the server has sent nothing. One that has timed out may still answer.
func (r *claimingRequest) releaseIfUnserved(err error) {
	_, isRefused := errors.AsType[*StatusError](err)
	if isRefused || errors.Is(err, errNoResponse) && !isTimeout(err) {
		for spanIndex := range r.claims {
			r.release(spanIndex)
		}
	}
}
