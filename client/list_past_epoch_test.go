//go:build !race

// The race detector makes a manifest of this size take minutes.

package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestPastEpochIsListedAcrossManyVersionsThatWereRetiredLater(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	paths := make([]string, 70_000)
	for index := range paths {
		paths[index] = fmt.Sprintf("ocean/chunks/%05d", index)
	}
	applyToAll := func(build func(path string) changeset.Operation) {
		for part := range slices.Chunk(paths, 10_000) {
			operations := make([]changeset.Operation, len(part))
			for index, path := range part {
				operations[index] = build(path)
			}
			mesh.Source.Apply(operations...)
		}
	}
	applyToAll(func(path string) changeset.Operation { return changesettest.Add(path, nil) })
	applyToAll(func(path string) changeset.Operation { return changesettest.Delete(mesh.Source.Tree(), path) })
	expectedPaths := []string{"ocean/a", "ocean/chunks/last", "ocean/z"}
	epoch := mesh.Publish(map[string][]byte{expectedPaths[0]: {1}, expectedPaths[1]: {2}, expectedPaths[2]: {3}})
	applyToAll(func(path string) changeset.Operation {
		entry, _, _ := mesh.Source.Tree().Latest(path)
		return changesettest.RetireVersion(entry, "obsolete")
	})
	var actualPaths, actualNames []string
	for _, file := range collectValues(t, openReader(t, mesh, client.Options{}).Walk(t.Context(), "ocean", epoch)) {
		actualPaths = append(actualPaths, file.Path)
	}
	for _, child := range collectValues(t, openReader(t, mesh, client.Options{}).List(t.Context(), "ocean", client.ListOptions{Epoch: epoch})) {
		actualNames = append(actualNames, child.Name)
	}
	if expectedNames := []string{"a", "chunks/", "z"}; !slices.Equal(actualPaths, expectedPaths) || !slices.Equal(actualNames, expectedNames) {
		t.Errorf("Walk = %q and List = %q, expected %q and %q", actualPaths, actualNames, expectedPaths, expectedNames)
	}
}
