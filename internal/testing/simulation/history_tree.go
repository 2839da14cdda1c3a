package simulation

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// historyNode is a certified header in the tree of all histories of a recovery schedule. It is immutable.
// Its parent links are the ground truth, which the decision function sees only through proofs.
type historyNode struct {
	certified certificate.Certificate
	members   *membership.Membership
	// path holds the nodes from the genesis to the parent.
	path        []*historyNode
	transitions []certificate.Transition
	// first is the node that started the generation, and record its record. Both are nil in generation 0.
	first  *historyNode
	record *certificate.Record
}

func (n *historyNode) getHeader() certificate.Header { return n.certified.Header }

// isAncestorOf includes equality.
func (n *historyNode) isAncestorOf(other *historyNode) bool {
	return n == other || slices.Contains(other.path, n)
}

// buildAncestors returns the Merkle tree of the ancestors of n, and its nodes.
func (n *historyNode) buildAncestors() (certificate.Ancestors, certificate.AncestorReader) {
	var hashes []signing.Hash
	for _, ancestor := range n.path {
		hashes = append(hashes, ancestor.getHeader().Hash())
	}
	nodes := map[certificate.AncestorNode]signing.Hash{}
	ancestors := certificate.Ancestors{}.Append(hashes, func(node certificate.AncestorNode, hash signing.Hash) { nodes[node] = hash })
	return ancestors, func(node certificate.AncestorNode) (signing.Hash, error) { return nodes[node], nil }
}

func (n *historyNode) computeChildRoot() signing.Hash {
	ancestors, _ := n.buildAncestors()
	return ancestors.ComputeChildRoot(n.getHeader())
}

// certifyChild returns the next epoch with members, dated unixMilli.
func (n *historyNode) certifyChild(archive membershiptest.Archive, members *membership.Membership, unixMilli int64) *historyNode {
	parent := n.getHeader()
	header := parent
	header.Epoch, header.ParentHash, header.VoterSetHash, header.UnixMilli = parent.Epoch+1, parent.Hash(), parent.NextVoterSetHash, unixMilli
	header.MembershipRoot, header.NextVoterSetHash = members.Root(), membership.GetVoterKeys(members).HashVoters()
	header = certificate.AddAncestry(header, parent, n.computeChildRoot(), members)
	child := *n
	child.certified, child.members, child.path = certificatetest.Certify(archive, membership.GetVoterKeys(n.members), header), members, append(slices.Clip(n.path), n)
	if header.ChangesVoters() {
		child.transitions = append(slices.Clip(n.transitions), certificate.Transition{Certificate: child.certified, NextVoters: members.VoterSet()})
	}
	return &child
}

// startGeneration returns the first header of record, whose base is n, signed by the admin and every operator.
func (n *historyNode) startGeneration(archive membershiptest.Archive, record certificate.Record) *historyNode {
	record.BaseHash = n.getHeader().Hash()
	first, members, err := certificate.DraftRecovery(record, n.certified, n.members, n.computeChildRoot())
	first = certificate.EndorseRecovery(archive.ID, must(first, err), append([]signing.PrivateKey{archive.AdminKey}, archive.OperatorKeys...)...)
	child := &historyNode{
		certified: first.Certificate, members: members, path: append(slices.Clip(n.path), n),
		transitions: append(slices.Clip(n.transitions), first), record: &record,
	}
	child.first = child
	return child
}

// findAncestor returns the index in n.path of the ancestor with epoch, or -1.
func (n *historyNode) findAncestor(epoch uint64) int {
	return slices.IndexFunc(n.path, func(ancestor *historyNode) bool { return ancestor.getHeader().Epoch == epoch })
}

// buildChain returns what a server at n sends to one at ownEpoch.
func (n *historyNode) buildChain(ownEpoch uint64) certificate.Chain {
	chain := certificate.Chain{Transitions: n.transitions, Latest: n.certified}
	if index := n.findAncestor(ownEpoch); index >= 0 {
		_, read := n.buildAncestors()
		chain.Ancestry = must(certificate.ProveAncestor(uint64(index), uint64(len(n.path)), read))
	}
	return chain
}

// buildPosition describes n to the decision function.
func (n *historyNode) buildPosition(genesis membership.Genesis) certificate.Position {
	return certificate.Position{
		Checkpoint: certificate.Checkpoint{Header: n.getHeader(), VoterKeys: membership.GetVoterKeys(n.members)},
		Members:    n.members, Record: n.record, GenesisVoters: membership.GetVoterKeys(genesis.Members),
		FindHeaderHash: func(epoch uint64) (hash signing.Hash, isKnown bool) {
			if index := n.findAncestor(epoch); index >= 0 {
				return n.path[index].getHeader().Hash(), true
			}
			return hash, false
		},
	}
}
