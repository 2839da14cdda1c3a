package simulation

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// receive reacts to a message for one of the adversary's servers.
func (a *adversary) receive(from, to int, message *epoch.Message) {
	w := a.world
	if message.Kind == epoch.KindQuery && a.isCooperating() {
		// The lowest position is the most harmful answer. A lock without its change set comes second.
		answer := &epoch.Message{Kind: epoch.KindAnswer, Epoch: message.Epoch, Round: message.Round, Nonce: message.Nonce, Incarnation: &signing.Incarnation{}}
		if message.Epoch == a.epoch {
			answer.Lock = a.drawLock(message.Round + 1)
		}
		a.transmit(to, from, answer)
	}
	if message.Epoch != a.epoch {
		return
	}
	own := slices.Index(a.getVoters(), w.archive.ServerKeys[to].Public())
	sender := slices.Index(a.getVoters(), w.archive.ServerKeys[from].Public())
	if own < 0 || sender < 0 {
		return
	}
	switch message.Kind {
	case epoch.KindProposal:
		a.vote(own, certificate.Prepare, message.Round, message.Vote.Vote.HeaderHash)
	case epoch.KindPrepared:
		a.vote(own, certificate.Commit, message.Round, message.Lock.Header.Hash())
	case epoch.KindVote, epoch.KindTimeout:
		a.aggregate(own, sender, *message.Vote)
	case epoch.KindFetch:
		if proposal, ok := a.findProposal(message.Header.Hash()); ok && a.isCooperating() {
			a.send(own, sender, &epoch.Message{Kind: epoch.KindChangeSet, Header: &proposal.header, ChangeSet: proposal.changeSet})
		}
	default:
	}
}

func (a *adversary) findProposal(hash signing.Hash) (knownProposal, bool) {
	if index := slices.IndexFunc(a.proposals, func(known knownProposal) bool { return known.hash == hash }); index >= 0 {
		return a.proposals[index], true
	}
	return knownProposal{}, false
}

// vote signs whatever it is asked to, ignoring locks, and sometimes more.
func (a *adversary) vote(own int, voteType certificate.VoteType, round uint64, hash signing.Hash) {
	w := a.world
	if a.isCooperating() {
		a.send(own, a.getProposer(round), &epoch.Message{Kind: epoch.KindVote, Round: round, Vote: a.sign(own, voteType, round, hash)})
	}
	if !w.drawChance(a.doubleVoteRate) {
		return
	}
	vote := a.sign(own, voteType, round, signing.Hash{1})
	if w.drawChance(0.5) {
		w.record("invalid signature", w.archive.serverIndexes[vote.Voter])
		vote.Vote.HeaderHash = hash
	}
	a.send(own, chooseOption(w.random, a.getProposer(round), w.random.IntN(len(a.getVoters()))), &epoch.Message{Kind: epoch.KindVote, Round: round, Vote: vote})
}

// aggregate adds an honest vote to the adversary's own, and reveals a quorum to some voters only.
func (a *adversary) aggregate(own, sender int, signed epoch.SignedVote) {
	vote := signed.Vote
	vote.Incarnation = signing.Incarnation{}
	shares := a.votes[vote]
	if shares == nil {
		shares = a.signWithOwnVoters(vote.Type, vote.Round, vote.HeaderHash)
	}
	if slices.ContainsFunc(shares, func(share certificate.VoteSignature) bool { return int(share.VoterIndex) == sender }) {
		return
	}
	shares = append(shares, certificate.VoteSignature{VoterIndex: uint32(sender), Incarnation: signed.Vote.Incarnation, Signature: signed.Signature})
	a.votes[vote] = shares
	if len(shares) != a.getVoters().QuorumSize() {
		return
	}
	quorum := &certificate.Quorum{Round: vote.Round, Signatures: slices.SortedFunc(slices.Values(shares), func(left, right certificate.VoteSignature) int {
		return cmp.Compare(left.VoterIndex, right.VoterIndex)
	})}
	switch proposal, isKnown := a.findProposal(vote.HeaderHash); {
	case vote.Type == certificate.Timeout:
		a.reveal(own, &epoch.Message{Kind: epoch.KindPosition, Round: vote.Round + 1, Entry: quorum}, "round entry withheld")
	case isKnown && vote.Type == certificate.Prepare:
		lock := &epoch.Lock{Header: proposal.header, Prepares: *quorum}
		a.locks = append(a.locks, lock)
		a.reveal(own, &epoch.Message{Kind: epoch.KindPrepared, Round: vote.Round, Lock: lock}, "lock hidden")
	case isKnown:
		a.reveal(own, &epoch.Message{Kind: epoch.KindDecision, Header: &proposal.header, Quorum: quorum, ChangeSet: proposal.changeSet}, "certificate withheld")
	}
}
