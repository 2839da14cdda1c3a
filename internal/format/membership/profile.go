package membership

// A server's profile is its region, link rate and capacity.

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// validateProfile checks the region, link rate and capacity of server.
func (m *Membership) validateProfile(server NewServer) error {
	switch {
	case server.Region != "" && !slices.Contains(m.Regions, server.Region):
		return fmt.Errorf("server %.100q: region=%.40q is not one of the archive's regions %v", server.Name, server.Region, m.Regions)
	case server.LinkMbit < 0 || server.LinkMbit > MaxLinkMbit:
		return fmt.Errorf("server %.100q: linkMbit=%d must be from 0 to %d", server.Name, server.LinkMbit, MaxLinkMbit)
	case server.CapacityBytes < 0:
		return fmt.Errorf("server %.100q: capacityBytes=%d must not be negative", server.Name, server.CapacityBytes)
	}
	return nil
}

// Profile returns s in the form that a change names.
func (s Server) Profile() NewServer {
	return NewServer{Key: s.Key, Name: s.Name, Region: s.Region, LinkMbit: s.LinkMbit, CapacityBytes: s.CapacityBytes}
}

// applyProfile returns s with the profile of update. A capacity of 0 keeps the current one.
func (s Server) applyProfile(update NewServer) Server {
	s.Region, s.LinkMbit = update.Region, update.LinkMbit
	s.CapacityBytes = cmp.Or(update.CapacityBytes, s.CapacityBytes)
	return s
}

// updateServers sets the profiles of change.Servers, which must belong to change.Operator if that
// is set. Each name must match its key, since the signers read the name.
func (m *Membership) updateServers(change Change) error {
	remaining := map[signing.PublicKey]*Server{}
	for index, server := range m.Servers {
		if server.State == ServerActive && (change.Operator == "" || change.Operator == m.Operators[server.OperatorIndex].Name) {
			remaining[server.Key] = &m.Servers[index]
		}
	}
	for _, update := range change.Servers {
		server := remaining[update.Key]
		if server == nil || server.Name != update.Name {
			return fmt.Errorf("server %s must be listed once, be active, have name=%.100q, and belong to the operator that the change names, if any", update.Key, update.Name)
		}
		if err := m.validateProfile(update); err != nil {
			return err
		}
		*server = server.applyProfile(update)
		delete(remaining, update.Key)
	}
	return nil
}

// hasProfiles reports whether each of change.Servers has the profile that change gives it.
func (m *Membership) hasProfiles(change Change) bool {
	return !slices.ContainsFunc(change.Servers, func(update NewServer) bool {
		index, found := m.FindServer(update.Key)
		return !found || !reflect.DeepEqual(m.Servers[index], m.Servers[index].applyProfile(update))
	})
}

// hasCertifiedLinks reports whether, for each of servers, the named operator has an active server
// that is at least as fast and in the same region. Any region matches a server that names none.
func (m *Membership) hasCertifiedLinks(operatorName string, servers []NewServer) bool {
	maxLinkMbit := map[string]int{"": 0}
	for _, server := range m.Servers {
		if server.State == ServerActive && m.Operators[server.OperatorIndex].Name == operatorName {
			maxLinkMbit[server.Region] = max(maxLinkMbit[server.Region], server.LinkMbit)
			maxLinkMbit[""] = max(maxLinkMbit[""], server.LinkMbit)
		}
	}
	return !slices.ContainsFunc(servers, func(server NewServer) bool {
		limit, found := maxLinkMbit[server.Region]
		return !found || server.LinkMbit > limit
	})
}
