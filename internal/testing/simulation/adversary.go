package simulation

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// adversary controls every server of the Byzantine operators. It runs no state machine: it
// sees each honest message as it is sent, and signs whatever its keys allow.
type adversary struct {
	world *world
	// operators has a bit for each Byzantine operator.
	operators uint64
	// cooperationRate is the probability that it sends what an honest voter would.
	cooperationRate float64
	// doubleVoteRate is the probability that it sends a conflicting or an invalid vote as well.
	doubleVoteRate float64
	// corruptionRate is the probability that it corrupts a message, in a corruption schedule.
	corruptionRate float64
	// isExcludable is set if evidence against it is certified. Otherwise it stays for the whole schedule.
	isExcludable bool

	epoch uint64
	// nextRound is the first round of the epoch in which it has not yet acted.
	nextRound uint64
	entry     *certificate.Quorum
	proposals []knownProposal
	locks     []*epoch.Lock
	votes     map[certificate.Vote][]certificate.VoteSignature
}

type knownProposal struct {
	header    certificate.Header
	hash      signing.Hash
	changeSet []byte
}

func newAdversary(w *world) *adversary {
	a := &adversary{
		world: w, cooperationRate: chooseOption(w.random, 0, 0.5, 0.9, 1), doubleVoteRate: chooseOption(w.random, 0, 0.1), isExcludable: w.drawChance(0.3),
	}
	for _, operatorIndex := range w.random.Perm(w.scenario.operatorCount)[:w.scenario.byzantineCount] {
		a.operators |= 1 << operatorIndex
	}
	if w.scenario.hasCorruption {
		a.corruptionRate = chooseOption(w.random, 0.1, 0.5, 1)
	}
	return a
}

func (a *adversary) ownsServer(serverIndex int) bool {
	return a.operators>>a.world.archive.operatorIndexes[serverIndex]&1 == 1
}

func (a *adversary) listOwnVoters(voters membership.VoterSet) (voterIndexes []int) {
	for index, voter := range voters {
		if a.operators != 0 && a.ownsServer(a.world.archive.serverIndexes[voter]) {
			voterIndexes = append(voterIndexes, index)
		}
	}
	return voterIndexes
}

func (a *adversary) getVoters() membership.VoterSet { return a.world.chain[a.epoch-1].state.voters }

func (a *adversary) getProposer(round uint64) int {
	return epoch.ProposerIndex(a.epoch, round, len(a.getVoters()))
}

func (a *adversary) isCooperating() bool { return a.world.drawChance(a.cooperationRate) }

func (a *adversary) sign(voterIndex int, voteType certificate.VoteType, round uint64, hash signing.Hash) *epoch.SignedVote {
	key, vote := a.getVoters()[voterIndex], certificate.Vote{Type: voteType, Epoch: a.epoch, Round: round, HeaderHash: hash}
	share := computeShare(key, vote)
	share[0] ^= byte(a.epoch+round) % 2 // Every second one is invalid.
	return &epoch.SignedVote{Voter: key, Vote: vote, Signature: computeSignature(key, vote), Share: share}
}

// send sends message between two voters of the current epoch.
func (a *adversary) send(fromIndex, toIndex int, message *epoch.Message) {
	message.Epoch = a.epoch
	indexes, voters := a.world.archive.serverIndexes, a.getVoters()
	if to := indexes[voters[toIndex]]; !a.ownsServer(to) {
		a.transmit(indexes[voters[fromIndex]], to, message)
	}
}

// reveal sends message to some voters now, to some rounds later, and never to the rest.
func (a *adversary) reveal(fromIndex int, message *epoch.Message, withheldName string) {
	w, epochNumber := a.world, a.epoch
	message.Epoch = epochNumber
	from, isWithheld := w.archive.serverIndexes[a.getVoters()[fromIndex]], w.drawChance(0.7)
	if isWithheld {
		w.record(withheldName, from)
	}
	for _, voter := range a.getVoters() {
		switch to := w.archive.serverIndexes[voter]; {
		case a.ownsServer(to):
		case !isWithheld || w.drawChance(0.4):
			a.transmit(from, to, message)
		case w.drawChance(0.4):
			w.runAfter(w.drawDuration(4*roundTimeout), func() { a.transmit(from, to, message) })
		}
	}
}

// observe learns from a message that an honest process sends to anyone.
func (a *adversary) observe(message *epoch.Message) {
	if a.operators == 0 || message.Epoch < a.epoch {
		return
	}
	if message.Epoch > a.epoch {
		a.enterEpoch(message.Epoch)
	}
	if message.Entry != nil && message.Round >= a.nextRound {
		a.enterRound(message.Entry)
	}
	if message.Lock != nil && !slices.Contains(a.locks, message.Lock) {
		a.locks = append(a.locks, message.Lock)
	}
	if message.Kind == epoch.KindProposal && len(message.ChangeSet) > 0 {
		a.proposals = append(a.proposals, knownProposal{*message.Header, message.Vote.Vote.HeaderHash, message.ChangeSet})
	}
	if a.world.scenario.hasCorruption {
		a.replayCorrupted(message)
	}
}

func (a *adversary) enterEpoch(epochNumber uint64) {
	a.epoch, a.proposals, a.locks, a.votes = epochNumber, nil, nil, map[certificate.Vote][]certificate.VoteSignature{}
	a.enterRound(nil)
}

func (a *adversary) enterRound(entry *certificate.Quorum) {
	w, round := a.world, uint64(0)
	if entry != nil {
		round = entry.Round + 1
	}
	a.entry, a.nextRound = entry, round+1
	for _, own := range a.listOwnVoters(a.getVoters()) {
		if own == a.getProposer(round) {
			a.propose(own, round)
		} else if round > 0 && w.drawChance(0.5) {
			a.send(own, a.getProposer(round), &epoch.Message{Kind: epoch.KindLockReport, Round: round, Lock: a.drawLock(round)})
		}
		if w.drawChance(0.4) {
			timeout := &epoch.Message{Kind: epoch.KindTimeout, Round: round, Vote: a.sign(own, certificate.Timeout, round, signing.Hash{})}
			a.reveal(own, timeout, "early timeout")
		}
		if w.drawChance(0.05) {
			a.forgeCertificate(own, round)
		}
	}
}

// drawLock returns any known prepare certificate from below round, or nil.
func (a *adversary) drawLock(round uint64) *epoch.Lock {
	if len(a.locks) == 0 || a.world.drawChance(0.3) {
		return nil
	}
	if lock := chooseOption(a.world.random, a.locks...); lock.Prepares.Round < round {
		return lock
	}
	return nil
}

// inventProposal returns a new header, which is valid unless it omits the saved files.
func (a *adversary) inventProposal(own int) knownProposal {
	w := a.world
	serverIndex := w.archive.serverIndexes[a.getVoters()[own]]
	header, changeSet, _ := w.buildProposal(w.chain[a.epoch-1], serverIndex, w.now.Milliseconds()+int64(len(a.proposals)), true)
	if header.FileCount > 0 && w.drawChance(0.2) {
		w.record("saved file omitted", serverIndex)
		header.ManifestRoot, header.FileCount, header.ByteCount = signing.Hash{}, 0, 0
	}
	proposal := knownProposal{header, header.Hash(), changeSet}
	a.proposals = append(a.proposals, proposal)
	return proposal
}

// propose sends one or two headers, each new or justified by an old lock, to random voters.
func (a *adversary) propose(own int, round uint64) {
	w := a.world
	var messages []*epoch.Message
	for range chooseOption(w.random, 0, 1, 1, 2, 2) {
		proposal, lock := a.inventProposal(own), a.drawLock(round)
		if lock != nil {
			if index := slices.IndexFunc(a.proposals, func(known knownProposal) bool { return known.header == lock.Header }); index >= 0 {
				proposal = a.proposals[index]
			}
		}
		messages = append(messages, &epoch.Message{
			Kind: epoch.KindProposal, Round: round, Entry: a.entry, Lock: lock, Header: &proposal.header,
			Vote: a.sign(own, certificate.Proposal, round, proposal.hash), ChangeSet: proposal.changeSet,
		})
	}
	if len(messages) == 2 {
		w.record("split vote", w.archive.serverIndexes[a.getVoters()[own]])
	}
	for voterIndex := range a.getVoters() {
		for position := range messages {
			if len(messages) == 1 || w.drawChance(0.6) {
				a.send(own, voterIndex, messages[(position+voterIndex)%len(messages)])
			}
		}
	}
}

// forgeCertificate sends a certificate that repeats its own signatures, also in an aggregate, or has too few.
func (a *adversary) forgeCertificate(own int, round uint64) {
	proposal, voters := a.inventProposal(own), a.getVoters()
	commits := &certificate.Quorum{Round: round, Signatures: a.signWithOwnVoters(certificate.Commit, round, proposal.hash)}
	vote, shares := certificate.Vote{Type: certificate.Commit, Epoch: a.epoch, Round: round, HeaderHash: proposal.hash}, map[uint32]aggregate.Share{}
	for _, share := range commits.Signatures {
		shares[share.VoterIndex] = computeShare(voters[share.VoterIndex], vote)
	}
	commits.Aggregate = combineShares(getVoterKeys(a.world.seed, voters), vote, shares)
	for isPadded := a.world.drawChance(0.5); isPadded && certificate.CountSigners(*commits) < voters.QuorumSize(); {
		commits.Signatures = append(commits.Signatures, commits.Signatures[len(commits.Signatures)-1])
	}
	a.reveal(own, &epoch.Message{Kind: epoch.KindDecision, Header: &proposal.header, Quorum: commits, ChangeSet: proposal.changeSet}, "forged certificate")
}

func (a *adversary) signWithOwnVoters(voteType certificate.VoteType, round uint64, hash signing.Hash) (shares []certificate.VoteSignature) {
	for _, own := range a.listOwnVoters(a.getVoters()) {
		shares = append(shares, certificate.VoteSignature{VoterIndex: uint32(own), Signature: a.sign(own, voteType, round, hash).Signature})
	}
	return shares
}
