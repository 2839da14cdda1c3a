package client_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

func TestReplacementsAndDeletionsShareTheLastEpoch(t *testing.T) {
	// Not parallel: its large changes would delay the tests that have timeouts.
	mesh, reader, publisher := startWritableMesh(t, certifyChange)
	publisher.Timeout = 10 * time.Minute // Five ledgers apply each change in this process, under the race detector.
	existing := map[string][]byte{"channel/a-index": []byte("old")}
	files := []client.SourceFile{newSourceFile("channel/a-index", storedText)}
	for index := range changeset.MaxOperationCount + 1 {
		existing[fmt.Sprint("channel/old/", index)] = []byte("old")
		files = append(files, newSourceFile(fmt.Sprint("channel/package/", index), storedText))
	}
	mesh.Publish(existing)
	result, err := publisher.Publish(t.Context(), files, client.PublishOptions{Replace: true, Directory: "channel", Delete: true})
	if err != nil || len(result.Deleted) != len(existing)-1 {
		t.Fatalf("Publish deleted %d files, err=%v; expected %d", len(result.Deleted), err, len(existing)-1)
	}
	lastCounts := map[string]int{}
	for difference, err := range reader.Diff(t.Context(), "channel", result.Epoch.Number-1, result.Epoch.Number) {
		if err != nil {
			t.Fatal(err)
		}
		lastCounts[difference.Kind]++
	}
	if expected := map[string]int{"replaced": 1, "deleted": len(result.Deleted)}; !maps.Equal(lastCounts, expected) {
		t.Errorf("the last epoch has %v, expected %v", lastCounts, expected)
	}
}
