package gateway

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// blockSize is the unit of reading and verifying from disk. It fits the L2 cache.
	blockSize = 256 << 10
	// maxOpenObjects bounds the objects that stay open between requests. Each has
	// at most two descriptors and the proof of one segment.
	maxOpenObjects = 1024
	// maxOpenAge bounds the use of a tree file that has since been rebuilt.
	maxOpenAge = time.Minute
)

var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

// errNoLocalCopy means that the rest of a read has to come from another holder.
var errNoLocalCopy = errors.New("no intact local copy")

// objectKey includes the size, which a verifying client supplies for an ID that
// is not in the manifest.
type objectKey struct {
	id   content.ID
	size int64
}

// localObject is an open object on this server's disk. Its bytes are unverified.
type localObject struct {
	*objectstore.Reader
	key        objectKey
	openedAt   time.Time
	changeTime int64
	// lastProof is that of the span that was requested last.
	lastProof atomic.Pointer[spanProof]
}

type spanProof struct {
	span  content.Span
	proof []byte
}

// openLocal returns an object, and its cache entry or nil, for closeLocal.
func (g *Gateway) openLocal(object content.Object) (*localObject, *cacheEntry[*localObject], error) {
	if g.config.Local == nil {
		return nil, nil, errNoLocalCopy
	}
	key := objectKey{object.ID, object.Size}
	if entry := g.openObjects.acquire(key); entry != nil {
		// The file may have been deleted, quarantined or replaced by a repair.
		if open := entry.value; time.Since(open.openedAt) < maxOpenAge && readChangeTime(open.File()) == open.changeTime {
			return open, entry, nil
		}
		g.openObjects.release(entry)
		g.openObjects.remove(key)
	}
	reader, err := g.config.Local.Open(object)
	if err != nil {
		return nil, nil, errNoLocalCopy
	}
	local := &localObject{Reader: reader, key: key, openedAt: time.Now(), changeTime: readChangeTime(reader.File())}
	if g.openObjects.reserve(key, 1) {
		return local, g.openObjects.insert(key, local, 1), nil
	}
	return local, nil, nil
}

func (g *Gateway) closeLocal(local *localObject, entry *cacheEntry[*localObject]) {
	if entry != nil {
		g.openObjects.release(entry)
	} else {
		_ = local.Close() // It is read-only.
	}
}

// readProof returns the unverified proof of span, which the caller must not modify.
func (o *localObject) readProof(span content.Span) ([]byte, error) {
	if last := o.lastProof.Load(); last != nil && last.span == span {
		return last.proof, nil
	}
	proof, err := content.AppendProof(nil, o.Tree(), o.key.size, span)
	if err == nil && span.Length <= download.SegmentSize {
		o.lastProof.Store(&spanProof{span, proof})
	}
	return proof, err
}

// readVerified fills data with the bytes of span.
func (o *localObject) readVerified(span content.Span, data []byte) error {
	if count, err := o.File().ReadAt(data, span.Offset); count < len(data) {
		return fmt.Errorf("read offset=%d: %w", span.Offset, err)
	}
	if span.Length == o.key.size {
		return content.VerifyBytes(o.key.id, data)
	}
	proof, err := o.readProof(span)
	if err != nil {
		return err
	}
	verifier, err := content.NewSpanVerifier(o.key.id, o.key.size, span, proof)
	if err != nil {
		return err
	}
	return verifier.Verify(span.Offset, data)
}

// copyLocal returns errNoLocalCopy, errOverloaded or output's error, after written bytes.
func (g *Gateway) copyLocal(object content.Object, selected byteRange, output io.Writer) (written int64, err error) {
	local, entry, err := g.openLocal(object)
	if err != nil {
		return 0, err
	}
	defer g.closeLocal(local, entry)
	if err := g.streamBytes.acquire(blockSize); err != nil {
		return 0, err
	}
	defer g.streamBytes.release(blockSize)
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	for written < selected.length {
		offset := selected.offset + written
		span := content.AlignSpan(object.Size, offset, min(selected.length-written, blockSize-offset%blockSize))
		if err := local.readVerified(span, block[:span.Length]); err != nil {
			g.reportDamage(local, err)
			return written, errNoLocalCopy
		}
		data := block[offset-span.Offset : span.Length]
		count, err := output.Write(data[:min(int64(len(data)), selected.length-written)])
		written += int64(count)
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (g *Gateway) reportDamage(local *localObject, cause error) {
	g.openObjects.remove(local.key)
	g.metrics.damagedReads.Inc()
	g.config.Logger.Warn("local copy is damaged", "id", local.key.id, "error", cause)
	g.config.Local.ReportDamage(local.key.id)
}
