package simulation

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// historyStepCount is the number of saves, restores, recoveries and contacts in a recovery schedule.
const historyStepCount = 60

// historyServer is a server that applies [certificate.Decide] as catch-up does.
type historyServer struct {
	key      signing.PublicKey
	head     *historyNode
	isHalted bool
	// accepted is the first header of the last recovery that its operator has signed or accepted.
	accepted signing.Hash
}

// historyWorld is one recovery schedule. An epoch is one step of a quorum, and a partition is a contact that is not drawn.
type historyWorld struct {
	*schedule
	archive membershiptest.Archive
	servers []*historyServer
	// records holds the hash of every record, and generation the highest number among them.
	records    []signing.Hash
	generation uint64
}

// RunRecoverySchedule forks an archive by restoring any number of machines, recovers it on either side of a
// partition, with or without the admins' log, and lets the servers meet in any order. Headers have arbitrary
// times. It returns a *[Violation] or nil.
func (s *Simulator) RunRecoverySchedule(seed uint64) error {
	operatorCount := 1 + int(seed%4)
	w := &historyWorld{schedule: s.newSchedule(seed), archive: membershiptest.New(operatorCount, 2*operatorCount)}
	genesis := &historyNode{certified: certificate.Certificate{Header: certificate.GenesisHeader(w.archive.Genesis)}, members: w.archive.Genesis.Members}
	for _, key := range w.archive.ServerKeys {
		w.servers = append(w.servers, &historyServer{key: key.Public(), head: genesis})
	}
	for range historyStepCount {
		switch server, draw := chooseOption(w.random, w.servers...), w.random.IntN(20); {
		case draw < 6:
			w.certifyEpoch(server.head)
		case draw < 8:
			w.restoreMachines(server.head)
		case draw < 9:
			w.recoverArchive(server.head, w.drawChance(0.7))
		default:
			w.meetPeer(server, chooseOption(w.random, w.servers...).head, w.drawChance(0.3))
		}
	}
	// A last recovery with the whole log must reach every server once the operators accept it.
	last := w.recoverArchive(chooseOption(w.random, w.servers...).head, true)
	for index, server := range w.servers {
		if w.meetPeer(server, last, true); server.head != last || server.isHalted {
			w.reportViolation(Liveness, "server %d stays at epoch=%d after the last recovery", index, server.head.getHeader().Epoch)
		}
	}
	return w.getResult()
}

// certifyEpoch extends parent if a quorum of its voters is there and has not halted. The epoch may move a vote.
func (w *historyWorld) certifyEpoch(parent *historyNode) {
	voters := parent.members.VoterSet()
	signers := slices.DeleteFunc(slices.Clone(w.servers), func(server *historyServer) bool {
		return server.head != parent || server.isHalted || !slices.Contains(voters, server.key)
	})
	if len(signers) < voters.QuorumSize() {
		return
	}
	editor := membership.NewEditor(w.archive.ID, parent.getHeader().Epoch+1, parent.members)
	if index := w.random.IntN(len(w.servers)); w.drawChance(0.3) {
		operator := parent.members.Operators[parent.members.Servers[index].OperatorIndex]
		_ = editor.Apply(membership.NewVoteClaim(w.archive.ID, w.archive.ServerKeys[index], operator.Name, parent.getHeader().Epoch)) // The voter's own claim fails.
	}
	child := parent.certifyChild(w.archive, editor.Result(), w.random.Int64N(1<<42))
	w.trace("certify epoch=%d header=%.8s", child.getHeader().Epoch, child.getHeader().Hash())
	for _, server := range signers {
		server.head = child
	}
}

// restoreMachines returns most servers at head to one of its ancestors, with no trace of the later epochs.
func (w *historyWorld) restoreMachines(head *historyNode) {
	if len(head.path) == 0 {
		return
	}
	backup := chooseOption(w.random, head.path...)
	w.record("machines restored", -1)
	for _, server := range w.servers {
		if server.head == head && w.drawChance(0.8) {
			*server = historyServer{key: server.key, head: backup}
		}
	}
}

// recoverArchive signs a record on base, which some servers there enter. Without the admins' log, it supersedes only what base knows.
func (w *historyWorld) recoverArchive(base *historyNode, hasLog bool) *historyNode {
	record := certificate.Record{Generation: w.generation + 1, Superseded: slices.Clone(w.records)}
	if !hasLog {
		record = certificate.Record{Generation: 1}
		if base.record != nil {
			record = certificate.Record{Generation: base.record.Generation + 1, Superseded: append(slices.Clip(base.record.Superseded), base.record.Hash())}
		}
	}
	first := base.startGeneration(w.archive, record)
	// Signing the same record again gives the same header, which the tree must have once.
	if slices.Contains(w.records, first.record.Hash()) {
		return nil
	}
	w.record(map[bool]string{true: "recovery", false: "recovery without the log"}[hasLog], -1)
	w.records, w.generation = append(w.records, first.record.Hash()), max(w.generation, record.Generation)
	for _, server := range w.servers {
		if server.head == base && w.drawChance(0.8) {
			server.head, server.isHalted, server.accepted = first, false, first.getHeader().Hash()
		}
	}
	return first
}

// meetPeer shows server the chain of peer, and checks the decision against the tree. If isAttended, its operator accepts a recovery.
func (w *historyWorld) meetPeer(server *historyServer, peer *historyNode, isAttended bool) {
	own, position := server.head, server.head.buildPosition(w.archive.Genesis)
	position.IsVoter, position.AcceptedHeaderHash = slices.Contains(position.Voters, server.key), server.accepted
	decision, err := certificate.Decide(w.archive.ID, position, peer.buildChain(own.getHeader().Epoch))
	w.record("decision: "+decision.Action.String(), slices.Index(w.servers, server))
	w.trace("own epoch=%d header=%.8s, peer epoch=%d header=%.8s: %s %v", own.getHeader().Epoch, own.getHeader().Hash(), peer.getHeader().Epoch, peer.getHeader().Hash(), decision.Reason, err)
	w.checkDecision(server, peer, decision.Action)
	switch decision.Action {
	case certificate.Import, certificate.Follow:
		server.head, server.isHalted = peer, server.isHalted && peer.first == own.first
	case certificate.AwaitAcceptance:
		if server.isHalted = true; isAttended {
			server.accepted = decision.Recovery.Certificate.Header.Hash()
			w.meetPeer(server, peer, false)
		}
	case certificate.Halt:
		server.isHalted = true
	case certificate.Ignore, certificate.Report:
	}
}

func (w *historyWorld) checkDecision(server *historyServer, peer *historyNode, action certificate.Action) {
	own := server.head
	supersedes := func(later, earlier *historyNode) bool {
		return later.record != nil && later.first != earlier.first && later.record.Supersedes(earlier.getHeader().RecordHash)
	}
	isAccepted := slices.ContainsFunc(append(slices.Clip(peer.path), peer), func(n *historyNode) bool { return n.getHeader().Hash() == server.accepted })
	isVoter := slices.Contains(own.members.VoterSet(), server.key)
	switch isMoving := action == certificate.Import || action == certificate.Follow; {
	case own.isAncestorOf(peer) || peer.isAncestorOf(own):
		if isDescendant := own != peer && own.isAncestorOf(peer); isDescendant != (action == certificate.Import) || (!isDescendant && action != certificate.Ignore) {
			w.reportViolation(Liveness, "action=%q for a chain of the own history", action)
		}
	case isMoving && (action == certificate.Import || !supersedes(peer, own)):
		w.reportViolation(Durability, "action=%q abandons epoch=%d for a history that does not supersede it", action, own.getHeader().Epoch)
	case isMoving && isVoter && !isAccepted:
		w.reportViolation(Durability, "a voter abandons epoch=%d without its operator", own.getHeader().Epoch)
	case supersedes(own, peer) && action != certificate.Ignore:
		w.reportViolation(Liveness, "action=%q for a superseded history", action)
	case slices.EqualFunc(own.transitions, peer.transitions, isSameTransition) && action != certificate.Halt:
		w.reportViolation(Agreement, "action=%q for a fork that the own voters have certified", action)
	}
}

func isSameTransition(a, b certificate.Transition) bool {
	return a.Certificate.Header == b.Certificate.Header
}
