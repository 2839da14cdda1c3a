// Package emulator gives a mesh on one machine the round trips and links of the reference network,
// without root. It relays each TCP connection from a server's advertised port to its listener.
//
// Invariants: a byte arrives no earlier than the sender's and the receiver's links and half a round
// trip allow, and a new connection carries nothing during its first round trip. Loss, slow start and
// the queue of a congested router are not emulated: the connections on a link share it equally.
package emulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// SparePort is relayed on every host too, for a program that is compared with the mesh.
	SparePort    = 9000
	countersPort = 9200
)

// Counters holds the bytes relayed since the emulator started.
type Counters struct {
	// SentBytes is by server name.
	SentBytes map[string]int64
	// ReaderBytes counts what all readers received.
	ReaderBytes int64
}

// host is one emulated machine, or all readers of a region.
type host struct {
	address                  netip.Addr
	region                   int
	uplink, downlink         link
	sentBytes, receivedBytes atomic.Int64
}

type emulator struct {
	state   testnet.State
	servers []*host
	readers [testnet.RegionCount]*host
	owners  *ownerIndex
	tasks   *errgroup.Group
}

// Run relays the connections of network until ctx ends.
func Run(ctx context.Context, network *testnet.Network) error {
	state := network.State()
	if state.Emulator == nil {
		return fmt.Errorf("%s holds no emulated mesh", network.Directory())
	}
	e := &emulator{state: state, owners: newOwnerIndex(network)}
	e.tasks, ctx = errgroup.WithContext(ctx)
	for region := range e.readers {
		e.readers[region] = &host{region: region}
	}
	targets := map[netip.AddrPort]*host{netip.AddrPortFrom(state.EmulatorAddress(), SparePort): {}}
	for _, server := range state.Servers {
		public, peer := netip.MustParseAddrPort(server.Listeners.Public), netip.MustParseAddrPort(server.Listeners.Peer)
		target := &host{
			address: public.Addr(), region: server.RegionIndex(),
			uplink: link{rateMbit: server.LinkMbit}, downlink: link{rateMbit: server.LinkMbit},
		}
		e.servers = append(e.servers, target)
		for _, address := range []netip.AddrPort{public, peer, netip.AddrPortFrom(public.Addr(), SparePort)} {
			targets[address] = target
		}
	}
	for address, target := range targets {
		e.tasks.Go(func() error { return e.acceptConnections(ctx, address, target) })
	}
	e.tasks.Go(func() error { return e.serveCounters(ctx) })
	if err := e.tasks.Wait(); !errors.Is(err, net.ErrClosed) && !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (e *emulator) acceptConnections(ctx context.Context, address netip.AddrPort, target *host) error {
	advertised := netip.AddrPortFrom(address.Addr(), address.Port()+testnet.EmulatorPortOffset)
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(advertised))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.AcceptTCP()
		if err != nil {
			return err
		}
		e.tasks.Go(func() error { return e.relayConnection(ctx, connection, address, target) })
	}
}

// relayConnection returns an error only if the emulation cannot continue.
func (e *emulator) relayConnection(ctx context.Context, inbound *net.TCPConn, address netip.AddrPort, target *host) error {
	defer func() { _ = inbound.Close() }()
	acceptTime := time.Now()
	source, sourceAddress, err := e.findSource(inbound)
	if err != nil {
		return err
	}
	roundTrip := testnet.GetRoundTrip(source.region, target.region)
	time.Sleep(time.Until(acceptTime.Add(roundTrip)))
	outbound, err := new(net.Dialer).DialTCP(ctx, "tcp4", netip.AddrPortFrom(sourceAddress, 0), address)
	if err != nil {
		_ = inbound.SetLinger(0) // A reset stands for the refusal.
		return nil
	}
	closeBoth := func() { _, _ = inbound.Close(), outbound.Close() }
	defer closeBoth()
	defer context.AfterFunc(ctx, closeBoth)()
	for _, connection := range []*net.TCPConn{inbound, outbound} {
		tuneSocket(connection)
	}
	var directions errgroup.Group
	directions.Go(func() error { return relayStream(outbound, inbound, source, target, roundTrip/2) })
	directions.Go(func() error { return relayStream(inbound, outbound, target, source, roundTrip/2) })
	_ = directions.Wait() // Each end sees its own error.
	return nil
}

// findSource returns the host that opened connection, and the address that the target must see. A
// program that is neither a server nor bound to a reader's address is a reader in the first region.
func (e *emulator) findSource(connection *net.TCPConn) (*host, netip.Addr, error) {
	remote, local := connection.RemoteAddr().(*net.TCPAddr).AddrPort(), connection.LocalAddr().(*net.TCPAddr).AddrPort()
	if region, isReader := testnet.FindReaderRegion(remote.Addr()); isReader {
		return e.readers[region], remote.Addr(), nil
	}
	index, isServer, err := e.owners.findServer(remote, local)
	if !isServer {
		return e.readers[0], remote.Addr(), err
	}
	return e.servers[index], e.servers[index].address, nil
}

func (e *emulator) serveCounters(ctx context.Context) error {
	server := &http.Server{Addr: formatCountersAddress(e.state), ReadHeaderTimeout: time.Minute}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		counters := Counters{SentBytes: map[string]int64{}}
		for index, server := range e.servers {
			counters.SentBytes[e.state.Servers[index].Name] = server.sentBytes.Load()
		}
		for _, readers := range e.readers {
			counters.ReaderBytes += readers.receivedBytes.Load()
		}
		_ = json.NewEncoder(writer).Encode(counters) // The client reports a truncated answer.
	})
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return server.ListenAndServe()
}

func formatCountersAddress(state testnet.State) string {
	return netip.AddrPortFrom(state.EmulatorAddress(), countersPort).String()
}

// FetchCounters returns the counters of the emulator of state.
func FetchCounters(ctx context.Context, state testnet.State) (counters Counters, err error) {
	body, err := testnet.Fetch(ctx, "http://"+formatCountersAddress(state))
	if err != nil {
		return counters, err
	}
	err = json.Unmarshal(body, &counters)
	return counters, err
}
