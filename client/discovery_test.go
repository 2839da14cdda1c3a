package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// startWithOneSeed returns a mesh of 4 servers whose archive file names only the first.
func startWithOneSeed(t *testing.T) *apitest.Mesh {
	mesh := startMesh(t, 4)
	keepSeeds(t, mesh, 1)
	return mesh
}

func TestReaderPassesAnOnlySeedThatIsNotCurrent(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*apitest.Server){
		"importing": func(seed *apitest.Server) {
			seed.CutOff()
			seed.IsImporting.Store(true)
		},
		"isolated": func(seed *apitest.Server) { isolateServers(seed) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := startWithOneSeed(t)
			mesh.Publish(map[string][]byte{"kept": []byte("results"), "replaced": []byte("old")})
			applyFault(mesh.Servers[0])
			expectedEpoch := mesh.Publish(map[string][]byte{"replaced": []byte("new"), "added": []byte("new")})
			open := func() *client.Client { return openReader(t, mesh, client.Options{}) }
			checkRead(t, open(), "added", []byte("new"))
			checkNewOrMarked(t, open(), "replaced")
			checkRead(t, open(), "blake3:"+content.DescribeBytes([]byte("results")).ID.String(), []byte("results"))
			if actual, err := open().Refresh(t.Context()); err != nil || actual.Number != expectedEpoch {
				t.Errorf("Refresh = %+v, %v; expected epoch=%d", actual, err, expectedEpoch)
			}
		})
	}
}

func TestMissIsConfirmedWhileTheOnlySeedIsDown(t *testing.T) {
	t.Parallel()
	mesh := startWithOneSeed(t)
	mesh.Publish(map[string][]byte{"file": {1}})
	reader := openReader(t, mesh, client.Options{})
	reader.RefreshHolderMap(t.Context())
	mesh.Servers[0].Kill()
	if _, err := reader.Resolve(t.Context(), "absent", 0); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Resolve: err=%v, expected ErrNotFound", err)
	}
}

func TestMapOfACutOffSeedKeepsTheDiscoveredServers(t *testing.T) {
	t.Parallel()
	mesh := startWithOneSeed(t)
	seed := mesh.Servers[0]
	mesh.Publish(map[string][]byte{"file": {1}})
	isolateServers(seed)
	seed.SetFault(rewriteAnswer(func(answer *protocol.Answer) {
		answer.HolderMap = slices.DeleteFunc(answer.HolderMap, func(report protocol.MirrorShards) bool { return report.Mirror.URL != seed.URL })
	}))
	reader := openReader(t, mesh, client.Options{})
	if _, err := reader.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	for version := range byte(3) {
		reader.RefreshHolderMap(t.Context())
		mesh.Publish(map[string][]byte{"file": {2 + version}})
		reader.ExpireCertificate()
		if _, err := reader.Refresh(t.Context()); err != nil {
			t.Fatalf("Refresh after mapCount=%d: %v", version+1, err)
		}
		checkRead(t, reader, "file", []byte{2 + version})
	}
}
