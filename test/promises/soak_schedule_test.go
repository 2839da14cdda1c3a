package promises

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/byzantine"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// The times of the soak, in seconds from the start of the load under the default policy.
const (
	killSeconds          = 40
	restartSeconds       = 45
	firstFaultSeconds    = 120
	founderWipeSeconds   = 465
	lastCheatSeconds     = 640
	faultPhaseSeconds    = 1000
	churnIntervalSeconds = 30
	// outageRecoveryTime follows the restart of all servers. Reads that fail in it are reported but not judged.
	outageRecoveryTime = 75 * time.Second
)

// bulkPublishSeconds puts one publish across the kill of all servers, and one before the first partition.
var bulkPublishSeconds = []int{30, 150}

// voterKinds cheat only in a vote or a proposal.
var voterKinds = []string{"equivocate-vote", "split-proposal", "omit-file"}

type scheduledFault struct {
	seconds int
	apply   func(ctx context.Context)
}

// soakSchedule gives each server one role. A measured server restarts only in the kill of all
// servers. Cheats belong to a sixth of the operators and to the Sybils, which keeps the fault model.
type soakSchedule struct {
	*schedule
	faults   []scheduledFault
	measured []testnet.Server
	// unassigned holds the servers without a role. Those that remain after planning take the churn.
	unassigned      []testnet.Server
	offline, paused []string
	// killTime and restartTime bound the outage of all servers, in Unix milliseconds.
	killTime, restartTime atomic.Int64
}

func planSoakSchedule(t *testing.T, network *testnet.Network) *soakSchedule {
	s := &soakSchedule{schedule: newSchedule(t, network)}
	all := testnet.Names(network.State().Servers)
	s.unassigned = s.shuffleServers()
	s.faults = append(s.faults, scheduledFault{killSeconds, func(ctx context.Context) {
		s.killTime.Store(time.Now().UnixMilli())
		s.applyFault(ctx, "kill", network.Kill, all, restartSeconds-killSeconds)
		s.applyFault(ctx, "start", network.Start, all, 0)
		s.restartTime.Store(time.Now().UnixMilli())
	}})
	founder := s.takeServers(1, func(server testnet.Server) bool { return server.Name == testnet.FounderName })
	s.addFault(founderWipeSeconds, "replace the founder's disk", network.Wipe, founder)
	s.planCheats()
	s.measured = s.takeServers(len(all)/9, func(server testnet.Server) bool { return !server.Sybil })
	s.planAccidents()
	s.planPartition(200, 442, 18, 18, 18)
	s.planPartition(500, 650, 10)
	s.planOperatorPartition(660, 690)
	s.planPartition(700, 910, 33, 33)
	for seconds := firstFaultSeconds; scaleSeconds(seconds) < *soakDuration; seconds += churnIntervalSeconds {
		s.faults = append(s.faults, scheduledFault{seconds, func(ctx context.Context) {
			s.rotateServers(ctx, &s.offline, len(all)/10, "kill", network.Kill, "start", network.Start)
			s.rotateServers(ctx, &s.paused, len(all)/50, "pause", network.Pause, "resume", network.Resume)
		}})
	}
	slices.SortStableFunc(s.faults, func(a, b scheduledFault) int { return cmp.Compare(a.seconds, b.seconds) })
	return s
}

// run applies each fault at its time, and ends with every server running.
func (s *soakSchedule) run(ctx context.Context, startTime time.Time) {
	for _, fault := range s.faults {
		if testnet.Sleep(ctx, time.Until(startTime.Add(scaleSeconds(fault.seconds)))) == nil {
			fault.apply(ctx)
		}
	}
	_ = testnet.Sleep(ctx, time.Until(startTime.Add(*soakDuration))) // An early end only shortens the schedule.
	s.applyFault(ctx, "start", s.network.Start, s.offline, 0)
	s.applyFault(ctx, "resume", s.network.Resume, s.paused, 0)
}

// isOutage reports whether a read that was scheduled at readTime could meet the kill of all servers or their recovery.
func (s *soakSchedule) isOutage(readTime time.Time) bool {
	return readTime.After(time.UnixMilli(s.killTime.Load()).Add(-time.Second)) && readTime.Before(time.UnixMilli(s.restartTime.Load()).Add(outageRecoveryTime))
}

func (s *soakSchedule) shuffleServers() []testnet.Server {
	servers := slices.Clone(s.network.State().Servers)
	s.random.Shuffle(len(servers), func(first, second int) { servers[first], servers[second] = servers[second], servers[first] })
	return servers
}

// takeServers removes up to count selected servers from s.unassigned.
func (s *soakSchedule) takeServers(count int, isSelected func(testnet.Server) bool) (taken []testnet.Server) {
	s.unassigned = slices.DeleteFunc(s.unassigned, func(server testnet.Server) bool {
		isTaken := len(taken) < count && isSelected(server)
		if isTaken {
			taken = append(taken, server)
		}
		return isTaken
	})
	return taken
}

func (s *soakSchedule) addFault(seconds int, description string, apply func(...string) error, servers []testnet.Server) {
	s.faults = append(s.faults, scheduledFault{seconds, func(ctx context.Context) { s.applyFault(ctx, description, apply, testnet.Names(servers), 0) }})
}

// planCheats starts the kinds in a random order, so that some start inside a partition. 41 cheats cover every kind.
func (s *soakSchedule) planCheats() {
	addCheat := func(seconds int, kind string, servers []testnet.Server) {
		s.addFault(seconds, "cheat="+kind, func(names ...string) error { return s.network.SetByzantine(kind, names...) }, servers)
	}
	topology := s.network.State().Topology
	addCheat(firstFaultSeconds, "withhold-gossip", s.takeServers(topology.SybilServerCount/2, func(server testnet.Server) bool { return server.Sybil && !server.Voter }))
	isCheatingOperator := map[string]bool{}
	for _, voter := range s.shuffleServers() {
		if voter.Voter && !voter.Sybil && voter.Name != testnet.FounderName && len(isCheatingOperator) < topology.OperatorCount/6 {
			isCheatingOperator[voter.Operator] = true
		}
	}
	drawCheatSeconds := func() int { return firstFaultSeconds + s.random.IntN(lastCheatSeconds-firstFaultSeconds) }
	for _, kind := range voterKinds {
		addCheat(drawCheatSeconds(), kind, s.takeServers(1, func(server testnet.Server) bool { return server.Voter && isCheatingOperator[server.Operator] }))
	}
	kinds := slices.DeleteFunc(byzantine.ListKinds(), func(kind string) bool { return slices.Contains(voterKinds, kind) })
	s.random.Shuffle(len(kinds), func(first, second int) { kinds[first], kinds[second] = kinds[second], kinds[first] })
	for index, server := range s.takeServers(len(s.unassigned), func(server testnet.Server) bool { return isCheatingOperator[server.Operator] }) {
		addCheat(drawCheatSeconds(), kinds[index%len(kinds)], []testnet.Server{server})
	}
}

// planAccidents gives each disk and clock accident to one honest server, and ends it 3 minutes later.
func (s *soakSchedule) planAccidents() {
	network := s.network
	impair := func(impairment string) func(...string) error {
		return func(names ...string) error { return network.Impair(impairment, names...) }
	}
	for index, accident := range []struct {
		name       string
		isVoter    bool
		start, end func(...string) error
	}{
		{"backup and restore", true, network.Backup, network.Restore},
		{"corrupt-objects", false, network.CorruptObjects, nil},
		{"clock-ahead", true, impair("clock-ahead"), impair("")},
		{"delete-objects", false, network.DeleteObjects, nil},
		{"fill-disk", false, network.FillDisk, network.FreeDisk},
		{"slow-link", false, impair("slow-link"), impair("")},
		{"corrupt-manifest", false, network.CorruptManifest, nil},
		{"clock-behind", false, impair("clock-behind"), impair("")},
		{"unmount", false, network.Unmount, network.Mount},
		{"wipe", true, network.Wipe, nil},
		{"slow-disk", false, impair("slow-disk"), impair("")},
		{"corrupt-trees", false, network.CorruptTrees, nil},
	} {
		seconds := firstFaultSeconds + 15 + 50*index
		servers := s.takeServers(1, func(server testnet.Server) bool { return !server.Sybil && server.Voter == accident.isVoter })
		s.addFault(seconds, accident.name, accident.start, servers)
		if accident.end != nil {
			s.addFault(seconds+180, "end "+accident.name, accident.end, servers)
		}
	}
}

// planPartition cuts off one side for each of sidePercents, with that share of all servers.
func (s *soakSchedule) planPartition(startSeconds, endSeconds int, sidePercents ...int) {
	servers := s.shuffleServers()
	remaining := servers
	for _, percent := range sidePercents {
		count := len(servers) * percent / 100
		s.addFault(startSeconds, "partition", s.network.Partition, remaining[:count])
		remaining = remaining[count:]
	}
	s.planHeal(endSeconds)
}

// planOperatorPartition cuts off every second operator. Only such a partition proves the loss of the
// quorum to the checker, since any server of an operator may hold its vote.
func (s *soakSchedule) planOperatorPartition(startSeconds, endSeconds int) {
	state, isCutOff := s.network.State(), map[string]bool{}
	for index, voter := range state.Select(func(server testnet.Server) bool { return server.Voter }) {
		isCutOff[voter.Operator] = index%2 == 0
	}
	s.addFault(startSeconds, "partition", s.network.Partition, state.Select(func(server testnet.Server) bool { return isCutOff[server.Operator] }))
	s.planHeal(endSeconds)
}

func (s *soakSchedule) planHeal(seconds int) {
	s.addFault(seconds, "heal", func(...string) error { return s.network.Heal() }, nil)
}

// rotateServers ends the fault of each of affected with a probability of a fifth, and applies it to
// others until count servers have it.
func (s *soakSchedule) rotateServers(ctx context.Context, affected *[]string, count int, startName string, start func(...string) error, endName string, end func(...string) error) {
	var ended, kept []string
	for _, name := range *affected {
		if s.random.IntN(5) == 0 {
			ended = append(ended, name)
		} else {
			kept = append(kept, name)
		}
	}
	var started []string
	for _, index := range s.random.Perm(len(s.unassigned)) {
		if name := s.unassigned[index].Name; len(kept)+len(started) < count && !slices.Contains(s.offline, name) && !slices.Contains(s.paused, name) {
			started = append(started, name)
		}
	}
	*affected = append(kept, started...)
	s.applyFault(ctx, startName, start, started, 0)
	s.applyFault(ctx, endName, end, ended, 0)
}
