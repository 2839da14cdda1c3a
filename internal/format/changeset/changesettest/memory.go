package changesettest

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MemoryState is a [changeset.State] that keeps its pages and index in memory and never frees them.
// Its index ignores purges, and it cannot end a stage. It is not safe for concurrent use.
type MemoryState struct {
	changeset.State
	pages   manifest.PageSet
	objects memoryIndex
}

// NewMemoryState returns epoch 0 of genesis.
func NewMemoryState(genesis membership.Genesis) *MemoryState {
	m := &MemoryState{pages: manifest.PageSet{}, objects: memoryIndex{map[signing.Hash]content.Object{}, map[signing.Hash]content.Object{}}}
	m.State = changeset.State{
		ArchiveID: genesis.ArchiveID(), Policy: genesis.Policy, Header: certificate.GenesisHeader(genesis),
		Members: genesis.Members, Tree: manifest.Tree{Source: m.pages}, Table: manifest.Table{Source: m.pages}, Objects: m.objects,
	}
	return m
}

// Advance moves m to the epoch of result, which was computed from m.
func (m *MemoryState) Advance(result *changeset.Result) {
	m.pages.Add(result.NewPages...)
	for _, entry := range result.Entries {
		m.objects.byID[entry.Object.ID], m.objects.bySHA256[entry.Object.SHA256] = entry.Object, entry.Object
	}
	m.Ancestors = m.Ancestors.Append([]signing.Hash{m.Header.Hash()}, nil)
	if result.Header.AncestorCount == 0 {
		m.Ancestors = certificate.Ancestors{}
	}
	m.Header, m.Members, m.Tree.Root, m.Table.Root = result.Header, result.Members, result.Header.ManifestRoot, result.Header.TableRoot
}

type memoryIndex struct {
	byID, bySHA256 map[signing.Hash]content.Object
}

func (m memoryIndex) FindObjects(objects []content.Object) (map[int]changeset.KnownObject, error) {
	found := map[int]changeset.KnownObject{}
	for index, object := range objects {
		if known, ok := m.byID[object.ID]; ok {
			found[index] = changeset.KnownObject{Object: known}
		} else if known, ok := m.bySHA256[object.SHA256]; ok {
			found[index] = changeset.KnownObject{Object: known}
		}
	}
	return found, nil
}
