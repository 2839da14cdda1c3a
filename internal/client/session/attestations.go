package session

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// correctMirror returns mirror with the URL that its server has signed and, if withState is set, with its audited state.
func (m MeshView) correctMirror(mirror download.Mirror, withState bool) download.Mirror {
	latest, ok := m.Latest[mirror.ID]
	if !ok {
		return mirror
	}
	if url, err := trustfile.ParseServerURL(latest.Statement().PublicURL); err == nil {
		mirror.URL = url
	}
	if withState {
		mirror.Verified = m.Snapshot.Find(mirror.ID).DescribeMirror().Verified
	}
	return mirror
}

// attestationSourceCount is the number of servers whose attestations are merged, so that one
// server cannot hide evidence or an auditor's failing verdict.
const attestationSourceCount = 3

// MeshView is the state of every server, derived locally from signed statements.
type MeshView struct {
	Snapshot *audit.Snapshot
	// Latest holds the attestation with the highest sequence of each server.
	Latest map[identity.PublicKey]attestation.Verified
}

// FetchMeshView derives the state of every server from the attestations that several servers send.
func (c *Client) FetchMeshView(ctx context.Context) (MeshView, error) {
	members, err := c.FetchMembership(ctx)
	if err != nil {
		return MeshView{}, err
	}
	var candidates []attestation.Signed
	var excluded []identity.PublicKey
	seen, neededCount := map[identity.Hash]bool{}, attestationSourceCount
	err = CollectAnswers(ctx, c.Servers, AskPlan{AnswerCount: neededCount}, c.fetchAttestations, func(answer protocol.Attestations) int {
		for _, signed := range limitAttestations(answer.Attestations, members) {
			identity := signing.HashValue("attestation-envelope/1", signed)
			if _, isMember := members.FindServer(signed.Signer); isMember && !seen[identity] {
				seen[identity], candidates = true, append(candidates, signed)
			}
		}
		for _, item := range answer.Evidence[:min(len(answer.Evidence), len(members.Servers))] {
			if finding, err := item.Verify(c.ArchiveID); err == nil {
				excluded = append(excluded, finding.Server)
			}
		}
		neededCount--
		return neededCount
	})
	if err != nil {
		return MeshView{}, fmt.Errorf("fetch attestations: %w", err)
	}
	verified := attestation.VerifyBatch(c.ArchiveID, candidates)
	slices.SortFunc(verified, func(a, b attestation.Verified) int {
		return cmp.Compare(a.Statement().Sequence, b.Statement().Sequence)
	})
	policy, now := members.ResolvePolicy(c.Genesis.Policy), time.Now()
	mesh := MeshView{Snapshot: audit.Evaluate(members, policy, verified, excluded, now), Latest: map[identity.PublicKey]attestation.Verified{}}
	mesh.Snapshot.FetchPage = newPageFetcher(c)
	for _, item := range verified {
		mesh.Latest[item.Signer()] = item
	}
	return mesh, ctx.Err()
}

func (c *Client) fetchAttestations(ctx context.Context, target *Server) (protocol.Attestations, error) {
	data, err := c.CallTarget(ctx, target, http.MethodGet, protocol.AttestationsRoute, nil, protocol.MaxAnswerBytes)
	if err != nil {
		return protocol.Attestations{}, err
	}
	return signing.Decode[protocol.Attestations](data)
}

// newPageFetcher returns a fetcher that asks each server at its attested URL.
func newPageFetcher(c *Client) audit.PageFetcher {
	return func(ctx context.Context, server *audit.ServerStatus, hash signing.Hash) (*attestation.Page, error) {
		url, err := trustfile.ParseServerURL(server.PublicURL)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
		encoded, err := c.CallServer(ctx, url, http.MethodPost, attestation.PageRoute, signing.Encode(attestation.PageRequest{Hash: hash}), attestation.MaxPageBytes)
		if err != nil {
			return nil, err
		}
		return attestation.ParsePage(hash, encoded)
	}
}

// FindServer returns the server that name identifies: its ID, a prefix of at least 8 digits of its
// ID, its name, OPERATOR/NAME, or its public URL.
func (m MeshView) FindServer(name string) (*audit.ServerStatus, error) {
	if id, err := signing.ParsePublicKey(name); err == nil && m.Snapshot.Find(id) != nil {
		return m.Snapshot.Find(id), nil
	}
	var matches []*audit.ServerStatus
	for index, member := range m.Snapshot.Members.Servers {
		status := m.Snapshot.Servers[index]
		if name == member.Name || name == m.Snapshot.Members.Operators[member.OperatorIndex].Name+"/"+member.Name ||
			len(name) >= 8 && strings.HasPrefix(member.Key.String(), strings.ToLower(name)) ||
			status.PublicURL != "" && strings.TrimSuffix(name, "/") == strings.TrimSuffix(status.PublicURL, "/") {
			matches = append(matches, status)
		}
	}
	if len(matches) == 0 {
		return nil, fmt.Errorf("server %q: %w; give an ID, name or public URL from `mirrormesh servers`", name, model.ErrNotFound)
	}
	if len(matches) > 1 {
		return nil, fmt.Errorf("%w: server %q matches %d servers; give its full ID", model.ErrInvalidArgument, name, len(matches))
	}
	return matches[0], nil
}

// limitAttestations returns as many of attestations as an honest server of members can report.
func limitAttestations(attestations []attestation.Signed, members *membership.Membership) []attestation.Signed {
	return attestations[:min(len(attestations), (1+attestation.MaxPredecessorCount)*len(members.Servers))]
}
