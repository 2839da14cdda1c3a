package protocol

import (
	"encoding/hex"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// UnconfirmedHeader is present if no freshness certificate covers the epoch of a plain response.
	UnconfirmedHeader = "Mirrormesh-Unconfirmed"
	// UnconfirmedText is part of every 503 that has this cause.
	UnconfirmedText = "reaches too few voters"

	noncePrefix = RoutingParameter + "&nonce="
)

// Nonce is random for each poll of a client.
type Nonce [16]byte

// FormatNonceParameters returns the query string that asks for [Answer.Routing] and [Answer.Statement].
func FormatNonceParameters(nonce Nonce) string { return noncePrefix + hex.EncodeToString(nonce[:]) }

// ParseNonceParameters is the inverse of [FormatNonceParameters]. ok is false for any other rawQuery.
func ParseNonceParameters(rawQuery string) (nonce Nonce, ok bool) {
	text, ok := strings.CutPrefix(rawQuery, noncePrefix)
	if !ok || len(text) != hex.EncodedLen(len(nonce)) {
		return nonce, false
	}
	_, err := hex.Decode(nonce[:], []byte(text))
	return nonce, err == nil
}

// Statement covers the parts of an answer to a query that no proof shows. A server signs
// it with its own key, so that a client can count the operators that have answered.
type Statement struct {
	Nonce Nonce `cbor:"1,keyasint"`
	// QueryHash is the hash of the encoded query.
	QueryHash signing.Hash `cbor:"2,keyasint"`
	// Epoch is the server's newest.
	Epoch    uint64    `cbor:"3,keyasint"`
	Location *Location `cbor:"4,keyasint,omitempty"`
}

// MessageType implements [signing.Message].
func (Statement) MessageType() string { return "statement/1" }

// NewStatement returns the statement of an answer in epoch, with location, to encodedQuery.
func NewStatement(nonce Nonce, encodedQuery []byte, epoch uint64, location *Location) Statement {
	return Statement{nonce, signing.HashBytes("query/1", encodedQuery), epoch, location}
}
