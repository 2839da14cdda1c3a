package changeset

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// countReceipts checks that each added object has receipts from enough operators, and returns the
// receipts that it counted; the caller verifies their signatures. A receipt that has expired, or
// whose server is not active in the parent's membership, is ignored.
func (s State) countReceipts(receipts []AttachedReceipt, operations []Operation) ([]AttachedReceipt, error) {
	if err := checkReceiptIndexes(receipts, operations); err != nil {
		return nil, err
	}
	quorum := max(1, s.Policy.ReceiptQuorum(s.Members.StoringOperatorCount()))
	operators := make(map[content.Object][]int, len(operations))
	var counted []AttachedReceipt
	for _, receipt := range receipts {
		serverIndex, ok := s.Members.FindServer(receipt.Server)
		if !ok || s.Members.Servers[serverIndex].State != membership.ServerActive || receipt.LastValidEpoch < s.nextEpoch() {
			continue
		}
		operatorIndex, isCounted := s.Members.Servers[serverIndex].OperatorIndex, false
		for _, index := range receipt.OperationIndexes {
			object := operations[index].Object
			if signers := operators[object]; len(signers) < quorum && !slices.Contains(signers, operatorIndex) {
				operators[object], isCounted = append(slices.Grow(signers, quorum-len(signers)), operatorIndex), true
			}
		}
		if isCounted {
			counted = append(counted, receipt)
		}
	}
	for _, operation := range operations {
		if count := len(operators[operation.Object]); operation.Kind != Retire && count < quorum {
			return nil, reject(CodeReceipts, operation.Path, "%d operators have an active server with a receipt valid in epoch=%d, expected at least %d",
				count, s.nextEpoch(), quorum)
		}
	}
	return counted, nil
}

func checkReceiptIndexes(receipts []AttachedReceipt, operations []Operation) error {
	if len(receipts) > MaxReceiptCount {
		return reject(CodeInvalid, "", "receiptCount=%d exceeds the limit of %d", len(receipts), MaxReceiptCount)
	}
	indexCount := 0
	for _, receipt := range receipts {
		if indexCount += len(receipt.OperationIndexes); indexCount > maxReceiptIndexCount {
			return reject(CodeInvalid, "", "the receipts list more than %d operations in all", maxReceiptIndexCount)
		}
		for _, index := range receipt.OperationIndexes {
			if uint64(index) >= uint64(len(operations)) || operations[index].Kind == Retire {
				return reject(CodeInvalid, "", "receipt of server %s: operationIndex=%d is not an add or a replace among %d operations",
					receipt.Server, index, len(operations))
			}
		}
	}
	return nil
}

// verifyReceipts checks the signatures of receipts, whose indexes are in range, in one batch.
func (s State) verifyReceipts(receipts []AttachedReceipt, operations []Operation) error {
	var batch signing.Batch
	envelopes := make([]signing.Signed[Receipt], len(receipts))
	for position, receipt := range receipts {
		objects := make([]content.Object, len(receipt.OperationIndexes))
		for objectIndex, operationIndex := range receipt.OperationIndexes {
			objects[objectIndex] = operations[operationIndex].Object
		}
		envelopes[position] = signing.Assemble(receipt.Server, Receipt{receipt.LastValidEpoch, HashObjects(objects)}, receipt.Signature)
		envelopes[position].AddTo(&batch, s.ArchiveID)
	}
	if batch.Verify() == nil {
		return nil
	}
	for _, envelope := range envelopes {
		if _, err := envelope.Verify(s.ArchiveID); err != nil {
			return reject(CodeInvalid, "", "%v", err)
		}
	}
	return nil
}
