package verified

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// verifyBlockSize is the unit of reading and verifying. It fits the L2 cache.
const verifyBlockSize = 128 << 10

// rangeCopier writes one range of a file, verified, for a client that does not verify.
type rangeCopier struct {
	reader *Reader
	ctx    context.Context
	file   lookup.File
	// offset is that of the next byte, between start and end.
	start, offset, end int64
	output             rateMeter
	// readAhead holds the pieces from that of offset on, in order.
	readAhead []*cache.Reader
	// minFetchLatency is the shortest time to the first byte of a fetch, in nanoseconds, or 0.
	minFetchLatency atomic.Int64
}

// CopyRange writes a non-empty range of file to output: from this server's copy while that
// verifies, and the rest from the cache and other holders.
func (r *Reader) CopyRange(ctx context.Context, file lookup.File, selected content.Span, output io.Writer) error {
	if r.holderReader != nil {
		byteCount, err := r.holderReader.ReadRange(ctx, file, selected.Offset, selected.Length, output)
		r.cacheBytes.Add(float64(byteCount))
		return err
	}
	r.config.Deliveries.RecordSpan(file.Object.ID, selected)
	c := &rangeCopier{
		reader: r, ctx: ctx, file: file, output: rateMeter{writer: output},
		start: selected.Offset, offset: selected.Offset, end: selected.Offset + selected.Length,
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
		if err := c.reader.CheckWithdrawn(c.file); err != nil {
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
	buffer := c.reader.config.Memory.GetBuffer(min(span.Length, verifyBlockSize))
	defer c.reader.config.Memory.PutBuffer(buffer)
	groups, err := readGroups(span.Offset, (*buffer)[:min(span.Length, int64(len(*buffer)))])
	if err != nil {
		return 0, err
	}
	return c.output.Write(groups[c.offset-span.Offset : min(int64(len(groups)), end-span.Offset)])
}

// errNoLocalCopy means that the rest of a read has to come from the cache or another holder.
var errNoLocalCopy = errors.New("no intact local copy")

// OpenLocal opens this server's own copy of object. Its bytes are unverified.
func (r *Reader) OpenLocal(object content.Object) (*objectstore.Reader, error) {
	if r.config.Local == nil {
		return nil, errNoLocalCopy
	}
	local, err := r.config.Local.Open(object)
	if err != nil {
		return nil, errNoLocalCopy
	}
	return local, nil
}

// HasLocalCopy reports whether object is on this server's disk, outside the cache.
func (r *Reader) HasLocalCopy(object content.Object) bool {
	local, err := r.OpenLocal(object)
	if err == nil {
		_ = local.Close() // It is read-only.
	}
	return err == nil
}

// ReportDamage records that the local copy of id has failed verification, and returns errNoLocalCopy.
func (r *Reader) ReportDamage(id content.ID, cause error) error {
	if errors.Is(cause, syscall.EMFILE) || errors.Is(cause, syscall.ENFILE) { // Nothing was read.
		return errNoLocalCopy
	}
	r.damagedReads.Inc()
	r.config.Logger.Warn("local copy is damaged", "id", id, "error", cause)
	r.config.Local.ReportDamage(id)
	return errNoLocalCopy
}

// copyLocal copies the rest of the range from this server's own copy, while that verifies.
func (c *rangeCopier) copyLocal() error {
	local, err := c.reader.OpenLocal(c.file.Object)
	if err != nil {
		return err
	}
	defer func() { _ = local.Close() }() // It is read-only.
	return c.repeatUntilEnd(func() error { return c.copyLocalSpan(local) })
}

// copyLocalSpan copies up to the end of a piece, which bounds the memory of the proof.
func (c *rangeCopier) copyLocalSpan(local *objectstore.Reader) error {
	object := c.file.Object
	span := content.AlignSpan(object.Size, c.offset, min(c.end, cache.FindPiece(object.Size, c.offset).End())-c.offset)
	local.Prefetch(span)
	proof, err := content.AppendProof(nil, local.CachedTree(), object.Size, span)
	if err != nil {
		return c.reader.ReportDamage(object.ID, err)
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	if err != nil {
		return c.reader.ReportDamage(object.ID, err)
	}
	return c.copyGroups(span.End(), c.reader.diskBytes, func(offset int64, groups []byte) ([]byte, error) {
		if count, err := local.ReadAt(groups, offset); count < len(groups) {
			return nil, c.reader.ReportDamage(object.ID, fmt.Errorf("read offset=%d: %w", offset, err))
		}
		if err := verifier.Verify(offset, groups); err != nil {
			return nil, c.reader.ReportDamage(object.ID, err)
		}
		return groups, nil
	})
}
