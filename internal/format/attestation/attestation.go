// Package attestation defines the statement that each server signs and gossips: its epoch, its
// inventory, its repairs, and its verdicts on the servers that it audits.
// docs/design/formats/attestation.md specifies the bytes.
//
// Invariant: every [Statement] read from a [Verified] has a valid signature and is within the
// limits of this package. Verification uses no clock or network, so all nodes agree on it.
package attestation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on an attestation.
const (
	// MaxPayloadBytes bounds the encoded statement, and MaxEncodedBytes its signed envelope.
	MaxPayloadBytes = 112 << 10
	MaxEncodedBytes = MaxPayloadBytes + 128
	// MaxAddressLength bounds the public URL and the peer address, in bytes.
	MaxAddressLength = 512
	MaxRepairCount   = 64
	// MaxSequence leaves room to continue above any accepted sequence without overflow.
	MaxSequence = 1 << 62
	// maxUnixMilli is in the year 2248. Differences of times up to it fit in a time.Duration.
	maxUnixMilli = 1 << 43
)

// ErrInvalid is wrapped by every error for a statement that breaks a limit or an ordering rule.
var ErrInvalid = errors.New("invalid attestation")

// Statement is the content of an attestation.
type Statement struct {
	Incarnation signing.Incarnation `cbor:"1,keyasint"`
	// Sequence increases with each attestation of the key, across incarnations too.
	Sequence uint64 `cbor:"2,keyasint"`
	// UnixMilli is the signer's mesh time. It decides freshness only.
	UnixMilli int64 `cbor:"3,keyasint"`
	// Epoch, HeaderHash and ManifestRoot describe the signer's newest certified header.
	Epoch        uint64       `cbor:"4,keyasint"`
	HeaderHash   signing.Hash `cbor:"5,keyasint"`
	ManifestRoot signing.Hash `cbor:"6,keyasint"`
	PublicURL    string       `cbor:"7,keyasint"`
	PeerAddress  string       `cbor:"8,keyasint"`
	Inventory    Inventory    `cbor:"9,keyasint"`
	// Verdicts is in ascending order of Server.
	Verdicts []Verdict `cbor:"10,keyasint,omitempty"`
	Repairs  []Repair  `cbor:"11,keyasint,omitempty"`
	Full     bool      `cbor:"12,keyasint,omitempty"`
	Draining bool      `cbor:"13,keyasint,omitempty"`
	// Scrubbing is set while the server checks its disk after an audit loss. No claim counts meanwhile.
	Scrubbing bool `cbor:"14,keyasint,omitempty"`
	// Duplicate is set after the signer has seen another incarnation of its key attest.
	Duplicate    *Duplicate    `cbor:"15,keyasint,omitempty"`
	ShardFlags   ShardFlags    `cbor:"16,keyasint,omitzero"`
	FlagExpiries []FlagExpiry  `cbor:"17,keyasint,omitempty"`
	Measurements []Measurement `cbor:"18,keyasint,omitempty"`
	// LedgerStalled is set while the signer has failed to store the epoch after Epoch for the policy's
	// AttestationMinInterval. As an auditor it then abstains on the files of later epochs.
	LedgerStalled bool `cbor:"19,keyasint,omitempty"`
	// Budget is zero unless the signer has a monthly cap.
	Budget Budget `cbor:"20,keyasint,omitzero"`
}

// Budget is what a monthly cap still allows a server to send to readers.
type Budget struct {
	IsCapped       bool   `cbor:"1,keyasint,omitempty"`
	RemainingBytes uint64 `cbor:"2,keyasint,omitempty"`
}

// Duplicate acknowledges an attestation of another incarnation of the same key. It proves to
// that incarnation that the signer was live after that attestation.
type Duplicate struct {
	Incarnation signing.Incarnation `cbor:"1,keyasint"`
	Sequence    uint64              `cbor:"2,keyasint"`
	// FirstSequence is the first sequence of the signer's own incarnation: the higher is the newer.
	FirstSequence uint64 `cbor:"3,keyasint"`
}

// Repair reports a shard that the server is pulling.
type Repair struct {
	Shard uint32 `cbor:"1,keyasint"`
	// StartUnixMilli is the mesh time at which the server started on the shard.
	StartUnixMilli int64 `cbor:"2,keyasint,omitempty"`
	// StoredCount of TotalCount files are stored, and RemainingBytes are left. They are estimates.
	StoredCount    uint32 `cbor:"3,keyasint,omitempty"`
	TotalCount     uint32 `cbor:"4,keyasint,omitempty"`
	RemainingBytes uint64 `cbor:"5,keyasint,omitempty"`
	// Cursor and Epoch are the progress that auditors challenge: the server holds every live file
	// of the shard, added at or before Epoch, whose ID's first 8 bytes (big-endian) are below Cursor.
	Cursor uint64 `cbor:"6,keyasint,omitempty"`
	Epoch  uint64 `cbor:"7,keyasint,omitempty"`
}

// MessageType implements [signing.Message].
func (Statement) MessageType() string { return "attestation/1" }

// Time returns UnixMilli as a time.
func (s *Statement) Time() time.Time { return time.UnixMilli(s.UnixMilli) }

// FindVerdict returns the verdict on the server with the given membership index, or nil.
func (s *Statement) FindVerdict(server int) *Verdict {
	index, found := slices.BinarySearchFunc(s.Verdicts, uint32(server), func(verdict Verdict, server uint32) int {
		return cmp.Compare(verdict.Server, server)
	})
	if !found {
		return nil
	}
	return &s.Verdicts[index]
}

// Validate checks the limits and ordering rules. Its error wraps [ErrInvalid].
func (s *Statement) Validate() error {
	var err error
	switch {
	case s.Sequence > MaxSequence:
		err = fmt.Errorf("sequence=%d exceeds the limit %d", s.Sequence, uint64(MaxSequence))
	case s.UnixMilli < 0 || s.UnixMilli > maxUnixMilli:
		err = fmt.Errorf("unixMilli=%d must be from 0 to %d", s.UnixMilli, int64(maxUnixMilli))
	case s.Inventory.Epoch > s.Epoch:
		err = fmt.Errorf("inventory epoch=%d exceeds the certified epoch=%d", s.Inventory.Epoch, s.Epoch)
	case len(s.Repairs) > MaxRepairCount:
		err = fmt.Errorf("repairCount=%d exceeds the limit %d", len(s.Repairs), MaxRepairCount)
	case max(len(s.FlagExpiries), len(s.Measurements)) > MaxObservationCount:
		err = fmt.Errorf("flagExpiryCount=%d and measurementCount=%d must be at most %d", len(s.FlagExpiries), len(s.Measurements), MaxObservationCount)
	case slices.ContainsFunc(s.Repairs, func(repair Repair) bool { return repair.Shard >= MaxShardCount }):
		err = fmt.Errorf("a repair's shard must be less than %d", MaxShardCount)
	case s.PublicURL != "" && !strings.HasPrefix(s.PublicURL, "http://") && !strings.HasPrefix(s.PublicURL, "https://"),
		strings.ContainsAny(s.PublicURL, "?#"):
		err = fmt.Errorf("publicURL=%.100q must start with http:// or https:// and have no query or fragment", s.PublicURL)
	default:
		err = errors.Join(validateAddress("publicURL", s.PublicURL), validateAddress("peerAddress", s.PeerAddress),
			s.Inventory.validate(), validateVerdicts(s.Verdicts))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func validateAddress(name, value string) error {
	if len(value) > MaxAddressLength || strings.ContainsFunc(value, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("%s=%.100q must be at most %d printable ASCII characters, without spaces", name, value, MaxAddressLength)
	}
	return nil
}

// Signed is an attestation as it is sent and stored.
type Signed = signing.Signed[Statement]

// Verified is set only by [Sign], [Verify] and [VerifyBatch]. Copies share one statement.
type Verified struct{ value *verifiedValue }

type verifiedValue struct {
	signed    Signed
	statement Statement
}

// Sign validates and signs statement, whose slices the caller must not modify afterwards.
// The caller must never sign two statements with one (Incarnation, Sequence): that is evidence.
func Sign(key signing.PrivateKey, archiveID signing.Hash, statement Statement) (Verified, error) {
	if err := statement.Validate(); err != nil {
		return Verified{}, err
	}
	return Verified{&verifiedValue{signing.Sign(key, archiveID, statement), statement}}, nil
}

// Verify checks the signature and the limits. It does not check that the signer is a member.
func Verify(archiveID signing.Hash, signed Signed) (Verified, error) {
	return decodeVerified(signed, func() (Statement, error) { return signed.Verify(archiveID) })
}

// VerifyBatch returns the valid attestations of batch, in order, at about half the cost of
// [Verify] when all are valid. Every signer must be a key of the membership.
func VerifyBatch(archiveID signing.Hash, batch []Signed) []Verified {
	var signatures signing.Batch
	for _, signed := range batch {
		signed.AddTo(&signatures, archiveID)
	}
	allValid := len(batch) > 1 && signatures.Verify() == nil
	result := make([]Verified, 0, len(batch))
	for _, signed := range batch {
		var verified Verified
		var err error
		if allValid {
			verified, err = decodeVerified(signed, signed.DecodeUnverified)
		} else {
			verified, err = Verify(archiveID, signed)
		}
		if err == nil {
			result = append(result, verified)
		}
	}
	return result
}

func decodeVerified(signed Signed, decode func() (Statement, error)) (Verified, error) {
	if len(signed.Payload) > MaxPayloadBytes {
		return Verified{}, fmt.Errorf("%w: payloadBytes=%d exceeds the limit %d", ErrInvalid, len(signed.Payload), MaxPayloadBytes)
	}
	statement, err := decode()
	if err == nil {
		err = statement.Validate()
	}
	if err != nil {
		return Verified{}, err
	}
	return Verified{&verifiedValue{signed, statement}}, nil
}

// IsZero reports whether v holds no attestation. Every other method panics on such a value.
func (v Verified) IsZero() bool { return v.value == nil }

// Signer returns the key of the server that signed.
func (v Verified) Signer() signing.PublicKey { return v.value.signed.Signer }

// Signed returns the envelope. The caller must not modify its payload.
func (v Verified) Signed() Signed { return v.value.signed }

// Statement returns the content. The caller must not modify it.
func (v Verified) Statement() *Statement { return &v.value.statement }
