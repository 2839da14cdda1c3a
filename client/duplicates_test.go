package client_test

import (
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestListedFilesDoNotHideADuplicate(t *testing.T) {
	t.Parallel()
	for _, copyCount := range []int{8, 100, protocol.MaxScannedVersionCount} {
		mesh, reader, publisher := startWritableMesh(t, certifyChange)
		copies := map[string][]byte{}
		for index := range copyCount {
			copies[fmt.Sprint("study/", index)] = []byte("confidential")
		}
		epoch := mesh.Publish(copies)
		mesh.Publish(map[string][]byte{"backup": []byte("confidential")})
		files, err := publisher.PlanRetirement(t.Context(), "study", client.RetireOptions{Recursive: true, Epoch: epoch})
		require.NoError(t, err)
		duplicates, err := reader.FindDuplicates(t.Context(), files, "")
		if copyCount == protocol.MaxScannedVersionCount && err != nil { // The search is complete after the retirement.
			if _, err := publisher.Retire(t.Context(), files, "withdrawn"); err != nil {
				t.Fatal(err)
			}
			duplicates, err = reader.FindDuplicates(t.Context(), files, "")
		}
		if err != nil || len(duplicates) != 1 || duplicates[0].Path != "backup" {
			t.Errorf("copyCount=%d: FindDuplicates = %v, %v; expected backup", copyCount, duplicates, err)
		}
	}
}
