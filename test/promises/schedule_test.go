package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// cheatKinds are taken in turn. The first two are enough to exercise P1 and P6.
var cheatKinds = []string{"drop-files", "wrong-bytes", "equivocate-inventory", "drop-files-silent", "wrong-bytes-readers", "false-accusation", "shifted-bytes"}

// schedule injects seeded faults. Its durations are those of the default policy, divided by the
// acceleration. It keeps the fault model: only servers without a vote cheat, and one voter at a
// time loses its disk.
type schedule struct {
	t          *testing.T
	network    *testnet.Network
	random     *rand.Rand
	cheatCount int
}

func newSchedule(t *testing.T, network *testnet.Network) *schedule {
	return &schedule{t: t, network: network, random: rand.New(rand.NewPCG(*seed, 0))}
}

// runCycle takes about 7 minutes under the default policy, and ends with every server running.
func (s *schedule) runCycle(ctx context.Context) {
	network := s.network
	voterCount := network.State().Topology.OperatorCount
	maxFailedVoterCount := (voterCount - 1) / 3
	otherCount := len(network.State().Servers) - voterCount

	restored := s.selectServers(1, 2)
	s.applyFault(ctx, "backup", network.Backup, restored, 20)
	for range 2 {
		s.startCheat(ctx, otherCount/4)
	}
	s.sleepSeconds(ctx, 15)

	// Almost half of the servers fail, so that some files drop below 4 holders.
	failed := s.selectServers(maxFailedVoterCount, otherCount/2)
	s.random.Shuffle(len(failed), func(first, second int) { failed[first], failed[second] = failed[second], failed[first] })
	killed, paused := failed[:len(failed)*2/3], failed[len(failed)*2/3:]
	s.applyFault(ctx, "kill", network.Kill, killed, 0)
	s.applyFault(ctx, "pause", network.Pause, paused, 100)
	s.applyFault(ctx, "start", network.Start, killed, 0)
	s.applyFault(ctx, "resume", network.Resume, paused, 15)

	restored = slices.DeleteFunc(restored, func(name string) bool {
		return len(network.State().Select(func(server testnet.Server) bool { return server.Name == name && server.Byzantine != "" })) > 0
	})
	s.applyFault(ctx, "restore", network.Restore, restored, 15)
	s.applyFault(ctx, "corrupt objects", network.CorruptObjects, s.selectServers(0, 1), 0)
	s.applyFault(ctx, "wipe", network.Wipe, s.selectServers(1, 1), 15)

	heal := func(...string) error { return network.Heal() }
	s.applyFault(ctx, "partition a minority", network.Partition, s.selectServers(maxFailedVoterCount, otherCount/4), 0)
	s.startCheat(ctx, otherCount/4)
	s.sleepSeconds(ctx, 40)
	s.applyFault(ctx, "heal", heal, nil, 15)

	// Whole operators are cut off, so that no standby can restore a quorum on either side.
	operators := map[string]bool{}
	for _, index := range s.random.Perm(voterCount)[:voterCount/2] {
		operators[network.State().Select(func(server testnet.Server) bool { return server.Voter })[index].Operator] = true
	}
	half := testnet.Names(network.State().Select(func(server testnet.Server) bool { return operators[server.Operator] }))
	s.applyFault(ctx, "partition without a quorum", network.Partition, half, 0)
	_ = testnet.Sleep(ctx, 12*time.Second) // The checker allows 8 s of real time for a quorum loss to settle.
	s.sleepSeconds(ctx, 20)
	s.applyFault(ctx, "heal", heal, nil, 20)

	all := testnet.Names(network.State().Servers)
	s.applyFault(ctx, "kill all", network.Kill, all, 2)
	s.applyFault(ctx, "start all", network.Start, all, 60)
	s.applyFault(ctx, "replace the founder's disk", network.Wipe, []string{testnet.FounderName}, 60)
}

// selectServers draws honest servers: voterCount voters, and otherCount others.
func (s *schedule) selectServers(voterCount, otherCount int) []string {
	var names []string
	servers, remainingCounts := s.network.State().Servers, map[bool]int{true: voterCount, false: otherCount}
	for _, index := range s.random.Perm(len(servers)) {
		if server := servers[index]; server.Byzantine == "" && remainingCounts[server.Voter] > 0 {
			remainingCounts[server.Voter]--
			names = append(names, server.Name)
		}
	}
	return names
}

func (s *schedule) startCheat(ctx context.Context, maxCheatCount int) {
	if s.cheatCount < max(2, maxCheatCount) {
		kind := cheatKinds[s.cheatCount%len(cheatKinds)]
		s.cheatCount++
		s.applyFault(ctx, kind, func(names ...string) error { return s.network.SetByzantine(kind, names...) }, s.selectServers(0, 1), 0)
	}
}

// applyFault applies a fault to the named servers, and then sleeps for holdSeconds.
func (s *schedule) applyFault(ctx context.Context, description string, apply func(...string) error, names []string, holdSeconds int) {
	s.t.Logf("%d %s %v", time.Now().UnixMilli(), description, names)
	if err := errors.Join(apply(names...), s.checkProcesses()); err != nil {
		s.t.Errorf("%s %v: %v", description, names, err)
	}
	s.sleepSeconds(ctx, holdSeconds)
}

func (s *schedule) checkProcesses() (err error) {
	for _, server := range s.network.State().Servers {
		if server.PID != 0 && !server.IsRunning() {
			err = errors.Join(err, errors.New(server.Name+" exited by itself:\n"+server.ReadLogTail()))
		}
	}
	return err
}

func (s *schedule) sleepSeconds(ctx context.Context, seconds int) {
	_ = testnet.Sleep(ctx, scaleSeconds(seconds)) // An early end only shortens the schedule.
}

// scaleSeconds converts a duration under the default policy to one under -accelerate.
func scaleSeconds(seconds int) time.Duration {
	return time.Duration(seconds) * time.Second / time.Duration(*acceleration)
}
