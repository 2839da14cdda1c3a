// Package evidence defines the proofs of misbehavior that exclude a server.
// docs/design/formats/evidence.md specifies the bytes and the checks.
//
// Invariant: [Evidence.Verify] needs only the evidence and the archive ID, no clock, manifest or
// network, and accepts only statements that the released server never signs.
package evidence

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Version is the format version of [Evidence].
const Version = 1

// MaxEncodedBytes bounds the encoding of evidence that verifies: two attestations of the largest size.
const MaxEncodedBytes = 2*attestation.MaxEncodedBytes + 256

// ErrInvalid is wrapped by every error for evidence that proves nothing.
var ErrInvalid = errors.New("invalid evidence")

// Kind names what a server is accused of.
type Kind uint8

// The kinds of evidence.
const (
	// KindInvalidProof is a signed response with a chunk proof that fails.
	KindInvalidProof Kind = iota + 1
	// KindDoubleVote is two different votes for one (incarnation, epoch, round, type).
	KindDoubleVote
	// KindDoubleAttestation is two different attestations for one (incarnation, sequence).
	KindDoubleAttestation
	// KindWrongRoot is an attestation whose manifest root differs from that of the header it names.
	KindWrongRoot
)

func (k Kind) String() string {
	if k < KindInvalidProof || k > KindWrongRoot {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"invalid-proof", "double-vote", "double-attestation", "wrong-root"}[k-1]
}

// SignedVote is a vote as it is sent.
type SignedVote = signing.Signed[certificate.Vote]

// Evidence holds a server's own signed statements. Only the fields of its Kind are set.
type Evidence struct {
	Version      int                       `cbor:"1,keyasint"`
	ArchiveID    signing.Hash              `cbor:"2,keyasint"`
	Kind         Kind                      `cbor:"3,keyasint"`
	Response     *challenge.SignedResponse `cbor:"4,keyasint,omitempty"`
	Votes        []SignedVote              `cbor:"5,keyasint,omitempty"`
	Attestations []attestation.Signed      `cbor:"6,keyasint,omitempty"`
	Header       *certificate.Header       `cbor:"7,keyasint,omitempty"`
}

// Finding is what valid evidence proves.
type Finding struct {
	Server signing.PublicKey
	Kind   Kind
	// Explanation is a sentence for a reader who does not know the protocol.
	Explanation string
}

// NewInvalidProof returns evidence of [KindInvalidProof]. Like every constructor, it verifies nothing.
func NewInvalidProof(archiveID signing.Hash, response challenge.SignedResponse) Evidence {
	return Evidence{Version: Version, ArchiveID: archiveID, Kind: KindInvalidProof, Response: &response}
}

// NewDoubleVote returns evidence of [KindDoubleVote].
func NewDoubleVote(archiveID signing.Hash, first, second SignedVote) Evidence {
	return Evidence{Version: Version, ArchiveID: archiveID, Kind: KindDoubleVote, Votes: []SignedVote{first, second}}
}

// NewDoubleAttestation returns evidence of [KindDoubleAttestation].
func NewDoubleAttestation(archiveID signing.Hash, first, second attestation.Signed) Evidence {
	return Evidence{Version: Version, ArchiveID: archiveID, Kind: KindDoubleAttestation, Attestations: []attestation.Signed{first, second}}
}

// NewWrongRoot returns evidence of [KindWrongRoot].
func NewWrongRoot(archiveID signing.Hash, signed attestation.Signed, header certificate.Header) Evidence {
	return Evidence{Version: Version, ArchiveID: archiveID, Kind: KindWrongRoot, Attestations: []attestation.Signed{signed}, Header: &header}
}

// Server returns the accused key without verifying anything, or zero if e holds no statement.
func (e Evidence) Server() signing.PublicKey {
	switch {
	case e.Response != nil:
		return e.Response.Signer
	case len(e.Votes) > 0:
		return e.Votes[0].Signer
	case len(e.Attestations) > 0:
		return e.Attestations[0].Signer
	}
	return signing.PublicKey{}
}

// Verify returns what e proves, or an error that wraps [ErrInvalid].
// It does not check that the accused is a member.
func (e Evidence) Verify(archiveID signing.Hash) (Finding, error) {
	explanation, err := e.explain(archiveID)
	if err != nil {
		return Finding{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return Finding{Server: e.Server(), Kind: e.Kind, Explanation: explanation}, nil
}

// fieldCounts is the number of values in each optional field of [Evidence].
type fieldCounts struct{ responses, votes, attestations, headers int }

func (e Evidence) explain(archiveID signing.Hash) (string, error) {
	if e.Version != Version {
		return "", fmt.Errorf("version=%d, expected %d", e.Version, Version)
	}
	if e.ArchiveID != archiveID {
		return "", fmt.Errorf("it is for archive=%s, expected %s", e.ArchiveID, archiveID)
	}
	counts := fieldCounts{votes: len(e.Votes), attestations: len(e.Attestations)}
	if e.Response != nil {
		counts.responses = 1
	}
	if e.Header != nil {
		counts.headers = 1
	}
	switch {
	case e.Kind == KindInvalidProof && counts == fieldCounts{responses: 1}:
		return explainInvalidProof(archiveID, *e.Response)
	case e.Kind == KindDoubleVote && counts == fieldCounts{votes: 2}:
		return explainDoubleVote(archiveID, e.Votes[0], e.Votes[1])
	case e.Kind == KindDoubleAttestation && counts == fieldCounts{attestations: 2}:
		return explainDoubleAttestation(archiveID, e.Attestations[0], e.Attestations[1])
	case e.Kind == KindWrongRoot && counts == fieldCounts{attestations: 1, headers: 1}:
		return explainWrongRoot(archiveID, e.Attestations[0], *e.Header)
	}
	return "", fmt.Errorf("%s with %+v is not a known combination", e.Kind, counts)
}
