package download

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

// sendSplitRequest asks for the parts of the span of whole at once, each on its own connection. To the scheduler they are one response.
func sendSplitRequest(ctx context.Context, p *piece, whole *spanResponse) (err error) {
	call, parts := whole.call, splitResponse(whole, whole.call.attempt.PartCount)
	call.downloader.mutex.Lock()
	p.responses = append(p.responses, parts...)
	call.downloader.mutex.Unlock()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leading := &leadingRequest{claimingRequest: &claimingRequest{&parts[0].query, []*countClaim{&p.count}}, splitBytes: whole.query.Span.Length, written: make(chan struct{})}
	results := make([]chan error, len(parts)-1)
	for index, part := range parts[1:] {
		results[index] = make(chan error)
		go func() { // Only the first part reports its connection and its header.
			results[index] <- call.downloader.pool.get(ctx, call.Mirror.URL, &followingRequest{&part.query, leading}, nil, part.readResponse)
		}()
	}
	err = call.get(ctx, leading, parts[0].readResponse)
	leading.releaseIfUnserved(err)
	leading.markWritten()
	for _, result := range results {
		if err != nil {
			cancel()
		}
		err = cmp.Or(err, <-result)
	}
	return err
}

// splitResponse divides the span of whole, which has at least partCount groups.
func splitResponse(whole *spanResponse, partCount int) []*spanResponse {
	parts, rest := make([]*spanResponse, partCount), whole.query.Span
	for index := range parts {
		part := &spanResponse{call: whole.call, query: whole.query, wakeBytes: whole.wakeBytes, parts: parts}
		part.query.Span = rest
		if remainingCount := int64(partCount - index); remainingCount > 1 {
			part.query.Span.Length = rest.Length / remainingCount / content.GroupSize * content.GroupSize
		}
		if index > 0 {
			part.query.Region = ""  // The server counts the piece once toward the region's demand.
			part.query.MaxWait *= 2 // It may wait for the earlier parts, and its refusal alone would cost a round trip.
		}
		parts[index], rest = part, content.Span{Offset: part.query.Span.End(), Length: rest.End() - part.query.Span.End()}
	}
	return parts
}

// countVerifiedPrefix returns the length of the verified prefix of the attempt of response. The caller holds the Downloader's mutex.
func countVerifiedPrefix(response *spanResponse) (length int64) {
	if response.parts == nil {
		return response.verifiedBytes
	}
	for _, part := range response.parts {
		if length += part.verifiedBytes; part.verifiedBytes < part.query.Span.Length {
			break
		}
	}
	return length
}

// leadingRequest is that of a first part. It is counted for the splitBytes of all parts, since a server may refuse any of them.
type leadingRequest struct {
	*claimingRequest
	splitBytes int64
	once       sync.Once
	written    chan struct{}
}

func (r *leadingRequest) appendRequest(request []byte, target *endpoint) []byte {
	defer r.markWritten()
	return appendField(r.claimingRequest.appendRequest(request, target), usage.CountedBytesHeader, strconv.FormatInt(r.splitBytes, 10))
}

func (r *leadingRequest) markWritten() { r.once.Do(func() { close(r.written) }) }

// followingRequest is that of a later part. It is written after leading, so that the server queues the first part first.
type followingRequest struct {
	outgoingRequest
	leading *leadingRequest
}

func (r *followingRequest) appendRequest(request []byte, target *endpoint) []byte {
	<-r.leading.written
	return appendField(r.outgoingRequest.appendRequest(request, target), usage.UncountedHeader, "1")
}

// appendField adds a field to request, which ends with the empty line of its header.
func appendField(request []byte, name, value string) []byte {
	return append(request[:len(request)-len("\r\n")], name+": "+value+"\r\n\r\n"...)
}
