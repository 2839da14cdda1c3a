package emulator

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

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
