package objectstore_test

import (
	"bytes"
	"errors"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestRecoverTreeStoresOnlyVerifiedProofs(t *testing.T) {
	data := make([]byte, content.MaxSpanSize+5*content.GroupSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	expected, _ := content.ComputeTree(data)
	object, directory := content.DescribeBytes(data), t.TempDir()
	store := openStore(t, directory, objectstore.Options{})
	formatPath := func(kind string) string {
		return filepath.Join(directory, kind, object.ID.String()[:2], object.ID.String())
	}
	data[0]++
	path := formatPath("quarantine")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
	damaged, err := store.OpenDamaged(object)
	require.NoError(t, err)
	defer damaged.Close()
	for candidateCount := 1; candidateCount <= 2; candidateCount++ {
		err := damaged.RecoverTree(func(span content.Span) iter.Seq[[]byte] {
			proof, _ := content.AppendProof(nil, bytes.NewReader(expected), object.Size, span)
			altered := slices.Clone(proof)
			altered[len(altered)-1]++
			return slices.Values([][]byte{altered, proof}[:candidateCount])
		})
		actual, _ := os.ReadFile(formatPath("trees"))
		if hasValidProof := candidateCount == 2; (err == nil) != hasValidProof || (actual != nil) != hasValidProof || hasValidProof && !bytes.Equal(actual, expected) {
			t.Errorf("candidateCount=%d: RecoverTree returned %v and stored %d bytes, and the object's tree has %d", candidateCount, err, len(actual), len(expected))
		}
	}
}
