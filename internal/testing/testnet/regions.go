package testnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
)

// RegionCount is the number of regions of the reference network.
const RegionCount = 4

// The reference network. Its regions are in the same order in every table.
var (
	RegionNames = [RegionCount]string{"eu", "us", "asia", "oc"}
	// ReaderPercents holds each region's share of the reads.
	ReaderPercents = []int{40, 30, 20, 10}
	// LinkClassesMbit lists the link rates of servers, in ascending order.
	LinkClassesMbit = []int{50, 500, 2000}

	// ServerPercents holds each region's share of the servers, and LinkPercents each link class's.
	ServerPercents        = []int{40, 33, 20, 7}
	LinkPercents          = []int{30, 50, 20}
	roundTripMilliseconds = [RegionCount][RegionCount]int{
		{20, 90, 200, 280},
		{90, 20, 160, 180},
		{200, 160, 20, 120},
		{280, 180, 120, 20},
	}
)

const (
	// EmulatorPortOffset is added to a listener's port to get the port on which the emulator relays to it.
	EmulatorPortOffset = 100
	// In the block 127.N.0.0/16 of an emulated mesh, the third byte of an address is coordinatorSubnet
	// for the emulator's own host, and firstReaderSubnet plus the region's index for a reader.
	coordinatorSubnet = 199
	firstReaderSubnet = 200
	readersPerSubnet  = 250
)

// DialFunc opens a connection, like [net.Dialer.DialContext].
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// GetRoundTrip returns the round-trip time between two regions, given by index.
func GetRoundTrip(from, to int) time.Duration {
	return time.Duration(roundTripMilliseconds[from][to]) * time.Millisecond
}

// RegionIndex returns the index of the server's region, or -1 if it has none.
func (s Server) RegionIndex() int { return slices.Index(RegionNames[:], s.Region) }

// Apportion divides total in proportion to weights, by the Sainte-Laguë method. Each part starts from
// its element of minimums, which may be nil.
func Apportion(total int, weights, minimums []int) []int {
	counts := make([]int, len(weights))
	copy(counts, minimums)
	for _, minimum := range minimums {
		total -= minimum
	}
	for range total {
		best := 0
		for index := range counts {
			if weights[index]*(2*counts[best]+1) > weights[best]*(2*counts[index]+1) {
				best = index
			}
		}
		counts[best]++
	}
	return counts
}

// operatorPlan describes the servers of one operator.
type operatorPlan struct {
	region string
	// linksMbit has one element for each server. They are 0 without [Topology.WideArea].
	linksMbit []int
}

// planOperators returns the honest operators. In a wide-area mesh their regions are in random order.
func planOperators(topology Topology, random *rand.Rand) (operators []operatorPlan) {
	if !topology.WideArea {
		for _, serverCount := range distributeServers(topology, random) {
			operators = append(operators, operatorPlan{linksMbit: make([]int, serverCount)})
		}
		return operators
	}
	operatorCounts := Apportion(topology.OperatorCount, ServerPercents, slices.Repeat([]int{1}, RegionCount))
	for region, serverCount := range Apportion(topology.ServerCount, ServerPercents, operatorCounts) {
		var links []int
		for class, count := range Apportion(serverCount, LinkPercents, nil) {
			links = append(links, slices.Repeat(LinkClassesMbit[class:class+1], count)...)
		}
		random.Shuffle(len(links), func(a, b int) { links[a], links[b] = links[b], links[a] })
		regional := Topology{OperatorCount: operatorCounts[region], ServerCount: serverCount, Uneven: topology.Uneven}
		for _, count := range distributeServers(regional, random) {
			operators = append(operators, operatorPlan{RegionNames[region], links[:count]})
			links = links[count:]
		}
	}
	random.Shuffle(len(operators), func(a, b int) { operators[a], operators[b] = operators[b], operators[a] })
	return operators
}

// planSybilOperator returns an operator whose servers have the first region and the slowest link.
func planSybilOperator(topology Topology, serverCount int) operatorPlan {
	if !topology.WideArea {
		return operatorPlan{linksMbit: make([]int, serverCount)}
	}
	return operatorPlan{RegionNames[0], slices.Repeat(LinkClassesMbit[:1], serverCount)}
}

// EmulatorAddress returns an address of an emulated mesh that is in the first region and has no link limit.
func (s State) EmulatorAddress() netip.Addr { return s.buildAddress(coordinatorSubnet, 1) }

func (s State) buildAddress(subnet, host int) netip.Addr {
	block := netip.MustParseAddr(s.Servers[0].Listeners.Host).As4()
	return netip.AddrFrom4([4]byte{block[0], block[1], byte(subnet), byte(host)})
}

// FindReaderRegion returns the region of a source address that [State.NewReaderDialer] chose.
func FindReaderRegion(address netip.Addr) (region int, isReader bool) {
	region = int(address.As4()[2]) - firstReaderSubnet
	return region, region >= 0 && region < RegionCount
}

// NewReaderDialer returns the dialer of a library client in region. In an emulated mesh it has its own source
// address, and takes one round trip. In any other mesh it is nil, which selects the default.
func (s State) NewReaderDialer(region, readerIndex int) DialFunc {
	return s.newDialer(region, readerIndex, tcpsocket.EnlargeReceiveWindow)
}

// NewPlainDialer is [State.NewReaderDialer] with the system's socket options, which curl keeps.
func (s State) NewPlainDialer(region, readerIndex int) DialFunc {
	return s.newDialer(region, readerIndex, nil)
}

func (s State) newDialer(region, readerIndex int, control func(string, string, syscall.RawConn) error) DialFunc {
	if s.Emulator == nil {
		return nil
	}
	source := s.buildAddress(firstReaderSubnet+region, 1+readerIndex%readersPerSubnet)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, KeepAlive: -1, Control: control}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		// The emulator holds the first bytes for the same interval, so the set-up is counted once.
		if err := Sleep(ctx, GetRoundTrip(region, s.findRegion(address))); err != nil {
			_ = connection.Close() // Nothing was written.
			return nil, err
		}
		return connection, nil
	}
}

// findRegion returns the region of the server at address, or the first region for any other host.
func (s State) findRegion(address string) int {
	host, _, _ := net.SplitHostPort(address) // It has been dialed.
	for index := range s.Servers {
		if s.Servers[index].Listeners.Host == host {
			return s.Servers[index].RegionIndex()
		}
	}
	return 0
}
