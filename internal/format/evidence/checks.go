package evidence

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func explainInvalidProof(archiveID signing.Hash, signed challenge.SignedResponse) (string, error) {
	response, err := challenge.VerifyResponse(archiveID, signed)
	if err != nil {
		return "", err
	}
	index, failure := response.FindInvalidProof()
	if failure == nil {
		return "", errors.New("every proof in the response is valid")
	}
	answer := response.Answers[index]
	return fmt.Sprintf("In an audit, the server signed bytes as chunk %d of the %d-byte file blake3:%s, and they do not match that hash. "+
		"An honest server checks each chunk before it signs.", answer.Index, answer.Size, answer.ID), nil
}

// verifyPair verifies two different statements of one signer, each of at most maxPayloadBytes.
func verifyPair[T signing.Message](archiveID signing.Hash, first, second signing.Signed[T], maxPayloadBytes int) (a, b T, err error) {
	switch {
	case first.Signer != second.Signer:
		return a, b, fmt.Errorf("the statements have different signers, %s and %s", first.Signer, second.Signer)
	case max(len(first.Payload), len(second.Payload)) > maxPayloadBytes:
		return a, b, fmt.Errorf("a statement exceeds the limit of %d bytes", maxPayloadBytes)
	case bytes.Equal(first.Payload, second.Payload):
		return a, b, errors.New("the two statements are identical")
	}
	a, err = first.Verify(archiveID)
	if err == nil {
		b, err = second.Verify(archiveID)
	}
	return a, b, err
}

const maxVotePayloadBytes = 128

// verifyConflictingVotes accepts two proposals, prepares or commits of one key for different
// headers in one round, whatever their incarnations.
func verifyConflictingVotes(archiveID signing.Hash, first, second SignedVote) (a, b certificate.Vote, err error) {
	a, b, err = verifyPair(archiveID, first, second, maxVotePayloadBytes)
	switch {
	case err != nil:
	case a.Type != b.Type || a.Epoch != b.Epoch || a.Round != b.Round:
		err = fmt.Errorf("a %s in epoch=%d round=%d does not conflict with a %s in epoch=%d round=%d", a.Type, a.Epoch, a.Round, b.Type, b.Epoch, b.Round)
	case a.Type < certificate.Proposal || a.Type > certificate.Commit:
		err = fmt.Errorf("the votes are of type %s, expected a proposal, prepare or commit", a.Type)
	case a.HeaderHash == b.HeaderHash:
		err = errors.New("both votes are for the same header")
	}
	return a, b, err
}

func explainDoubleVote(archiveID signing.Hash, first, second SignedVote) (string, error) {
	a, b, err := verifyConflictingVotes(archiveID, first, second)
	if err != nil {
		return "", err
	}
	if a.Incarnation != b.Incarnation {
		return "", errors.New("the votes are from different incarnations, which a restored backup or a copied key explains")
	}
	return fmt.Sprintf("In round %d of epoch %d, one run of the server signed a %s for two different headers, %s and %s. "+
		"An honest server votes once in each step of a round.", a.Round, a.Epoch, a.Type, a.HeaderHash, b.HeaderHash), nil
}

func explainDoubleAttestation(archiveID signing.Hash, first, second attestation.Signed) (string, error) {
	a, b, err := verifyPair(archiveID, first, second, attestation.MaxPayloadBytes)
	if err != nil {
		return "", err
	}
	if a.Incarnation != b.Incarnation || a.Sequence != b.Sequence {
		return "", fmt.Errorf("the attestations are incarnation=%s sequence=%d and incarnation=%s sequence=%d, expected equal values",
			a.Incarnation, a.Sequence, b.Incarnation, b.Sequence)
	}
	return fmt.Sprintf("One run of the server signed two different attestations with sequence number %d, so it told different peers "+
		"different things. An honest server uses each number once.", a.Sequence), nil
}

func explainWrongRoot(archiveID signing.Hash, signed attestation.Signed, header certificate.Header) (string, error) {
	if len(signed.Payload) > attestation.MaxPayloadBytes {
		return "", fmt.Errorf("the attestation exceeds the limit of %d bytes", attestation.MaxPayloadBytes)
	}
	statement, err := signed.Verify(archiveID)
	switch {
	case err != nil:
		return "", err
	case statement.HeaderHash != header.Hash():
		return "", fmt.Errorf("the attestation names headerHash=%s, but the header has hash %s", statement.HeaderHash, header.Hash())
	case statement.ManifestRoot == header.ManifestRoot:
		return "", errors.New("the attestation and the header have the same manifest root")
	}
	return fmt.Sprintf("The server attested to the header of epoch %d with manifest root %s, but that header has root %s, "+
		"so it vouched for a different list of files.", header.Epoch, statement.ManifestRoot, header.ManifestRoot), nil
}

// VoteConflict is a pair of conflicting votes from two incarnations of one key. A restored backup
// or a copied key explains it, so it is not evidence: it suspends the vote and excludes nobody.
type VoteConflict struct {
	First  SignedVote `cbor:"1,keyasint"`
	Second SignedVote `cbor:"2,keyasint"`
}

// Server returns the key that signed, without verifying anything.
func (c VoteConflict) Server() signing.PublicKey { return c.First.Signer }

// Verify returns the epoch of the conflicting votes, or an error that wraps [ErrInvalid].
func (c VoteConflict) Verify(archiveID signing.Hash) (epoch uint64, err error) {
	a, b, err := verifyConflictingVotes(archiveID, c.First, c.Second)
	if err == nil && a.Incarnation == b.Incarnation {
		err = errors.New("the votes are from one incarnation, which is a double vote")
	}
	if err != nil {
		return 0, fmt.Errorf("%w: vote conflict: %w", ErrInvalid, err)
	}
	return a.Epoch, nil
}
