package certificate

import (
	"errors"
	"fmt"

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

// Transition is the certificate of an epoch that changed the voter set, with the new set.
type Transition struct {
	Certificate Certificate         `cbor:"1,keyasint"`
	NextVoters  membership.VoterSet `cbor:"2,keyasint"`
}

// Chain proves Latest to a verifier that holds an earlier checkpoint. Transitions lists, in
// ascending order, every epoch after that checkpoint that changed the voter set, Latest included.
type Chain struct {
	Transitions []Transition `cbor:"1,keyasint,omitempty"`
	Latest      Certificate  `cbor:"2,keyasint"`
}

// Checkpoint is a verified header and the voters of the epoch after it.
type Checkpoint struct {
	Header Header
	Voters membership.VoterSet
}

// GenesisCheckpoint returns the checkpoint of epoch 0.
func GenesisCheckpoint(genesis membership.Genesis) Checkpoint {
	return Checkpoint{Header: GenesisHeader(genesis), Voters: genesis.Members.VoterSet()}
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

// VerifyChain returns the part of chain that it has verified from c, which callers use in place of
// chain. It drops each transition that is out of order, not after c, or after chain.Latest. If
// Latest has the epoch of c, it compares the header and drops the commits. On an error it returns
// [Checkpoint.StartChain].
func (c Checkpoint) VerifyChain(archiveID signing.Hash, chain Chain) (VerifiedChain, error) {
	latest := chain.Latest.Header
	if latest.Epoch < c.Header.Epoch {
		return c.StartChain(), fmt.Errorf("%w: epoch=%d is before the known epoch=%d", ErrOlderEpoch, latest.Epoch, c.Header.Epoch)
	}
	verified := c.StartChain()
	var newVoters membership.VoterSet
	for _, transition := range chain.Transitions {
		switch epoch := transition.Certificate.Header.Epoch; {
		case epoch == latest.Epoch:
			newVoters = transition.NextVoters
		case epoch > verified.Checkpoint.Header.Epoch && epoch < latest.Epoch:
			if err := verified.appendCertificate(archiveID, transition.Certificate, transition.NextVoters); err != nil {
				return c.StartChain(), err
			}
		}
	}
	if latest.Epoch > verified.Checkpoint.Header.Epoch {
		if !latest.ChangesVoters() {
			newVoters = verified.Checkpoint.Voters
		}
		if err := verified.appendCertificate(archiveID, chain.Latest, newVoters); err != nil {
			return c.StartChain(), err
		}
	}
	if expected := verified.Checkpoint.Header; latest != expected {
		return c.StartChain(), fmt.Errorf("%w: epoch=%d has headerHash=%s, expected %s", ErrInvalid, latest.Epoch, latest.Hash(), expected.Hash())
	}
	return verified, nil
}

func (v *VerifiedChain) appendCertificate(archiveID signing.Hash, certificate Certificate, nextVoters membership.VoterSet) error {
	next, err := v.Checkpoint.step(archiveID, certificate, nextVoters)
	if err != nil {
		return err
	}
	if certificate.Header.ChangesVoters() {
		v.Chain.Transitions = append(v.Chain.Transitions, Transition{certificate, nextVoters})
	}
	v.Chain.Latest, v.Checkpoint = certificate, next
	return nil
}

func (c Checkpoint) step(archiveID signing.Hash, certificate Certificate, nextVoters membership.VoterSet) (Checkpoint, error) {
	header := certificate.Header
	if header.NextVoterSetHash != nextVoters.Hash() {
		return c, fmt.Errorf("%w: epoch=%d names nextVoterSetHash=%s, which the chain does not supply", ErrInvalid, header.Epoch, header.NextVoterSetHash)
	}
	if header.Epoch == c.Header.Epoch+1 && header.ParentHash != c.Header.Hash() {
		return c, fmt.Errorf("%w: epoch=%d has parentHash=%s, expected %s", ErrInvalid, header.Epoch, header.ParentHash, c.Header.Hash())
	}
	if err := certificate.Verify(archiveID, c.Voters); err != nil {
		return c, err
	}
	return Checkpoint{Header: header, Voters: nextVoters}, nil
}
