// Package signing defines keys, hashes, the canonical encoding and the signed envelope
// that every other format uses.
//
// Invariants: every signature covers the archive ID and a versioned message type, a value
// has exactly one accepted encoding, and single and batch verification follow the same
// rules (ZIP 215, with small-order keys rejected). Nothing here uses a clock or a network.
package signing

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// ErrMalformed is wrapped by every error for bytes that are not a canonical encoding.
var ErrMalformed = errors.New("malformed encoding")

const (
	// maxContainerLength bounds the element count of one decoded array or map.
	maxContainerLength = 1 << 18
	// maxUncheckedBytes is the longest input that skips [checkSchema]. It cannot allocate much.
	maxUncheckedBytes = 2 << 10
)

var encodeMode, decodeMode = newModes()

func newModes() (cbor.EncMode, cbor.DecMode) {
	encodeOptions := cbor.CoreDetEncOptions()
	encodeOptions.NilContainers = cbor.NilContainerAsEmpty
	encoder, encodeErr := encodeOptions.EncMode()
	decoder, decodeErr := cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		MaxArrayElements:  maxContainerLength,
		MaxMapPairs:       maxContainerLength,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode()
	if err := errors.Join(encodeErr, decodeErr); err != nil {
		panic(err)
	}
	return encoder, decoder
}

// Encode returns the deterministic CBOR encoding (RFC 8949, section 4.2.1) of value.
// It panics on a type that CBOR cannot represent, which is a programmer error.
func Encode(value any) []byte {
	data, err := encodeMode.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode parses data and rejects every encoding except the one that [Encode] produces.
// The caller bounds len(data). The result does not alias data.
func Decode[T any](data []byte) (T, error) {
	var value, zero T
	if len(data) > maxUncheckedBytes {
		if err := checkSchema(data, reflect.TypeFor[T]()); err != nil {
			return zero, fmt.Errorf("decode %T: %w: %w", value, ErrMalformed, err)
		}
	}
	if err := decodeMode.Unmarshal(data, &value); err != nil {
		return zero, fmt.Errorf("decode %T: %w: %w", value, ErrMalformed, err)
	}
	if !bytes.Equal(Encode(&value), data) {
		return zero, fmt.Errorf("decode %T: %w: not in canonical form", value, ErrMalformed)
	}
	return value, nil
}
