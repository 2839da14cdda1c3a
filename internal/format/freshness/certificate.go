// Package freshness defines the signed statements which show that an epoch is recent enough to read.
//
// Invariant: a command returns only after every [Certificate] of an earlier epoch than its own has
// ended, because it sleeps for the result of [Waits.Verify]. So an answer from the epoch of a valid
// certificate, or from a later one, reflects every command that has returned. Nothing here reads a
// clock. docs/design/formats/freshness.md specifies the encoding.
package freshness

import (
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// Lifetime is the longest time from the signing of a statement to its expiry.
	Lifetime = 3 * time.Second
	// ClockMargin is how far a verifier's clock may be behind the voters'.
	ClockMargin = time.Second
	// NonceLifetime is how long a certificate with a nonce is valid, from the creation of that nonce.
	NonceLifetime = 2500 * time.Millisecond
	// MaxWait bounds the wait of a command.
	MaxWait = Lifetime + ClockMargin
	// MaxCertificateBytes bounds an encoded [Certificate], and encoded [Waits].
	MaxCertificateBytes = 256 << 10
)

var (
	// ErrInvalid is wrapped by every error for signatures that do not verify.
	ErrInvalid = errors.New("invalid freshness certificate")
	// ErrOtherVoters is wrapped by the error for signatures of another voter set than the verifier's.
	ErrOtherVoters = errors.New("signed by other voters")
	// ErrClock is wrapped by the error for an expiry that the verifier's clock rejects: the clock
	// is wrong, or the certificate is a replay. A nonce decides which.
	ErrClock = errors.New("the local clock rejects the freshness certificate")
)

// Statement is what a voter signs. It has either an expiry or a nonce root.
type Statement struct {
	HeaderHash      signing.Hash `cbor:"1,keyasint"`
	ExpiryUnixMilli int64        `cbor:"2,keyasint,omitempty"`
	NonceRoot       signing.Hash `cbor:"3,keyasint,omitzero"`
	// IsInstant, with NonceRoot, limits the statement to requests that arrived before their nonce was created.
	// It has no lifetime, so no command waits for it.
	IsInstant bool `cbor:"4,keyasint,omitempty"`
}

// MessageType implements [signing.Message].
func (Statement) MessageType() string { return "freshness/1" }

// Share is one voter's signature of a [Statement]. It is encoded as an array.
type Share struct {
	_          struct{} `cbor:",toarray"`
	VoterIndex uint32
	Signature  signing.Signature
}

// Certificate holds equal statements of the next voters of Header. Each voter is either in Shares, which ascend by VoterIndex, or in Aggregate.
type Certificate struct {
	Header          certificate.Header `cbor:"1,keyasint"`
	ExpiryUnixMilli int64              `cbor:"2,keyasint,omitempty"`
	NonceRoot       signing.Hash       `cbor:"3,keyasint,omitzero"`
	Shares          []Share            `cbor:"4,keyasint"`
	// NoncePath leads from the receiver's nonce to NonceRoot. It is not signed.
	NoncePath NoncePath            `cbor:"5,keyasint,omitempty"`
	IsInstant bool                 `cbor:"6,keyasint,omitempty"`
	Aggregate *aggregate.Signature `cbor:"7,keyasint,omitempty"`
}

// CountSigners returns the number of voters that certified names.
func CountSigners(certified Certificate) int {
	return len(certified.Shares) + certified.Aggregate.CountSigners()
}

// HasSoleSigner reports whether voterCount voters tolerate no faulty one, so that one statement is a certificate.
// Such a certificate must have a nonce: with an expiry, one clock that is ahead would let it be replayed later.
func HasSoleSigner(voterCount int) bool { return membership.QuorumSize(voterCount) == voterCount }

// CountRequiredShares returns the size of a certificate of voterCount voters. Unless one suffices it is a
// quorum, so correct voters that can still sign the parent of their lock can also certify that lock.
func CountRequiredShares(voterCount int) int {
	if HasSoleSigner(voterCount) {
		return 1
	}
	return membership.QuorumSize(voterCount)
}

// ParseCertificate decodes a certificate and checks its limits. It verifies nothing.
func ParseCertificate(encoded []byte) (Certificate, error) {
	if len(encoded) > MaxCertificateBytes {
		return Certificate{}, fmt.Errorf("%w: length=%d bytes exceeds %d", ErrInvalid, len(encoded), MaxCertificateBytes)
	}
	parsed, err := signing.Decode[Certificate](encoded)
	if err == nil && len(parsed.NoncePath) > MaxNoncePathLength {
		return Certificate{}, fmt.Errorf("%w: noncePathLength=%d exceeds %d", ErrInvalid, len(parsed.NoncePath), MaxNoncePathLength)
	}
	return parsed, err
}

// GetStatement returns what the shares of c sign.
func (c Certificate) GetStatement() Statement {
	return Statement{HeaderHash: c.Header.Hash(), ExpiryUnixMilli: c.ExpiryUnixMilli, NonceRoot: c.NonceRoot, IsInstant: c.IsInstant}
}

// Verify checks the signatures against keys, which the caller trusts. It does not check whether c
// has ended: see [Certificate.CheckExpiry] and [Certificate.CheckNonce].
func (c Certificate) Verify(archiveID signing.Hash, keys membership.VoterKeys) error {
	voters := keys.Voters
	if c.Header.NextVoterSetHash != keys.HashVoters() {
		return fmt.Errorf("freshness certificate of epoch=%d: %w", c.Header.Epoch, ErrOtherVoters)
	}
	if c.ExpiryUnixMilli != 0 && HasSoleSigner(len(voters)) {
		return fmt.Errorf("%w: it has an expiry, but voterCount=%d requires a nonce", ErrInvalid, len(voters))
	}
	statement := c.GetStatement()
	err := verifyShares(archiveID, voters, CountRequiredShares(len(voters)), c.Aggregate, c.Shares, func(share Share) (uint32, signing.Signature, Statement) {
		return share.VoterIndex, share.Signature, statement
	})
	if err == nil {
		err = c.Aggregate.Verify(archiveID, keys.AggregationKeys, statement)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// CheckExpiry returns how long after now the certificate stays valid. The error wraps [ErrClock] if
// it has expired, or if no correct voter can have signed it yet.
func (c Certificate) CheckExpiry(now time.Time) (remaining time.Duration, err error) {
	remaining = time.UnixMilli(c.ExpiryUnixMilli).Sub(now)
	if remaining <= 0 || remaining > Lifetime+ClockMargin {
		return 0, fmt.Errorf("%w: expiry=%s, now=%s", ErrClock,
			time.UnixMilli(c.ExpiryUnixMilli).UTC().Format(time.RFC3339Nano), now.UTC().Format(time.RFC3339Nano))
	}
	return min(remaining, Lifetime), nil
}

// CheckNonce returns nil if the voters signed after nonce was created. The certificate is then valid
// until [NonceLifetime] after that creation, whatever any clock shows.
func (c Certificate) CheckNonce(nonce signing.Hash) error {
	if c.IsInstant {
		return fmt.Errorf("%w: it has no lifetime", ErrInvalid)
	}
	return c.CheckInstant(nonce)
}

// CheckInstant returns nil if the certificate is valid for a request that arrived before nonce was created.
func (c Certificate) CheckInstant(nonce signing.Hash) error {
	if c.NonceRoot == (signing.Hash{}) || c.NoncePath.ComputeRoot(nonce) != c.NonceRoot {
		return fmt.Errorf("%w: nonceRoot=%s does not include nonce=%s", ErrInvalid, c.NonceRoot, nonce)
	}
	return nil
}

// verifyShares checks that shares and combined name at least requiredCount distinct voters, and that each
// share signs the message that unpack returns. The caller verifies combined.
func verifyShares[S any, M signing.Message](archiveID signing.Hash, voters membership.VoterSet, requiredCount int, combined *aggregate.Signature,
	shares []S, unpack func(S) (voterIndex uint32, signature signing.Signature, message M),
) error {
	indexes := make([]uint32, len(shares))
	for position, share := range shares {
		indexes[position], _, _ = unpack(share)
	}
	if err := combined.CheckSigners(indexes, len(voters), requiredCount); err != nil {
		return err
	}
	var batch signing.Batch
	for _, share := range shares {
		voterIndex, signature, message := unpack(share)
		signing.Assemble(voters[voterIndex], message, signature).AddTo(&batch, archiveID)
	}
	return batch.Verify()
}
