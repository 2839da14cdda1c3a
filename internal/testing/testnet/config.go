package testnet

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

const listenTimeout = 30 * time.Second

// BuildConfig returns the product's default configuration with the server's paths and addresses,
// and with every server of another partition blocked.
func (s State) BuildConfig(server Server) config.Config {
	result := config.Default()
	result.ArchiveFile, result.KeyFile, result.DataDirectory = s.getArchiveFile(server), server.KeyFile, server.DataDirectory
	result.Public.Listen, result.Public.URL = server.Listeners.Public, server.PublicURL
	result.Peer.Listen, result.Peer.Address = server.Listeners.Peer, server.Listeners.advertise(server.Listeners.Peer)
	result.Admin.Listen = server.Listeners.Admin
	if s.AuthorityFile != "" {
		result.Public.CertificateFile, result.Public.KeyFile = server.certificatePath(), server.certificatePath()
	}
	if s.CacheBytes != 0 {
		result.Cache.Size = config.ByteSize(s.CacheBytes)
	}
	for _, other := range s.Servers {
		if other.Partition != server.Partition {
			result.Peer.BlockedServers = append(result.Peer.BlockedServers, other.ID)
		}
	}
	return result
}

func writeConfig(state *State, server Server) error {
	text := string(state.BuildConfig(server).Encode())
	if state.Topology.Format == 1 {
		text = removeDefaultKeys(text)
	}
	return writePrivateFile(server.ConfigFile, []byte(text))
}

// removeDefaultKeys makes a configuration readable by an earlier release, which refuses a key that it does not know.
func removeDefaultKeys(text string) string {
	defaultLines := slices.Collect(strings.Lines(string(config.Default().Encode())))
	isDefault := func(line string) bool { return !strings.HasPrefix(line, "[") && slices.Contains(defaultLines, line) }
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(text)), isDefault), "")
}

// reloadConfigs rewrites the configuration of every local server, then makes the running ones read it.
func reloadConfigs(state *State) error {
	err := runForLocalServers(state, func(server Server) error {
		return errors.Join(writeConfig(state, server), waitForSignalHandler(server))
	})
	if err != nil {
		return err
	}
	servers := make([]*Server, len(state.Servers))
	for index := range servers {
		servers[index] = &state.Servers[index]
	}
	return signalProcesses(servers, signalReload)
}

// waitForSignalHandler waits until a running server listens on its admin address. SIGHUP would end
// a process that has only just started.
func waitForSignalHandler(server Server) error {
	for deadline := time.Now().Add(listenTimeout); server.IsRunning() && !server.Paused; time.Sleep(10 * time.Millisecond) {
		connection, err := net.DialTimeout("tcp", server.Listeners.Admin, listenTimeout)
		if err == nil {
			return connection.Close()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not listen within %v: %w", server.Name, listenTimeout, err)
		}
	}
	return nil
}
