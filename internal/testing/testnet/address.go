package testnet

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
)

const (
	// portsPerServer covers the public, peer and admin listeners, and the port after them, to which a
	// cheat's proxy moves the node's own public listener.
	portsPerServer = 4
	// A mesh that spans hosts listens on wildcard addresses in [firstHostPort, firstLoopbackPort).
	// A mesh on one machine listens from firstLoopbackPort on. Both stay below the ephemeral range.
	firstHostPort     = 10000
	firstLoopbackPort = 16384
	lastLoopbackPort  = 32767
	// portBlockSize is the number of ports that a mesh leases where 127.0.0.1 is the only loopback address.
	portBlockSize = 1024
)

// Listeners are a server's three listen addresses, and the host name under which it is reached.
type Listeners struct {
	Host   string `json:"host"`
	Public string `json:"public"`
	Peer   string `json:"peer"`
	Admin  string `json:"admin"`
	// PortOffset is added to each advertised port.
	PortOffset int `json:"port_offset,omitempty"`
}

func newListeners(advertisedHost, listenHost, adminHost string, firstPort int) Listeners {
	return Listeners{
		Host:   advertisedHost,
		Public: net.JoinHostPort(listenHost, strconv.Itoa(firstPort)),
		Peer:   net.JoinHostPort(listenHost, strconv.Itoa(firstPort+1)),
		Admin:  net.JoinHostPort(adminHost, strconv.Itoa(firstPort+2)),
	}
}

// GetPortRange returns the first and the last of the server's consecutive ports.
func (l Listeners) GetPortRange() (firstPort, lastPort int) {
	_, portText, _ := net.SplitHostPort(l.Public) // newListeners built the address.
	firstPort, _ = strconv.Atoi(portText)
	return firstPort, firstPort + portsPerServer - 1
}

// advertise returns the address under which other processes reach listenAddress.
func (l Listeners) advertise(listenAddress string) string {
	_, portText, _ := net.SplitHostPort(listenAddress) // newListeners built the address.
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(l.Host, strconv.Itoa(port+l.PortOffset))
}

// assignHostListeners spreads serverCount servers round-robin over hosts, in which a name may repeat.
func assignHostListeners(hosts []string, serverCount int) ([]Listeners, error) {
	const maxServersPerHost = (firstLoopbackPort - firstHostPort) / portsPerServer
	listeners, serverCounts := make([]Listeners, serverCount), map[string]int{}
	for index := range listeners {
		host, listenHost, adminHost := hosts[index%len(hosts)], "", "127.0.0.1"
		if address := net.ParseIP(host); address != nil && address.IsLoopback() {
			listenHost, adminHost = host, host // Several such hosts share one machine.
		}
		if serverCounts[host] == maxServersPerHost {
			return nil, fmt.Errorf("servers=%d exceeds %d for each of %d hosts", serverCount, maxServersPerHost, len(hosts))
		}
		listeners[index] = newListeners(host, listenHost, adminHost, firstHostPort+serverCounts[host]*portsPerServer)
		serverCounts[host]++
	}
	return listeners, nil
}

// assignLoopbackListeners returns the listeners of a block: 127.(block+1).0.0/16 on Linux, and a
// range of ports on 127.0.0.1 elsewhere.
func assignLoopbackListeners(block, serverCount int) []Listeners {
	listeners := make([]Listeners, serverCount)
	for index := range listeners {
		host, firstPort := "127.0.0.1", firstLoopbackPort+block*portBlockSize+index*portsPerServer
		if runtime.GOOS == "linux" {
			host, firstPort = fmt.Sprintf("127.%d.%d.%d", block+1, index/250, index%250+1), firstLoopbackPort
		}
		listeners[index] = newListeners(host, host, host, firstPort)
	}
	return listeners
}

// leaseLoopbackListeners reserves a block for the mesh in directory. The lease is a file that names
// directory. It lasts until releaseLease, or until that directory is deleted, so the addresses
// of a killed server are never given to another mesh.
func leaseLoopbackListeners(directory string, serverCount int) (listeners []Listeners, leasePath string, err error) {
	blockCount := 254
	if runtime.GOOS != "linux" {
		blockCount = (lastLoopbackPort + 1 - firstLoopbackPort) / portBlockSize
		if serverCount*portsPerServer > portBlockSize {
			return nil, "", fmt.Errorf("servers=%d exceeds %d, the limit on %s", serverCount, portBlockSize/portsPerServer, runtime.GOOS)
		}
	}
	// The addresses belong to the machine, so the path must not depend on TMPDIR.
	leaseDirectory := fmt.Sprintf("/tmp/mirrormesh-testnet-leases-%d", os.Getuid())
	if err := os.MkdirAll(leaseDirectory, 0o700); err != nil {
		return nil, "", err
	}
	unlock, err := lockFile(filepath.Join(leaseDirectory, "lock"))
	if err != nil {
		return nil, "", err
	}
	defer unlock()
	// Starting from a hash of directory separates the meshes of different users too.
	firstBlock := hashToIndex(directory, blockCount)
	for offset := range blockCount {
		block := (firstBlock + offset) % blockCount
		leasePath = filepath.Join(leaseDirectory, strconv.Itoa(block))
		listeners = assignLoopbackListeners(block, serverCount)
		if !isLeased(leasePath) && canListen(listeners) {
			return listeners, leasePath, os.WriteFile(leasePath, []byte(directory), 0o600)
		}
	}
	return nil, "", fmt.Errorf("all %d address blocks are leased in %s: stop other test networks", blockCount, leaseDirectory)
}

func isLeased(leasePath string) bool {
	owner, err := os.ReadFile(leasePath)
	if err != nil {
		return false
	}
	_, err = os.Stat(filepath.Join(string(owner), lockFileName))
	return err == nil
}

// releaseLease removes the lease at leasePath if directory still owns it.
func releaseLease(leasePath, directory string) error {
	owner, err := os.ReadFile(leasePath)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && string(owner) != directory) {
		return nil
	}
	return errors.Join(err, os.Remove(leasePath))
}

// canListen reports whether every public address is free. It holds syscall.ForkLock: a concurrent
// fork would keep a copy of the probing socket until its exec, and block the server's own bind.
func canListen(listeners []Listeners) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, addresses := range listeners {
		listener, err := net.Listen("tcp", addresses.Public)
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

func hashToIndex(text string, count int) int {
	return int(crc32.ChecksumIEEE([]byte(text)) % uint32(count))
}
