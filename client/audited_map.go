package client

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/admin"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
)

// AuditedMap lists the verified servers and their files. Unlike the hints that reads use, it is derived
// from signed statements, so no server can add itself to it. It is immutable.
type AuditedMap struct {
	// Mirrors are the verified servers, in the order of the membership.
	Mirrors []Mirror
	// Members is the certified membership.
	Members *Membership
	// RefreshInterval is the time after which servers may have signed new statements.
	RefreshInterval time.Duration

	snapshot *audit.Snapshot
	// mirrorsByIndex has the indexes of Members.Servers. A server that Mirrors lacks has the zero value.
	mirrorsByIndex []Mirror
}

// FetchAuditedMap returns the current map, for a caller whose readers cannot verify a mirror's bytes.
func (c *Client) FetchAuditedMap(ctx context.Context) (*AuditedMap, error) {
	mesh, err := c.session.FetchMeshView(ctx)
	if err != nil {
		return nil, err
	}
	members := mesh.Snapshot.Members
	audited := &AuditedMap{
		Members: newMembership(members), RefreshInterval: members.ResolvePolicy(c.session.Genesis.Policy).AttestationMinInterval,
		snapshot: mesh.Snapshot, mirrorsByIndex: make([]Mirror, len(members.Servers)),
	}
	for index, status := range mesh.Snapshot.Servers {
		mirror, err := session.ConvertMirror(status.DescribeMirror())
		if err == nil && mirror.Verified {
			audited.mirrorsByIndex[index] = read.NewMirror(mirror)
			audited.Mirrors = append(audited.Mirrors, read.NewMirror(mirror))
		}
	}
	// A caller that reads no bytes would otherwise know only the seeds.
	if len(c.session.ListMappedMirrors()) < max(len(audited.Mirrors), 1) {
		c.session.RefreshHolderMap(ctx)
	}
	c.session.ScheduleRefresh()
	return audited, nil
}

// FindHolders returns the verified servers that claim the shard of id and do not report the file as missing.
func (m *AuditedMap) FindHolders(id Hash) []Mirror {
	claimants := m.snapshot.Claimants(id)
	holders := make([]Mirror, len(claimants))
	for position, status := range claimants {
		holders[position] = m.mirrorsByIndex[status.Index]
	}
	return slices.DeleteFunc(holders, func(mirror Mirror) bool { return !mirror.Verified })
}

// FetchAuditedArchiveFile is [Client.FetchArchiveFile] with the servers of audited.
func (c *Client) FetchAuditedArchiveFile(ctx context.Context, audited *AuditedMap) ([]byte, error) {
	return admin.BuildArchiveFile(ctx, c.session, audited.snapshot.Members, func(index int) Mirror { return audited.mirrorsByIndex[index] })
}
