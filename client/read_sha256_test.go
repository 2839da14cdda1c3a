package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestWholeReadBySHA256FailsIfTheManifestPairsItWithOtherBytes(t *testing.T) {
	mesh, honest := apitest.Start(t, 2), generateBytes(3<<20)
	mesh.Publish(map[string][]byte{"honest": honest})
	reader := openReader(t, mesh, client.Options{})
	reference := fmt.Sprintf("sha256:%x", sha256.Sum256(honest))
	checkRead(t, reader, reference, honest)
	if _, err := reader.Read(t.Context(), reference, client.ReadOptions{Range: client.Range{Offset: 1}}, io.Discard); err != nil {
		t.Errorf("Read of a range = %v", err)
	}
	for _, size := range []int{0, 100, 2 << 20} {
		digest := sha256.Sum256(fmt.Append(nil, size))
		mesh.PublishWithSHA256(fmt.Sprint(size), generateBytes(size), digest)
		if _, err := reader.Read(t.Context(), fmt.Sprintf("sha256:%x", digest), client.ReadOptions{}, io.Discard); !errors.Is(err, client.ErrVerification) {
			t.Errorf("size=%d: Read = %v, expected ErrVerification", size, err)
		}
	}
}
