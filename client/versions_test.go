package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestVersionsListsOneEpochDuringAnUpdate(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	files := generateFiles("directory", 16_000) // Their pages exceed one answer.
	mesh.Publish(files)
	reader := openReader(t, mesh, client.Options{})
	var lastPath string
	for path := range files {
		lastPath = max(lastPath, path)
	}
	stateCounts := map[client.VersionState]int{}
	for version, err := range reader.Versions(t.Context(), "directory", true) {
		if err == nil && len(stateCounts) == 0 {
			mesh.Publish(map[string][]byte{version.Path: []byte("new"), lastPath: []byte("new")})
			_, err = reader.Refresh(t.Context())
		}
		require.NoError(t, err)
		stateCounts[version.State]++
	}
	if len(stateCounts) != 1 || stateCounts[client.StateLive] != len(files) {
		t.Errorf("stateCounts=%v, expected only %d live versions", stateCounts, len(files))
	}
}

// generateLongPathFiles returns files under "directory" whose pages exceed one answer.
func generateLongPathFiles() map[string][]byte {
	files := map[string][]byte{}
	for index := range 800 {
		files[fmt.Sprintf("directory/%d%s", index, strings.Repeat("x", 4000))] = []byte(storedText)
	}
	return files
}

// listLastVersionDuringChange returns the oldest version of the last path under "directory". It calls change after the first one.
func listLastVersionDuringChange(t *testing.T, mesh *apitest.Mesh, change func()) (last client.Version) {
	t.Helper()
	reader := openReader(t, mesh, client.Options{})
	for version, err := range reader.Versions(t.Context(), "directory", true) {
		if err == nil && last.Path == "" {
			change()
			_, err = reader.Refresh(t.Context())
		}
		require.NoError(t, err)
		if version.Path != last.Path {
			last = version
		}
	}
	return last
}

func TestVersionsListsOneEpochDuringAPurge(t *testing.T) {
	t.Parallel()
	const path = "directory/~last"
	mesh := apitest.Start(t, 4)
	files := generateLongPathFiles()
	files[path] = []byte("purged")
	epoch := mesh.Publish(files)
	mesh.Source.Retire("withdrawn", path)
	for _, expectedEpoch := range []uint64{0, epoch + 2} {
		version := listLastVersionDuringChange(t, mesh, func() { mesh.Source.Purge(path, epoch) })
		if version.PurgedEpoch != expectedEpoch || (version.State == client.StatePurged) != (expectedEpoch != 0) {
			t.Errorf("version=%+v, expected purgedEpoch=%d", version, expectedEpoch)
		}
	}
}

func TestVersionsListsOneEpochDuringARestore(t *testing.T) {
	t.Parallel()
	const path = "directory/~last"
	archive := membershiptest.NewFormat1(4, 4)
	mesh := apitest.StartArchive(t, archive)
	mesh.Publish(generateLongPathFiles())
	epoch := mesh.Publish(map[string][]byte{path: []byte("old")})
	replacement := changesettest.Put(mesh.Source.Tree(), path, []byte("new"))
	replacement.Reason = "replaced"
	mesh.Source.Apply(replacement)
	upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 2, LastValidEpoch: changesettest.NeverExpires}}
	mesh.Source.Advance(changeset.Change{Membership: new(upgrade.Endorse(archive.ID, archive.AdminKey))})
	entry, _, err := mesh.Source.Tree().Lookup(path, epoch)
	if err != nil || entry.Reason == "" {
		t.Fatalf("Lookup = %+v, %v; expected a reason", entry, err)
	}
	version := listLastVersionDuringChange(t, mesh, func() { mesh.Source.Apply(changesettest.Restore(entry)) })
	if version.State != client.StateRestorable || version.Reason != entry.Reason {
		t.Errorf("version=%+v, expected a restorable one with reason=%q", version, entry.Reason)
	}
}

func TestOneServerHidesNoDuplicate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte(storedText), "copy": []byte(storedText)})
		reader := openReader(t, mesh, client.Options{})
		file := collectValues(t, reader.Versions(t.Context(), "file", false))[0].File
		var hasLied atomic.Bool
		for _, server := range mesh.Servers {
			server.SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
				if request.URL.Path == protocol.VersionsRoute && !hasLied.Swap(true) {
					return signing.Encode([]protocol.Location{})
				}
				return body
			}))
		}
		startTime := time.Now()
		duplicates, err := reader.FindDuplicates(t.Context(), []client.File{file}, "")
		// The first answer may decide only after furtherAnswerTimeout.
		if err != nil || (len(duplicates) != 1 && time.Since(startTime) < 3*time.Second) {
			t.Errorf("FindDuplicates = %v, %v; expected the copy", duplicates, err)
		}
	})
}

func TestLocateContentsIgnoresTheOrderOfLocations(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	purgedEpoch := mesh.Publish(map[string][]byte{"purged": []byte(storedText)})
	mesh.Source.Retire("withdrawn", "purged")
	mesh.Source.Purge("purged", purgedEpoch)
	copyEpoch := mesh.Publish(map[string][]byte{"copy": []byte(storedText)})
	for _, server := range mesh.Servers {
		server.SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
			if request.URL.Path == protocol.VersionsRoute {
				return signing.Encode([]protocol.Location{{Path: "purged", AsOf: purgedEpoch}, {Path: "copy", AsOf: copyEpoch}})
			}
			return body
		}))
	}
	for _, isCopyRetired := range []bool{false, true} {
		if isCopyRetired {
			mesh.Source.Retire("withdrawn", "copy")
		}
		reader := openReader(t, mesh, client.Options{})
		file := collectValues(t, reader.Versions(t.Context(), "purged", false))[0].File
		if located, err := reader.LocateContents(t.Context(), []client.File{file}); err != nil || located[0].Path != "copy" {
			t.Errorf("isCopyRetired=%t: LocateContents = %+v, %v; expected the copy", isCopyRetired, located, err)
		}
	}
}
