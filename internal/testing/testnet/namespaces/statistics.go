package namespaces

import (
	"fmt"
	"time"
)

// maxPacketLag is the delay that the emulation may add to a packet without distorting a round trip of 20 ms.
const maxPacketLag = 5 * time.Millisecond

// Statistics describes the packets of one [Run].
type Statistics struct {
	// LateCount of the PacketCount delivered packets were delayed by the emulation itself, which lacked CPU time.
	PacketCount, LateCount int64
	// These count the packets that found a full buffer at their sender's link, and at their receiver's.
	UplinkDropCount, DownlinkDropCount int64
}

func (s Statistics) String() string {
	computePercent := func(count int64) float64 { return 100 * float64(count) / float64(max(s.PacketCount, 1)) }
	return fmt.Sprintf("emulated packets: %d; %.2f%% over %v late; dropped by full links: %.2f%% at the sender, %.2f%% at the receiver",
		s.PacketCount, computePercent(s.LateCount), maxPacketLag, computePercent(s.UplinkDropCount), computePercent(s.DownlinkDropCount))
}

// collectStatistics requires forwarders that have stopped.
func collectStatistics(forwarders []*forwarder) (statistics Statistics) {
	for _, stopped := range forwarders {
		statistics.PacketCount += stopped.packetCount
		statistics.LateCount += stopped.lateCount
		for _, attached := range stopped.sources {
			statistics.UplinkDropCount += attached.uplink.droppedCount
			statistics.DownlinkDropCount += attached.downlink.droppedCount
		}
	}
	return statistics
}
