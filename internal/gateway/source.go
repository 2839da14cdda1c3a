package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/objectstore"
)

// diskBlockSize is the unit of reading and verifying from disk. It fits the L2 cache.
const diskBlockSize = 256 << 10

var diskBlockPool = sync.Pool{New: func() any { return new([diskBlockSize]byte) }}

// errNoLocalCopy means that the rest of a read has to come from another holder.
var errNoLocalCopy = errors.New("no intact local copy")

// copyVerified writes a non-empty range of file to output: from disk while that
// verifies, and from other holders for the rest.
func (g *Gateway) copyVerified(ctx context.Context, file File, selected byteRange, output io.Writer) error {
	written, err := g.copyLocal(file.Object, selected, output)
	g.metrics.diskBytes.Add(float64(written))
	if !errors.Is(err, errNoLocalCopy) {
		return err
	}
	written, err = g.copyFromHolders(ctx, file, byteRange{selected.offset + written, selected.length - written}, output)
	g.metrics.holderBytes.Add(float64(written))
	return err
}

func (g *Gateway) copyFromHolders(ctx context.Context, file File, selected byteRange, output io.Writer) (written int64, err error) {
	if reader, ok := g.config.Catalog.(HolderReader); ok {
		return reader.ReadRange(ctx, file, selected.offset, selected.length, output)
	}
	mirrors, err := g.findOtherMirrors(ctx, file)
	if err != nil {
		return 0, err
	}
	request := download.Request{Object: file.Object, Offset: selected.offset, Length: selected.length, Mirrors: mirrors}
	result, err := g.config.Downloader.Read(ctx, request, output)
	return result.ByteCount, err
}

func (g *Gateway) findOtherMirrors(ctx context.Context, file File) ([]download.Mirror, error) {
	mirrors, err := g.config.Catalog.Mirrors(ctx, file)
	return slices.DeleteFunc(mirrors, func(mirror download.Mirror) bool { return mirror.ID == g.config.ServerID }), err
}

func (g *Gateway) openLocal(object content.Object) (*objectstore.Reader, error) {
	if g.config.Local == nil {
		return nil, errNoLocalCopy
	}
	reader, err := g.config.Local.Open(object)
	if err != nil {
		return nil, errNoLocalCopy
	}
	return reader, nil
}

// copyLocal returns errNoLocalCopy, or output's error, after written bytes.
func (g *Gateway) copyLocal(object content.Object, selected byteRange, output io.Writer) (written int64, err error) {
	reader, err := g.openLocal(object)
	if err != nil {
		return 0, err
	}
	defer func() { _ = reader.Close() }()
	block := diskBlockPool.Get().(*[diskBlockSize]byte)
	defer diskBlockPool.Put(block)
	for written < selected.length {
		offset := selected.offset + written
		span := content.AlignSpan(object.Size, offset, min(selected.length-written, diskBlockSize-offset%diskBlockSize))
		if _, err := readVerifiedSpan(reader, object, span, block[:span.Length]); err != nil {
			g.reportDamage(object.ID, err)
			return written, errNoLocalCopy
		}
		data := block[offset-span.Offset : span.Length]
		count, err := output.Write(data[:min(int64(len(data)), selected.length-written)])
		if written += int64(count); err != nil {
			return written, err
		}
	}
	return written, nil
}

// readVerifiedSpan fills data with span and returns the proof that verified it.
func readVerifiedSpan(reader *objectstore.Reader, object content.Object, span content.Span, data []byte) ([]byte, error) {
	proof, err := content.AppendProof(nil, reader.Tree(), object.Size, span)
	if err != nil {
		return nil, err
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	if err != nil {
		return nil, err
	}
	if count, err := reader.ReadAt(data, span.Offset); count < len(data) {
		return nil, fmt.Errorf("read offset=%d: %w", span.Offset, err)
	}
	return proof, verifier.Verify(span.Offset, data)
}

func (g *Gateway) reportDamage(id content.ID, cause error) {
	g.metrics.damagedReads.Inc()
	g.config.Logger.Warn("local copy is damaged", "id", id, "error", cause)
	g.config.Local.ReportDamage(id)
}
