package gateway

import (
	"context"
	"crypto/sha256"
	"hash"
	"io"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// copyCheckingSHA256 writes all of file, but withholds the end unless the bytes have the SHA-256 of
// the manifest's entry. Verification by BLAKE3 does not show that.
func (g *Gateway) copyCheckingSHA256(ctx context.Context, file File, output io.Writer) error {
	checked := &sha256Writer{output: output, object: file.Object, hash: sha256.New()}
	if file.Object.Size == 0 {
		_, err := checked.Write(nil)
		return err
	}
	return g.copyVerified(ctx, file, byteRange{0, file.Object.Size}, checked)
}

// sha256Writer refuses the write that would complete object with another SHA-256.
type sha256Writer struct {
	output    io.Writer
	object    content.Object
	hash      hash.Hash
	byteCount int64
}

func (w *sha256Writer) Write(data []byte) (int, error) {
	_, _ = w.hash.Write(data) // Hash writes never fail.
	w.byteCount += int64(len(data))
	if w.byteCount == w.object.Size {
		if actual := signing.Hash(w.hash.Sum(nil)); actual != w.object.SHA256 {
			return 0, newStatusError(http.StatusBadGateway, "the manifest gives sha256=%s for blake3:%s, whose SHA-256 is %s", w.object.SHA256, w.object.ID, actual)
		}
	}
	return w.output.Write(data)
}
