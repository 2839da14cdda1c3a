package testnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const concurrentFileOperationCount = 64

// Options configure [Create] and [Up].
type Options struct {
	Topology
	// Directory receives every file of the network. It must not hold another network.
	Directory string
	// BinaryDirectory holds mirrormesh and mirrormesh-testnet. The default is this program's directory.
	BinaryDirectory string
	// Hosts lists the machines of a mesh that spans several. Host names this one; if it is not in
	// Hosts, this machine runs no server and serves as a client. Without Hosts, all listen on loopback.
	Hosts []string
	Host  string
	// Environment holds NAME=VALUE pairs to add to each server's environment.
	Environment []string
	// CacheBytes replaces the default size of each server's cache if it is not 0.
	CacheBytes int64
	// HTTPS gives every public listener a certificate from an authority of the mesh's own.
	HTTPS bool
	// Attached makes Linux kill the servers when this process exits.
	Attached bool
}

// Network controls the test network in one directory. It is safe for concurrent use, and other
// processes may control the same directory.
type Network struct {
	directory string
	attached  bool

	mutex sync.Mutex
	state State
}

// Up creates a network, starts its servers and returns when it accepts a publish. If that fails,
// it stops them again and keeps their logs.
func Up(ctx context.Context, options Options) (*Network, error) {
	network, err := Create(options)
	if err != nil {
		return nil, err
	}
	err = network.Grow(ctx)
	if err == nil {
		err = network.Start(Names(network.State().Servers)...)
	}
	if err == nil {
		err = network.WaitUntilWritable(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, network.Down())
	}
	return network, nil
}

// Create writes the keys, the archive file, the configurations and testnet.json. It starts nothing.
func Create(options Options) (*Network, error) {
	if options.ArchiveName == "" && len(options.Hosts) == 0 {
		options.ArchiveName = fmt.Sprintf("testnet-%012x", rand.Uint64()>>16)
	}
	genesis, servers, err := planArchive(options.Topology)
	if err != nil {
		return nil, err
	}
	binaryDirectory, err := findBinaryDirectory(options.BinaryDirectory)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(directory, 0o755), durable.SyncDirectory(filepath.Dir(directory))); err != nil {
		return nil, err
	}
	unlock, err := lockFile(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Stat(filepath.Join(directory, stateFileName)); err == nil {
		return nil, fmt.Errorf("%s already holds a test network: run `down`, then delete it or choose another directory", directory)
	}
	state := State{
		Version:         stateVersion,
		ArchiveFile:     filepath.Join(directory, "archive.json"),
		PublisherKey:    filepath.Join(directory, "publisher.key"),
		AdminKey:        filepath.Join(directory, "admin.key"),
		Topology:        options.Topology,
		BinaryDirectory: binaryDirectory,
		CacheBytes:      options.CacheBytes,
		Servers:         servers,
	}
	if err := assignLocations(&state, directory, options); err != nil {
		return nil, err
	}
	state.Environment = append(limitThreads(len(state.Select(isLocal))), options.Environment...)
	if options.HTTPS {
		state.AuthorityFile = filepath.Join(directory, "authority.pem")
		state.Environment = append(state.Environment, authorityVariable+"="+state.AuthorityFile)
		if err := errors.Join(state.writeAuthority(), state.trustAuthority()); err != nil {
			return nil, err
		}
	}
	genesis, err = foundArchive(&state, genesis)
	if err != nil {
		return nil, err
	}
	if err := writeNetworkFiles(&state, genesis); err != nil {
		return nil, err
	}
	return &Network{directory: directory, attached: options.Attached, state: state}, saveState(directory, state)
}

// Open returns the network that [Create] wrote to directory.
func Open(directory string) (*Network, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	state, err := loadState(directory)
	if err != nil {
		return nil, err
	}
	return &Network{directory: directory, state: state}, state.trustAuthority()
}

// Directory returns the absolute path of the network's directory.
func (n *Network) Directory() string { return n.directory }

// State returns the state as of the last operation on n. The caller must not modify it.
func (n *Network) State() State {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state
}

// ReloadState returns the current state, once no process is changing it.
func (n *Network) ReloadState() (State, error) {
	unlock, err := lockFile(filepath.Join(n.directory, lockFileName))
	if err != nil {
		return State{}, err
	}
	defer unlock()
	return loadState(n.directory)
}

// SetBinaryDirectory selects the programs of the servers that start from now on. Empty selects this program's directory.
func (n *Network) SetBinaryDirectory(directory string) error {
	directory, err := findBinaryDirectory(directory)
	if err != nil {
		return err
	}
	return n.update(nil, func(state *State, _ []*Server) error {
		state.BinaryDirectory = directory
		return nil
	})
}

// Down kills every server and releases the network's addresses. It keeps all files.
func (n *Network) Down() error {
	return n.update(Names(n.State().Servers), func(state *State, servers []*Server) error {
		if state.Emulator != nil {
			servers = append(servers, state.Emulator)
		}
		if err := killProcesses(servers); err != nil {
			return err
		}
		return releaseLease(state.LeaseFile, n.directory)
	})
}

// update runs edit on the current state and the named servers under the directory's lock. It saves
// the state after a failure too, since edit may have started or stopped some processes.
func (n *Network) update(names []string, edit func(state *State, servers []*Server) error) error {
	unlock, err := lockFile(filepath.Join(n.directory, lockFileName))
	if err != nil {
		return err
	}
	defer unlock()
	state, err := loadState(n.directory)
	if err != nil {
		return err
	}
	servers, err := state.findServers(names)
	if err != nil {
		return err
	}
	err = edit(&state, servers)
	n.mutex.Lock()
	n.state = state
	n.mutex.Unlock()
	return errors.Join(err, saveState(n.directory, state))
}

func isLocal(server Server) bool { return !server.Remote }

func findBinaryDirectory(directory string) (string, error) {
	if directory == "" {
		executable, err := os.Executable()
		if err != nil {
			return "", err
		}
		directory = filepath.Dir(executable)
	}
	if _, err := os.Stat(filepath.Join(directory, ProductBinaryName)); err != nil {
		return "", fmt.Errorf("find the server program (run `make build`): %w", err)
	}
	return filepath.Abs(directory)
}

// limitThreads lowers GOMAXPROCS when servers outnumber cores. Threads count against the kernel's
// pid_max, and each idle one costs memory and scheduler wakeups.
func limitThreads(localServerCount int) []string {
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	coreCount := runtime.NumCPU()
	return []string{fmt.Sprintf("GOMAXPROCS=%d", min(coreCount, max(2, 4*coreCount/max(1, localServerCount))))}
}

// assignLocations sets each server's addresses and paths.
func assignLocations(state *State, directory string, options Options) (err error) {
	if options.WideArea && len(options.Hosts) == 0 {
		if runtime.GOOS != "linux" {
			return fmt.Errorf("emulate a wide-area mesh on %s, without Linux: %w", runtime.GOOS, errors.ErrUnsupported)
		}
		state.Emulator = &Server{Name: "emulator", LogFile: filepath.Join(directory, "emulator.log")}
	}
	scheme := "http://"
	if options.HTTPS {
		scheme = "https://"
	}
	var listeners []Listeners
	if len(options.Hosts) > 0 {
		listeners, err = assignHostListeners(options.Hosts, len(state.Servers))
	} else {
		listeners, state.LeaseFile, err = leaseLoopbackListeners(directory, len(state.Servers))
	}
	if err != nil {
		return err
	}
	for index := range state.Servers {
		server := &state.Servers[index]
		serverDirectory := filepath.Join(directory, "servers", server.Name)
		server.Listeners = listeners[index]
		if state.Emulator != nil {
			server.Listeners.PortOffset = EmulatorPortOffset
		}
		server.Remote = len(options.Hosts) > 0 && server.Listeners.Host != options.Host
		server.PublicURL = scheme + server.Listeners.advertise(server.Listeners.Public)
		server.AdminURL = "http://" + server.Listeners.Admin
		server.DataDirectory = filepath.Join(serverDirectory, "data")
		server.ConfigFile = filepath.Join(serverDirectory, "config.toml")
		server.KeyFile = filepath.Join(serverDirectory, "server.key")
		server.LogFile = filepath.Join(serverDirectory, "server.log")
	}
	return nil
}

func writeNetworkFiles(state *State, genesis membership.Genesis) error {
	archive := trustfile.File{Genesis: genesis}
	if len(genesis.Members.Regions) > 0 {
		archive.AddServers(genesis.Members, func(index int) string { return state.Servers[index].PublicURL })
	} else {
		for _, server := range state.SelectBootstrapServers() {
			archive.ServerURLs = append(archive.ServerURLs, server.PublicURL)
		}
	}
	err := errors.Join(
		archive.Save(state.ArchiveFile),
		writePrivateFile(state.PublisherKey, state.Topology.DeriveKey("publisher").EncodePEM()),
		writePrivateFile(state.AdminKey, state.Topology.DeriveKey("admin").EncodePEM()))
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(filepath.Join(filepath.Dir(state.ArchiveFile), "servers")); err != nil {
		return err
	}
	if err := writeOperatorKeys(state); err != nil {
		return err
	}
	return runForLocalServers(state, func(server Server) error {
		err := errors.Join(
			durable.MakeDirectory(filepath.Dir(server.DataDirectory)),
			durable.MakeDirectory(server.DataDirectory),
			writePrivateFile(server.KeyFile, state.Topology.DeriveKey(server.Name).EncodePEM()),
			trustfile.NewAnchor(genesis).Save(trustfile.GetAnchorPath(server.KeyFile)),
			writeConfig(state, server))
		if err != nil || state.AuthorityFile == "" {
			return err
		}
		return state.WriteCertificate(server.certificatePath(), server.Listeners.Host)
	})
}

// writeOperatorKeys writes the key of each voting operator, for admissions and key rotations. The
// files are not synced, since no server reads them.
func writeOperatorKeys(state *State) error {
	directory := filepath.Join(filepath.Dir(state.ArchiveFile), "operators")
	err := os.MkdirAll(directory, 0o700)
	for _, server := range state.Select(func(server Server) bool { return server.Voter }) {
		key := state.Topology.DeriveKey("operator/" + server.Operator)
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, server.Operator+".key"), key.EncodePEM(), 0o600))
	}
	return err
}

// runForLocalServers calls action concurrently, so that the servers' disk syncs overlap.
func runForLocalServers(state *State, action func(Server) error) error {
	var group errgroup.Group
	group.SetLimit(concurrentFileOperationCount)
	for _, server := range state.Select(isLocal) {
		group.Go(func() error { return action(server) })
	}
	return group.Wait()
}

// RemoveDirectory deletes the directory of a stopped network. It deletes the servers' files
// concurrently, since one deletion at a time takes longer than most tests.
func RemoveDirectory(directory string) error {
	entries, _ := os.ReadDir(filepath.Join(directory, "servers")) // The last step reports any error.
	var group errgroup.Group
	group.SetLimit(concurrentFileOperationCount)
	for _, entry := range entries {
		group.Go(func() error { return os.RemoveAll(filepath.Join(directory, "servers", entry.Name())) })
	}
	return errors.Join(group.Wait(), os.RemoveAll(directory))
}
