package emulator

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// noServer is the owner of a connection that no server opened.
const noServer = -1

// ownerIndex finds the server that opened a connection. All servers dial from 127.0.0.1, so only the
// descriptor tables of their processes tell them apart.
type ownerIndex struct {
	network *testnet.Network

	mutex sync.Mutex
	// scanTime is when the last scan started. One scan answers every lookup that was waiting for it.
	scanTime time.Time
	pids     []int
	// servers maps the inode of a socket to the index of a server.
	servers map[uint32]int
}

func newOwnerIndex(network *testnet.Network) *ownerIndex { return &ownerIndex{network: network} }

// ServeHTTP answers with the index of the server that opened a connection, or with noServer.
func (o *ownerIndex) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	source, sourceErr := netip.ParseAddrPort(request.PathValue("source"))
	destination, err := netip.ParseAddrPort(request.PathValue("destination"))
	if err := errors.Join(sourceErr, err); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	switch index, isFound, err := o.findServer(source, destination); {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	case isFound:
		fmt.Fprint(writer, index)
	default:
		fmt.Fprint(writer, noServer)
	}
}

// findServer returns the index of the server whose socket is bound to source and connected to destination.
func (o *ownerIndex) findServer(source, destination netip.AddrPort) (index int, isFound bool, err error) {
	requestTime := time.Now()
	inode, err := findSocketInode(source, destination)
	if err != nil {
		return 0, false, fmt.Errorf("find the socket with source=%s: %w", source, err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index, isFound = o.servers[inode]
	if !isFound && o.scanTime.Before(requestTime) {
		o.scanProcesses()
		index, isFound = o.servers[inode]
	}
	if isFound {
		return index, true, nil
	}
	// The owner may have started since the process IDs were read.
	state, err := o.network.ReloadState()
	if err != nil {
		return 0, false, err
	}
	var pids []int
	for _, server := range state.Servers {
		pids = append(pids, server.PID)
	}
	if !slices.Equal(pids, o.pids) {
		o.pids = pids
		o.scanProcesses()
	}
	index, isFound = o.servers[inode]
	return index, isFound, nil
}

func (o *ownerIndex) scanProcesses() {
	o.scanTime = time.Now()
	inodes := make([][]uint32, len(o.pids))
	var scans sync.WaitGroup
	for index, pid := range o.pids {
		scans.Go(func() { inodes[index] = listSocketInodes(pid) })
	}
	scans.Wait()
	o.servers = make(map[uint32]int, len(o.servers))
	for index := range inodes {
		for _, inode := range inodes[index] {
			o.servers[inode] = index
		}
	}
}
