package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestAStartingServerCountsAFileWithoutHoldersAsAtRisk(t *testing.T) {
	s := newStartingScenario(membershiptest.New(20, 20).Genesis.Members)
	s.fail(0, 1, 2, 3, 4, 5, 6)
	s.advance(time.Second)
	if actual := s.planners[0].MeasureHealth(s.getInput()); !actual.IsStarting || actual.AtRiskFileCount != 100 {
		t.Errorf("health = %+v, expected 100 files at risk during the start", actual)
	}
}

func TestHealthFollowsARepairFromNoHolderToItsAudit(t *testing.T) {
	s := newScenario(20, 20)
	checkCounts := func(expected [3]int64) {
		t.Helper()
		health := s.planners[0].MeasureHealth(s.getInput())
		if actual := [3]int64{health.AtRiskFileCount, health.NoHolderFileCount, health.CopiedFileCount}; actual != expected {
			t.Errorf("files at risk, without a holder and copied = %v, expected %v", actual, expected)
		}
	}
	s.fail(0, 1, 2, 3, 4, 5, 6)
	checkCounts([3]int64{100, 100, 0})
	s.hold(0, 1, 2)
	s.claim(7)
	checkCounts([3]int64{100, 0, 0})
	s.claim(8)
	checkCounts([3]int64{100, 0, 100})
	s.hold(7, 8)
	checkCounts([3]int64{})
}

func TestHealthCountsTheRetainedFilesOfAShardWithGaps(t *testing.T) {
	s := newScenario(20, 20)
	retained := attestation.EncodeIDRanges([]attestation.IDRange{{Last: attestation.GetIDPrefix(content.ID{0, 0, 59})}})
	for _, server := range s.ranked[:s.policy.HolderCount] {
		server.Audited.SetGaps(map[uint32]attestation.EpochRange{testShard: {First: 1, Last: 1}})
		server.Audited.Retained = retained
		server.Claimed = server.Audited
	}
	input := s.getInput()
	input.VisitFiles = func(_ uint32, visit func(content.ID, uint64)) error {
		for index := range byte(100) {
			visit(content.ID{0, 0, index}, 1)
		}
		return nil
	}
	health := s.planners[0].MeasureHealth(input)
	if health.NoHolderFileCount != 40 || health.FileCountByHolders[s.policy.HolderCount] != 60 {
		t.Errorf("health = %+v, expected 40 files without a holder and 60 with all", health)
	}
}

func TestHealthReportsFilesWithoutTheirInventoryPagesAsUnknown(t *testing.T) {
	s := newScenario(20, 20)
	for _, server := range s.ranked[:s.policy.HolderCount] {
		server.Audited.SetGaps(map[uint32]attestation.EpochRange{testShard: {First: 1, Last: 1}})
		server.Audited.PageRoot[0] = 1
		server.Claimed = server.Audited
	}
	input := s.getInput()
	input.VisitFiles = func(_ uint32, visit func(content.ID, uint64)) error {
		for index := range byte(100) {
			visit(content.ID{0, 0, index}, 1)
		}
		return nil
	}
	if health := s.planners[0].MeasureHealth(input); health.NoHolderFileCount != 0 || health.UnknownFileCount != 100 || health.AtRiskFileCount != 100 {
		t.Errorf("health = %+v, expected 100 files at risk, all with an unknown number of holders", health)
	}
}

func TestHealthCountsAnyNumberOfRetainedFiles(t *testing.T) {
	const fileCount = 300_000
	s := newScenario(20, 20)
	for _, server := range s.ranked[:s.policy.HolderCount] {
		server.Audited.SetGaps(map[uint32]attestation.EpochRange{testShard: {First: 1, Last: 1}})
		server.Audited.Retained = attestation.EncodeIDRanges([]attestation.IDRange{{}})
		server.Claimed = server.Audited
	}
	input := s.getInput()
	summarize := input.Summarize
	input.Summarize = func(shard uint32) ShardSummary {
		summary := summarize(shard)
		summary.FileCount = min(summary.FileCount, 1) * fileCount
		return summary
	}
	input.VisitFiles = func(_ uint32, visit func(content.ID, uint64)) error {
		for index := range fileCount {
			visit(content.ID{0, 0, byte(index % 2)}, 1)
		}
		return nil
	}
	if actual := s.planners[0].MeasureHealth(input).NoHolderFileCount; actual != fileCount/2 {
		t.Errorf("noHolderFileCount=%d, expected %d", actual, fileCount/2)
	}
}

// measureHealthByFile returns the health of a testShard whose 100 files have the IDs {0, 0, index}. The last 40 are from the newest epoch.
func measureHealthByFile(s *scenario) Health {
	input := s.getInput()
	input.VisitFiles = func(_ uint32, visit func(content.ID, uint64)) error {
		for index := range byte(60) {
			visit(content.ID{0, 0, index}, 1)
		}
		for index := range byte(40) {
			visit(content.ID{0, 0, 60 + index}, s.epoch)
		}
		return nil
	}
	return s.planners[0].MeasureHealth(input)
}

// retainFiles gives server a gap in testShard, and retains the IDs from {0, 0, first} to {0, 0, last}.
func retainFiles(server *audit.ServerStatus, first, last byte) {
	server.Audited.SetGaps(map[uint32]attestation.EpochRange{testShard: {First: 1, Last: 1}})
	server.Audited.Retained = attestation.EncodeIDRanges([]attestation.IDRange{{First: attestation.GetIDPrefix(content.ID{0, 0, first}), Last: attestation.GetIDPrefix(content.ID{0, 0, last})}})
	server.Claimed = server.Audited
}

func TestPartialHolderOfASafeShardCountsForItsFiles(t *testing.T) {
	for name, lose40Files := range map[string]func(*scenario){
		"gap": func(s *scenario) { retainFiles(s.ranked[0], 0, 59) },
		"earlier audited epoch": func(s *scenario) {
			s.epoch, s.summary.LastAddedEpoch = 2, 2
			s.hold(1, 2, 3, 4, 5, 6)
			s.advance(5 * time.Minute)
		},
	} {
		s := newScenario(20, 20)
		lose40Files(s)
		if actual, expected := measureHealthByFile(s).FileCountByHolders, []int64{6: 40, 7: 60}; !slices.Equal(actual, expected) {
			t.Errorf("%s: FileCountByHolders=%v, expected %v", name, actual, expected)
		}
	}
}

func TestServersOfOneOperatorCountOnceForEachOfTheirFiles(t *testing.T) {
	s := newScenario(20, 40)
	sibling := s.servers[slices.IndexFunc(s.servers, func(server *audit.ServerStatus) bool {
		return server != s.ranked[0] && server.OperatorIndex == s.ranked[0].OperatorIndex
	})]
	sibling.Audited = s.ranked[0].Audited
	retainFiles(s.ranked[0], 0, 59)
	retainFiles(sibling, 50, 89)
	if actual, expected := measureHealthByFile(s).FileCountByHolders, []int64{6: 10, 7: 90}; !slices.Equal(actual, expected) {
		t.Errorf("FileCountByHolders=%v, expected %v", actual, expected)
	}
}

func TestShardAtRiskNamesTheHolderCountOfItsRarestFile(t *testing.T) {
	s := newScenario(20, 20)
	for rank := range s.policy.HolderCount {
		retainFiles(s.ranked[rank], byte(50*min(rank/2, 1)), 99)
	}
	if actual, expected := measureHealthByFile(s).AtRiskShards, []ShardHealth{{testShard, 2, 50}}; !slices.Equal(actual, expected) {
		t.Errorf("AtRiskShards=%+v, expected %+v", actual, expected)
	}
}

func TestSafeFilesWithoutTheirInventoryPagesAreUnknownButNotAtRisk(t *testing.T) {
	s := newScenario(20, 20)
	retainFiles(s.ranked[0], 0, 59)
	s.ranked[0].Audited.PageRoot[0] = 1
	if health := measureHealthByFile(s); health.UnknownSafeFileCount != 40 || health.UnknownFileCount != 0 || health.AtRiskFileCount != 0 {
		t.Errorf("health = %+v, expected 40 safe files with an unknown number of holders", health)
	}
}
