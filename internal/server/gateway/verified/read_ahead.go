package verified

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxWindowDuration is above the longest round trip to a holder.
	maxWindowDuration = 500 * time.Millisecond
	// initialWindowBytes covers nine files in ten with one round trip.
	initialWindowBytes = 2 * cache.PieceSize
	maxWindowBytes     = 32 * cache.PieceSize
	// minSourceBytesPerSecond is assumed of slower sources, which more connections may make faster.
	minSourceBytesPerSecond = 16 << 20
	// directReadDuration amortizes the round trip of a read that bypasses the cache, and has no read-ahead.
	directReadDuration = 2 * time.Second
)

// computeWindow returns the bytes that can be delivered to the client in duration. The windows of all
// clients together are thus bounded by the link's rate, not by their number.
func (c *rangeCopier) computeWindow(duration time.Duration) int64 {
	if c.output.byteCount == 0 {
		return initialWindowBytes
	}
	bytesPerSecond := min(c.output.computeClientRate(), max(c.output.computeDeliveryRate(), minSourceBytesPerSecond))
	return max(int64(min(bytesPerSecond*duration.Seconds(), maxWindowBytes)), content.GroupSize)
}

// fetchPiece is a [cache.FetchFunc] that updates minFetchLatency.
func (c *rangeCopier) fetchPiece(ctx context.Context, piece content.Span, output io.Writer) error {
	return c.reader.NewPieceFetch(c.file)(ctx, piece, &latencyWriter{Writer: output, startedAt: time.Now(), minimum: &c.minFetchLatency})
}

// copyRemotePart copies one piece through the cache, or else a few windows directly from the holders.
func (c *rangeCopier) copyRemotePart() error {
	err := c.copyPiece()
	if err == nil || c.output.err != nil || c.ctx.Err() != nil {
		return err
	}
	// The same request again would double the wait for silent holders. After any other failure of a
	// fetch, the holders may still have the part of the piece that this client needs.
	if isSameRequest := c.offset == c.start && c.offset%cache.PieceSize == 0; isSameRequest && !errors.Is(err, cache.ErrUnavailable) {
		return err
	}
	c.closeReadAhead()
	return c.copyDirectly()
}

func (c *rangeCopier) copyPiece() error {
	piece := cache.FindPiece(c.file.Object.Size, c.offset)
	if err := c.extendReadAhead(piece.Offset); len(c.readAhead) == 0 {
		return err
	}
	reader := c.readAhead[0]
	c.readAhead = c.readAhead[1:]
	defer reader.Close()
	return c.copyGroups(piece.End(), c.reader.cacheBytes, func(offset int64, buffer []byte) ([]byte, error) {
		return reader.ReadVerified(c.ctx, offset, buffer)
	})
}

// extendReadAhead opens the pieces of the window from firstOffset, up to the first failure.
func (c *rangeCopier) extendReadAhead(firstOffset int64) error {
	pieces, object, window := c.reader.cache, c.file.Object, c.computeWindow(maxWindowDuration)
	// Fetches share the downlink, so more of them than cover the latency only delay the first one.
	pipelineBytes := 2*initialWindowBytes + c.computeWindow(time.Duration(c.minFetchLatency.Load()))
	end := min(c.end, firstOffset+min(window, pipelineBytes))
	for offset := firstOffset + int64(len(c.readAhead))*cache.PieceSize; offset < end; offset += cache.PieceSize {
		// A short range would waste most of a fetch, and so would a client that is slower than eviction.
		var fetch cache.FetchFunc
		usefulBytes := min(2*window, 4*(c.end-c.start))
		if usefulBytes >= cache.FindPiece(object.Size, offset).Length || pieces.IsPopular(object, offset) {
			fetch = c.fetchPiece
		}
		openPiece := pieces.OpenAhead
		if offset == firstOffset {
			openPiece = pieces.Open
		}
		reader, err := openPiece(object, offset, fetch)
		if err != nil {
			return err
		}
		c.readAhead = append(c.readAhead, reader)
	}
	return nil
}

func (c *rangeCopier) closeReadAhead() {
	for _, reader := range c.readAhead {
		reader.Close()
	}
	c.readAhead = nil
}

// copyDirectly bypasses the cache, so its bytes wait for the client in memory.
func (c *rangeCopier) copyDirectly() error {
	r := c.reader
	groupOffset := c.offset - c.offset%content.GroupSize
	length := min(c.computeWindow(directReadDuration), c.end-groupOffset)
	reservedBytes := r.config.Memory.Reserve(length)
	defer r.config.Memory.Release(reservedBytes)
	if reservedBytes < initialWindowBytes {
		length = reservedBytes // Otherwise memory is ample, and the Downloader bounds its own read-ahead.
	}
	end := min(groupOffset+length, c.end)
	ctx := c.ctx
	if c.offset > c.start {
		ctx = download.WithContinuation(ctx)
	}
	count, err := r.copyFromHolders(ctx, c.file, content.Span{Offset: c.offset, Length: end - c.offset}, &c.output)
	r.cache.CountMiss(c.file.Object, c.offset, count)
	c.offset += count
	return err
}
