package compatibility

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// format1Fixtures predate regions, old versions and the anchor.
var format1Fixtures = []string{"version-1", "version-2"}

func checkSettings(ctx context.Context, t *testing.T, archive *client.Client) {
	members, err := archive.FetchMembership(ctx)
	require.NoError(t, err)
	if !members.HasFormat(2) || !slices.Equal(members.Regions, []string{"eu", "us"}) || members.Address == "" {
		t.Errorf("format=%d regions=%q address=%q, expected format 2, eu and us, and an address", members.Format, members.Regions, members.Address)
	}
	if actual := members.Servers[0]; actual.Region != "eu" || actual.LinkMbit != 2000 {
		t.Errorf("server = %+v, expected region=eu and linkMbit=2000", actual)
	}
	if actual, expected := archive.GetPolicySettings(members).RetentionPeriod, 2400*time.Hour; actual != expected {
		t.Errorf("retentionPeriod=%v, expected %v", actual, expected)
	}
}

func checkOldVersions(ctx context.Context, t *testing.T, archive *client.Client) {
	oldest := map[string]client.Version{}
	for version, err := range archive.Versions(ctx, "", true) {
		require.NoError(t, err)
		if known, isKnown := oldest[version.Path]; !isKnown || version.AddedEpoch < known.AddedEpoch {
			oldest[version.Path] = version
		}
	}
	for path, expected := range map[string]string{"files/replaced.txt": "first\n", "files/deleted.txt": "deleted\n"} {
		var actual bytes.Buffer
		_, err := archive.Read(ctx, path, client.ReadOptions{Epoch: oldest[path].AddedEpoch}, &actual)
		if err != nil || actual.String() != expected || oldest[path].SupersededEpoch == 0 {
			t.Errorf("Read(%+v) = %q, %v, expected the superseded content %q", oldest[path], actual.String(), err, expected)
		}
	}
	if retired, purged := oldest["retired/1"], oldest["retired/2"]; retired.PurgedEpoch != 0 || purged.PurgedEpoch == 0 {
		t.Errorf("versions = %+v and %+v, expected only the second to be purged", retired, purged)
	}
}

// checkAnchor reads the fixture's own file, because a running server rewrites its copy.
func checkAnchor(t *testing.T, archive *client.Client, fixture string) {
	anchor, err := trustfile.LoadAnchor(trustfile.GetAnchorPath(filepath.Join(fixture, "server.key")), archive.ArchiveID())
	require.NoError(t, err)
	if anchor.Checkpoint.Header.Epoch == 0 {
		t.Error("the anchor has epoch=0, expected a certified epoch")
	}
}
