package certificate

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrOlderEpoch is wrapped by the error for a chain that ends before the checkpoint.
var ErrOlderEpoch = errors.New("older epoch")

// MaxChainPartBytes is the size of transitions after which a server ends a [Chain] early, at the
// last of them. The verifier asks again from that epoch.
const MaxChainPartBytes = 4 << 20

// MaxChainPartCount times [MaxChainPartBytes] bounds a chain that a client writes to a file.
// A server accepts any number of full parts, and this many short ones.
const MaxChainPartCount = 64

// Transition is the certificate of an epoch that changed the voter set or started a generation, with the next voters.
type Transition struct {
	Certificate Certificate         `cbor:"1,keyasint"`
	NextVoters  membership.VoterSet `cbor:"2,keyasint"`
	// Recovery is present only in the first epoch of a generation, whose certificate has no commits.
	Recovery *Recovery `cbor:"3,keyasint,omitempty"`
	// NextAggregationKeys are those of NextVoters.
	NextAggregationKeys []aggregate.PublicKey `cbor:"4,keyasint,omitempty"`
}

// NewTransition returns certified with the keys of its next voters.
func NewTransition(certified Certificate, next membership.VoterKeys) Transition {
	return Transition{Certificate: certified, NextVoters: next.Voters, NextAggregationKeys: next.AggregationKeys}
}

// GetCheckpoint returns the header and the next voters of transition. It verifies nothing.
func GetCheckpoint(transition Transition) Checkpoint {
	return Checkpoint{transition.Certificate.Header, membership.VoterKeys{Voters: transition.NextVoters, AggregationKeys: transition.NextAggregationKeys}}
}

// Chain proves Latest to a verifier that holds an earlier checkpoint. Transitions lists, in
// ascending order, every epoch after that checkpoint that changed the voter set, Latest included.
type Chain struct {
	Transitions []Transition `cbor:"1,keyasint,omitempty"`
	Latest      Certificate  `cbor:"2,keyasint"`
	// Ancestry proves that Latest descends from the verifier's header. See [CheckAncestry].
	Ancestry *AncestryProof `cbor:"3,keyasint,omitempty"`
}

// Checkpoint is a verified header and the voters of the epoch after it.
type Checkpoint struct {
	Header Header
	membership.VoterKeys
}

// GenesisCheckpoint returns the checkpoint of epoch 0.
func GenesisCheckpoint(genesis membership.Genesis) Checkpoint {
	return Checkpoint{Header: GenesisHeader(genesis), VoterKeys: membership.GetVoterKeys(genesis.Members)}
}

// VerifiedChain holds only what was verified from a base checkpoint.
type VerifiedChain struct {
	// Chain has the verified certificates after the base that changed the voters, in ascending order.
	// If it does not pass the base, Latest is the base's header without commits.
	Chain Chain
	// Checkpoint is that of Chain.Latest.
	Checkpoint Checkpoint
}

// StartChain returns the chain that ends at c.
func (c Checkpoint) StartChain() VerifiedChain {
	return VerifiedChain{Chain: Chain{Latest: Certificate{Header: c.Header}}, Checkpoint: c}
}

// AppendPart extends v with part, which was verified from v.Checkpoint.
func (v *VerifiedChain) AppendPart(part VerifiedChain) {
	if part.Checkpoint.Header.Epoch > v.Checkpoint.Header.Epoch {
		v.Chain.Transitions = append(v.Chain.Transitions, part.Chain.Transitions...)
		v.Chain.Latest, v.Checkpoint = part.Chain.Latest, part.Checkpoint
	}
}

// Advance is [Checkpoint.VerifyChain] for a caller that needs only the checkpoint of chain.Latest.
// It vouches for no other part of chain. On an error it returns c.
func (c Checkpoint) Advance(archiveID signing.Hash, chain Chain) (Checkpoint, error) {
	verified, err := c.VerifyChain(archiveID, chain)
	return verified.Checkpoint, err
}

// VerifyChain is [VerifyCertificates], and also checks that chain.Latest descends from c.
func (c Checkpoint) VerifyChain(archiveID signing.Hash, chain Chain) (VerifiedChain, error) {
	verified, err := VerifyCertificates(archiveID, c, chain)
	if err == nil {
		err = CheckAncestry(c.Header, chain.Latest.Header, chain.Ancestry)
	}
	if err != nil {
		return c.StartChain(), err
	}
	return verified, nil
}

// VerifyCertificates returns the part of chain that it has verified from base, which callers use in place of
// chain. It drops the ancestry, and each transition that is out of order, not after base, or after chain.Latest. If
// Latest has the epoch of base, it compares the header and drops the commits. On an error it returns
// [Checkpoint.StartChain]. The same voters may have signed another history, so it does not show descent from base.
func VerifyCertificates(archiveID signing.Hash, base Checkpoint, chain Chain) (VerifiedChain, error) {
	latest := chain.Latest.Header
	if latest.Epoch < base.Header.Epoch {
		return base.StartChain(), fmt.Errorf("%w: epoch=%d is before the known epoch=%d", ErrOlderEpoch, latest.Epoch, base.Header.Epoch)
	}
	verified := base.StartChain()
	var last Transition
	for _, transition := range chain.Transitions {
		switch epoch := transition.Certificate.Header.Epoch; {
		case epoch == latest.Epoch:
			last = transition
		case epoch > verified.Checkpoint.Header.Epoch && epoch < latest.Epoch:
			if err := verified.appendTransition(archiveID, transition); err != nil {
				return base.StartChain(), err
			}
		}
	}
	if latest.Epoch > verified.Checkpoint.Header.Epoch {
		if !latest.ChangesVoters() {
			last = NewTransition(chain.Latest, verified.Checkpoint.VoterKeys)
		}
		last.Certificate = chain.Latest
		if err := verified.appendTransition(archiveID, last); err != nil {
			return base.StartChain(), err
		}
	}
	if expected := verified.Checkpoint.Header; latest != expected {
		return base.StartChain(), fmt.Errorf("%w: epoch=%d has headerHash=%s, expected %s", ErrInvalid, latest.Epoch, latest.Hash(), expected.Hash())
	}
	return verified, nil
}

func (v *VerifiedChain) appendTransition(archiveID signing.Hash, next Transition) error {
	verify, header := verifyCertificate, next.Certificate.Header
	if next.Recovery != nil {
		verify = verifyRecovery
	}
	if err := verify(archiveID, v.Checkpoint, next); err != nil {
		return err
	}
	if header.ChangesVoters() {
		v.Chain.Transitions = append(v.Chain.Transitions, next)
	}
	v.Chain.Latest, v.Checkpoint = next.Certificate, GetCheckpoint(next)
	return nil
}

// verifyCertificate checks that the voters of known have committed next, a later epoch of the same generation.
func verifyCertificate(archiveID signing.Hash, known Checkpoint, next Transition) error {
	header := next.Certificate.Header
	if header.NextVoterSetHash != GetCheckpoint(next).HashVoters() {
		return fmt.Errorf("%w: epoch=%d names nextVoterSetHash=%s, which the chain does not supply", ErrInvalid, header.Epoch, header.NextVoterSetHash)
	}
	if err := CheckSuccession(known.Header, header); err != nil {
		return err
	}
	return next.Certificate.Verify(archiveID, known.VoterKeys)
}

// CheckSuccession compares the fields in which later, a later epoch, must agree with its ancestor known if no recovery lies between them.
func CheckSuccession(known, later Header) error {
	switch distance := later.Epoch - known.Epoch; {
	case later.RecordHash != known.RecordHash || membership.GetGeneration(later.Epoch) != membership.GetGeneration(known.Epoch):
		return fmt.Errorf("%w: epoch=%d is of another recovery than the known epoch=%d", ErrConflict, later.Epoch, known.Epoch)
	case distance == 1 && later.ParentHash != known.Hash():
		return fmt.Errorf("%w: epoch=%d has parentHash=%s, expected %s", ErrConflict, later.Epoch, later.ParentHash, known.Hash())
	case known.Epoch > 0 && HasAncestry(known) && later.AncestorCount != known.AncestorCount+distance:
		return fmt.Errorf("%w: epoch=%d has ancestorCount=%d, expected %d", ErrConflict, later.Epoch, later.AncestorCount, known.AncestorCount+distance)
	default:
		return nil
	}
}
