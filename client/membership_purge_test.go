package client_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFormat1PurgeHasNoEffectOnALaterRetirement(t *testing.T) {
	t.Parallel()
	archive := membershiptest.NewFormat1(1, 1)
	mesh := apitest.StartArchive(t, archive)
	purge := governance.NewChangeFile(archive.ID, membership.Change{
		Kind: membership.PurgeObjects, IDs: []client.Hash{content.DescribeBytes([]byte(storedText)).ID}, LastValidEpoch: changesettest.NeverExpires,
	})
	for _, isPurged := range []bool{true, false} {
		mesh.Publish(map[string][]byte{"personal": []byte(storedText)})
		mesh.Source.Retire("withdrawn", "personal")
		if isPurged {
			mesh.Source.Advance(changeset.Change{Membership: new(purge.Endorse(archive.ID, archive.AdminKey))})
		}
		reader := openReader(t, mesh, client.Options{})
		members, err := reader.FetchMembership(t.Context())
		require.NoError(t, err)
		if hasEffect, err := reader.HasEffect(t.Context(), members, purge.ConvertChange()); err != nil || hasEffect != isPurged {
			t.Errorf("HasEffect = %t, %v; expected %t", hasEffect, err, isPurged)
		}
	}
}
