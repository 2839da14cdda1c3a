package changeset

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The row of a staged operation has a fixed layout, since every voter decodes millions while other saves wait.
const (
	// OperationPrefixBytes is the length of the result of [StageID.FormatOperationPrefix], after which the path starts.
	OperationPrefixBytes = len(StagedOperationPrefix) + len(signing.Hash{})
	// stagedSuffixBytes covers a NUL byte, which keeps the order of paths, and the prior's added epoch.
	stagedSuffixBytes = 1 + 8
	// stagedHeaderBytes covers the kind and the prior's ended epoch.
	stagedHeaderBytes = 1 + 8
	// stagedObjectBytes covers the ID, the SHA-256, the size and the modification time.
	stagedObjectBytes = 32 + 32 + 8 + 8
)

// FormatOperationPrefix returns the prefix of the keys of the stage's operations, which ascend by [Operation.PriorKey].
func (i StageID) FormatOperationPrefix() string { return StagedOperationPrefix + i.computeHash() }

func appendPriorKey(buffer []byte, key manifest.Key) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer, key.Path...), 0), key.AddedEpoch)
}

func formatOperationKey(prefix string, key manifest.Key) string {
	var buffer [256]byte // Typical keys stay on the stack.
	return string(appendPriorKey(append(buffer[:0], prefix...), key))
}

// appendStagedOperation appends the value of the row of operation, which is valid.
func appendStagedOperation(buffer []byte, operation Operation) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(operation.Kind)), operation.Prior.EndedEpoch)
	if object := operation.Object; operation.Kind.HasObject() {
		buffer = append(append(buffer, object.ID[:]...), object.SHA256[:]...)
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(object.Size)), uint64(operation.ModifiedUnix))
	}
	return append(buffer, operation.Reason...)
}

// ParseStagedOperation decodes a row with [StagedOperationPrefix].
func ParseStagedOperation(row manifest.Row) (Operation, error) {
	pathEnd, value := len(row.Key)-stagedSuffixBytes, row.Value
	if pathEnd <= OperationPrefixBytes || row.Key[pathEnd] != 0 || len(value) < stagedHeaderBytes ||
		(Kind(value[0]).HasObject() && len(value) < stagedHeaderBytes+stagedObjectBytes) {
		return Operation{}, fmt.Errorf("parse staged operation: key=%.200q or its value of length=%d is truncated", row.Key, len(value))
	}
	prior := Version{binary.BigEndian.Uint64([]byte(row.Key[pathEnd+1:])), binary.BigEndian.Uint64(value[1:])}
	operation := Operation{Kind: Kind(value[0]), Path: row.Key[OperationPrefixBytes:pathEnd], Prior: prior}
	if value = value[stagedHeaderBytes:]; operation.Kind.HasObject() {
		operation.Object.ID, operation.Object.SHA256 = signing.Hash(value), signing.Hash(value[32:])
		operation.Object.Size, operation.ModifiedUnix = int64(binary.BigEndian.Uint64(value[64:])), int64(binary.BigEndian.Uint64(value[72:]))
		value = value[stagedObjectBytes:]
	}
	operation.Reason = string(value)
	return operation, nil
}

// StageContents identifies a set of operations. The zero value is the empty set.
type StageContents struct {
	OperationCount uint64 `cbor:"1,keyasint"`
	// Digest is the XOR of their hashes. It need not resist a chosen collision, since only one key writes a stage.
	Digest signing.Hash `cbor:"2,keyasint"`
}

// AddOperation adds operation, which is valid, and whose prior key no operation of c has.
func (c *StageContents) AddOperation(operation Operation) {
	c.toggleOperation(operation)
	c.OperationCount++
}

func (c *StageContents) toggleOperation(operation Operation) {
	var buffer [256]byte // Typical operations stay on the stack.
	digest := signing.HashBytes("staged-operation/1", appendStagedOperation(appendPriorKey(buffer[:0], operation.PriorKey()), operation))
	subtle.XORBytes(c.Digest[:], c.Digest[:], digest[:])
}
