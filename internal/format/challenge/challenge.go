// Package challenge defines an audit's question and its signed answer.
// docs/design/formats/attestation.md specifies the bytes.
//
// Invariant: [SignResponse] signs no proof that fails, so a server that signs responses only
// through it never signs evidence against itself. Nothing here uses a clock or a network.
package challenge

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on a challenge and its response. A larger audit is several challenges.
const (
	MaxSampleCount    = 32
	MaxChallengeBytes = 2 << 10
	// MaxResponseBytes bounds the encoding of a [SignedResponse] or a [Loss].
	MaxResponseBytes = 96 << 10
	maxPayloadBytes  = MaxResponseBytes - 128
)

// Route is the public HTTP route to which a reader posts a challenge.
const Route = "/v1/challenge"

// ErrInvalid is wrapped by every error for a challenge, response or loss that breaks a rule.
var ErrInvalid = errors.New("invalid audit message")

// Sample names one 1 KiB chunk of a file. It is encoded as an array.
type Sample struct {
	_     struct{} `cbor:",toarray"`
	ID    content.ID
	Index int64
}

// Challenge asks a server to prove samples of the inventory in one of its attestations.
// It carries no size: the server takes each size from its own manifest.
type Challenge struct {
	// Version is [Version].
	Version int               `cbor:"1,keyasint"`
	Server  signing.PublicKey `cbor:"2,keyasint"`
	Nonce   [16]byte          `cbor:"3,keyasint"`
	// Incarnation and Sequence name the attestation.
	Incarnation signing.Incarnation `cbor:"4,keyasint"`
	Sequence    uint64              `cbor:"5,keyasint"`
	Samples     []Sample            `cbor:"6,keyasint"`
}

// Version is the format version of [Challenge].
const Version = 1

// New returns a challenge with a random nonce. samples has at most [MaxSampleCount] elements.
func New(server signing.PublicKey, incarnation signing.Incarnation, sequence uint64, samples []Sample) Challenge {
	return Challenge{
		Version: Version, Server: server, Nonce: signing.NewIncarnation(),
		Incarnation: incarnation, Sequence: sequence, Samples: samples,
	}
}

// Parse decodes a challenge and checks its version and limits.
func Parse(data []byte) (Challenge, error) {
	if len(data) > MaxChallengeBytes {
		return Challenge{}, fmt.Errorf("%w: challengeBytes=%d exceeds the limit %d", ErrInvalid, len(data), MaxChallengeBytes)
	}
	challenge, err := signing.Decode[Challenge](data)
	switch {
	case err != nil:
		return Challenge{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	case challenge.Version != Version:
		return Challenge{}, fmt.Errorf("%w: challenge version=%d, expected %d", ErrInvalid, challenge.Version, Version)
	case len(challenge.Samples) > MaxSampleCount:
		return Challenge{}, fmt.Errorf("%w: sampleCount=%d exceeds the limit %d", ErrInvalid, len(challenge.Samples), MaxSampleCount)
	}
	return challenge, nil
}

// Hash returns the value by which a response binds the challenge.
func (c Challenge) Hash() signing.Hash { return signing.HashValue("challenge/1", c) }
