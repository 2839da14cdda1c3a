package client_test

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestIsolatedServersReportNoFileAsAbsent(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"known": {1}})
	for _, server := range mesh.Servers {
		server.CutOff()
		server.IsIsolated.Store(true)
	}
	mesh.Publish(map[string][]byte{"saved": {2}})
	reader := openReader(t, mesh, client.Options{})
	checkRead(t, reader, "known", []byte{1})
	_ = checkReadError(t, reader, "saved", client.ErrUnavailable)
}

func TestOnlyTheAbsenceFromAPastEpochComesFromTheCache(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	epoch := mesh.Publish(map[string][]byte{"known": {1}})
	reader := openReader(t, mesh, client.Options{})
	checkRead(t, reader, "known", []byte{1})
	mesh.Publish(map[string][]byte{"saved": {2}})
	checkRead(t, reader, "saved", []byte{2})
	for _, server := range mesh.Servers {
		server.Kill()
	}
	for selectedEpoch, expected := range map[uint64]error{epoch: client.ErrNotFound, 0: client.ErrUnavailable, epoch + 5: client.ErrUnavailable} {
		if _, err := reader.Resolve(t.Context(), "absent", selectedEpoch); !errors.Is(err, expected) {
			t.Errorf("Resolve(epoch=%d) without a server returned %v, expected %v", selectedEpoch, err, expected)
		}
	}
}
