package changeset

import (
	"encoding/binary"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the receipts of one file change. They allow every server of a large archive to sign
// several batches, and every object to have 32 receipts.
const (
	MaxReceiptCount        = 8192
	maxIndexesPerOperation = 32
)

// Receipt is a holder's statement that it has checked and synced a list of objects, and keeps
// them until it holds the certificate of LastValidEpoch.
type Receipt struct {
	LastValidEpoch uint64 `cbor:"1,keyasint"`
	// ObjectsHash is [HashObjects] of the list.
	ObjectsHash signing.Hash `cbor:"2,keyasint"`
}

// MessageType implements [signing.Message].
func (Receipt) MessageType() string { return "receipt/1" }

// HashObjects binds the ID, SHA-256 and size of each object, in the given order.
func HashObjects(objects []content.Object) signing.Hash {
	data := make([]byte, 0, 72*len(objects))
	for _, object := range objects {
		data = binary.BigEndian.AppendUint64(append(append(data, object.ID[:]...), object.SHA256[:]...), uint64(object.Size))
	}
	return signing.HashBytes("objects/1", data)
}

// AttachedReceipt is a signed [Receipt] whose list of objects is given by reference to a publication.
type AttachedReceipt struct {
	Server         signing.PublicKey `cbor:"1,keyasint"`
	LastValidEpoch uint64            `cbor:"2,keyasint"`
	// OperationIndexes selects, in the order of the signed list, operations whose objects form it.
	// The receipt counts for every operation with one of those objects, listed or not.
	OperationIndexes []uint32          `cbor:"3,keyasint"`
	Signature        signing.Signature `cbor:"4,keyasint"`
}

// AttachReceipt converts a holder's answer. It does not verify it.
func AttachReceipt(signed signing.Signed[Receipt], operationIndexes []uint32) (AttachedReceipt, error) {
	receipt, err := signed.DecodeUnverified()
	return AttachedReceipt{signed.Signer, receipt.LastValidEpoch, operationIndexes, signed.Signature}, err
}

// AssembleEnvelope returns the unverified envelope of r. Its indexes are in the range of operations.
func (r AttachedReceipt) AssembleEnvelope(operations []Operation) signing.Signed[Receipt] {
	objects := make([]content.Object, len(r.OperationIndexes))
	for objectIndex, operationIndex := range r.OperationIndexes {
		objects[objectIndex] = operations[operationIndex].Object
	}
	return signing.Assemble(r.Server, Receipt{r.LastValidEpoch, HashObjects(objects)}, r.Signature)
}
