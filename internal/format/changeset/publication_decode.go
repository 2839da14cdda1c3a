package changeset

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The major types of RFC 8949, section 3.1.
const majorUnsigned, majorNegative, majorBytes, majorText, majorArray, majorMap = 0, 1, 2, 3, 4, 5

// minOperationBytes is the length of an operation with only its kind and an empty path.
const minOperationBytes = 5

// DecodeUnverified returns the result of [signing.Signed.DecodeUnverified] for the publication, several times faster.
// Every server decodes every operation, so it reads those without reflection. See journal/ledger-of-a-bulk-load.md.
func (c *FileChange) DecodeUnverified() (Publication, error) {
	payload := c.Publication.Payload
	reader, _ := c.readFirstField()
	start := len(payload) - len(reader.data) + 1
	count := reader.readOperationCount()
	if count == 0 || count > maxFormat2OperationCount || count > uint64(len(reader.data)/minOperationBytes) {
		return c.Publication.DecodeUnverified()
	}
	operations := make([]Operation, count)
	for index := range operations {
		reader.readOperation(&operations[index])
	}
	if !reader.hasFailed {
		if publication, err := signing.Decode[Publication](slices.Concat(payload[:start], []byte{majorArray << 5}, reader.data)); err == nil {
			publication.Operations = operations
			return publication, nil
		}
	}
	return c.Publication.DecodeUnverified() // It names the fault.
}

// readFirstField returns a reader of the publication's remaining fields.
func (c *FileChange) readFirstField() (_ *canonicalReader, lastValidEpoch uint64) {
	reader := &canonicalReader{data: c.Publication.Payload}
	reader.readHead(majorMap)
	reader.requireKey(1)
	return reader, reader.readHead(majorUnsigned)
}

// readOperationCount consumes the key of the operations, which has one byte, and the head of their array.
func (r *canonicalReader) readOperationCount() uint64 {
	r.requireKey(2)
	return r.readHead(majorArray)
}

// canonicalReader consumes items of deterministic CBOR. After the first other one it returns zero values.
type canonicalReader struct {
	data      []byte
	hasFailed bool
}

func (r *canonicalReader) require(condition bool) {
	if !condition {
		r.data, r.hasFailed = nil, true
	}
}

// readHead returns the argument of the next item, which must have majorType and the shortest form.
func (r *canonicalReader) readHead(majorType byte) (argument uint64) {
	if r.require(len(r.data) > 0 && r.data[0]>>5 == majorType); r.hasFailed {
		return 0
	}
	information := r.data[0] & 0x1f
	if r.data = r.data[1:]; information < 24 {
		return uint64(information)
	}
	length := 1 << (information - 24)
	if r.require(length <= 8 && length <= len(r.data)); r.hasFailed {
		return 0
	}
	for _, digit := range r.data[:length] {
		argument = argument<<8 | uint64(digit)
	}
	r.data = r.data[length:]
	if r.require(argument >= max(24, uint64(1)<<(4*length))); r.hasFailed {
		return 0
	}
	return argument
}

func (r *canonicalReader) readInteger() int64 {
	majorType := byte(majorUnsigned)
	if len(r.data) > 0 && r.data[0]>>5 == majorNegative {
		majorType = majorNegative
	}
	argument := r.readHead(majorType)
	if r.require(argument <= math.MaxInt64); majorType == majorNegative {
		return -1 - int64(argument)
	}
	return int64(argument)
}

func (r *canonicalReader) readBytes(majorType byte) (value []byte) {
	length := r.readHead(majorType)
	if r.require(length <= uint64(len(r.data))); !r.hasFailed {
		value, r.data = r.data[:length], r.data[length:]
	}
	return value
}

func (r *canonicalReader) readText() string {
	text := r.readBytes(majorText)
	r.require(utf8.Valid(text))
	return string(text)
}

func (r *canonicalReader) readHash(hash *signing.Hash) {
	value := r.readBytes(majorBytes)
	r.require(len(value) == len(hash))
	copy(hash[:], value)
}

// requireKey consumes key, which is below 24.
func (r *canonicalReader) requireKey(key byte) { r.require(r.readHead(majorUnsigned) == uint64(key)) }

// readOptionalKey consumes key, which is below 24, if it is the next of the remainingCount keys of a map.
func (r *canonicalReader) readOptionalKey(key byte, remainingCount *uint64) bool {
	if *remainingCount == 0 || !bytes.HasPrefix(r.data, []byte{key}) {
		return false
	}
	r.data, *remainingCount = r.data[1:], *remainingCount-1
	return true
}

// readOperation refuses an optional field with the zero value, which the canonical form omits.
func (r *canonicalReader) readOperation(operation *Operation) {
	keyCount := r.readHead(majorMap)
	r.require(r.readOptionalKey(1, &keyCount))
	kind := r.readHead(majorUnsigned)
	r.require(kind <= math.MaxUint8 && r.readOptionalKey(2, &keyCount))
	operation.Kind, operation.Path = Kind(kind), r.readText()
	if r.readOptionalKey(3, &keyCount) {
		priorKeyCount := r.readHead(majorMap)
		for index, epoch := range [...]*uint64{&operation.Prior.AddedEpoch, &operation.Prior.EndedEpoch} {
			if r.readOptionalKey(byte(index+1), &priorKeyCount) {
				*epoch = r.readHead(majorUnsigned)
				r.require(*epoch != 0)
			}
		}
		r.require(priorKeyCount == 0 && operation.Prior != Version{})
	}
	if object := &operation.Object; r.readOptionalKey(4, &keyCount) {
		r.require(r.readHead(majorMap) == 3)
		r.requireKey(1)
		r.readHash(&object.ID)
		r.requireKey(2)
		r.readHash(&object.SHA256)
		r.requireKey(3)
		object.Size = r.readInteger()
		r.require(*object != Operation{}.Object)
	}
	if r.readOptionalKey(5, &keyCount) {
		operation.ModifiedUnix = r.readInteger()
		r.require(operation.ModifiedUnix != 0)
	}
	if r.readOptionalKey(6, &keyCount) {
		operation.Reason = r.readText()
		r.require(operation.Reason != "")
	}
	r.require(keyCount == 0)
}
