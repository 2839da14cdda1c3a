package gateway

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// errNoLocalCopy means that the rest of a read has to come from the cache or another holder.
var errNoLocalCopy = errors.New("no intact local copy")

// openLocal opens this server's own copy of object. Its bytes are unverified.
func (g *Gateway) openLocal(object content.Object) (*objectstore.Reader, error) {
	if g.config.Local == nil {
		return nil, errNoLocalCopy
	}
	local, err := g.config.Local.Open(object)
	if err != nil {
		return nil, errNoLocalCopy
	}
	return local, nil
}

// hasLocalCopy reports whether object is on this server's disk, outside the cache.
func (g *Gateway) hasLocalCopy(object content.Object) bool {
	local, err := g.openLocal(object)
	if err == nil {
		_ = local.Close() // It is read-only.
	}
	return err == nil
}

// reportDamage returns errNoLocalCopy.
func (g *Gateway) reportDamage(id content.ID, cause error) error {
	g.metrics.damagedReads.Inc()
	g.config.Logger.Warn("local copy is damaged", "id", id, "error", cause)
	g.config.Local.ReportDamage(id)
	return errNoLocalCopy
}

// copyLocal copies the rest of the range from this server's own copy, while that verifies.
func (c *rangeCopier) copyLocal() error {
	local, err := c.gateway.openLocal(c.file.Object)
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
		return c.gateway.reportDamage(object.ID, err)
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	if err != nil {
		return c.gateway.reportDamage(object.ID, err)
	}
	return c.copyGroups(span.End(), c.gateway.metrics.diskBytes, func(offset int64, groups []byte) ([]byte, error) {
		if count, err := local.ReadAt(groups, offset); count < len(groups) {
			return nil, c.gateway.reportDamage(object.ID, fmt.Errorf("read offset=%d: %w", offset, err))
		}
		if err := verifier.Verify(offset, groups); err != nil {
			return nil, c.gateway.reportDamage(object.ID, err)
		}
		return groups, nil
	})
}
