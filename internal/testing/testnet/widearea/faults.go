package widearea

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// faultLeadTime is how long before the first read the first faults start.
	faultLeadTime = 5 * time.Second
	downtime      = 2 * time.Minute
	// restartDuration is how long a server counts as down for its restart.
	restartDuration = 5 * time.Second
	// untilLastRead is the end of a fault that outlasts the load.
	untilLastRead = 2 * maxDuration
)

type faultKind uint8

// Where faults overlap on one server, the later kind in this list applies.
const (
	faultNone faultKind = iota
	faultCheat
	faultUpgrade
	faultWipe
	faultPause
	faultKill
)

func (k faultKind) isOffline() bool { return k >= faultPause }

// fault applies to the server with that index from Start to End, which count from the first read.
type fault struct {
	Server     int
	Kind       faultKind
	CheatKind  string
	Start, End time.Duration
}

type faultPlan []fault

func (p faultPlan) selectServer(index int) faultPlan {
	return slices.DeleteFunc(slices.Clone(p), func(next fault) bool { return next.Server != index })
}

// findKind returns the kind that has precedence among the server's faults from start to end inclusive.
func (p faultPlan) findKind(server int, start, end time.Duration) (kind faultKind) {
	for _, fault := range p {
		if fault.Server == server && fault.Start <= end && start < fault.End {
			kind = max(kind, fault.Kind)
		}
	}
	return kind
}

// drawFaults returns the faults of every server. Voters get at most their share of the cheats and of
// the outages, so that a small mesh does not lose its quorum by chance.
func (s Scenario) drawFaults(servers []testnet.Server) (plan faultPlan) {
	random := s.newRandom("faults")
	var voters, others []int
	for index, server := range servers {
		switch {
		case server.Sybil && s.SybilKind != "":
			plan = append(plan, fault{index, faultCheat, s.SybilKind, -faultLeadTime, untilLastRead})
		case server.Sybil:
		case s.Event == eventWipeFounder && server.Name == testnet.FounderName: // It stays honest and online, so that the recorder judges it.
		case server.Voter:
			voters = append(voters, index)
		default:
			others = append(others, index)
		}
	}
	listCandidates := func(fraction float64) [][]int {
		count := int(math.Round(fraction * float64(len(voters)+len(others))))
		otherCount := min(len(others)/3, count-int(fraction*float64(len(voters))))
		lists := append(slices.Repeat([][]int{others}, otherCount), slices.Repeat([][]int{voters}, count-otherCount)...)
		random.Shuffle(len(lists), func(a, b int) { lists[a], lists[b] = lists[b], lists[a] })
		return lists
	}
	for index, candidates := range listCandidates(s.CheatFraction) {
		plan.addOnFreeServer(random, candidates, fault{Kind: faultCheat, CheatKind: s.CheatKinds[index%len(s.CheatKinds)], Start: -faultLeadTime, End: untilLastRead})
	}
	// Outage n ends when outage n+len(slots) starts, so the number of offline servers is constant.
	slots := listCandidates(s.OfflineFraction)
	for index := 0; len(slots) > 0; index++ {
		end := downtime * time.Duration(index+1) / time.Duration(len(slots))
		outage := fault{Kind: faultPause + faultKind(random.IntN(2)), Start: end - downtime, End: s.extendPastLoad(end)}
		if outage.Start >= s.Duration {
			break
		}
		if index < len(slots) {
			outage.Start = -faultLeadTime
		}
		plan.addOnFreeServer(random, slots[index%len(slots)], outage)
	}
	return append(plan, s.drawEventFaults(servers)...)
}

func (s Scenario) extendPastLoad(end time.Duration) time.Duration {
	if end >= s.Duration {
		return untilLastRead
	}
	return end
}

// addOnFreeServer gives next to a random candidate that has no fault during it or just before it.
func (p *faultPlan) addOnFreeServer(random *rand.Rand, candidates []int, next fault) {
	for _, position := range random.Perm(len(candidates)) {
		next.Server = candidates[position]
		if p.findKind(next.Server, next.Start-1, next.End) == faultNone {
			*p = append(*p, next)
			return
		}
	}
}

func (s Scenario) drawEventFaults(servers []testnet.Server) (plan faultPlan) {
	honestCount := len(testnet.State{Servers: servers}.Select(isHonest))
	order := s.newRandom("event").Perm(honestCount)
	if s.Event == eventLoseFastest {
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(servers[b].LinkMbit, servers[a].LinkMbit) })
	}
	for position, index := range order {
		next := fault{Server: index, Start: s.EventStart, End: s.extendPastLoad(s.getEventEnd())}
		switch {
		case s.Event == eventLoseFastest && position < honestCount/10, s.Event == eventLoseRegion && servers[index].Region == s.LostRegion:
			next.Kind = faultPause
		case s.Event == eventKillAll:
			next.Kind = faultKill
		case s.Event == eventWipeFounder && servers[index].Name == testnet.FounderName:
			next.Kind = faultWipe
			next.End = next.Start + restartDuration
		case s.Event == eventUpgrade:
			next.Kind = faultUpgrade
			next.Start += (s.getEventEnd() - s.EventStart) * time.Duration(position) / time.Duration(honestCount)
			next.End = next.Start + restartDuration
		default:
			continue
		}
		plan = append(plan, next)
	}
	return plan
}

func isHonest(server testnet.Server) bool { return !server.Sybil }

// convertSybils restarts this machine's Sybils that are not of the scenario's kind. They keep that kind after the run,
// because hundreds of simultaneous restarts disturb the mesh and saturate their machines.
func (r *run) convertSybils(ctx context.Context) error {
	others := r.state.Select(func(server testnet.Server) bool { return isLocalSybil(server) && server.Byzantine != r.SybilKind })
	if len(others) == 0 {
		return nil
	}
	if err := r.network.SetByzantine(r.SybilKind, testnet.Names(others)...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, arrivalTimeout)
	defer cancel()
	return testnet.WaitUntilReady(ctx, r.network.State().Select(isLocalSybil))
}

// injectFaults applies plan to this machine's servers other than Sybils. When ctx ends it leaves them running and honest.
func (r *run) injectFaults(ctx context.Context) error {
	var group errgroup.Group
	for index, server := range r.state.Servers {
		if isLocalAndHonest(server) {
			group.Go(func() error { return r.injectServerFaults(ctx, index) })
		}
	}
	return group.Wait()
}

func (r *run) injectServerFaults(ctx context.Context, index int) (err error) {
	name := r.state.Servers[index].Name
	own := r.faults.selectServer(index)
	var offsets []time.Duration
	for _, fault := range own {
		offsets = append(offsets, fault.Start, fault.End)
	}
	slices.Sort(offsets)
	for _, offset := range slices.Compact(offsets) {
		if testnet.Sleep(ctx, time.Until(r.startTime.Add(offset))) != nil {
			break
		}
		for _, fault := range own {
			switch {
			case fault.Start == offset && fault.Kind == faultCheat:
				err = errors.Join(err, r.network.Stop(name), r.network.SetByzantine(fault.CheatKind, name))
			case fault.Start == offset && fault.Kind == faultUpgrade:
				err = errors.Join(err, r.network.SetBinaryDirectory(r.UpgradeDirectory), r.network.Stop(name))
			case fault.Start == offset && fault.Kind == faultWipe:
				err = errors.Join(err, r.network.Wipe(name))
			}
		}
		err = errors.Join(err, r.setProcessState(name, own.findKind(index, offset, offset)))
	}
	if slices.ContainsFunc(own, func(f fault) bool { return f.Kind == faultCheat }) {
		return errors.Join(err, r.network.SetByzantine("", name))
	}
	if len(own) > 0 {
		return errors.Join(err, r.setProcessState(name, faultNone))
	}
	return nil
}

func (r *run) setProcessState(name string, kind faultKind) error {
	switch kind {
	case faultKill:
		return r.network.Kill(name)
	case faultPause:
		return errors.Join(r.network.Start(name), r.network.Pause(name))
	default:
		return errors.Join(r.network.Start(name), r.network.Resume(name))
	}
}
