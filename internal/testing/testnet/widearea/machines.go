// Package widearea measures reads on the reference network, across machines or emulated on one.
//
// Invariants: the mesh, the files, the trace and the faults follow from seeds, so every machine
// derives its own part and the machines exchange only start times and results; every delivered
// byte is compared with the generated file; and a failed read counts as infinitely slow.
package widearea

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// The roles of machines. That of a machine with one server is "server-" and its link rate in Mbit/s.
const (
	roleCoordinator = "coordinator"
	roleReader      = "reader"
	roleSybil       = "sybil"
	roleShared      = "server-shared"
)

// Machine is one host of a run.
type Machine struct {
	Host   string `json:"host,omitempty"`
	Role   string `json:"role"`
	Region string `json:"region"`
	// serverIndexes are those of the honest servers on the machine.
	serverIndexes []int
}

// Layout selects the machines of a mesh.
type Layout struct {
	// ReaderMachineCount is 0 for 4 machines for every 15 servers.
	ReaderMachineCount int
	SybilMachineCount  int
	// SharedMachineMbit lets the servers with slower links share machines, whose links add up to about that rate.
	SharedMachineMbit int
}

// PlanMachines returns the coordinator, the honest servers' machines by region and link, the
// reader machines by region, and the machines that share the Sybils.
func (l Layout) PlanMachines(topology testnet.Topology) ([]Machine, error) {
	servers, err := testnet.PlanServers(topology)
	if err != nil {
		return nil, err
	}
	readerCount := cmp.Or(l.ReaderMachineCount, max(testnet.RegionCount, topology.ServerCount*4/15))
	if readerCount < testnet.RegionCount || readerCount > testnet.MaxServerCount {
		return nil, fmt.Errorf("reader-machines=%d must be from %d to %d", readerCount, testnet.RegionCount, testnet.MaxServerCount)
	}
	sybilCount := len(servers) - topology.ServerCount
	if l.SybilMachineCount < min(1, sybilCount) || l.SybilMachineCount > sybilCount {
		return nil, fmt.Errorf("sybil-machines=%d must be from %d to %d", l.SybilMachineCount, min(1, sybilCount), sybilCount)
	}
	machines := []Machine{{Role: roleCoordinator, Region: testnet.RegionNames[0]}}
	for _, region := range testnet.RegionNames {
		machines = append(machines, l.planServerMachines(servers[:topology.ServerCount], region)...)
	}
	for region, count := range testnet.Apportion(readerCount, testnet.ReaderPercents, slices.Repeat([]int{1}, testnet.RegionCount)) {
		machines = append(machines, slices.Repeat([]Machine{{Role: roleReader, Region: testnet.RegionNames[region]}}, count)...)
	}
	return append(machines, slices.Repeat([]Machine{{Role: roleSybil, Region: testnet.RegionNames[0]}}, l.SybilMachineCount)...), nil
}

// planServerMachines returns the shared machines of region, and then one for each of its other servers.
func (l Layout) planServerMachines(servers []testnet.Server, region string) []Machine {
	var dedicated, shared []Machine
	var sharedIndexes []int
	sharedMbit := 0
	for _, linkMbit := range testnet.LinkClassesMbit {
		for index, server := range servers {
			switch {
			case server.Region != region || server.LinkMbit != linkMbit:
			case linkMbit < l.SharedMachineMbit:
				sharedIndexes, sharedMbit = append(sharedIndexes, index), sharedMbit+linkMbit
			default:
				dedicated = append(dedicated, Machine{Role: formatServerRole(linkMbit), Region: region, serverIndexes: []int{index}})
			}
		}
	}
	for ; sharedMbit > 0; sharedMbit -= l.SharedMachineMbit {
		shared = append(shared, Machine{Role: roleShared, Region: region})
	}
	for position, index := range sharedIndexes {
		machine := &shared[position%len(shared)]
		machine.serverIndexes = append(machine.serverIndexes, index)
	}
	return append(shared, dedicated...)
}

func formatServerRole(linkMbit int) string { return fmt.Sprintf("server-%d", linkMbit) }

// listServerHosts returns the host of each server of topology, in membership order.
func listServerHosts(topology testnet.Topology, machines []Machine) []string {
	hosts := make([]string, topology.ServerCount)
	var sybilHosts []string
	for _, machine := range machines {
		for _, index := range machine.serverIndexes {
			hosts[index] = machine.Host
		}
		if machine.Role == roleSybil {
			sybilHosts = append(sybilHosts, machine.Host)
		}
	}
	for index := range topology.SybilServerCount + topology.SubnetOperatorCount {
		hosts = append(hosts, sybilHosts[index%len(sybilHosts)])
	}
	return hosts
}

// readerGroup is the readers of one machine in one region.
type readerGroup struct {
	// index is unique among the groups of all machines.
	index, region int
	// share is the group's fraction of all reads.
	share float64
}

// listReaderGroups returns the groups of this machine, if the first of every stride reader machines of a region reads.
// An emulated mesh has one for each region.
func (m *Mesh) listReaderGroups(stride int) (groups []readerGroup) {
	for region, name := range testnet.RegionNames {
		share := float64(testnet.ReaderPercents[region]) / 100
		if m.isEmulated() {
			groups = append(groups, readerGroup{region, region, share})
			continue
		}
		var indexes []int
		readerCount := 0
		for index, machine := range m.Machines {
			if machine.Role == roleReader && machine.Region == name {
				if readerCount%stride == 0 {
					indexes = append(indexes, index)
				}
				readerCount++
			}
		}
		if slices.Contains(indexes, m.MachineIndex) {
			groups = append(groups, readerGroup{m.MachineIndex, region, share / float64(len(indexes))})
		}
	}
	return groups
}
