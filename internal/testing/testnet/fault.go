package testnet

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Each fault takes server names, and refuses all of them if one is unknown. It skips the processes
// of other hosts, so every host of a mesh runs the same fault.

// Start starts the named servers that are not running, each as the kind it last ran as.
func (n *Network) Start(names ...string) error {
	return n.update(names, n.startProcesses)
}

func (n *Network) startProcesses(state *State, servers []*Server) error {
	if state.Emulator != nil && len(servers) > 0 {
		servers = append([]*Server{state.Emulator}, servers...)
	}
	requestTime := time.Now().UnixMilli()
	for _, server := range servers {
		if !server.IsRunning() {
			server.StartRequestTime = requestTime
		}
		if err := n.startProcess(state, server); err != nil {
			return err
		}
	}
	return nil
}

// Kill sends SIGKILL to the named servers and waits until they have exited.
func (n *Network) Kill(names ...string) error {
	return n.update(names, func(_ *State, servers []*Server) error { return killProcesses(servers) })
}

// Stop shuts the named servers down gracefully.
func (n *Network) Stop(names ...string) error {
	return n.update(names, func(_ *State, servers []*Server) error { return terminateProcesses(servers) })
}

// Pause suspends the named servers with SIGSTOP. The kernel keeps accepting their connections.
func (n *Network) Pause(names ...string) error {
	return n.update(names, func(_ *State, servers []*Server) error {
		for _, server := range servers {
			if !server.Remote && !server.IsRunning() {
				return fmt.Errorf("pause %s: it is not running", server.Name)
			}
		}
		for _, server := range servers {
			server.Paused = true
		}
		return signalProcesses(servers, signalPause)
	})
}

// Resume continues paused servers.
func (n *Network) Resume(names ...string) error {
	return n.update(names, func(_ *State, servers []*Server) error {
		for _, server := range servers {
			server.Paused = false
		}
		return signalProcesses(servers, signalResume)
	})
}

// Partition moves the named servers to a side of their own: they reach each other and no other
// server, across restarts too. Readers still reach them. Each call adds one side.
func (n *Network) Partition(names ...string) error {
	return n.update(names, func(state *State, servers []*Server) error {
		side := slices.MaxFunc(state.Servers, func(a, b Server) int { return a.Partition - b.Partition }).Partition + 1
		for _, server := range servers {
			server.Partition = side
		}
		return reloadConfigs(state)
	})
}

// Heal ends every partition.
func (n *Network) Heal() error {
	return n.update(nil, func(state *State, _ []*Server) error {
		for index := range state.Servers {
			state.Servers[index].Partition = 0
		}
		return reloadConfigs(state)
	})
}

// SetByzantine restarts the named servers, with their keys and data, as cheats of a kind that
// package byzantine defines. The empty kind restarts them as honest servers.
func (n *Network) SetByzantine(kind string, names ...string) error {
	return n.restart(names, func(server *Server) error {
		server.Byzantine = kind
		return nil
	})
}

// restart kills the named servers, runs edit on each while it is stopped, and starts them.
func (n *Network) restart(names []string, edit func(server *Server) error) error {
	return n.update(names, func(state *State, servers []*Server) error {
		err := killProcesses(servers)
		for _, server := range servers {
			err = errors.Join(err, edit(server))
		}
		if err != nil {
			return err
		}
		return n.startProcesses(state, servers)
	})
}

// Impair gives the named honest servers an impairment that package byzantine defines. The first
// one restarts a server. A change, or the empty impairment that ends it, takes effect without a restart.
func (n *Network) Impair(impairment string, names ...string) error {
	return n.update(names, func(state *State, servers []*Server) error {
		var restarted []*Server
		for _, server := range servers {
			if server.Impairment == "" && impairment != "" {
				restarted = append(restarted, server)
			}
			server.Impairment = impairment
			if server.Remote {
				continue
			}
			if err := writePrivateFile(server.impairmentPath(), []byte(impairment)); err != nil {
				return err
			}
		}
		if err := killProcesses(restarted); err != nil {
			return err
		}
		return n.startProcesses(state, restarted)
	})
}

func (s Server) impairmentPath() string {
	return filepath.Join(filepath.Dir(s.ConfigFile), "impairment")
}

// NewCheatLister returns a function that lists the current cheats. It reads testnet.json at most
// once in each audit interval. The caller must not modify its results.
func (n *Network) NewCheatLister() func() []signing.PublicKey {
	var mutex sync.Mutex
	var cheats []signing.PublicKey
	var loadTime time.Time
	return func() []signing.PublicKey {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadTime) < n.State().Topology.Policy().AuditInterval {
			return cheats
		}
		if state, err := loadState(n.directory); err == nil {
			cheats, loadTime = nil, time.Now()
			for _, server := range state.Select(func(server Server) bool { return server.Byzantine != "" }) {
				cheats = append(cheats, server.ID)
			}
		}
		return cheats
	}
}
