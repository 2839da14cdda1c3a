package mount

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// node is a file or a directory that the kernel knows. It is immutable.
type node struct {
	// name is that in the snapshot, where "." is the root.
	name string
	// file is zero for a directory.
	file client.File
}

func (n *node) isDirectory() bool { return n.file.Path == "" }

// computeSize is at least 1 for a retired file, since the kernel sends no read for an empty one.
func (n *node) computeSize() int64 { return max(n.file.Size, int64(min(1, n.file.RetiredEpoch))) }

// nodeTable holds the nodes that the kernel has looked up and not yet forgotten. It is safe for concurrent use.
//
// A node's ID is also its inode number. IDs increase in the order of a listing, because cp and find visit
// files by inode number, and the read-ahead would take any other order for random access.
type nodeTable struct {
	mutex    sync.RWMutex
	lastID   uint64
	byID     map[uint64]*nodeRecord
	idByName map[string]uint64
}

type nodeRecord struct {
	*node
	lookupCount uint64
}

// newNodeTable returns a table with the root.
func newNodeTable() *nodeTable {
	t := &nodeTable{lastID: fuse.FUSE_ROOT_ID - 1, byID: map[uint64]*nodeRecord{}, idByName: map[string]uint64{}}
	t.add(&node{name: "."})
	return t
}

// add counts one lookup of added, and returns its ID. No ID is used again.
func (t *nodeTable) add(added *node) (nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if nodeID = t.idByName[added.name]; nodeID == 0 {
		t.lastID++
		nodeID = t.lastID
		t.idByName[added.name], t.byID[nodeID] = nodeID, &nodeRecord{node: added}
	}
	t.byID[nodeID].lookupCount++
	return nodeID
}

// get returns a node that the kernel knows.
func (t *nodeTable) get(nodeID uint64) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byID[nodeID].node
}

// findID returns 0 unless the kernel knows name.
func (t *nodeTable) findID(name string) (nodeID uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.idByName[name]
}

// listFileIDs returns the IDs of all nodes but directories.
func (t *nodeTable) listFileIDs() (nodeIDs []uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for nodeID, record := range t.byID {
		if !record.isDirectory() {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// markRetired returns the ID of the node name, if it has the version retired, and otherwise 0.
func (t *nodeTable) markRetired(name string, retired client.File) (nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.byID[t.idByName[name]]
	if record == nil || record.file.AddedEpoch != retired.AddedEpoch {
		return 0
	}
	record.node = &node{name, retired}
	return t.idByName[name]
}

// forget undoes lookupCount calls of add.
func (t *nodeTable) forget(nodeID, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch record := t.byID[nodeID]; {
	case record == nil || nodeID == fuse.FUSE_ROOT_ID: // The library has a node of its own.
	case record.lookupCount > lookupCount:
		record.lookupCount -= lookupCount
	default:
		delete(t.byID, nodeID)
		delete(t.idByName, record.name)
	}
}
