package gateway

import (
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// resolveUnlisted decides on a read of an object that the local manifest lacks. Either an epoch that
// this server has yet to receive certifies it, or it is an upload, which only a publisher may read.
// A repair may also read a staged one.
func (g *Gateway) resolveUnlisted(r *request, query *download.ObjectQuery, credential credential) (File, error) {
	if credential.isPublisher || (credential.isRepairer && g.replica.IsStaged(query.Object.ID)) {
		return File{Object: query.Object}, nil
	}
	if !g.hasLocalCopy(query.Object) {
		return File{}, errNotHeld
	}
	file, err := g.replica.Resolve(r.ctx, Reference{Kind: ByBLAKE3, Hash: query.Object.ID})
	if errors.Is(err, ErrNotFound) {
		return File{}, errNotHeld
	}
	return file, err
}
