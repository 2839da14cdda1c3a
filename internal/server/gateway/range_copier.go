package gateway

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

// verifyBlockSize is the unit of reading and verifying. It fits the L2 cache.
const verifyBlockSize = 128 << 10

// rangeCopier writes one range of a file, verified, for a client that does not verify.
type rangeCopier struct {
	gateway *Gateway
	ctx     context.Context
	file    File
	// offset is that of the next byte, between start and end.
	start, offset, end int64
	output             rateMeter
	// readAhead holds the pieces from that of offset on, in order.
	readAhead []*cache.Reader
	// minFetchLatency is the shortest time to the first byte of a fetch, in nanoseconds, or 0.
	minFetchLatency atomic.Int64
}

// copyVerified writes a non-empty range of file to output: from this server's copy while that
// verifies, and the rest from the cache and other holders.
func (g *Gateway) copyVerified(ctx context.Context, file File, selected byteRange, output io.Writer) error {
	g.config.Deliveries.RecordSpan(file.Object.ID, content.Span{Offset: selected.offset, Length: selected.length})
	c := &rangeCopier{
		gateway: g, ctx: ctx, file: file, output: rateMeter{writer: output},
		start: selected.offset, offset: selected.offset, end: selected.offset + selected.length,
	}
	if err := c.copyLocal(); !errors.Is(err, errNoLocalCopy) {
		return err
	}
	defer c.closeReadAhead()
	return c.repeatUntilEnd(c.copyRemotePart)
}

// repeatUntilEnd calls copyPart until the range is complete, or its file is retired or blocked.
func (c *rangeCopier) repeatUntilEnd(copyPart func() error) error {
	for {
		if err := copyPart(); err != nil || c.offset == c.end {
			return err
		}
		if err := c.gateway.checkWithdrawn(c.file); err != nil {
			return err
		}
	}
}

// readGroupsFunc reads and verifies one or more whole groups from offset into buffer, and returns them.
type readGroupsFunc func(offset int64, buffer []byte) ([]byte, error)

// copyGroups copies the range up to end.
func (c *rangeCopier) copyGroups(end int64, counter prometheus.Counter, readGroups readGroupsFunc) error {
	end = min(end, c.end)
	for c.offset < end {
		count, err := c.copyBlock(end, readGroups)
		c.offset += int64(count)
		counter.Add(float64(count))
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *rangeCopier) copyBlock(end int64, readGroups readGroupsFunc) (int, error) {
	span := content.AlignSpan(c.file.Object.Size, c.offset, end-c.offset)
	buffer := c.gateway.memory.GetBuffer(min(span.Length, verifyBlockSize))
	defer c.gateway.memory.PutBuffer(buffer)
	groups, err := readGroups(span.Offset, (*buffer)[:min(span.Length, int64(len(*buffer)))])
	if err != nil {
		return 0, err
	}
	return c.output.Write(groups[c.offset-span.Offset : min(int64(len(groups)), end-span.Offset)])
}
