package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

func TestRestoreVersionsAsksEveryServerAndReportsTheSilentOnes(t *testing.T) {
	t.Parallel()
	const serverCount = 16
	archive := membershiptest.NewFormat1(serverCount, serverCount)
	mesh, reader, publisher := makeMeshWritable(t, apitest.StartArchive(t, archive), certifyAfterFences(1))
	newPublishStep("directory/file", "other")(mesh)
	upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 4, LastValidEpoch: changesettest.NeverExpires}}
	mesh.Source.Advance(changeset.Change{Membership: new(upgrade.Endorse(archive.ID, archive.AdminKey))})
	policy := archive.Genesis.Policy
	ranking := placement.New(archive.Genesis.Members, policy.ShardBits).RankAll(content.Shard(content.DescribeBytes([]byte(storedText)).ID, policy.ShardBits))
	for _, serverIndex := range ranking[:serverCount-1] {
		mesh.Servers[serverIndex].SetFault(newEmptyHolderFault(mesh.Servers[serverIndex].GetFault()))
	}
	holder := mesh.Servers[ranking[serverCount-1]]
	serveWritable := holder.GetFault()
	files := []client.File{collectValues(t, reader.Versions(t.Context(), "directory/file", false))[0].File}

	holder.SetFault(nil) // The honest servers of apitest have no route for uploads.
	if missing, err := publisher.RestoreVersions(t.Context(), files); len(missing) != 1 || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("RestoreVersions without an answer of the holder = %v, %v; expected one version and ErrUnavailable", missing, err)
	}
	holder.SetFault(serveWritable)
	if missing, err := publisher.RestoreVersions(t.Context(), files); len(missing) != 0 || err != nil {
		t.Errorf("RestoreVersions = %v, %v; expected no missing version", missing, err)
	}
	if actual := collectValues(t, reader.Versions(t.Context(), "directory/file", false))[0].State; actual != client.StateSuperseded {
		t.Errorf("state=%s, expected %s", actual, client.StateSuperseded)
	}
}

// newEmptyHolderFault reports the first object of an offer missing, unless storedText is included.
func newEmptyHolderFault(serveWritable apitest.Fault) apitest.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == protocol.UploadRoute {
			body, _ := io.ReadAll(request.Body)
			if !bytes.HasSuffix(body, []byte(storedText)) {
				_, _ = writer.Write(signing.Encode(protocol.UploadResult{Missing: []uint32{0}}))
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		serveWritable(writer, request, honest)
	}
}
