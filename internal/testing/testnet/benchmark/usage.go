package benchmark

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// usageMeter sums the resource counters of processes that start and exit during a measurement. A
// process counts up to its last observation, so it is observed just before it is killed.
type usageMeter struct {
	mutex  sync.Mutex
	latest map[processID]testnet.Usage
}

// processID includes the start time, since the kernel may reuse a PID during a long run.
type processID struct {
	pid       int
	startTime string
}

func (m *usageMeter) observeProcess(process processID) {
	usage, err := testnet.ReadUsage(process.pid)
	if err != nil {
		return // The process has exited; its last observation stands.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latest == nil {
		m.latest = make(map[processID]testnet.Usage)
	}
	m.latest[process] = usage
}

func (m *usageMeter) observeServers(servers []testnet.Server) {
	for _, server := range servers {
		if server.PID != 0 {
			m.observeProcess(processID{server.PID, server.StartTime})
		}
	}
}

// sumCounters returns the cumulative counters of every process ever observed.
func (m *usageMeter) sumCounters() (total testnet.Usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, usage := range m.latest {
		total.CPUTime += usage.CPUTime
		total.ReadBytes += usage.ReadBytes
		total.WrittenBytes += usage.WrittenBytes
		total.DiskReadBytes += usage.DiskReadBytes
	}
	return total
}

func (r *runner) sampleServerCounters() testnet.Usage {
	r.meter.observeServers(r.network.State().Servers)
	return r.meter.sumCounters()
}

// measureMemory summarizes the current memory of the responsive servers.
func (r *runner) measureMemory() (result MemoryResult, err error) {
	var serverCount int64
	for _, server := range r.selectResponsiveServers() {
		usage, usageErr := testnet.ReadUsage(server.PID)
		if usageErr != nil {
			err = usageErr // The rotation may have killed the server just now.
			continue
		}
		serverCount++
		result.MeanResidentBytes += usage.ResidentBytes
		result.MeanAnonymousBytes += usage.AnonymousBytes
		result.MaxResidentBytes = max(result.MaxResidentBytes, usage.ResidentBytes)
	}
	if serverCount == 0 {
		return result, errors.Join(errors.New("measure memory: no server could be observed"), err)
	}
	result.MeanResidentBytes /= serverCount
	result.MeanAnonymousBytes /= serverCount
	return result, nil
}

func (r *runner) measureIdle(ctx context.Context) (*IdleResult, error) {
	r.logProgress("measuring the idle cost for %v", r.IdleDuration)
	// The metrics are read outside the window, so that serving them does not count as idle cost.
	servers, trafficSeries := r.selectResponsiveServers(), []string{"mirrormesh_peer_sent_bytes_total", "mirrormesh_peer_received_bytes_total"}
	trafficStartTime := time.Now()
	trafficBefore, err := testnet.SumMetrics(ctx, servers, trafficSeries...)
	if err != nil {
		return nil, err
	}
	before := r.sampleServerCounters()
	startTime := time.Now()
	if err := testnet.Sleep(ctx, r.IdleDuration); err != nil {
		return nil, err
	}
	seconds := time.Since(startTime).Seconds()
	after := r.sampleServerCounters()
	memory, err := r.measureMemory()
	if err != nil {
		return nil, err
	}
	trafficServerSeconds := time.Since(trafficStartTime).Seconds() * float64(len(servers))
	trafficAfter, err := testnet.SumMetrics(ctx, servers, trafficSeries...)
	if err != nil {
		return nil, err
	}
	serverSeconds := seconds * float64(len(r.network.State().Select(testnet.Server.IsRunning)))
	result := &IdleResult{
		CPUPercent:                 100 * (after.CPUTime - before.CPUTime).Seconds() / serverSeconds,
		PeerSentBytesPerSecond:     (trafficAfter[0] - trafficBefore[0]) / trafficServerSeconds,
		PeerReceivedBytesPerSecond: (trafficAfter[1] - trafficBefore[1]) / trafficServerSeconds,
		ReadBytesPerSecond:         float64(after.ReadBytes-before.ReadBytes) / serverSeconds,
		WrittenBytesPerSecond:      float64(after.WrittenBytes-before.WrittenBytes) / serverSeconds,
		DiskReadBytesPerSecond:     float64(after.DiskReadBytes-before.DiskReadBytes) / serverSeconds,
		Memory:                     memory,
	}
	r.logProgress("%s", result)
	return result, nil
}
