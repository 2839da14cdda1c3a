package simulation

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// livenessTimeout bounds recovery after faults stop. Byzantine voters stay active during it.
const livenessTimeout = 5 * time.Minute

// maxSlowRoundCount is the number of builds and checks that livenessTimeout is extended by.
const maxSlowRoundCount = 20

// checker holds every signature that has left an honest process.
type checker struct {
	votes map[voteSlot][]certificate.Vote
	// committers has the servers that committed a header in a round.
	committers map[roundHeader]indexSet
	// certifiable holds, by epoch, the header for which a certificate could be assembled.
	certifiable map[uint64]signing.Hash
	savedFiles  []uint8
}

type voteSlot struct {
	serverIndex  int
	epoch, round uint64
	voteType     certificate.VoteType
}

type roundHeader struct {
	round uint64
	hash  signing.Hash
}

func newChecker() checker {
	return checker{votes: map[voteSlot][]certificate.Vote{}, committers: map[roundHeader]indexSet{}, certifiable: map[uint64]signing.Hash{}}
}

// fail ends the schedule. Beyond the fault limit, that is a violation only of NoSelfEvidence.
func (w *world) fail(property Property, format string, arguments ...any) {
	if w.scenario.isBeyondLimit && property != NoSelfEvidence && !w.isOver {
		w.Counters["ended beyond the fault limit"]++
		w.isOver = true
	}
	w.reportViolation(property, format, arguments...)
}

// checkSentVotes checks the votes that left a process before a crash cut its step short.
func (w *world) checkSentVotes(p *process, sent []epoch.Envelope) {
	for _, envelope := range sent {
		if signed := envelope.Message.Vote; signed != nil && signed.Voter == p.key {
			w.checkVote(p, signed.Vote)
		}
	}
}

func (w *world) checkVote(p *process, vote certificate.Vote) {
	if w.Trace != nil {
		w.trace("sign: server %d: %s epoch=%d round=%d header=%.8s", p.serverIndex, vote.Type, vote.Epoch, vote.Round, vote.HeaderHash)
	}
	if vote.Type == certificate.Timeout {
		return
	}
	slot := voteSlot{p.serverIndex, vote.Epoch, vote.Round, vote.Type}
	for _, earlier := range w.checker.votes[slot] {
		switch {
		case earlier.HeaderHash == vote.HeaderHash:
		case earlier.Incarnation == vote.Incarnation:
			w.fail(NoSelfEvidence, "one incarnation signed two headers for %+v", slot)
		case !p.isCloned && !w.scenario.isBeyondLimit && !w.mayForgetRounds(vote.Epoch):
			w.fail(NoDoubleSignature, "two incarnations signed different headers for %+v", slot)
		}
	}
	w.checker.votes[slot] = append(w.checker.votes[slot], vote)
	if vote.Type != certificate.Commit {
		return
	}
	// The adversary is assumed to add its own commits, so a withheld certificate counts too.
	key := roundHeader{vote.Round, vote.HeaderHash}
	w.checker.committers[key] = w.checker.committers[key].withIndex(p.serverIndex)
	voters := w.chain[vote.Epoch-1].state.voters
	if signerCount := w.checker.committers[key].countIndexes() + len(w.adversary.listOwnVoters(voters)); 3*signerCount > 2*len(voters) {
		w.checkAgreement(vote.Epoch, vote.HeaderHash)
	}
}

// mayForgetRounds reports whether restores may have erased every record of a round of epoch. A sole voter
// enters a round alone, and several restores exceed the fault limit. Agreement must hold nevertheless.
func (w *world) mayForgetRounds(epoch uint64) bool {
	return w.scenario.hasRestores && (len(w.chain[epoch-1].state.voters) == 1 || !slices.Contains(w.restoreKinds, restoreSnapshot))
}

func (w *world) checkAgreement(epoch uint64, hash signing.Hash) {
	if known, ok := w.checker.certifiable[epoch]; ok && known != hash {
		w.fail(Agreement, "epoch=%d has a quorum of commits for header %.8s and for %.8s", epoch, known, hash)
	}
	w.checker.certifiable[epoch] = hash
}

// checkCommit checks an epoch that an honest process has accepted, and extends the chain.
func (w *world) checkCommit(committed block, decision epoch.Decision) {
	number := committed.header.Epoch
	w.checkAgreement(number, committed.hash)
	parent := w.chain[number-1].state
	var signingOperators, votingOperators indexSet
	for _, voter := range parent.voters {
		votingOperators = votingOperators.withIndex(w.archive.operatorIndexes[w.archive.serverIndexes[voter]])
	}
	for index, voter := range parent.voters {
		if decision.Certificate.Commits.Aggregate.HasSigner(uint32(index)) {
			signingOperators = signingOperators.withIndex(w.archive.operatorIndexes[w.archive.serverIndexes[voter]])
		}
	}
	for _, share := range decision.Certificate.Commits.Signatures {
		signingOperators = signingOperators.withIndex(w.archive.operatorIndexes[w.archive.serverIndexes[parent.voters[share.VoterIndex]]])
	}
	if 3*signingOperators.countIndexes() <= 2*votingOperators.countIndexes() {
		w.fail(OperatorQuorum, "epoch=%d is certified by operators %b of %b", number, signingOperators, votingOperators)
	}
	if number <= w.getNewestEpoch() || w.isOver {
		return
	}
	w.chain = append(w.chain, committed)
	w.Counters["epochs"]++
	if decision.Certificate.Commits.Round > 0 {
		w.Counters["epochs after a round change"]++
	}
	for _, c := range decodeChanges(decision.ChangeSet) {
		w.record(certifiedChangeNames[c.kind], int(c.subject))
		if c.kind == addFile {
			w.checker.savedFiles = append(w.checker.savedFiles, c.subject)
		}
		w.pending = slices.DeleteFunc(w.pending, func(entry *pendingChange) bool { return entry.change == c })
	}
	for _, fileIndex := range w.checker.savedFiles {
		if _, found, err := committed.state.Tree.Lookup(getFilePath(fileIndex), number); err != nil || !found {
			w.fail(Durability, "the manifest of epoch=%d lacks the saved file %d (error: %v)", number, fileIndex, err)
		}
	}
}

var certifiedChangeNames = map[changeKind]string{
	addFile: "file saved", claimVote: "vote claimed", admitOperator: "operator admitted",
	removeOperator: "operator removed", excludeServer: "server excluded", suspendVote: "vote suspended", setWitnesses: "witnesses appointed",
}

// reportDoubleVote checks an honest process's report, and submits the change that it leads to.
func (w *world) reportDoubleVote(report epoch.DoubleVote) {
	serverIndex := w.archive.serverIndexes[report.First.Voter]
	for _, vote := range []epoch.SignedVote{report.First, report.Second} {
		if computeSignature(report.First.Voter, vote.Vote) != vote.Signature {
			w.fail(NoFalseAccusation, "server %d is reported with a vote that it did not sign", serverIndex)
		}
	}
	isEvidence := report.First.Vote.Incarnation == report.Second.Vote.Incarnation
	switch p := w.findProcess(serverIndex); {
	case !isEvidence && w.mayForgetRounds(report.First.Vote.Epoch):
	case p != nil && (isEvidence || !p.isCloned):
		w.fail(NoFalseAccusation, "the honest server %d is reported for a double vote", serverIndex)
	case isEvidence && w.adversary.isExcludable:
		w.submit(change{kind: excludeServer, subject: uint8(serverIndex)})
	case !isEvidence:
		w.submit(change{kind: suspendVote, subject: uint8(serverIndex)})
	}
}

// checkLiveness stops the faults, and requires a new file and every pending change to reach every server.
func (w *world) checkLiveness() {
	w.heal()
	healedAt := w.now
	deadline := healedAt + livenessTimeout + maxSlowRoundCount*w.scenario.maxWorkTime
	w.submit(change{kind: addFile, subject: 255})
	w.runUntil(deadline, func() bool { return len(w.pending) == 0 })
	finalEpoch := w.getNewestEpoch()
	isDone := func() bool {
		return !slices.ContainsFunc(w.processes, func(p *process) bool { return !p.isRetired && p.disk.epoch < finalEpoch })
	}
	hasPending := len(w.pending) > 0
	w.runUntil(deadline, isDone)
	if hasPending || !isDone() || !slices.Contains(w.checker.savedFiles, 255) {
		w.fail(Liveness, "pendingCount=%d at epoch=%d, %v after the last fault", len(w.pending), w.getNewestEpoch(), w.now-healedAt)
	}
}
