//go:build study

package auditstudy

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func formatElapsed(elapsed map[string]time.Duration) string {
	return formatDistribution(slices.Collect(maps.Values(elapsed)))
}

// TestTimeToCatchDropper turns one server of each of 33 operators into a 1% dropper.
func TestTimeToCatchDropper(t *testing.T) {
	for kind, expectedState := range map[string]string{
		"drop-files": testnet.StateExcluded, "drop-files-silent": testnet.StateUnverified, "drop-files-admit": testnet.StateUnverified,
	} {
		t.Run(kind, func(t *testing.T) {
			s := startStudy(t, 33, 99, 15_000, dataset.FixedSize(2000))
			cheats := s.selectNonVoters(1, 33)
			honest, droppedShare := omitServers(s.servers, cheats), 0.0
			for _, cheat := range cheats {
				paths, err := cheat.ListObjects()
				require.NoError(t, err)
				droppedShare += float64(len(paths)/100) / float64(len(paths)) / float64(len(cheats))
			}
			stopWatching := s.watchState(honest[:6], honest, testnet.StateVerified)
			// One at a time, so that no restart is long enough to cause an audit of its own.
			elapsed := make(chan map[string]time.Duration, len(cheats))
			for _, cheat := range cheats {
				require.NoError(t, s.SetByzantine(kind, cheat.Name))
				start := time.Now()
				go func() {
					elapsed <- s.measureState(honest[:1], []testnet.Server{cheat}, start, 15*time.Minute, expectedState)
				}()
				time.Sleep(5 * time.Second)
			}
			var times []time.Duration
			for range cheats {
				times = slices.AppendSeq(times, maps.Values(<-elapsed))
			}
			slices.Sort(times)
			t.Logf("droppedShare=%.4f, time until %s: %s", droppedShare, expectedState, formatDistribution(times))
			for _, limit := range []time.Duration{15, 30, 60, 120, 180, 300, 600} {
				count, _ := slices.BinarySearch(times, limit*time.Second)
				t.Logf("within %v: %d of %d", limit*time.Second, count, len(cheats))
			}
			if expectedState == testnet.StateExcluded {
				time.Sleep(5 * time.Second)
				s.measureExclusionDelay(honest, cheats)
			} else {
				stopWatchingCheats := s.watchState(honest[:6], cheats, testnet.StateUnverified)
				time.Sleep(5 * time.Minute)
				stopWatchingCheats()
			}
			stopWatching()
			s.checkNoFalseExclusion(cheats)
		})
	}
}

// measureExclusionDelay reports the time from the first evidence to the last honest server's exclusion.
func (s *study) measureExclusionDelay(honest, cheats []testnet.Server) {
	var delays []time.Duration
	for _, cheat := range cheats {
		var found, excluded []time.Time
		for _, server := range s.servers {
			found = append(found, s.findLogTimes(server, "an audit produced evidence", cheat.ID.String())...)
		}
		for _, server := range honest {
			excluded = append(excluded, s.findLogTimes(server, "server is excluded", cheat.ID.String())...)
		}
		if len(found) == 0 || len(excluded) != len(honest) {
			s.t.Errorf("%s: %d audits produced evidence, and %d of %d servers excluded it", cheat.Name, len(found), len(excluded), len(honest))
			continue
		}
		delays = append(delays, slices.MaxFunc(excluded, time.Time.Compare).Sub(slices.MinFunc(found, time.Time.Compare)))
	}
	s.t.Logf("evidence to exclusion on all %d honest servers: %s", len(honest), formatDistribution(delays))
}

// TestHealthyServersStayVerified kills, pauses and cuts off 40% of the operators in turn.
func TestHealthyServersStayVerified(t *testing.T) {
	s := startStudy(t, 30, 30, 2000, dataset.MixedSizes)
	faulty, healthy := s.servers[18:], s.servers[:18]
	names := testnet.Names(faulty)
	for _, fault := range []struct {
		name           string
		inject, repair func(...string) error
	}{
		{"kill", s.Kill, s.Start}, {"pause", s.Pause, s.Resume}, {"partition", s.Partition, func(...string) error { return s.Heal() }},
	} {
		stopWatching := s.watchState(healthy, healthy, testnet.StateVerified)
		start := time.Now()
		require.NoError(t, fault.inject(names...))
		if fault.name == "partition" {
			defer s.watchState(faulty, faulty, testnet.StateVerified)()
		}
		t.Logf("%s to unverified: %s", fault.name, formatElapsed(s.measureState(healthy, faulty, start, time.Minute, testnet.StateUnverified)))
		time.Sleep(time.Until(start.Add(2 * time.Minute)))
		start = time.Now()
		require.NoError(t, fault.repair(names...))
		t.Logf("end of %s to verified: %s", fault.name, formatElapsed(s.measureState(s.servers, faulty, start, 2*time.Minute, testnet.StateVerified)))
		time.Sleep(45 * time.Second)
		stopWatching()
	}
	s.checkNoFalseExclusion(nil)
}

// TestEachAuditCheatLosesItsCredit runs one server of each kind beside auditors that lie.
func TestEachAuditCheatLosesItsCredit(t *testing.T) {
	kinds := []string{
		"wrong-bytes", "wrong-bytes-readers", "wrong-bytes-selective", "shifted-bytes", "shifted-bytes-readers", "truncated-bytes",
		"truncated-bytes-readers", "trickled-bytes", "trickled-bytes-readers", "drop-smallest", "drop-smallest-silent", "drop-smallest-admit",
		"drop-coldest-silent", "drop-parts", "drop-parts-silent", "drop-parts-admit", "claim-all-shards", "equivocate-inventory",
		"equivocate-root", "equivocate-inventory-incarnations", "equivocate-root-incarnations",
	}
	accusers := []string{"false-accusation", "collude", "invalid-challenges", "forged-evidence", "replayed-evidence", "cross-archive-evidence"}
	s := startStudy(t, 30, 60, 5000, dataset.MixedSizes)
	cheats := s.selectNonVoters(1, len(kinds)+len(accusers))
	honest, start := omitServers(s.servers, cheats), time.Now()
	stopWatching := s.watchState(honest[:6], honest, testnet.StateVerified)
	for index, kind := range slices.Concat(kinds, accusers) {
		require.NoError(t, s.SetByzantine(kind, cheats[index].Name))
	}
	elapsed := s.measureState(honest, cheats[:len(kinds)], start, 20*time.Minute, testnet.StateUnverified, testnet.StateExcluded)
	stopWatchingCheats := s.watchState(honest[:6], cheats[:len(kinds)], testnet.StateUnverified, testnet.StateExcluded)
	time.Sleep(4 * time.Minute)
	view := s.fetchViews(honest[:1])[0]
	for index, kind := range kinds {
		report := view[cheats[index].ID]
		t.Logf("%s %s: caught after %v, ends %s: %s", cheats[index].Name, kind, elapsed[cheats[index].Name].Round(time.Second), report.State, report.Reason)
	}
	stopWatchingCheats()
	stopWatching()
	s.checkNoFalseExclusion(cheats)
}

// TestEachAccidentEndsVerified gives each accident to one server for three minutes.
func TestEachAccidentEndsVerified(t *testing.T) {
	s := startStudy(t, 20, 40, 2000, dataset.MixedSizes)
	impair := func(impairment string) func(...string) error {
		return func(names ...string) error { return s.Impair(impairment, names...) }
	}
	accidents := []struct {
		name           string
		inject, repair func(...string) error
	}{
		{"pause", s.Pause, s.Resume}, {"corrupt-objects", s.CorruptObjects, nil}, {"corrupt-trees", s.CorruptTrees, nil},
		{"corrupt-manifest", s.CorruptManifest, nil}, {"delete-objects", s.DeleteObjects, nil}, {"fill-disk", s.FillDisk, s.FreeDisk},
		{"wipe", s.Wipe, nil}, {"unmount", s.Unmount, s.Mount}, {"restore", s.Backup, s.Restore},
		{"clock-ahead", impair("clock-ahead"), nil}, {"clock-behind", impair("clock-behind"), nil},
		{"slow-disk", impair("slow-disk"), impair("")}, {"slow-link", impair("slow-link"), impair("")},
	}
	victims := s.selectNonVoters(1, len(accidents))
	healthy := omitServers(s.servers, victims)
	stopWatching := s.watchState(healthy[:6], healthy, testnet.StateVerified)
	for index, accident := range accidents {
		require.NoError(t, accident.inject(victims[index].Name))
	}
	time.Sleep(3 * time.Minute)
	before, start := s.fetchViews(healthy[:1])[0], time.Now()
	for index, accident := range accidents {
		if accident.repair != nil {
			require.NoError(t, accident.repair(victims[index].Name))
		}
	}
	elapsed := s.measureState(healthy, victims, start, 5*time.Minute, testnet.StateVerified)
	for index, accident := range accidents {
		victim := victims[index]
		t.Logf("%s %s: %s after 3 minutes with %d losses, verified %v later", victim.Name, accident.name, before[victim.ID].State,
			len(s.findLogTimes(victim, "audit loss")), elapsed[victim.Name].Round(time.Second))
	}
	stopWatchingVictims := s.watchState(healthy[:6], victims, testnet.StateVerified)
	time.Sleep(2 * time.Minute)
	stopWatchingVictims()
	stopWatching()
	s.checkNoFalseExclusion(nil)
}
