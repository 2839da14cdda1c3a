package testnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	stateVersion  = 1
	stateFileName = "testnet.json"
	lockFileName  = "testnet.lock"
	objectPattern = "objects/??/*"
)

// State is the contents of testnet.json. Every path in it is absolute.
type State struct {
	Version      int      `json:"version"`
	ArchiveFile  string   `json:"archive_file"`
	PublisherKey string   `json:"publisher_key"`
	AdminKey     string   `json:"admin_key"`
	Topology     Topology `json:"topology"`
	// BinaryDirectory holds mirrormesh and mirrormesh-testnet.
	BinaryDirectory string `json:"binary_directory"`
	// Environment holds NAME=VALUE pairs that are added to each server's environment.
	Environment []string `json:"environment,omitempty"`
	// CacheBytes replaces the default size of each server's cache if it is not 0.
	CacheBytes int64    `json:"cache_bytes,omitempty"`
	LeaseFile  string   `json:"lease_file,omitempty"`
	Servers    []Server `json:"servers"`
	// AuthorityFile holds the root certificate of the public listeners, or is empty if they use HTTP.
	AuthorityFile string `json:"authority_file,omitempty"`
	// Emulator is the process that emulates a wide-area mesh on one machine, or nil. Only its name,
	// process and log file are set.
	Emulator *Server `json:"emulator,omitempty"`
}

// Server describes one server and the faults that are in effect on it.
type Server struct {
	Name     string            `json:"name"`
	ID       signing.PublicKey `json:"id"`
	Operator string            `json:"operator"`
	// Voter is true for the server that votes for its operator in the genesis.
	Voter         bool   `json:"voter"`
	Sybil         bool   `json:"sybil"`
	PublicURL     string `json:"public_url"`
	AdminURL      string `json:"admin_url"`
	DataDirectory string `json:"data_directory"`
	// Region and LinkMbit are set in a wide-area mesh.
	Region   string `json:"region"`
	LinkMbit int    `json:"link_mbit_s"`
	// PID is 0 while the server is stopped, and for a server on another host.
	PID int `json:"pid"`
	// StartTime identifies the process that had PID when it was recorded.
	StartTime string `json:"start_time,omitempty"`
	// StartRequestTime is when the operation that started the process began, in Unix milliseconds.
	// One operation on hundreds of servers takes seconds, and saves the state only at its end.
	StartRequestTime int64     `json:"start_request_time,omitempty"`
	ConfigFile       string    `json:"config_file"`
	KeyFile          string    `json:"key_file"`
	LogFile          string    `json:"log_file"`
	Listeners        Listeners `json:"listeners"`
	// TerminateSignalTime is just before the last SIGTERM, and DownSignalTime just before the last SIGKILL
	// or SIGSTOP, in Unix milliseconds. The state is saved only after the signal has taken effect.
	TerminateSignalTime int64 `json:"terminate_signal_time,omitempty"`
	DownSignalTime      int64 `json:"down_signal_time,omitempty"`
	// Remote is true for a server that another host runs.
	Remote bool `json:"remote,omitempty"`
	Paused bool `json:"paused,omitempty"`
	// Byzantine names the kind of cheat that the server runs as, or is empty.
	Byzantine string `json:"byzantine,omitempty"`
	// Impairment names the honest impairment that is in effect, or is empty. A server that had one
	// keeps running inside mirrormesh-testnet until its next start.
	Impairment string `json:"impairment,omitempty"`
	// Partition numbers the server's side. Servers on different sides block each other.
	Partition int `json:"partition,omitempty"`
}

// IsRunning reports whether the server's recorded process exists. A paused process exists.
func (s Server) IsRunning() bool {
	if s.PID <= 0 {
		return false
	}
	startTime, err := readStartTime(s.PID)
	return err == nil && startTime == s.StartTime
}

// IsResponsive reports whether the server is honest and is expected to answer requests.
func (s Server) IsResponsive() bool {
	return s.Byzantine == "" && !s.Paused && s.IsRunning()
}

// ObjectPath returns the file in which the server stores the object with the given ID.
func (s Server) ObjectPath(id signing.Hash) string {
	return filepath.Join(s.DataDirectory, "objects", id.String()[:2], id.String())
}

// HasObject reports whether the file at [Server.ObjectPath] exists.
func (s Server) HasObject(id signing.Hash) bool {
	_, err := os.Stat(s.ObjectPath(id))
	return err == nil
}

// ListObjects returns the path of every object that the server stores.
func (s Server) ListObjects() ([]string, error) {
	return s.listFiles(objectPattern)
}

func (s Server) listFiles(pattern string) ([]string, error) {
	paths, err := fs.Glob(os.DirFS(s.DataDirectory), pattern)
	for index, path := range paths {
		paths[index] = filepath.Join(s.DataDirectory, path)
	}
	return paths, err
}

// Select returns the servers for which isSelected is true.
func (s State) Select(isSelected func(Server) bool) []Server {
	return slices.DeleteFunc(slices.Clone(s.Servers), func(server Server) bool { return !isSelected(server) })
}

// SelectBootstrapServers returns the servers whose URLs the archive file lists: one each of the
// first honest operators.
func (s State) SelectBootstrapServers() []Server {
	const bootstrapServerCount = 32
	servers := s.Select(func(server Server) bool { return server.Voter && !server.Sybil })
	return servers[:min(len(servers), bootstrapServerCount)]
}

// Names returns the name of each server.
func Names(servers []Server) []string {
	names := make([]string, len(servers))
	for index, server := range servers {
		names[index] = server.Name
	}
	return names
}

// findServers returns pointers into s.Servers, without duplicates. It fails on any unknown name,
// so that a fault applies to all of its servers or to none.
func (s *State) findServers(names []string) ([]*Server, error) {
	servers := make([]*Server, 0, len(names))
	for _, name := range names {
		index := slices.IndexFunc(s.Servers, func(server Server) bool { return server.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown server %q: names range from %s to %s", name, s.Servers[0].Name, s.Servers[len(s.Servers)-1].Name)
		}
		if !slices.Contains(servers, &s.Servers[index]) {
			servers = append(servers, &s.Servers[index])
		}
	}
	return servers, nil
}

func loadState(directory string) (State, error) {
	path := filepath.Join(directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, fmt.Errorf("no test network in %s (start one with `up`): %w", directory, err)
	} else if err != nil {
		return State{}, err
	}
	var state State
	if err := json.Unmarshal(data, &state); err != nil {
		return State{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if state.Version != stateVersion || len(state.Servers) == 0 {
		return State{}, fmt.Errorf("parse %s: version=%d with %d servers, expected version=%d with at least 1", path, state.Version, len(state.Servers), stateVersion)
	}
	return state, nil
}

func saveState(directory string, state State) error {
	data, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	return writePrivateFile(filepath.Join(directory, stateFileName), append(data, '\n'))
}

// writePrivateFile replaces path atomically and durably, so a host can start its servers again
// after a power loss.
func writePrivateFile(path string, data []byte) error {
	return durable.WriteFile(path, data, 0o600)
}
