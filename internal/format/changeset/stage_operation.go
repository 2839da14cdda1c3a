package changeset

import (
	"encoding/binary"
	"fmt"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The row of a staged operation has a fixed layout, since every voter decodes millions while other saves wait.
const (
	stagedPathOffset = len(StagedOperationPrefix) + len(signing.Hash{})
	// stagedSuffixBytes covers a NUL byte, which keeps the order of paths, and the prior's added epoch.
	stagedSuffixBytes = 1 + 8
	// stagedHeaderBytes covers the kind and the prior's ended epoch.
	stagedHeaderBytes = 1 + 8
	// stagedObjectBytes covers the ID, the SHA-256, the size and the modification time.
	stagedObjectBytes = 32 + 32 + 8 + 8

	hasherBufferBytes = 16 << 10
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
	if pathEnd <= stagedPathOffset || row.Key[pathEnd] != 0 || len(value) < stagedHeaderBytes ||
		(Kind(value[0]).HasObject() && len(value) < stagedHeaderBytes+stagedObjectBytes) {
		return Operation{}, fmt.Errorf("parse staged operation: key=%.200q or its value of length=%d is truncated", row.Key, len(value))
	}
	prior := Version{binary.BigEndian.Uint64([]byte(row.Key[pathEnd+1:])), binary.BigEndian.Uint64(value[1:])}
	operation := Operation{Kind: Kind(value[0]), Path: row.Key[stagedPathOffset:pathEnd], Prior: prior}
	if value = value[stagedHeaderBytes:]; operation.Kind.HasObject() {
		operation.Object.ID, operation.Object.SHA256 = signing.Hash(value), signing.Hash(value[32:])
		operation.Object.Size, operation.ModifiedUnix = int64(binary.BigEndian.Uint64(value[64:])), int64(binary.BigEndian.Uint64(value[72:]))
		value = value[stagedObjectBytes:]
	}
	operation.Reason = string(value)
	return operation, nil
}

// StageHasher computes the [StageContents] of operations in ascending order of [Operation.PriorKey]. The zero value is usable.
type StageHasher struct {
	hasher *blake3.Hasher
	// buffer is input that hasher lacks.
	buffer         []byte
	operationCount uint64
}

// AddOperation appends operation, which is valid.
func (h *StageHasher) AddOperation(operation Operation) {
	if h.hasher == nil {
		h.hasher, h.buffer = blake3.New(len(signing.Hash{}), nil), []byte("mirrormesh/stage-contents/1\x00")
	}
	h.buffer = binary.BigEndian.AppendUint16(appendPriorKey(h.buffer, operation.PriorKey()), uint16(len(operation.Reason)))
	h.buffer = appendStagedOperation(h.buffer, operation)
	if h.operationCount++; len(h.buffer) >= hasherBufferBytes {
		h.flush()
	}
}

func (h *StageHasher) flush() {
	_, _ = h.hasher.Write(h.buffer) // A hash returns no error.
	h.buffer = h.buffer[:0]
}

// Sum describes the operations so far. It is zero for none.
func (h *StageHasher) Sum() StageContents {
	if h.hasher == nil {
		return StageContents{}
	}
	h.flush()
	return StageContents{h.operationCount, signing.Hash(h.hasher.Sum(nil))}
}
