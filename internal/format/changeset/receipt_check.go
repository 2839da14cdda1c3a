package changeset

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// minSavedCopyCount is the fewest receipts that replace the full quorum, so that one disk never holds the only copy.
const minSavedCopyCount = 2

// ReceiptRule says whose receipts suffice for an object.
type ReceiptRule struct {
	// OperatorCount and PrefixCount are the distinct operators, and network prefixes among them,
	// that must sign. Operators that share a prefix therefore cannot save a file among themselves.
	OperatorCount, PrefixCount int

	// votingOperatorCount and votingPrefixCount are those counts among the operators that are not
	// non-voting. They are 0 before format 3.
	votingOperatorCount, votingPrefixCount int
	members                                *membership.Membership
}

// NewReceiptRule returns the rule for the epoch after that of members.
func NewReceiptRule(policy membership.Policy, members *membership.Membership) ReceiptRule {
	countRequired := func(includesNonVoting bool) (operatorCount, prefixCount int) {
		prefixes := map[string]bool{}
		for index, operator := range members.Operators {
			if len(members.ActiveServers(index)) > 0 && (includesNonVoting || !operator.NonVoting) {
				operatorCount++
				prefixes[operator.Prefix] = true
			}
		}
		return policy.ReceiptQuorum(operatorCount), policy.ReceiptQuorum(len(prefixes))
	}
	rule := ReceiptRule{members: members}
	rule.OperatorCount, rule.PrefixCount = countRequired(true)
	if members.HasFormat(3) {
		rule.votingOperatorCount, rule.votingPrefixCount = countRequired(false)
	}
	return rule
}

// IsMetBy reports whether the operators with the given distinct indexes are a quorum of all storing operators.
func (r ReceiptRule) IsMetBy(operatorIndexes []int) bool {
	return r.hasCounts(operatorIndexes, r.OperatorCount, r.PrefixCount)
}

// Accepts reports whether receipts from the operators with the given distinct indexes suffice: if they
// meet the rule or, from format 3, include a quorum of the operators that may vote. No non-voting
// operator counts for that smaller quorum, which a few of them could otherwise form alone. Any operator
// counts for minSavedCopyCount.
func (r ReceiptRule) Accepts(operatorIndexes []int) bool {
	return r.IsMetBy(operatorIndexes) || (r.hasVotingQuorum(operatorIndexes) && len(operatorIndexes) >= minSavedCopyCount)
}

// LacksOnlySecondCopy reports whether a receipt from any further operator would suffice for a sole voter's.
func (r ReceiptRule) LacksOnlySecondCopy(operatorIndexes []int) bool {
	return r.hasVotingQuorum(operatorIndexes) && !r.Accepts(operatorIndexes)
}

func (r ReceiptRule) hasVotingQuorum(operatorIndexes []int) bool {
	voting := slices.DeleteFunc(slices.Clone(operatorIndexes), func(index int) bool { return r.members.Operators[index].NonVoting })
	return r.votingOperatorCount > 0 && r.hasCounts(voting, r.votingOperatorCount, r.votingPrefixCount)
}

func (r ReceiptRule) hasCounts(operatorIndexes []int, operatorCount, prefixCount int) bool {
	if len(operatorIndexes) < operatorCount {
		return false
	}
	prefixes := make([]string, 0, 8)
	for _, index := range operatorIndexes {
		if prefix := r.members.Operators[index].Prefix; !slices.Contains(prefixes, prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return len(prefixes) >= prefixCount
}

// isAdvancedBy reports whether a receipt from operatorIndex brings signers closer to the rule.
func (r ReceiptRule) isAdvancedBy(signers []int, operatorIndex int) bool {
	if len(signers) < r.OperatorCount {
		return !slices.Contains(signers, operatorIndex)
	}
	if r.IsMetBy(signers) || slices.Contains(signers, operatorIndex) {
		return false
	}
	operator := r.members.Operators[operatorIndex]
	isNewPrefix := !slices.ContainsFunc(signers, func(index int) bool { return r.members.Operators[index].Prefix == operator.Prefix })
	return isNewPrefix || (r.votingOperatorCount > 0 && r.votingPrefixCount < r.PrefixCount && !operator.NonVoting && !r.Accepts(signers))
}

// countReceipts checks that each added object has receipts from enough operators, and returns the
// receipts that it counted; the caller verifies their signatures. A receipt that has expired, or
// whose server is not active in the parent's membership, is ignored. So is, for a purged object,
// one that may predate the purge, since its signer has deleted the bytes.
func (s State) countReceipts(receipts []AttachedReceipt, operations []Operation, known map[content.Object]KnownObject) ([]AttachedReceipt, error) {
	if err := checkReceiptIndexes(receipts, operations, maxIndexesPerOperation*GetMaxOperationCount(s.Members)); err != nil {
		return nil, err
	}
	rule := NewReceiptRule(s.Policy, s.Members)
	tallies := s.newReceiptTallies(operations, known, rule.OperatorCount)
	var counted []AttachedReceipt
	for _, receipt := range receipts {
		serverIndex, ok := s.Members.FindServer(receipt.Server)
		if !ok || s.Members.Servers[serverIndex].State != membership.ServerActive || receipt.LastValidEpoch < s.nextEpoch() {
			continue
		}
		operatorIndex, isCounted := s.Members.Servers[serverIndex].OperatorIndex, false
		for _, index := range receipt.OperationIndexes {
			if tally := tallies[index]; !tally.isMet && receipt.LastValidEpoch >= tally.minEpoch && rule.isAdvancedBy(tally.signers, operatorIndex) {
				tally.signers, isCounted = append(tally.signers, operatorIndex), true
				tally.isMet = rule.IsMetBy(tally.signers)
			}
		}
		if isCounted {
			counted = append(counted, receipt)
		}
	}
	for index, operation := range operations {
		signers := tallies[index].signers
		if tallies[index].isMet || (operation.Kind == Restore && len(signers) > 0) {
			continue // No server hands out the retired bytes, so only repair can add copies.
		}
		if operation.Kind.HasObject() && !rule.Accepts(signers) {
			return nil, newRejection(CodeReceipts, operation.Path, "%d operators have an active server with a receipt valid in epoch=%d, expected at least %d in %d network prefixes",
				len(signers), s.nextEpoch(), rule.OperatorCount, rule.PrefixCount)
		}
	}
	return counted, nil
}

// receiptTally holds the operators whose receipts count for one object.
type receiptTally struct {
	signers []int
	// isMet is [ReceiptRule.IsMetBy] of signers, unless they are none.
	isMet bool
	// minEpoch is the result of [State.findMinReceiptEpoch].
	minEpoch uint64
}

// newReceiptTallies returns the tally of each of operations, with room for signerCount operators. Those with one object share it.
func (s State) newReceiptTallies(operations []Operation, known map[content.Object]KnownObject, signerCount int) []*receiptTally {
	tallies, byObject := make([]*receiptTally, len(operations)), make(map[content.Object]*receiptTally, len(operations))
	storage, signers := make([]receiptTally, len(operations)), make([]int, signerCount*len(operations))
	for index, operation := range operations {
		if tallies[index] = byObject[operation.Object]; tallies[index] == nil {
			storage[index] = receiptTally{signers: signers[signerCount*index:][:0:signerCount], minEpoch: s.findMinReceiptEpoch(known[operation.Object])}
			tallies[index], byObject[operation.Object] = &storage[index], &storage[index]
		}
	}
	return tallies
}

// findMinReceiptEpoch returns the lowest last valid epoch of a receipt that counts for known, or 0 if it is not purged.
func (s State) findMinReceiptEpoch(known KnownObject) uint64 {
	purgeEpoch := s.Members.FindPurgeEpoch(known.Object.ID, known.RetiredEpoch, known.PurgedEpoch)
	if purgeEpoch == 0 || !s.Members.HasFormat(2) {
		return 0
	}
	return s.Policy.MaxReceiptEpoch(purgeEpoch)
}

func checkReceiptIndexes(receipts []AttachedReceipt, operations []Operation, maxReceiptIndexCount int) error {
	if len(receipts) > MaxReceiptCount {
		return newRejection(CodeInvalid, "", "receiptCount=%d exceeds the limit of %d", len(receipts), MaxReceiptCount)
	}
	indexCount := 0
	for _, receipt := range receipts {
		indexCount += len(receipt.OperationIndexes)
		if indexCount > maxReceiptIndexCount {
			return newRejection(CodeInvalid, "", "the receipts list more than %d operations in all", maxReceiptIndexCount)
		}
		for _, index := range receipt.OperationIndexes {
			if uint64(index) >= uint64(len(operations)) || !operations[index].Kind.HasObject() {
				return newRejection(CodeInvalid, "", "receipt of server %s: operationIndex=%d names no object among %d operations",
					receipt.Server, index, len(operations))
			}
		}
	}
	return nil
}

// verifyReceipts checks the signatures of receipts, whose indexes are in range, in one batch.
func (s State) verifyReceipts(receipts []AttachedReceipt, operations []Operation) error {
	var batch signing.Batch
	envelopes := make([]signing.Signed[Receipt], len(receipts))
	for position, receipt := range receipts {
		envelopes[position] = receipt.AssembleEnvelope(operations)
		envelopes[position].AddTo(&batch, s.ArchiveID)
	}
	if batch.Verify() == nil {
		return nil
	}
	for _, envelope := range envelopes {
		if _, err := envelope.Verify(s.ArchiveID); err != nil {
			return newRejection(CodeInvalid, "", "%v", err)
		}
	}
	return nil
}
