package gossip

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// A delta is a series of (literal length, literal bytes, base offset, copy length), with
// varint numbers. Consecutive attestations of a server differ in a few fields. General
// compressors need a table of tens of kilobytes per dictionary, which costs more than the
// signature check.
const (
	minMatchBytes = 5
	// searchWindowBytes bounds the distance of a match from the end of the previous one,
	// which keeps the encoder linear on any input.
	searchWindowBytes = 256
)

var errMalformedDelta = errors.New("malformed delta")

// encodeDelta returns the delta that [applyDelta] turns from base into target.
func encodeDelta(base, target []byte) []byte {
	var delta []byte
	literalStart, baseOffset := 0, 0
	appendOperation := func(literal []byte, offset, length int) {
		delta = append(binary.AppendUvarint(delta, uint64(len(literal))), literal...)
		delta = binary.AppendUvarint(binary.AppendUvarint(delta, uint64(offset)), uint64(length))
	}
	for position := 0; position+minMatchBytes <= len(target); {
		end := min(len(base), baseOffset+position-literalStart+searchWindowBytes)
		start := max(0, end-2*searchWindowBytes)
		offset := bytes.Index(base[start:end], target[position:position+minMatchBytes])
		if offset < 0 {
			position++
			continue
		}
		offset += start
		length := minMatchBytes
		for offset+length < len(base) && position+length < len(target) && base[offset+length] == target[position+length] {
			length++
		}
		appendOperation(target[literalStart:position], offset, length)
		position += length
		literalStart, baseOffset = position, offset+length
	}
	if literalStart < len(target) {
		appendOperation(target[literalStart:], 0, 0)
	}
	return delta
}

// applyDelta returns the target of delta, which must not exceed maxBytes.
func applyDelta(base, delta []byte, maxBytes int) ([]byte, error) {
	isValid := true
	readNumber := func(limit int) int {
		number, length := binary.Uvarint(delta)
		if length <= 0 || number > uint64(limit) {
			isValid = false
			return 0
		}
		delta = delta[length:]
		return int(number)
	}
	target := make([]byte, 0, len(base)+32)
	for len(delta) > 0 {
		literalLength := readNumber(maxBytes)
		if literalLength > len(delta) {
			return nil, errMalformedDelta
		}
		target, delta = append(target, delta[:literalLength]...), delta[literalLength:]
		offset := readNumber(len(base))
		length := readNumber(len(base) - offset)
		if !isValid || len(target)+length > maxBytes {
			return nil, errMalformedDelta
		}
		target = append(target, base[offset:offset+length]...)
	}
	return target, nil
}
