package freshness

import (
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Acknowledgement is a voter's promise: WaitMilli after it signs this, each of its statements for an
// epoch before Epoch has ended, on every clock within [ClockMargin], and it signs no further one.
// A replay can only lengthen a wait.
type Acknowledgement struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// VoterSetHash names the next voters of the signer's newest epoch, which is at least Epoch.
	VoterSetHash signing.Hash `cbor:"2,keyasint"`
	WaitMilli    uint32       `cbor:"3,keyasint"`
}

// MessageType implements [signing.Message].
func (Acknowledgement) MessageType() string { return "freshness-wait/1" }

// WaitShare is one voter's signature of an [Acknowledgement]. It is encoded as an array.
type WaitShare struct {
	_          struct{} `cbor:",toarray"`
	VoterIndex uint32
	WaitMilli  uint32
	Signature  signing.Signature
}

// Waits holds a quorum's acknowledgements of Epoch, in ascending order of VoterIndex.
type Waits struct {
	Epoch        uint64       `cbor:"1,keyasint"`
	VoterSetHash signing.Hash `cbor:"2,keyasint"`
	Shares       []WaitShare  `cbor:"3,keyasint"`
}

// Verify returns how long a command whose change is in epoch sleeps, on its monotonic clock, from the
// receipt of w. That is at most [MaxWait]. checkpoint is verified, and of that epoch or a later one.
func (w Waits) Verify(archiveID signing.Hash, checkpoint certificate.Checkpoint, epoch uint64) (time.Duration, error) {
	if w.Epoch < epoch || checkpoint.Header.Epoch < epoch {
		return 0, fmt.Errorf("%w: waits of epoch=%d and a checkpoint of epoch=%d, expected at least epoch=%d", ErrInvalid, w.Epoch, checkpoint.Header.Epoch, epoch)
	}
	if w.VoterSetHash != checkpoint.HashVoters() {
		return 0, fmt.Errorf("waits of epoch=%d: %w", w.Epoch, ErrOtherVoters)
	}
	var wait time.Duration
	err := verifyShares(archiveID, checkpoint.Voters, checkpoint.Voters.QuorumSize(), nil, w.Shares, func(share WaitShare) (uint32, signing.Signature, Acknowledgement) {
		wait = max(wait, time.Duration(share.WaitMilli)*time.Millisecond)
		return share.VoterIndex, share.Signature, Acknowledgement{Epoch: w.Epoch, VoterSetHash: w.VoterSetHash, WaitMilli: share.WaitMilli}
	})
	if err != nil {
		return 0, fmt.Errorf("waits of epoch=%d: %w: %w", w.Epoch, ErrInvalid, err)
	}
	return min(wait, MaxWait), nil
}
