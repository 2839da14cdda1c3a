package testnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Grow takes a new network from its founder to the planned members and voters, and leaves the
// voters running. It does nothing if the genesis has every member.
func (n *Network) Grow(ctx context.Context) error {
	state := n.State()
	if !state.Topology.FromInit {
		return nil
	}
	members, err := PlanMembers(state.Topology)
	if err != nil {
		return err
	}
	if err := n.Start(FounderName); err != nil {
		return err
	}
	founder := n.State().Servers[0]
	if !founder.Remote {
		if err := admitMembers(ctx, state, bypassEmulator(founder), listAdmissions(members)); err != nil {
			return fmt.Errorf("admit the members: %w", err)
		}
	}
	operatorCount := len(members.Operators)
	if err := waitForMembership(ctx, []Server{founder}, operatorCount, 1); err != nil {
		return err
	}
	// A standby would claim the vote of an operator whose first server waits long for its turn.
	isVoter := func(server Server) bool { return server.Voter }
	if err := n.Start(Names(state.Select(isVoter))...); err != nil {
		return err
	}
	voters := n.State().Select(isVoter)
	return waitForMembership(ctx, voters, operatorCount, len(voters))
}

// bypassEmulator returns server with the URL of its own listener, since growth makes one request after another.
func bypassEmulator(server Server) Server {
	_, port, _ := net.SplitHostPort(server.Listeners.Public) // The plan has built both addresses.
	server.PublicURL = server.PublicURL[:strings.LastIndex(server.PublicURL, ":")+1] + port
	return server
}

// admitMembers certifies one change in each epoch, so that the membership has the planned order.
func admitMembers(ctx context.Context, state State, founder Server, admissions []membership.Admission) error {
	var status protocol.StatusReport
	err := WaitForEach(ctx, []Server{founder}, func(Server) (err error) {
		status, err = fetchJSON[protocol.StatusReport](ctx, founder.PublicURL+protocol.StatusRoute)
		return err
	})
	if err != nil {
		return err
	}
	for index, admission := range admissions {
		change := membership.Change{Kind: membership.AdmitOperator, Admission: &admission}
		if index == 0 {
			if len(admission.Servers) == 1 {
				continue
			}
			change = membership.Change{Kind: membership.EditServers, Operator: admission.Name, Servers: admission.Servers[1:]}
		}
		change.LastValidEpoch = status.Epoch + state.Topology.Policy().ValidEpochCount
		signed := membership.SignedChange{Change: change}.Endorse(status.ArchiveID, state.Topology.DeriveKey("admin"))
		// The operator signs, and the two before it are its sponsors.
		for _, signer := range admissions[max(0, index-2) : index+1] {
			signed = signed.Endorse(status.ArchiveID, state.Topology.DeriveKey("operator/"+signer.Name))
		}
		status.Epoch, err = founder.SubmitChange(ctx, changeset.Change{Membership: &signed})
		if err != nil {
			return fmt.Errorf("%s: %w", admission.Name, err)
		}
	}
	return nil
}

// SubmitChange returns an epoch that has the effect of change.
func (s Server) SubmitChange(ctx context.Context, change changeset.Change) (uint64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.PublicURL+protocol.ChangesRoute, bytes.NewReader(signing.Encode(change)))
	if err != nil {
		return 0, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, protocol.MaxChangeResultSize))
	if err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("POST %s: status=%d: %s", request.URL, response.StatusCode, bytes.TrimSpace(body))
	}
	result, err := signing.Decode[protocol.ChangeResult](body)
	if err == nil && result.Rejection != nil {
		return 0, result.Rejection
	}
	return result.Epoch, err
}

// waitForMembership waits until each of servers reports at least the given counts.
func waitForMembership(ctx context.Context, servers []Server, operatorCount, voterCount int) error {
	return WaitForEach(ctx, servers, func(server Server) error {
		status, err := fetchJSON[protocol.StatusReport](ctx, bypassEmulator(server).PublicURL+protocol.StatusRoute)
		if err == nil && (status.OperatorCount < operatorCount || status.Consensus.VoterCount < voterCount) {
			return fmt.Errorf("the archive has grown to operatorCount=%d and voterCount=%d, expected %d and %d",
				status.OperatorCount, status.Consensus.VoterCount, operatorCount, voterCount)
		}
		return err
	})
}

// PlanMembers returns the operators and servers that a network of topology has once it has grown.
func PlanMembers(topology Topology) (*membership.Membership, error) {
	planned, _, err := planArchive(topology)
	return planned.Members, err
}
