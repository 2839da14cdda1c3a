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

// Advance verifies chain and returns the checkpoint of chain.Latest. Transitions that c already
// covers are skipped. If Latest has the epoch of c, only its header is compared, not its
// signatures. On an error it returns c.
func (c Checkpoint) Advance(archiveID signing.Hash, chain Chain) (Checkpoint, error) {
	latest := chain.Latest.Header
	if latest.Epoch < c.Header.Epoch {
		return c, fmt.Errorf("%w: epoch=%d is before the known epoch=%d", ErrOlderEpoch, latest.Epoch, c.Header.Epoch)
	}
	next, err := c, error(nil)
	var newVoters membership.VoterSet
	for _, transition := range chain.Transitions {
		switch epoch := transition.Certificate.Header.Epoch; {
		case epoch == latest.Epoch:
			newVoters = transition.NextVoters
		case epoch > next.Header.Epoch && epoch < latest.Epoch:
			next, err = next.step(archiveID, transition.Certificate, transition.NextVoters)
			if err != nil {
				return c, err
			}
		}
	}
	if latest.Epoch > next.Header.Epoch {
		if !latest.ChangesVoters() {
			newVoters = next.Voters
		}
		next, err = next.step(archiveID, chain.Latest, newVoters)
		if err != nil {
			return c, err
		}
	}
	if latest != next.Header {
		return c, fmt.Errorf("%w: epoch=%d has headerHash=%s, expected %s", ErrInvalid, latest.Epoch, latest.Hash(), next.Header.Hash())
	}
	return next, nil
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
