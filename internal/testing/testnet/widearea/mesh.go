package widearea

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	meshFileName    = "wide-area.json"
	arrivalTimeout  = 90 * time.Second
	populateTimeout = 8 * time.Minute
)

// Options configure [Up]. All but Host are equal on every machine.
type Options struct {
	// Hosts, if not empty, names each machine of [Layout.PlanMachines], in its order.
	testnet.Options
	Layout
	Files Files
	// CatalogPath is the output of [Files.WriteCatalog], or empty.
	CatalogPath string
	// SharedObjectDirectory, if set, keeps the generated objects for machines that share a file system.
	SharedObjectDirectory string
}

// Mesh is this machine's part of a populated wide-area mesh.
type Mesh struct {
	Files Files `json:"files"`
	// Machines starts with the coordinator, which is the only machine of an emulated mesh.
	Machines     []Machine `json:"machines"`
	MachineIndex int       `json:"machine_index"`
	// Phases are those of [Up].
	Phases []phase `json:"phases,omitempty"`

	network  *testnet.Network
	progress io.Writer
	// isAbsent marks the machines for which no barrier waits: those that take no part in the current run, or missed one of its barriers.
	isAbsent []bool
}

// Up creates this machine's servers with their files, and starts them when all machines have done so.
// Under FromInit the servers start empty, and the coordinator publishes the files.
func Up(ctx context.Context, options Options, progress io.Writer) (*Mesh, error) {
	m := &Mesh{Files: options.Files, Machines: []Machine{{Host: "localhost", Role: roleCoordinator}}, progress: progress}
	if len(options.Hosts) > 0 {
		if err := m.assignHosts(options); err != nil {
			return nil, err
		}
		options.Hosts = listServerHosts(options.Topology, m.Machines)
	}
	m.isAbsent = make([]bool, len(m.Machines))
	publishTime, _, err := m.waitAtBarrier(ctx, fmt.Sprint("plan ", options.Topology, options.Files), arrivalTimeout, nil, nil)
	if err != nil {
		return nil, err
	}
	options.ArchiveName = fmt.Sprintf("wide-area-%d", publishTime.UnixMilli())
	endPhase := beginPhase(phasePopulate)
	m.network, err = testnet.Create(options.Options)
	if err == nil {
		err = m.writeState()
	}
	if err == nil && m.isShared() {
		err = m.limitSharedLinks(ctx)
	}
	if err == nil && !options.FromInit {
		err = m.populateServers(ctx, options, publishTime)
		m.logProgress("populated this machine in %.1f s", time.Since(publishTime).Seconds())
	}
	m.Phases = append(m.Phases, endPhase())
	_, _, err = m.waitAtBarrier(ctx, "populated", populateTimeout, nil, err)
	endPhase = beginPhase(phaseStart)
	if err == nil && options.FromInit {
		err = m.growArchive(ctx)
	} else if err == nil {
		sybils := m.network.State().Select(isLocalSybil)
		err = errors.Join(m.network.SetByzantine(DefaultScenario().SybilKind, testnet.Names(sybils)...), m.startServers(ctx))
		m.Phases = append(m.Phases, endPhase())
		_, _, err = m.waitAtBarrier(ctx, "started", populateTimeout, nil, err)
	}
	if err == nil {
		err = m.writeState()
	}
	if err != nil && m.network != nil {
		err = errors.Join(err, m.network.Down())
	}
	return m, err
}

func (m *Mesh) writeState() error {
	return durable.WriteFile(filepath.Join(m.network.Directory(), meshFileName), textfile.EncodeJSON(m), 0o644)
}

func (m *Mesh) assignHosts(options Options) (err error) {
	m.Machines, err = options.PlanMachines(options.Topology)
	if err != nil {
		return err
	}
	m.MachineIndex = slices.Index(options.Hosts, options.Host)
	if len(options.Hosts) != len(m.Machines) || m.MachineIndex < 0 {
		return fmt.Errorf("hosts has %d names, expected the %d machines of the plan, with host=%q among them", len(options.Hosts), len(m.Machines), options.Host)
	}
	for index, host := range options.Hosts {
		m.Machines[index].Host = host
	}
	return nil
}

// Open returns the mesh that [Up] created in the directory of network.
func Open(network *testnet.Network, progress io.Writer) (*Mesh, error) {
	data, err := os.ReadFile(filepath.Join(network.Directory(), meshFileName))
	if err != nil {
		return nil, fmt.Errorf("no mesh of `wide-area up`: %w", err)
	}
	m := &Mesh{network: network, progress: progress}
	return m, json.Unmarshal(data, m)
}

// Remove stops and deletes the mesh that [Up] created in directory. It leaves any other directory alone.
func Remove(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, meshFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	network, err := testnet.Open(directory)
	if err == nil {
		err = network.Down()
	}
	if err != nil {
		return err
	}
	return testnet.RemoveDirectory(directory)
}

// Restart restarts this machine's servers as honest ones, with their data and the programs of binaryDirectory.
func (m *Mesh) Restart(ctx context.Context, binaryDirectory string) error {
	names := testnet.Names(m.network.State().Select(isLocal))
	if err := m.network.SetBinaryDirectory(binaryDirectory); err != nil {
		return err
	}
	return errors.Join(m.network.Stop(names...), m.network.SetByzantine("", names...), m.startServers(ctx))
}

func (m *Mesh) startServers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, populateTimeout)
	defer cancel()
	if err := m.network.Start(testnet.Names(m.network.State().Select(isLocal))...); err != nil {
		return err
	}
	m.logProgress("started the servers")
	return testnet.WaitUntilReady(ctx, m.network.State().Select(isLocal))
}

// IsCoordinator reports whether this machine saves files, collects the results and runs the peer's redirector.
func (m *Mesh) IsCoordinator() bool { return m.MachineIndex == 0 }

func (m *Mesh) isEmulated() bool { return len(m.Machines) == 1 }

func (m *Mesh) logProgress(format string, arguments ...any) {
	fmt.Fprintln(m.progress, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func isLocalSybil(server testnet.Server) bool { return isLocal(server) && server.Sybil }

func isLocal(server testnet.Server) bool { return !server.Remote }
