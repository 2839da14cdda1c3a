package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func countNew(before, after []int) int {
	return len(slices.DeleteFunc(slices.Clone(after), func(auditor int) bool { return slices.Contains(before, auditor) }))
}

func TestAuditorsAreFromDistinctOtherOperatorsAndChangeOneAtATime(t *testing.T) {
	for _, operatorCount := range []int{2, 4, 8, 9, 12, 150} {
		members, policy := membershiptest.New(operatorCount, 2*operatorCount).Genesis.Members, membership.DefaultPolicy()
		roster := NewRoster(members, policy, func(int) bool { return true })
		reduced := NewRoster(members, policy, func(server int) bool { return members.Servers[server].OperatorIndex != 1 })
		for target, server := range members.Servers {
			for window := int64(3_000_000); window < 3_000_020; window++ {
				auditors := roster.AppendAuditors(nil, target, window)
				operators := map[int]bool{server.OperatorIndex: true}
				for _, auditor := range auditors {
					operators[members.Servers[auditor].OperatorIndex] = true
				}
				if expected := min(7, operatorCount-1); len(auditors) != expected || len(operators) != expected+1 {
					t.Fatalf("target=%d has auditors=%v, expected %d of distinct other operators", target, auditors, expected)
				}
				if countNew(auditors, roster.AppendAuditors(nil, target, window+1)) > 1 || countNew(auditors, reduced.AppendAuditors(nil, target, window)) > 1 {
					t.Fatalf("operatorCount=%d target=%d window=%d: a rotation or one offline operator replaces several auditors", operatorCount, target, window)
				}
			}
		}
	}
}

func TestAuditLoadIsEvenAndFewAvailableOperatorsAreFound(t *testing.T) {
	members, policy := membershiptest.New(150, 150).Genesis.Members, membership.DefaultPolicy()
	roster, loads := NewRoster(members, policy, func(int) bool { return true }), make([]int, 150)
	sparse := NewRoster(members, policy, func(server int) bool { return server%50 == 0 })
	for target := range 150 {
		for window := range int64(100) {
			for _, auditor := range roster.AppendAuditors(nil, target, window*100) {
				loads[auditor]++
			}
		}
		expected := slices.DeleteFunc([]int{0, 50, 100}, func(server int) bool { return server == target })
		if actual := slices.Sorted(slices.Values(sparse.AppendAuditors(nil, target, 7))); !slices.Equal(actual, expected) {
			t.Fatalf("target=%d has auditors=%v, expected %v", target, actual, expected)
		}
	}
	if slices.Min(loads) < 600 || slices.Max(loads) > 800 {
		t.Errorf("loads are from %d to %d, expected 700 within 100", slices.Min(loads), slices.Max(loads))
	}
}

func TestAdmissionMovesKeysOnlyToTheNewBucket(t *testing.T) {
	for key := range uint64(1000) {
		for bucketCount := 1; bucketCount < 200; bucketCount++ {
			if before, after := selectBucket(key, bucketCount), selectBucket(key, bucketCount+1); before >= bucketCount || (after != before && after != bucketCount) {
				t.Fatalf("key=%d moves from bucket %d to %d at bucketCount=%d", key, before, after, bucketCount+1)
			}
		}
	}
}

func TestOperatorsOfOnePrefixAuditAndHoldAsOne(t *testing.T) {
	for _, test := range []struct{ prefixCount, expectedAuditorCount, expectedOperatorCount int }{{1, 7, 40}, {5, 4, 40}, {10, 7, 10}} {
		original := membershiptest.New(40, 40).Genesis.Members
		members := &membership.Membership{Operators: slices.Clone(original.Operators), Servers: original.Servers}
		for operator := test.prefixCount; operator < 40; operator++ {
			members.Operators[operator].Prefix = members.Operators[test.prefixCount-1].Prefix
		}
		policy := membership.DefaultPolicy()
		auditors := NewRoster(members, policy, func(int) bool { return true }).AppendAuditors(nil, 0, 1)
		sharingCount := len(slices.DeleteFunc(slices.Clone(auditors), func(server int) bool { return server < test.prefixCount-1 }))
		if len(auditors) != test.expectedAuditorCount || (test.prefixCount > 1 && sharingCount > 1) {
			t.Errorf("%+v: auditors=%v, expected at most one of the shared prefix", test, auditors)
		}
		if actual := CountOperators(Evaluate(members, policy, nil, nil, time.Now()).Servers); actual != test.expectedOperatorCount {
			t.Errorf("%+v: operatorCount=%d", test, actual)
		}
	}
}
