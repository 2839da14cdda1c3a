// Package emulator gives a mesh on one machine the round trips and links of the reference network,
// without root. It relays each TCP connection from a server's advertised port to its listener.
//
// Invariants: a byte arrives no earlier than the sender's and the receiver's links and half a round
// trip allow; and a new connection carries nothing during its first round trip, and then one growing
// window in each. Loss and the queue of a congested router are not emulated: the connections on a
// link share it equally.
package emulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// SparePort is relayed on every host too, for a program that is compared with the mesh.
	SparePort = 9000
	queryPort = 9200
	// serversPerRelay keeps the connections of one process below a descriptor limit of 20,000.
	serversPerRelay = 4
	hostsFileName   = "emulator.hosts"
)

// Counters holds the bytes relayed since the emulator started.
type Counters struct {
	// SentBytes is by server name.
	SentBytes map[string]int64
	// ReaderBytes counts what all readers received.
	ReaderBytes int64
}

// host is one emulated machine, or all readers of a region. All processes of an emulator share its
// memory, so it holds no pointer.
type host struct {
	region                   int
	uplink, downlink         link
	sentBytes, receivedBytes atomic.Int64
}

type emulator struct {
	state testnet.State
	// servers is in membership order, and readers by region.
	servers, readers []host
}

func openEmulator(network *testnet.Network) (*emulator, error) {
	state := network.State()
	if state.Emulator == nil {
		return nil, fmt.Errorf("%s holds no emulated mesh", network.Directory())
	}
	hosts, err := mapHosts(filepath.Join(network.Directory(), hostsFileName), testnet.RegionCount+len(state.Servers))
	if err != nil {
		return nil, err
	}
	return &emulator{state: state, readers: hosts[:testnet.RegionCount], servers: hosts[testnet.RegionCount:]}, nil
}

// Run starts the relay processes of network, and answers their queries until ctx ends or one of them fails.
func Run(ctx context.Context, network *testnet.Network) error {
	e, err := openEmulator(network)
	if err != nil {
		return err
	}
	for region := range e.readers {
		e.readers[region] = host{region: region}
	}
	for index, server := range e.state.Servers {
		e.servers[index] = host{region: server.RegionIndex(), uplink: link{rateMbit: server.LinkMbit}, downlink: link{rateMbit: server.LinkMbit}}
	}
	listener, err := net.Listen("tcp4", formatQueryAddress(e.state))
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /owner/{source}/{destination}", newOwnerIndex(network))
	routes.HandleFunc("GET /counters", e.serveCounters)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(listener) })
	for first := 0; first < len(e.servers); first += serversPerRelay {
		command := exec.CommandContext(ctx, os.Args[0], "emulate", "--dir", network.Directory(), "--first-server", strconv.Itoa(first))
		command.Env = append(os.Environ(), "GOMAXPROCS=3")
		command.Stderr = os.Stderr
		endWithParent(command)
		tasks.Go(command.Run)
	}
	<-ctx.Done()
	return errors.Join(server.Close(), tasks.Wait())
}

func (e *emulator) serveCounters(writer http.ResponseWriter, _ *http.Request) {
	counters := Counters{SentBytes: map[string]int64{}}
	for index := range e.servers {
		counters.SentBytes[e.state.Servers[index].Name] = e.servers[index].sentBytes.Load()
	}
	for region := range e.readers {
		counters.ReaderBytes += e.readers[region].receivedBytes.Load()
	}
	_ = json.NewEncoder(writer).Encode(counters) // The client reports a truncated answer.
}

func formatQueryAddress(state testnet.State) string {
	return netip.AddrPortFrom(state.EmulatorAddress(), queryPort).String()
}

// FetchCounters returns the counters of the emulator of state.
func FetchCounters(ctx context.Context, state testnet.State) (counters Counters, err error) {
	body, err := testnet.Fetch(ctx, "http://"+formatQueryAddress(state)+"/counters")
	if err != nil {
		return counters, err
	}
	err = json.Unmarshal(body, &counters)
	return counters, err
}
