package protocol

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// RelayRoute takes a POST of a [RelayRequest] that a server has signed. Status 200 carries the
	// requested bytes, unverified, as soon as they have arrived at the answering server.
	RelayRoute = "/v1/relay"
	// MaxRelayRanges is the largest number of ranges in one request.
	MaxRelayRanges = 512
	// MaxRelayRequestSize bounds a signed and encoded [RelayRequest], in bytes.
	MaxRelayRequestSize = 32 << 10
)

// RelayRange is the bytes of an object from Start up to End.
type RelayRange struct {
	_          struct{} `cbor:",toarray"`
	ID         content.ID
	Start, End int64
}

// RelayRequest asks a server for objects that a publisher has offered to it. The answer has the ranges in order.
type RelayRequest struct {
	// Server is the addressee.
	Server signing.PublicKey `cbor:"1,keyasint"`
	Ranges []RelayRange      `cbor:"2,keyasint"`
}

// MessageType implements [signing.Message].
func (RelayRequest) MessageType() string { return "relay-request/1" }

// Validate checks the limits of r.
func (r RelayRequest) Validate() error {
	if len(r.Ranges) > MaxRelayRanges {
		return fmt.Errorf("relay request: rangeCount=%d must be at most %d", len(r.Ranges), MaxRelayRanges)
	}
	for _, requested := range r.Ranges {
		if requested.Start < 0 || requested.Start > requested.End || requested.End > content.MaxObjectSize {
			return fmt.Errorf("relay request: start=%d and end=%d must ascend from 0 to at most %d", requested.Start, requested.End, int64(content.MaxObjectSize))
		}
	}
	return nil
}
