package receiver

import (
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// minRenewableBytes is the total size from which hashing a list again may outlast a receipt.
	minRenewableBytes = 8 << 20
	// maxRenewableCount bounds the remembered lists.
	maxRenewableCount = 1024
)

// receiptedLists remembers the hashes of the last large lists of objects that this process has
// checked and synced. The zero value is usable.
type receiptedLists struct {
	mutex  sync.Mutex
	hashes []signing.Hash
}

func (r *receiptedLists) add(objectsHash signing.Hash, objects []content.Object) {
	var byteCount int64
	for _, object := range objects {
		byteCount += object.Size
	}
	if byteCount < minRenewableBytes {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.hashes) == maxRenewableCount {
		r.hashes = r.hashes[1:]
	}
	r.hashes = append(r.hashes, objectsHash)
}

func (r *receiptedLists) contains(objectsHash signing.Hash) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.hashes, objectsHash)
}
