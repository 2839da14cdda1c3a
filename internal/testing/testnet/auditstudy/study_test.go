//go:build study

package auditstudy

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

var (
	binaryDirectory = flag.String("bin", "../../../../bin", "directory of mirrormesh and mirrormesh-testnet")
	keptDirectory   = flag.String("keep", "", "create the network under this directory, and keep its logs")
)

// study is a running network with published files.
type study struct {
	*testnet.Network
	t         *testing.T
	servers   []testnet.Server
	startedAt time.Time
}

func startStudy(t *testing.T, operatorCount, serverCount, fileCount int, sizes dataset.SizeDistribution) *study {
	directory := t.TempDir()
	if *keptDirectory != "" {
		directory = filepath.Join(*keptDirectory, t.Name())
	}
	binaries, err := filepath.Abs(*binaryDirectory)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	s := &study{t: t, startedAt: time.Now()}
	s.Network, err = testnet.Up(ctx, testnet.Options{
		Topology:  testnet.Topology{Seed: uint64(time.Now().UnixNano()), OperatorCount: operatorCount, ServerCount: serverCount},
		Directory: filepath.Join(directory, "mesh"), BinaryDirectory: binaries, Attached: true,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Down()) })
	s.servers = s.State().Servers
	require.NoError(t, testnet.WaitForState(ctx, s.servers, s.servers, testnet.StateVerified))
	t.Logf("all %d servers are verified on every server %v after the first start", serverCount, time.Since(s.startedAt).Round(time.Second))
	files, source := dataset.Plan(1, "study", fileCount, sizes), filepath.Join(directory, "source")
	require.NoError(t, dataset.Write(source, files))
	_, err = s.Publish(ctx, filepath.Join(source, "study"), "study")
	require.NoError(t, err)
	require.NoError(t, testnet.WaitForHolders(ctx, s.servers[:1], []signing.Hash{files[0].ID, files[len(files)-1].ID}, min(7, operatorCount)))
	// The first audits of new files have further samples, which would flatter the detection time.
	time.Sleep(45 * time.Second)
	return s
}

// findLogTimes returns the time of each line in the server's log that has all of parts.
func (s *study) findLogTimes(server testnet.Server, parts ...string) []time.Time {
	data, err := os.ReadFile(server.LogFile)
	require.NoError(s.t, err)
	var times []time.Time
	for line := range strings.Lines(string(data)) {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
			field, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
			at, err := time.Parse(time.RFC3339, field)
			require.NoError(s.t, err)
			times = append(times, at)
		}
	}
	return times
}

// measureState returns the time from start until all observers report each subject in a state that
// accept allows. It omits a subject that does not get there within timeout, and fails the test.
func (s *study) measureState(observers, subjects []testnet.Server, start time.Time, timeout time.Duration, accepted ...string) map[string]time.Duration {
	elapsed := map[string]time.Duration{}
	for ; len(elapsed) < len(subjects) && time.Since(start) < timeout; time.Sleep(time.Second) {
		views := s.fetchViews(observers)
		for _, subject := range subjects {
			isRejected := func(view map[signing.PublicKey]testnet.ServerReport) bool {
				return !slices.Contains(accepted, view[subject.ID].State)
			}
			if _, isDone := elapsed[subject.Name]; !isDone && !slices.ContainsFunc(views, isRejected) {
				elapsed[subject.Name] = time.Since(start)
			}
		}
	}
	for _, subject := range subjects {
		if _, isDone := elapsed[subject.Name]; !isDone {
			s.t.Errorf("%s is not %v on every observer after %v: %+v", subject.Name, accepted, timeout, s.fetchViews(observers[:1])[0][subject.ID])
		}
	}
	return elapsed
}

// fetchViews returns each observer's report, which is nil for one that does not answer.
func (s *study) fetchViews(observers []testnet.Server) []map[signing.PublicKey]testnet.ServerReport {
	views := make([]map[signing.PublicKey]testnet.ServerReport, len(observers))
	var fetches sync.WaitGroup
	for index, observer := range observers {
		fetches.Go(func() { views[index], _ = observer.FetchServers(s.t.Context()) })
	}
	fetches.Wait()
	return views
}

// watchState polls until stop is called, which reports each subject that an observer saw in
// another state than those accepted.
func (s *study) watchState(observers, subjects []testnet.Server, accepted ...string) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	violations, pollCount := map[string][]string{}, 0
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; testnet.Sleep(ctx, time.Second) == nil; pollCount++ {
			for index, view := range s.fetchViews(observers) {
				for _, subject := range subjects {
					if report, found := view[subject.ID]; found && !slices.Contains(accepted, report.State) {
						violations[subject.Name] = append(violations[subject.Name],
							fmt.Sprintf("%s on %s at %s: %s", report.State, observers[index].Name, time.Now().Format(time.TimeOnly), report.Reason))
					}
				}
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
		s.t.Logf("%d of %d servers left %v in %d polls of %d observers", len(violations), len(subjects), accepted, pollCount, len(observers))
		for name, seen := range violations {
			s.t.Errorf("%s was %s, and %d more times until it was %s", name, seen[0], len(seen)-1, seen[len(seen)-1])
		}
	}
}

// checkNoFalseExclusion searches the log of every server that is not a cheat.
func (s *study) checkNoFalseExclusion(cheats []testnet.Server) {
	honest, count := omitServers(s.servers, cheats), 0
	for _, observer := range honest {
		count += len(s.findLogTimes(observer, "server is excluded"))
		for _, cheat := range cheats {
			count -= len(s.findLogTimes(observer, "server is excluded", cheat.ID.String()))
		}
	}
	s.t.Logf("%d false exclusions in %.1f honest server-hours", count, float64(len(honest))*time.Since(s.startedAt).Hours())
	if count != 0 {
		s.t.Fail()
	}
}

func omitServers(servers, omitted []testnet.Server) []testnet.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(server testnet.Server) bool {
		return slices.ContainsFunc(omitted, func(other testnet.Server) bool { return other.ID == server.ID })
	})
}

// selectNonVoters returns the server at position within each of the first count operators.
func (s *study) selectNonVoters(position, count int) []testnet.Server {
	var selected []testnet.Server
	seenCounts := map[string]int{}
	for _, server := range s.servers {
		seenCounts[server.Operator]++
		if seenCounts[server.Operator] == position+1 && len(selected) < count {
			selected = append(selected, server)
		}
	}
	return selected
}

func formatDistribution(durations []time.Duration) string {
	if len(durations) == 0 {
		return "no values"
	}
	sorted := slices.Sorted(slices.Values(durations))
	var sum time.Duration
	for index, duration := range sorted {
		sum, sorted[index] = sum+duration, duration.Round(10*time.Millisecond)
	}
	count := len(sorted)
	return fmt.Sprintf("count=%d mean=%v p50=%v p90=%v max=%v", count, (sum / time.Duration(count)).Round(10*time.Millisecond),
		sorted[count/2], sorted[count*9/10], sorted[count-1])
}
