package gateway

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// maxCachedFileSize bounds the files that are cached whole for plain clients.
	maxCachedFileSize = 8 << 20
	// copyOverheadBytes is charged for each entry's bookkeeping.
	copyOverheadBytes = 512
)

var errNotCached = errors.New("not admitted to the cache")

// copyKey names a whole file for plain clients, or a span with its proof.
type copyKey struct {
	id       content.ID
	span     content.Span
	hasProof bool
}

// fillCopy creates the copy of key if the cache admits it, and returns its entry
// for release. fill writes length verified bytes. Concurrent calls share one fill.
func (g *Gateway) fillCopy(key copyKey, length int64, fill func(*verifiedCopy) error) (*cacheEntry[*verifiedCopy], error) {
	cost := length + copyOverheadBytes
	if !g.copies.mayAdmit(key, cost) {
		return nil, errNotCached
	}
	var entry *cacheEntry[*verifiedCopy]
	_, err, _ := g.fills.Do(fmt.Sprint(string(key.id[:]), key.span, key.hasProof), func() (any, error) {
		if !g.copies.reserve(key, cost) {
			return nil, errNotCached
		}
		created := newVerifiedCopy(length)
		if err := fill(created); err != nil {
			g.copies.cancel(cost)
			return nil, errors.Join(err, created.Close())
		}
		entry = g.copies.insert(key, created, cost)
		return nil, nil
	})
	if err == nil && entry == nil {
		entry = g.copies.acquire(key)
		if entry == nil {
			err = errNotCached
		}
	}
	return entry, err
}

// sendRange sends a non-empty range of file to a plain client, from a verified
// copy if the file is popular.
func (g *Gateway) sendRange(body *deferredBody, file File, selected byteRange) error {
	ctx, size := body.request.ctx, file.Object.Size
	if size > maxCachedFileSize {
		return g.copyVerified(ctx, file, selected, body)
	}
	key := copyKey{id: file.Object.ID, span: content.Span{Length: size}}
	entry := g.copies.acquire(key)
	// A small range does not pay for reading a whole file.
	if entry == nil && size <= 4*max(selected.length, content.GroupSize) {
		var err error
		entry, err = g.fillCopy(key, size, func(created *verifiedCopy) error {
			return g.copyVerified(ctx, file, byteRange{0, size}, created)
		})
		// Repeating that read would double the wait for silent holders. After any other failure,
		// the direct read below delivers what it can, or the error.
		if _, ok := errors.AsType[noFirstByteError](err); ok && selected.offset == 0 {
			return err
		}
	}
	if entry == nil {
		return g.copyVerified(ctx, file, selected, body)
	}
	defer g.copies.release(entry)
	g.metrics.cacheBytes.Add(float64(selected.length))
	body.begin()
	err := entry.value.send(body.request.exchange, selected)
	body.isClientGone = err != nil
	return err
}
