package voter

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxFencedChangeCount full change sets equal maxRequestBytes.
const maxFencedChangeCount = maxRequestBytes / changeset.MaxSetBytes

var errNotCached = errors.New("this server has not kept the publication; send the whole change")

type fencedChange struct {
	files     *changeset.FileChange
	byteCount int
}

// fencedCache keeps the large changes that this server has just rejected as fenced, by the hash of their publication.
// A publisher on a slow link then needs one round trip for a later base epoch. It is safe for concurrent use.
type fencedCache struct {
	changes *lru.Cache[signing.Hash, fencedChange]
}

func newFencedCache() fencedCache {
	changes, _ := lru.New[signing.Hash, fencedChange](maxFencedChangeCount) // The size is positive.
	return fencedCache{changes}
}

func (c fencedCache) addChange(files *changeset.FileChange, byteCount int) {
	if byteCount > protocol.MaxSmallChangeBytes {
		c.changes.Add(files.HashPublication(), fencedChange{files, byteCount})
	}
}

// takeRebasedChange removes the change that request, a signed submission, names, and returns it with that base epoch and its length.
// Only the publisher can remove it, and only for a later base epoch, so a replayed request causes no work.
func (c fencedCache) takeRebasedChange(archiveID signing.Hash, request []byte) (changeset.Change, int, error) {
	signed, err := signing.Decode[signing.Signed[changeset.Submission]](request)
	if err != nil {
		return changeset.Change{}, 0, err
	}
	submission, err := signed.Verify(archiveID)
	if err != nil {
		return changeset.Change{}, 0, err
	}
	cached, ok := c.changes.Peek(submission.PublicationHash)
	if !ok || signed.Signer != cached.files.Publication.Signer || submission.BaseEpoch <= *cached.files.BaseEpoch {
		return changeset.Change{}, 0, errNotCached
	}
	c.changes.Remove(submission.PublicationHash)
	return changeset.Change{Files: cached.files.Rebase(submission.BaseEpoch, signed.Signature)}, cached.byteCount, nil
}
