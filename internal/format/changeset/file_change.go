package changeset

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// FileChange is a publication with the receipts for the objects that it adds.
type FileChange struct {
	// Publication's signature covers its payload if BaseEpoch is nil, and otherwise a [Submission].
	Publication signing.Signed[Publication] `cbor:"1,keyasint"`
	Receipts    []AttachedReceipt           `cbor:"2,keyasint,omitempty"`
	// BaseEpoch is present exactly from format 4. It is an epoch that the publisher had verified when it signed.
	BaseEpoch *uint64 `cbor:"3,keyasint,omitempty"`
}

// Submission is what a publisher signs from format 4. It is small, so a command that a fence has
// overtaken signs a later base epoch without sending its publication again.
type Submission struct {
	BaseEpoch uint64 `cbor:"1,keyasint"`
	// PublicationHash is the result of [FileChange.HashPublication].
	PublicationHash signing.Hash `cbor:"2,keyasint"`
}

// MessageType implements [signing.Message].
func (Submission) MessageType() string { return "submission/1" }

// SignPublication returns publication as a change of format 4, without receipts.
func SignPublication(key signing.PrivateKey, archiveID signing.Hash, baseEpoch uint64, publication Publication) *FileChange {
	unsigned := FileChange{Publication: signing.Assemble(key.Public(), publication, signing.Signature{})}
	return unsigned.Rebase(baseEpoch, signing.Sign(key, archiveID, Submission{baseEpoch, unsigned.HashPublication()}).Signature)
}

// Rebase returns a copy of c with baseEpoch, and with signature, which is that of its [Submission].
func (c *FileChange) Rebase(baseEpoch uint64, signature signing.Signature) *FileChange {
	rebased := *c
	rebased.BaseEpoch, rebased.Publication.Signature = &baseEpoch, signature
	return &rebased
}

// HashPublication identifies the publication and its signer, whatever the base epoch and the receipts.
func (c *FileChange) HashPublication() signing.Hash {
	bodyHash := signing.HashBytes("publication/1", c.Publication.Payload)
	return signing.HashBytes("signed-publication/1", slices.Concat(c.Publication.Signer[:], bodyHash[:]))
}

// verifySignature requires a signer that has passed [signing.PublicKey.Validate].
func (c *FileChange) verifySignature(archiveID signing.Hash) error {
	var batch signing.Batch
	if c.BaseEpoch == nil {
		c.Publication.AddTo(&batch, archiveID)
	} else {
		signing.Assemble(c.Publication.Signer, Submission{*c.BaseEpoch, c.HashPublication()}, c.Publication.Signature).AddTo(&batch, archiveID)
	}
	return batch.Verify()
}

// decodePublication returns the publication if every operation is well formed. It checks no signature.
func (c *FileChange) decodePublication() (Publication, error) {
	publication, err := c.DecodeUnverified()
	if err != nil {
		return Publication{}, newRejection(CodeInvalid, "", "%v", err)
	}
	if c.BaseEpoch == nil {
		if err := validateLegacyPublication(publication, c.Receipts); err != nil {
			return Publication{}, err
		}
	} else if publication.IsCancellation {
		return Publication{}, newRejection(CodeInvalid, "", "format=4 has no cancellation")
	}
	if count := len(publication.Operations); count > maxFormat2OperationCount {
		return Publication{}, newRejection(CodeInvalid, "", "operationCount=%d exceeds the limit of %d", count, maxFormat2OperationCount)
	}
	for index, operation := range publication.Operations {
		if err := operation.Validate(); err != nil {
			return Publication{}, newRejection(CodeInvalid, "", "operation %d (path %.200q): %v", index, operation.Path, err)
		}
	}
	if publication.Stage != nil {
		if err := validateStageChange(publication); err != nil {
			return Publication{}, newRejection(CodeInvalid, "", "stage %.200q: %v", publication.Stage.Name, err)
		}
	}
	return publication, nil
}
