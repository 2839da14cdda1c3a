package widearea

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/emulator"
)

const (
	pollInterval = 5 * time.Second
	pollTimeout  = 3 * time.Second
	metricPrefix = "mirrormesh_"
)

// serverUsage describes one honest server during a run.
type serverUsage struct {
	Index, LinkMbit int
	// LoadSentBytes counts what it sent, to anyone, until the last read started, and SentBytes until all had ended.
	LoadSentBytes, SentBytes int64
	CPUTime                  time.Duration
	PeakAnonymousBytes       int64
	// UnverifiedOffsets lists the polls at which it had no fault, and reported another state than verified.
	// UnansweredOffsets lists those that failed, which says nothing about its state.
	UnverifiedOffsets, UnansweredOffsets []time.Duration
	// ClaimedFraction is the share of all shards that it claimed at its last poll.
	ClaimedFraction float64
	// Counters holds the increase of each counter of its metrics.
	Counters map[string]float64
}

// machineCounters holds cumulative values of this machine.
type machineCounters struct {
	ownCPUTime time.Duration
	emulator.Counters
}

// monitorLoad fills the usage of result from the first read until the last one starts, and returns the counters at the first.
func (r *run) monitorLoad(ctx context.Context, result *Result) (machineCounters, error) {
	for index, server := range r.state.Servers {
		if isLocalAndHonest(server) {
			result.Servers = append(result.Servers, serverUsage{Index: index, LinkMbit: server.LinkMbit, Counters: map[string]float64{}})
		}
	}
	var polls sync.WaitGroup
	for index := range result.Servers {
		polls.Go(func() { r.pollServer(ctx, &result.Servers[index]) })
	}
	first, firstErr := r.readCountersAt(ctx, 0)
	endPhase := beginPhase(phaseReads)
	last, lastErr := r.readCountersAt(ctx, r.Duration)
	result.Phases = append(result.Phases, endPhase())
	polls.Wait()
	result.OwnCPUTime = last.ownCPUTime - first.ownCPUTime
	for index, usage := range result.Servers {
		name := r.state.Servers[usage.Index].Name
		result.Servers[index].LoadSentBytes = last.SentBytes[name] - first.SentBytes[name]
	}
	return first, errors.Join(firstErr, lastErr)
}

// countTotalBytes fills the byte counts of result that last until every machine's reads have ended.
func (r *run) countTotalBytes(ctx context.Context, result *Result, first machineCounters) error {
	last, err := r.readCountersAt(ctx, r.Duration)
	result.ReaderBytes = last.ReaderBytes - first.ReaderBytes
	for index, usage := range result.Servers {
		name := r.state.Servers[usage.Index].Name
		result.Servers[index].SentBytes = last.SentBytes[name] - first.SentBytes[name]
	}
	return err
}

func (r *run) readCountersAt(ctx context.Context, offset time.Duration) (counters machineCounters, err error) {
	if err := testnet.Sleep(ctx, time.Until(r.startTime.Add(offset))); err != nil {
		return counters, err
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return counters, err
	}
	own, ownErr := testnet.ReadUsage(os.Getpid())
	counters.ownCPUTime = own.CPUTime
	switch {
	case r.isEmulated():
		counters.Counters, err = emulator.FetchCounters(ctx, r.state)
	case r.isShared():
		counters.SentBytes, err = r.readSharedLinkBytes(ctx)
	default:
		counters.Counters, err = r.readInterfaceCounters(system)
	}
	return counters, errors.Join(err, ownErr)
}

// readInterfaceCounters counts packet headers, and packets that the link later drops.
func (r *run) readInterfaceCounters(system procfs.FS) (emulator.Counters, error) {
	name, nameErr := r.findInterface()
	interfaces, err := system.NetDev()
	counters := emulator.Counters{SentBytes: map[string]int64{}}
	for _, server := range r.state.Select(isLocalAndHonest) {
		counters.SentBytes[server.Name] = int64(interfaces[name].TxBytes)
	}
	if r.Machines[r.MachineIndex].Role == roleReader {
		counters.ReaderBytes = int64(interfaces[name].RxBytes)
	}
	return counters, errors.Join(nameErr, err)
}

// findInterface returns the name of the interface that has this machine's source address toward the next machine. It sends nothing.
func (m *Mesh) findInterface() (string, error) {
	socket, err := net.Dial("udp", net.JoinHostPort(m.Machines[(m.MachineIndex+1)%len(m.Machines)].Host, barrierPort))
	if err != nil {
		return "", err
	}
	source := socket.LocalAddr().(*net.UDPAddr).IP
	interfaces, err := net.Interfaces()
	if err := errors.Join(err, socket.Close()); err != nil {
		return "", err
	}
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs() // An interface that has disappeared is not the one.
		for _, address := range addresses {
			if prefix, ok := address.(*net.IPNet); ok && prefix.IP.Equal(source) {
				return candidate.Name, nil
			}
		}
	}
	return "", fmt.Errorf("no interface has address=%s", source)
}

// pollServer adds the differences between consecutive polls of one process to usage.
func (r *run) pollServer(ctx context.Context, usage *serverUsage) {
	recordClaims := func(metrics map[string]float64) {
		usage.ClaimedFraction = metrics["storage_claimed_shards"] / float64(int(1)<<r.state.Topology.Policy().ShardBits)
	}
	// This precedes the first faults, some of which last for the whole run.
	if metrics, err := fetchMetrics(ctx, r.state.Servers[usage.Index]); err == nil {
		recordClaims(metrics)
	}
	var previousPID int
	var previousUsage testnet.Usage
	var previousMetrics map[string]float64
	for offset := time.Duration(0); offset < r.Duration+pollInterval; offset += pollInterval {
		if testnet.Sleep(ctx, time.Until(r.startTime.Add(min(offset, r.Duration)))) != nil {
			return
		}
		server := r.network.State().Servers[usage.Index]
		metrics, metricsErr := fetchMetrics(ctx, server)
		switch {
		case r.faults.findKind(usage.Index, 0, offset+pollTimeout) != faultNone:
		case metricsErr != nil:
			usage.UnansweredOffsets = append(usage.UnansweredOffsets, offset)
		case !isInState(metrics, testnet.StateVerified):
			usage.UnverifiedOffsets = append(usage.UnverifiedOffsets, offset)
		}
		current, err := testnet.ReadUsage(server.PID)
		if err != nil || metricsErr != nil {
			continue // It is offline.
		}
		usage.PeakAnonymousBytes = max(usage.PeakAnonymousBytes, current.AnonymousBytes)
		recordClaims(metrics)
		if server.PID == previousPID {
			usage.CPUTime += current.CPUTime - previousUsage.CPUTime
			for series, value := range metrics {
				if strings.Contains(series, "_total") && value > previousMetrics[series] {
					usage.Counters[series] += value - previousMetrics[series]
				}
			}
		}
		previousPID, previousUsage, previousMetrics = server.PID, current, metrics
	}
}

// fetchMetrics returns the product's series, by name without metricPrefix and with labels.
func fetchMetrics(ctx context.Context, server testnet.Server) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	text, err := testnet.Fetch(ctx, server.AdminURL+"/metrics")
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		separator := strings.LastIndexByte(line, ' ')
		value, parseErr := strconv.ParseFloat(strings.TrimSpace(line[separator+1:]), 64)
		if strings.HasPrefix(line, metricPrefix) && parseErr == nil {
			metrics[line[len(metricPrefix):separator]] = value
		}
	}
	return metrics, err
}

func isInState(metrics map[string]float64, state string) bool {
	return metrics[fmt.Sprintf("server_state{state=%q}", state)] == 1
}
