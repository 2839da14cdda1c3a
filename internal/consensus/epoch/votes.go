package epoch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// voteWindow is the number of rounds before and after the current one whose votes are kept.
const voteWindow = 2

// voteLog holds the first vote of each voter for each round and type of one epoch.
type voteLog struct {
	epoch   uint64
	keys    membership.VoterKeys
	round   uint64
	tallies []*tally
}

type tally struct {
	voteType certificate.VoteType
	round    uint64
	// votes is in ascending order of voter index.
	votes []loggedVote
	// isAggregator is set if a voter sent its timeout here and not to everyone.
	isAggregator bool
}

type loggedVote struct {
	certificate.VoteSignature
	headerHash signing.Hash
	// share is never verified by itself.
	share aggregate.Share
	// A vote from its own authenticated sender is verified late, in a batch.
	isVerified, isReported bool
}

func (l *voteLog) isInWindow(round uint64) bool {
	return round <= l.round+voteWindow && round+voteWindow >= l.round
}

func (l *voteLog) setRound(round uint64) {
	l.round = round
	l.tallies = slices.DeleteFunc(l.tallies, func(t *tally) bool { return !l.isInWindow(t.round) })
}

func (l *voteLog) findTally(voteType certificate.VoteType, round uint64) *tally {
	for _, t := range l.tallies {
		if t.voteType == voteType && t.round == round {
			return t
		}
	}
	return nil
}

func (l *voteLog) findVote(vote certificate.Vote, voterIndex int) *loggedVote {
	if t := l.findTally(vote.Type, vote.Round); t != nil {
		if position, found := t.searchVoter(voterIndex); found {
			return &t.votes[position]
		}
	}
	return nil
}

// listAbsentVoters returns the voters without a vote of voteType in the current round.
func (l *voteLog) listAbsentVoters(voteType certificate.VoteType) (absent []signing.PublicKey) {
	for index, voter := range l.keys.Voters {
		if l.findVote(certificate.Vote{Type: voteType, Round: l.round}, index) == nil {
			absent = append(absent, voter)
		}
	}
	return absent
}

// isBlockedWith reports whether the current round has a timeout, and the voters without one are no quorum unless disconnected ones count.
func (l *voteLog) isBlockedWith(isDisconnected func(signing.PublicKey) bool) bool {
	return l.findTally(certificate.Timeout, l.round) != nil &&
		len(slices.DeleteFunc(l.listAbsentVoters(certificate.Timeout), isDisconnected)) < l.keys.Voters.QuorumSize()
}

func (t *tally) searchVoter(voterIndex int) (position int, found bool) {
	return slices.BinarySearchFunc(t.votes, uint32(voterIndex), func(vote loggedVote, index uint32) int { return cmp.Compare(vote.VoterIndex, index) })
}

// recordVote adds a vote, and reports it if it conflicts with an earlier one. Unless
// isVerified is set, the vote came from its own voter.
func (m *Machine) recordVote(log *voteLog, signed SignedVote, isVerified bool) {
	vote, voterIndex := signed.Vote, slices.Index(log.keys.Voters, signed.Voter)
	if voterIndex < 0 || !log.isInWindow(vote.Round) {
		return
	}
	t := log.findTally(vote.Type, vote.Round)
	if t == nil {
		t = &tally{voteType: vote.Type, round: vote.Round}
		log.tallies = append(log.tallies, t)
	}
	received := loggedVote{
		VoteSignature: certificate.VoteSignature{VoterIndex: uint32(voterIndex), Incarnation: vote.Incarnation, Signature: signed.Signature},
		headerHash:    vote.HeaderHash, share: signed.Share, isVerified: isVerified,
	}
	position, found := t.searchVoter(voterIndex)
	if !found {
		t.votes = slices.Insert(t.votes, position, received)
		return
	}
	logged := &t.votes[position]
	if logged.headerHash == vote.HeaderHash || logged.isReported || !m.verifyLoggedVote(log, t, &received) {
		return
	}
	if !m.verifyLoggedVote(log, t, logged) {
		*logged = received
		return
	}
	logged.isReported = true
	first := SignedVote{Voter: signed.Voter, Vote: vote, Signature: logged.Signature}
	first.Vote.Incarnation, first.Vote.HeaderHash = logged.Incarnation, logged.headerHash
	m.effects.DoubleVotes = append(m.effects.DoubleVotes, DoubleVote{First: first, Second: signed})
}

// recordObservedVote verifies and adds a vote that may have been forwarded. Nil is ignored.
func (m *Machine) recordObservedVote(log *voteLog, signed *SignedVote) error {
	if signed == nil {
		return nil
	}
	vote, voterIndex := signed.Vote, slices.Index(log.keys.Voters, signed.Voter)
	if voterIndex < 0 || vote.Type < certificate.Proposal || vote.Type > certificate.Commit {
		return fmt.Errorf("observed vote: voter=%s is not a voter, or type=%s names no header", signed.Voter, vote.Type)
	}
	share := certificate.VoteSignature{VoterIndex: uint32(voterIndex), Incarnation: vote.Incarnation, Signature: signed.Signature}
	logged := log.findVote(vote, voterIndex)
	if !log.isInWindow(vote.Round) || (logged != nil && logged.isVerified && logged.headerHash == vote.HeaderHash && logged.VoteSignature == share) {
		return nil
	}
	quorum := certificate.Quorum{Round: vote.Round, Signatures: []certificate.VoteSignature{share}}
	if err := m.config.Signatures.VerifyVotes(log.keys, vote.Type, log.epoch, vote.HeaderHash, quorum); err != nil {
		return err
	}
	m.recordVote(log, *signed, true)
	return nil
}

// verifyLoggedVote checks one signature, and distrusts the voter that sent an invalid one.
func (m *Machine) verifyLoggedVote(log *voteLog, t *tally, vote *loggedVote) bool {
	if !vote.isVerified {
		quorum := certificate.Quorum{Round: t.round, Signatures: []certificate.VoteSignature{vote.VoteSignature}}
		vote.isVerified = m.config.Signatures.VerifyVotes(log.keys, t.voteType, log.epoch, vote.headerHash, quorum) == nil
	}
	if !vote.isVerified {
		m.Distrust(log.keys.Voters[vote.VoterIndex])
	}
	return vote.isVerified
}

// assembleQuorum returns exactly signerCount verified votes for headerHash, or nil if the log has fewer.
func (m *Machine) assembleQuorum(voteType certificate.VoteType, round uint64, headerHash signing.Hash, signerCount int) *certificate.Quorum {
	t := m.votes.findTally(voteType, round)
	if t == nil || len(t.votes) < signerCount {
		return nil
	}
	quorum := &certificate.Quorum{Round: round, Signatures: make([]certificate.VoteSignature, 0, signerCount)}
	unverified := certificate.Quorum{Round: round}
	var selected []*loggedVote
	for position := range t.votes {
		if vote := &t.votes[position]; vote.headerHash == headerHash && len(quorum.Signatures) < signerCount {
			quorum.Signatures = append(quorum.Signatures, vote.VoteSignature)
			if !vote.isVerified {
				unverified.Signatures, selected = append(unverified.Signatures, vote.VoteSignature), append(selected, vote)
			}
		}
	}
	if len(quorum.Signatures) < signerCount {
		return nil
	}
	if m.config.Signatures.VerifyVotes(m.votes.keys, voteType, m.epoch, headerHash, unverified) == nil {
		for _, vote := range selected {
			vote.isVerified = true
		}
		return quorum
	}
	for position := range t.votes {
		m.verifyLoggedVote(&m.votes, t, &t.votes[position])
	}
	t.votes = slices.DeleteFunc(t.votes, func(vote loggedVote) bool { return !vote.isVerified })
	return m.assembleQuorum(voteType, round, headerHash, signerCount)
}

// verifyQuorum checks that at least signerCount distinct voters of this epoch signed one vote.
func (m *Machine) verifyQuorum(quorum certificate.Quorum, voteType certificate.VoteType, headerHash signing.Hash, signerCount int) error {
	if err := quorum.CheckSigners(len(m.voters), signerCount); err != nil {
		return err
	}
	return m.config.Signatures.VerifyVotes(m.votes.keys, voteType, m.epoch, headerHash, quorum)
}
