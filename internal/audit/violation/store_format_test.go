package violation

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// Every later version must load this file.
func TestStoredFailuresOfVersion1AreLoaded(t *testing.T) {
	expected := Failure{
		Server: signing.PublicKey{1}, Outcome: attestation.OutcomeFalseReceipt, Expiry: 1_800_000_000,
		FileLists: [][]content.ID{{{2}}, {{3}, {4}}}, Incarnation: signing.Incarnation{5}, MajorityCount: 2, IsOwn: true,
	}
	path := filepath.Join("testdata", "conduct-v1.cbor")
	golden.Check(t, path, signing.Encode([]Failure{expected}))
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	if store, err := DecodeStore(encoded); err != nil || !reflect.DeepEqual(store.failures[expected.getKey()], expected) {
		t.Errorf("failures=%+v err=%v, expected %+v", store.failures, err, expected)
	}
}
