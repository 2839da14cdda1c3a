package emulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

type relay struct {
	*emulator
	tasks   *errgroup.Group
	queries http.Client
}

// RunRelay relays the connections to serversPerRelay servers, from the index firstServer on, until ctx ends.
func RunRelay(ctx context.Context, network *testnet.Network, firstServer int) error {
	e, err := openEmulator(network)
	if err != nil {
		return err
	}
	r := &relay{emulator: e, queries: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	r.tasks, ctx = errgroup.WithContext(ctx)
	targets := map[netip.AddrPort]*host{}
	if firstServer == 0 {
		targets[netip.AddrPortFrom(r.state.EmulatorAddress(), SparePort)] = new(host)
	}
	for index := firstServer; index < min(len(r.servers), firstServer+serversPerRelay); index++ {
		listeners := r.state.Servers[index].Listeners
		public := netip.MustParseAddrPort(listeners.Public)
		for _, address := range []netip.AddrPort{public, netip.MustParseAddrPort(listeners.Peer), netip.AddrPortFrom(public.Addr(), SparePort)} {
			targets[address] = &r.servers[index]
		}
	}
	for address, target := range targets {
		r.tasks.Go(func() error { return r.acceptConnections(ctx, address, target) })
	}
	return r.tasks.Wait()
}

func (r *relay) acceptConnections(ctx context.Context, address netip.AddrPort, target *host) error {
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
		r.tasks.Go(func() error { return r.relayConnection(ctx, connection, address, target) })
	}
}

// relayConnection returns an error only if the emulation cannot continue.
func (r *relay) relayConnection(ctx context.Context, inbound *net.TCPConn, address netip.AddrPort, target *host) error {
	defer func() { _ = inbound.Close() }()
	acceptTime := time.Now()
	source, sourceAddress, err := r.findSource(inbound)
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
func (r *relay) findSource(connection *net.TCPConn) (*host, netip.Addr, error) {
	remote, local := connection.RemoteAddr().(*net.TCPAddr).AddrPort(), connection.LocalAddr().(*net.TCPAddr).AddrPort()
	if region, isReader := testnet.FindReaderRegion(remote.Addr()); isReader {
		return &r.readers[region], remote.Addr(), nil
	}
	index, err := r.fetchOwner(remote, local)
	if err != nil || index == noServer {
		return &r.readers[0], remote.Addr(), err
	}
	return &r.servers[index], netip.MustParseAddr(r.state.Servers[index].Listeners.Host), nil
}

// fetchOwner asks the parent process, so that one scan of the servers serves every relay.
func (r *relay) fetchOwner(source, destination netip.AddrPort) (index int, err error) {
	response, err := r.queries.Get(fmt.Sprintf("http://%s/owner/%s/%s", formatQueryAddress(r.state), source, destination))
	if err != nil {
		return 0, err
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close(), json.Unmarshal(body, &index)); err != nil {
		return 0, fmt.Errorf("find the owner of source=%s: body=%q: %w", source, body, err)
	}
	return index, nil
}
