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

// The roles of machines. That of a server's machine is "server-" and its link rate in Mbit/s.
const (
	roleCoordinator = "coordinator"
	roleReader      = "reader"
	roleSybil       = "sybil"
)

// Machine is one host of a run.
type Machine struct {
	Host   string `json:"host,omitempty"`
	Role   string `json:"role"`
	Region string `json:"region"`
	// serverIndex is that of the honest server on the machine, or -1.
	serverIndex int
}

// Layout selects the machines that run no honest server.
type Layout struct {
	// ReaderMachineCount is 0 for 4 machines for every 15 servers.
	ReaderMachineCount int
	SybilMachineCount  int
}

// PlanMachines returns the coordinator, one machine for each honest server by region and link, the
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
	machines := []Machine{{Role: roleCoordinator, Region: testnet.RegionNames[0], serverIndex: -1}}
	for _, region := range testnet.RegionNames {
		for _, linkMbit := range testnet.LinkClassesMbit {
			for index, server := range servers[:topology.ServerCount] {
				if server.Region == region && server.LinkMbit == linkMbit {
					machines = append(machines, Machine{Role: formatServerRole(linkMbit), Region: region, serverIndex: index})
				}
			}
		}
	}
	for region, count := range testnet.Apportion(readerCount, testnet.ReaderPercents, slices.Repeat([]int{1}, testnet.RegionCount)) {
		machines = append(machines, slices.Repeat([]Machine{{Role: roleReader, Region: testnet.RegionNames[region], serverIndex: -1}}, count)...)
	}
	return append(machines, slices.Repeat([]Machine{{Role: roleSybil, Region: testnet.RegionNames[0], serverIndex: -1}}, l.SybilMachineCount)...), nil
}

func formatServerRole(linkMbit int) string { return fmt.Sprintf("server-%d", linkMbit) }

// listServerHosts returns the host of each server of topology, in membership order.
func listServerHosts(topology testnet.Topology, machines []Machine) []string {
	hosts := make([]string, topology.ServerCount)
	var sybilHosts []string
	for _, machine := range machines {
		if machine.serverIndex >= 0 {
			hosts[machine.serverIndex] = machine.Host
		} else if machine.Role == roleSybil {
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

// listReaderGroups returns the groups of this machine. An emulated mesh has one for each region.
func (m *Mesh) listReaderGroups() (groups []readerGroup) {
	for region, name := range testnet.RegionNames {
		share := float64(testnet.ReaderPercents[region]) / 100
		if m.isEmulated() {
			groups = append(groups, readerGroup{region, region, share})
			continue
		}
		var indexes []int
		for index, machine := range m.Machines {
			if machine.Role == roleReader && machine.Region == name {
				indexes = append(indexes, index)
			}
		}
		if slices.Contains(indexes, m.MachineIndex) {
			groups = append(groups, readerGroup{m.MachineIndex, region, share / float64(len(indexes))})
		}
	}
	return groups
}
