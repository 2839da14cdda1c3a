package changeset

import (
	"cmp"
	"encoding/binary"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the receipts of one file change. They allow every server of a large archive to sign
// several batches, and every object to have 32 receipts.
const (
	MaxReceiptCount        = 8192
	maxIndexesPerOperation = 32
)

// Receipt is a holder's statement that it has checked and synced a list of objects, and keeps
// them until it holds the certificate of LastValidEpoch, or of an epoch that ends Condition.
type Receipt struct {
	LastValidEpoch uint64 `cbor:"1,keyasint"`
	// ObjectsHash is [HashObjects] of the list.
	ObjectsHash signing.Hash `cbor:"2,keyasint"`
	Condition   Condition    `cbor:"3,keyasint,omitzero"`
}

// Condition restricts a receipt to the publications that have an operation with this path and prior. A publication
// is atomic, so one operation stands for the whole list. The zero value restricts nothing.
type Condition struct {
	Path  string  `cbor:"1,keyasint"`
	Prior Version `cbor:"2,keyasint,omitzero"`
}

// HasEnded reports whether no epoch after that of tree can satisfy c. It is false for a tree that precedes the prior.
func (c Condition) HasEnded(tree manifest.Tree) (bool, error) {
	if c.Path == "" {
		return false, nil
	}
	entry, _, err := tree.Latest(c.Path)
	latest := VersionOf(entry)
	return err == nil && cmp.Or(cmp.Compare(latest.AddedEpoch, c.Prior.AddedEpoch), cmp.Compare(latest.EndedEpoch, c.Prior.EndedEpoch)) > 0, err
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
	// IsConditional means that the receipt's condition is the path and the prior of the first listed operation.
	IsConditional bool `cbor:"5,keyasint,omitempty"`
}

// AttachReceipt converts a holder's answer. It does not verify it.
func AttachReceipt(signed signing.Signed[Receipt], operationIndexes []uint32) (AttachedReceipt, error) {
	receipt, err := signed.DecodeUnverified()
	return AttachedReceipt{signed.Signer, receipt.LastValidEpoch, operationIndexes, signed.Signature, receipt.Condition != Condition{}}, err
}

// AssembleEnvelope returns the unverified envelope of r. Its indexes are in the range of operations.
func (r AttachedReceipt) AssembleEnvelope(operations []Operation) signing.Signed[Receipt] {
	objects := make([]content.Object, len(r.OperationIndexes))
	for objectIndex, operationIndex := range r.OperationIndexes {
		objects[objectIndex] = operations[operationIndex].Object
	}
	receipt := Receipt{LastValidEpoch: r.LastValidEpoch, ObjectsHash: HashObjects(objects)}
	// The prior of a restore is not the latest version of its path, so no holder could judge it.
	if r.IsConditional && len(objects) > 0 && operations[r.OperationIndexes[0]].Kind != Restore {
		first := operations[r.OperationIndexes[0]]
		receipt.Condition = Condition{first.Path, first.Prior}
	}
	return signing.Assemble(r.Server, receipt, r.Signature)
}
