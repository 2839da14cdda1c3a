package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// attestationSourceCount is the number of servers whose attestations are merged, so that one
// server cannot hide evidence or an auditor's failing verdict.
const attestationSourceCount = 3

// ServerReport describes one server. See [report.Server].
type ServerReport = report.Server

// HoldersReport lists a file's audited holders. See [report.Holders].
type HoldersReport = report.Holders

// meshView is the state of every server, derived locally from signed statements.
type meshView struct {
	snapshot *audit.Snapshot
	// latest holds the attestation with the highest sequence of each server.
	latest map[ServerID]attestation.Verified
}

// FetchServers returns the state of every server of the membership. It derives the states from
// signed attestations and evidence, and judges their age by the local clock.
func (c *Client) FetchServers(ctx context.Context) ([]ServerReport, error) {
	mesh, err := c.fetchMeshView(ctx)
	if err != nil {
		return nil, err
	}
	return audit.DescribeServers(mesh.snapshot, mesh.snapshot.Servers...), nil
}

// FetchHolders returns the audited holders of the live file that reference names.
// It derives them as [Client.FetchServers] does.
func (c *Client) FetchHolders(ctx context.Context, reference string) (HoldersReport, error) {
	file, err := c.Resolve(ctx, reference, 0)
	if err != nil {
		return HoldersReport{}, err
	}
	mesh, err := c.fetchMeshView(ctx, file.object().ID)
	if err != nil {
		return HoldersReport{}, err
	}
	return audit.DescribeHolders(mesh.snapshot, file.object(), file.AddedEpoch), nil
}

// fetchMeshView also fetches the retained ranges that decide who holds the files ids.
func (c *Client) fetchMeshView(ctx context.Context, ids ...content.ID) (meshView, error) {
	members, err := c.fetchMembership(ctx)
	if err != nil {
		return meshView{}, err
	}
	var candidates []attestation.Signed
	var excluded []ServerID
	seen, neededCount := map[Hash]bool{}, attestationSourceCount
	err = collectAnswers(ctx, c.servers, askPlan{answerCount: neededCount}, c.fetchAttestations, func(answer protocol.Attestations) int {
		for _, signed := range limitAttestations(answer.Attestations, members) {
			identity := signing.HashValue("attestation-envelope/1", signed)
			if _, isMember := members.FindServer(signed.Signer); isMember && !seen[identity] {
				seen[identity], candidates = true, append(candidates, signed)
			}
		}
		for _, item := range answer.Evidence[:min(len(answer.Evidence), len(members.Servers))] {
			if finding, err := item.Verify(c.archiveID); err == nil {
				excluded = append(excluded, finding.Server)
			}
		}
		neededCount--
		return neededCount
	})
	if err != nil {
		return meshView{}, fmt.Errorf("fetch attestations: %w", err)
	}
	verified := attestation.VerifyBatch(c.archiveID, candidates)
	slices.SortFunc(verified, func(a, b attestation.Verified) int {
		return cmp.Compare(a.Statement().Sequence, b.Statement().Sequence)
	})
	policy, now := members.ResolvePolicy(c.genesis.Policy), time.Now()
	mesh := meshView{snapshot: audit.Evaluate(members, policy, verified, excluded, now), latest: map[ServerID]attestation.Verified{}}
	for _, id := range ids {
		if fetchRetained(ctx, c, mesh.snapshot, id, verified) {
			mesh.snapshot = audit.Evaluate(members, policy, verified, excluded, now)
		}
	}
	for _, item := range verified {
		mesh.latest[item.Signer()] = item
	}
	return mesh, ctx.Err()
}

func (c *Client) fetchAttestations(ctx context.Context, target *server) (protocol.Attestations, error) {
	data, err := c.callTarget(ctx, target, http.MethodGet, protocol.AttestationsRoute, nil, protocol.MaxAnswerBytes)
	if err != nil {
		return protocol.Attestations{}, err
	}
	return signing.Decode[protocol.Attestations](data)
}

// findServer returns the server that name identifies: its ID, a prefix of at least 8 digits of its
// ID, its name, OPERATOR/NAME, or its public URL.
func (m meshView) findServer(name string) (*audit.ServerStatus, error) {
	if id, err := signing.ParsePublicKey(name); err == nil && m.snapshot.Find(id) != nil {
		return m.snapshot.Find(id), nil
	}
	var matches []*audit.ServerStatus
	for index, member := range m.snapshot.Members.Servers {
		status := m.snapshot.Servers[index]
		if name == member.Name || name == m.snapshot.Members.Operators[member.OperatorIndex].Name+"/"+member.Name ||
			len(name) >= 8 && strings.HasPrefix(member.Key.String(), strings.ToLower(name)) ||
			status.PublicURL != "" && strings.TrimSuffix(name, "/") == strings.TrimSuffix(status.PublicURL, "/") {
			matches = append(matches, status)
		}
	}
	if len(matches) == 0 {
		return nil, fmt.Errorf("server %q: %w; give an ID, name or public URL from `mirrormesh servers`", name, ErrNotFound)
	}
	if len(matches) > 1 {
		return nil, fmt.Errorf("%w: server %q matches %d servers; give its full ID", ErrInvalidArgument, name, len(matches))
	}
	return matches[0], nil
}

// limitAttestations returns as many of attestations as an honest server of members can report.
func limitAttestations(attestations []attestation.Signed, members *membership.Membership) []attestation.Signed {
	return attestations[:min(len(attestations), (1+attestation.MaxPredecessorCount)*len(members.Servers))]
}
