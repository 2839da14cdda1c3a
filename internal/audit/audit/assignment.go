package audit

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxDrawCount bounds the walk back through rotation windows. It is reached only when few of
// many operators are available.
const maxDrawCount = 128

// minAuditingPrefixCount is the number of network prefixes from which the operators of one prefix
// audit as one. Fewer prefixes tolerate no Byzantine one, so operators then audit separately.
const minAuditingPrefixCount = 4

// mergeOperators maps each operator to the one that it counts as: the first storing operator of
// its network prefix, or itself if the storing operators have fewer than minPrefixCount prefixes.
func mergeOperators(members *membership.Membership, minPrefixCount int) []int {
	firstOperators := map[string]int{}
	for operator := len(members.Operators) - 1; operator >= 0; operator-- {
		if len(members.ActiveServers(operator)) > 0 {
			firstOperators[members.Operators[operator].Prefix] = operator
		}
	}
	merged := make([]int, len(members.Operators))
	for operator := range merged {
		merged[operator] = operator
		if first, found := firstOperators[members.Operators[operator].Prefix]; found && len(firstOperators) >= minPrefixCount {
			merged[operator] = first
		}
	}
	return merged
}

// Roster lists the servers that can audit now, by operator. Operators of one prefix are one operator.
type Roster struct {
	members      *membership.Membership
	auditorCount int
	merged       []int
	// servers holds the available servers of each operator, and operators those that have any.
	servers   [][]int
	operators []int
	// operatorCount is the number of operators with an active server, available or not.
	operatorCount int
}

// NewRoster returns the roster of the active servers for which isAvailable is true.
func NewRoster(members *membership.Membership, policy membership.Policy, isAvailable func(server int) bool) *Roster {
	roster := &Roster{members: members, auditorCount: policy.AuditorCount, servers: make([][]int, len(members.Operators))}
	roster.merged = mergeOperators(members, minAuditingPrefixCount)
	for operator, first := range roster.merged {
		if operator == first && len(members.ActiveServers(operator)) > 0 {
			roster.operatorCount++
		}
		for _, server := range members.ActiveServers(operator) {
			if isAvailable(server) {
				roster.servers[first] = append(roster.servers[first], server)
			}
		}
	}
	for operator, servers := range roster.servers {
		if len(servers) > 0 {
			roster.operators = append(roster.operators, operator)
		}
	}
	return roster
}

// listChangedOperators marks the operators whose available servers differ from those in previous, a
// roster of the same membership. It returns nil if the available operators differ, since every draw may then change.
func (r *Roster) listChangedOperators(previous *Roster) []bool {
	if !slices.Equal(r.operators, previous.operators) {
		return nil
	}
	changed := make([]bool, len(r.servers))
	for operator, servers := range r.servers {
		changed[operator] = !slices.Equal(servers, previous.servers[operator])
	}
	return changed
}

func (r *Roster) findOperator(server int) int {
	return r.merged[r.members.Servers[server].OperatorIndex]
}

// ComputeWindow returns the number of the rotation window that contains now.
func ComputeWindow(policy membership.Policy, now time.Time) int64 {
	return now.UnixMilli() / policy.AuditorRotationInterval.Milliseconds()
}

// AppendAuditors appends the auditors of target in window to destination.
//
// Each window draws one operator for the target, and the auditors are the most recently drawn
// distinct operators that are available. A new window or an operator going offline therefore
// replaces at most one auditor. The draws depend only on certified indexes and the window.
func (r *Roster) AppendAuditors(destination []int, target int, window int64) []int {
	own := r.findOperator(target)
	if r.members.StoringOperatorCount() <= 1 {
		if len(r.servers[own]) == 0 {
			return destination
		}
		return append(destination, r.selectServer(own, target))
	}
	count := min(r.auditorCount, len(r.operators)-min(len(r.servers[own]), 1))
	selected := make([]int, 0, 16)
	consider := func(operator int) {
		if operator != own && len(r.servers[operator]) > 0 && !slices.Contains(selected, operator) {
			selected = append(selected, operator)
			destination = append(destination, r.selectServer(operator, target))
		}
	}
	seed := mixBits(uint64(target))
	for age := int64(0); age < maxDrawCount && len(selected) < count; age++ {
		consider(selectBucket(mixBits(seed+uint64(window-age)), len(r.servers)))
	}
	for offset := 0; len(selected) < count; offset++ {
		consider(r.operators[(int(seed>>33)+offset)%len(r.operators)])
	}
	return destination
}

// selectServer picks one available server of operator by rendezvous hashing.
func (r *Roster) selectServer(operator, target int) int {
	best, bestScore := 0, uint64(0)
	for _, server := range r.servers[operator] {
		if score := mixBits(uint64(target+1)<<32 | uint64(server)); score >= bestScore {
			best, bestScore = server, score
		}
	}
	return best
}

// mixBits is the SplitMix64 step. Nobody chooses its inputs, so it need not be cryptographic.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// selectBucket is a jump consistent hash in integer arithmetic: when bucketCount grows by one,
// a key either keeps its bucket or moves to the new one. An admission thus moves few auditors.
func selectBucket(key uint64, bucketCount int) int {
	for bucket := uint64(0); ; {
		key = mixBits(key)
		next := (bucket + 1) << 32 / (key>>32 + 1)
		if next >= uint64(bucketCount) {
			return int(bucket)
		}
		bucket = next
	}
}
