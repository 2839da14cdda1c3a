package certificate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Action is what the holder of a [Position] does about a chain.
type Action uint8

// The actions, in the order in which [Decide] considers them.
const (
	// Ignore is for an ancestor, and for a history whose record is superseded.
	Ignore Action = iota
	// Import is for a descendant.
	Import
	// Follow abandons the own history for an authorized recovery that supersedes it.
	Follow
	// AwaitAcceptance is a voter's Follow: it halts until its operator accepts the recovery.
	AwaitAcceptance
	// Halt is for another history that the own voters have signed. Only a later generation ends it.
	Halt
	// Report is for any other conflict. Former keys can forge one, so it changes nothing.
	Report
)

func (a Action) String() string {
	return [...]string{"ignore", "import", "follow", "await acceptance", "halt", "report"}[a]
}

// Position is what a server or a client knows of its own history. Only Checkpoint is required.
type Position struct {
	// Checkpoint is that of the own newest header.
	Checkpoint
	// Members is the membership of that header.
	Members *membership.Membership
	// Record started the own generation. Without it, every record of an earlier generation counts as superseded.
	Record *Record
	// GenesisVoters signed the certificates before the first transition.
	GenesisVoters membership.VoterKeys
	// FindHeaderHash returns the hash of the own header of an earlier epoch, if that is known.
	FindHeaderHash func(epoch uint64) (signing.Hash, bool)
	// IsVoter makes the holder wait for its operator before it abandons a history.
	IsVoter bool
	// AcceptedHeaderHash is that of the first header of a recovery that the operator has signed or accepted.
	AcceptedHeaderHash signing.Hash
	// IsNotAncestor means that the manifest or the membership of the chain cannot descend from a header without [HasAncestry].
	IsNotAncestor bool
}

// Decision is the result of [Decide].
type Decision struct {
	Action Action
	// Verified ends at the chain's latest header for Import, Follow and AwaitAcceptance. For the
	// last two, it starts at Recovery.
	Verified VerifiedChain
	// Recovery is the transition that supersedes the own history, for Follow and AwaitAcceptance.
	Recovery Transition
	// Reason describes the conflict, from Follow on.
	Reason string
}

// Decide compares chain, which is not trusted, with own. It is the only rule that orders histories, and it uses no clock.
// Every action but Ignore and Report rests on signatures of the own voters, or on the operator's acceptance. The error is
// for a chain that claims a later epoch and proves nothing.
func Decide(archiveID signing.Hash, own Position, chain Chain) (Decision, error) {
	latest := chain.Latest.Header
	if latest == own.Header || own.isSuperseded(latest) {
		return Decision{Action: Ignore}, nil
	}
	verified, err := VerifyCertificates(archiveID, own.Checkpoint, chain)
	isFork := false
	if err == nil {
		err = CheckAncestry(own.Header, latest, chain.Ancestry)
		isFork = own.IsNotAncestor || errors.Is(err, ErrConflict)
		if !isFork && err != nil {
			return Decision{}, err
		} else if !isFork {
			return Decision{Action: Import, Verified: verified}, nil
		}
	}
	byRecords, recordErr := own.judgeRecords(archiveID, chain)
	if recordErr != nil || (byRecords.Action != Ignore && byRecords.Action != Report) {
		return byRecords, recordErr
	}
	switch byCertificates := own.judgeCertificates(archiveID, chain, isFork); {
	case byCertificates.Action == Halt || (byCertificates.Action == Report && byRecords.Action == Ignore):
		return byCertificates, nil
	case byRecords.Action == Report || latest.Epoch < own.Header.Epoch:
		return byRecords, nil
	}
	return Decision{}, err
}

// isSuperseded reports whether the own record has replaced the record of header.
func (p Position) isSuperseded(header Header) bool {
	if p.Record == nil {
		return membership.GetGeneration(header.Epoch) < membership.GetGeneration(p.Header.Epoch)
	}
	return p.Record.Supersedes(header.RecordHash)
}

// judgeRecords returns Ignore if chain has no record but the own and superseded ones.
func (p Position) judgeRecords(archiveID signing.Hash, chain Chain) (decision Decision, _ error) {
	for _, first := range chain.Transitions {
		header := first.Certificate.Header
		if first.Recovery == nil || header.RecordHash == p.Header.RecordHash || p.isSuperseded(header) || checkRecoveryShape(first) != nil {
			continue
		}
		record := first.Recovery.Record
		recovery := fmt.Sprintf("the recovery to generation %d from epoch=%d", record.Generation, first.Recovery.Base.Header.Epoch)
		isAccepted := header.Hash() == p.AcceptedHeaderHash
		switch isAuthorized := isAccepted || AuthorizeRecovery(archiveID, first, p.Header, p.Members) == nil; {
		case isAuthorized && record.Supersedes(p.Header.RecordHash) && header.Epoch > p.Header.Epoch:
			verified, err := VerifyCertificates(archiveID, GetCheckpoint(first), chain)
			if err != nil {
				return Decision{}, err
			}
			decision = Decision{Action: Follow, Verified: verified, Recovery: first, Reason: fmt.Sprintf("%s replaces the history of epoch=%d", recovery, p.Header.Epoch)}
			if p.IsVoter && !isAccepted {
				decision.Action = AwaitAcceptance
			}
			// The operator may have accepted a later recovery of the same chain.
			if decision.Action == Follow {
				return decision, nil
			}
		case decision.Action == AwaitAcceptance:
		case isAuthorized:
			decision = Decision{Action: Halt, Reason: fmt.Sprintf("%s does not supersede the recovery to generation %d", recovery, membership.GetGeneration(p.Header.Epoch))}
		case decision.Action != Halt:
			decision = Decision{Action: Report, Reason: fmt.Sprintf("%s lacks the signatures of the admins and voters of epoch=%d", recovery, p.Header.Epoch)}
		}
	}
	return decision, nil
}

// judgeCertificates returns Ignore if chain has no valid certificate of the own record that conflicts with the own
// history. With isFork, the own voters have certified a chain that does not include the own header.
func (p Position) judgeCertificates(archiveID signing.Hash, chain Chain, isFork bool) (decision Decision) {
	voterSets := map[signing.Hash]membership.VoterKeys{p.HashVoters(): p.VoterKeys, p.GenesisVoters.HashVoters(): p.GenesisVoters}
	var certificates []Certificate
	for _, transition := range chain.Transitions {
		next := GetCheckpoint(transition).VoterKeys
		voterSets[next.HashVoters()] = next
		if transition.Recovery != nil {
			certificates = append(certificates, transition.Recovery.Base)
		} else {
			certificates = append(certificates, transition.Certificate)
		}
	}
	signers := map[signing.PublicKey]bool{}
	for _, other := range append(certificates, chain.Latest) {
		keys := voterSets[other.Header.VoterSetHash]
		// The proof of ancestry is for the latest header, and holds even if no path of certificates leads there.
		isExcluded := isFork || (other.Header == chain.Latest.Header && errors.Is(CheckAncestry(p.Header, other.Header, chain.Ancestry), ErrConflict))
		if other.Header.RecordHash != p.Header.RecordHash || !p.conflictsWith(other.Header, isExcluded) || other.Verify(archiveID, keys) != nil {
			continue
		}
		proven := other.Commits
		if !hasOnlyKnownKeys(p, keys, proven.Aggregate) {
			proven.Aggregate = nil
		}
		for index, voter := range keys.Voters {
			if HasSigner(proven, uint32(index)) && slices.Contains(p.Voters, voter) {
				signers[voter] = true
			}
		}
		decision = Decision{Action: Report, Reason: fmt.Sprintf("epoch=%d of another history is signed by %d of the %d voters of epoch=%d",
			other.Header.Epoch, len(signers), len(p.Voters), p.Header.Epoch)}
		if len(signers) > len(p.Voters)-p.Voters.QuorumSize() {
			decision.Action = Halt
			break
		}
	}
	return decision
}

// hasOnlyKnownKeys reports whether own has the same aggregation key as keys for each signer of combined, which keys verify.
// Only then does combined prove a signature of any voter: another history can assign any key to a voter, and one key
// without a proof of possession can cancel all others.
func hasOnlyKnownKeys(own Position, keys membership.VoterKeys, combined *aggregate.Signature) bool {
	known := map[signing.PublicKey]aggregate.PublicKey{}
	if own.Members != nil {
		for _, server := range own.Members.Servers {
			known[server.Key] = server.AggregationKey
		}
	}
	for index, key := range own.AggregationKeys[:min(len(own.AggregationKeys), len(own.Voters))] {
		known[own.Voters[index]] = key
	}
	for index, voter := range keys.Voters {
		if combined.HasSigner(uint32(index)) && !bytes.Equal(keys.AggregationKeys[index], known[voter]) {
			return false
		}
	}
	return true
}

// conflictsWith reports whether header, which has the own record, is provably neither an ancestor nor a descendant.
// isExcluded means that it is known not to descend from the own header.
func (p Position) conflictsWith(header Header, isExcluded bool) bool {
	switch {
	case header.Epoch > p.Header.Epoch:
		return isExcluded || CheckSuccession(p.Header, header) != nil
	case header.Epoch == p.Header.Epoch:
		return header != p.Header
	case HasAncestry(header) && CheckSuccession(header, p.Header) != nil:
		return true
	case p.FindHeaderHash != nil:
		hash, isKnown := p.FindHeaderHash(header.Epoch)
		return isKnown && hash != header.Hash()
	default:
		return false
	}
}
