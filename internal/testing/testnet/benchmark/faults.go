package benchmark

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// faultDriver keeps a changing set of servers offline.
type faultDriver struct {
	network *testnet.Network
	meter   *usageMeter
	cancel  context.CancelFunc
	done    chan error

	mutex  sync.Mutex
	random *rand.Rand
	// offline is ordered by the time of the kill.
	offline []testnet.Server
	// reserved holds the names of the servers that a case's own fault has hit.
	reserved []string
}

// startFaults starts the cheats that are missing, kills the first offline set and starts rotating it.
func (r *runner) startFaults(ctx context.Context) (*faultDriver, error) {
	driver := &faultDriver{network: r.network, meter: &r.meter, done: make(chan error, 1), random: rand.New(rand.NewPCG(r.Seed, math.MaxUint64))}
	isCheat := func(server testnet.Server) bool { return server.Byzantine != "" }
	if len(r.network.State().Select(isCheat)) == 0 {
		namesByKind := make([][]string, len(r.CheatKinds))
		for index, server := range driver.drawServers(r.CheatFraction) {
			namesByKind[index%len(namesByKind)] = append(namesByKind[index%len(namesByKind)], server.Name)
		}
		for index, names := range namesByKind {
			if err := r.network.SetByzantine(r.CheatKinds[index], names...); err != nil {
				return nil, err
			}
		}
	}
	driver.offline = driver.drawServers(r.OfflineFraction)
	if err := r.network.Kill(testnet.Names(driver.offline)...); err != nil {
		return nil, err
	}
	r.logProgress("%d servers cheat and %d are offline", len(r.network.State().Select(isCheat)), len(driver.offline))
	ctx, driver.cancel = context.WithCancel(ctx)
	go func() { driver.done <- driver.rotateOffline(ctx, r.Downtime) }()
	return driver, nil
}

// drawServers returns fraction of all servers, drawn from the responsive ones. Voters are drawn
// apart from the others, so that a small mesh does not lose its quorum by chance.
func (d *faultDriver) drawServers(fraction float64) []testnet.Server {
	state := d.network.State()
	voterCount := int(fraction * float64(len(state.Select(func(server testnet.Server) bool { return server.Voter }))))
	servers := d.drawGroup(true, voterCount)
	servers = append(servers, d.drawGroup(false, int(math.Round(fraction*float64(len(state.Servers))))-len(servers))...)
	d.random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	return servers
}

// drawGroup returns at most count responsive servers that vote, or that do not.
func (d *faultDriver) drawGroup(isVoter bool, count int) []testnet.Server {
	candidates := d.network.State().Select(func(server testnet.Server) bool {
		return server.Voter == isVoter && server.PID != 0 && server.Byzantine == "" && !slices.Contains(d.reserved, server.Name)
	})
	d.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return candidates[:min(count, len(candidates))]
}

func (d *faultDriver) rotateOffline(ctx context.Context, downtime time.Duration) error {
	if len(d.offline) == 0 {
		return nil
	}
	ticker := time.NewTicker(downtime / time.Duration(len(d.offline)))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := d.replaceOldestOffline(); err != nil {
				return err
			}
		}
	}
}

func (d *faultDriver) replaceOldestOffline() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldest := d.offline[0]
	replacement := d.drawGroup(oldest.Voter, 1)
	if len(replacement) == 0 {
		return nil
	}
	d.offline = append(d.offline[1:], replacement...)
	d.meter.observeServers(replacement)
	return errors.Join(d.network.Kill(replacement[0].Name), d.network.Start(oldest.Name))
}

// reserveServers draws fraction of the servers, and keeps the rotation away from them until the next call.
func (d *faultDriver) reserveServers(fraction float64) []testnet.Server {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reserved = nil
	servers := d.drawServers(fraction)
	d.reserved = testnet.Names(servers)
	return servers
}

// stop ends the rotation and starts the offline servers.
func (d *faultDriver) stop() error {
	d.cancel()
	err := <-d.done
	return errors.Join(err, d.network.Start(testnet.Names(d.offline)...))
}
