package metering

import (
	"cmp"
	"encoding/json"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/appendlog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
)

// dataSetChange is a line of the index's file. Descriptions tells of each path whether it is live.
type dataSetChange struct {
	Epoch        uint64          `json:"epoch"`
	Descriptions map[string]bool `json:"descriptions,omitempty"`
}

// dataSetIndex follows the live descriptions of the manifest. Its file only saves the scan of the whole manifest at a start.
type dataSetIndex struct {
	writer appendlog.Writer
	dataSetChange
	// descriptionCounts is keyed by directory, which is "." for the root.
	descriptionCounts map[string]int
}

// loadDataSetIndex ignores a damaged line and those after it, whose changes the next update finds again.
func loadDataSetIndex(filePath string) *dataSetIndex {
	index := &dataSetIndex{writer: appendlog.Writer{Path: filePath}}
	index.clear()
	if lines, err := appendlog.ReadLines(filePath); err == nil {
		for line := range lines {
			var change dataSetChange
			if json.Unmarshal(line, &change) != nil {
				break
			}
			index.apply(change)
		}
	}
	return index
}

func (x *dataSetIndex) clear() {
	x.dataSetChange, x.descriptionCounts = dataSetChange{Descriptions: map[string]bool{}}, map[string]int{}
	x.writer = appendlog.Writer{Path: x.writer.Path}
}

func (x *dataSetIndex) apply(change dataSetChange) {
	x.Epoch = change.Epoch
	for filePath, isLive := range change.Descriptions {
		if isLive && !x.Descriptions[filePath] {
			x.Descriptions[filePath] = true
			x.descriptionCounts[path.Dir(filePath)]++
		} else if !isLive && x.Descriptions[filePath] {
			delete(x.Descriptions, filePath)
			x.descriptionCounts[path.Dir(filePath)]--
		}
	}
}

// update advances to tree, the manifest of epoch. It reads only the pages that have changed.
func (x *dataSetIndex) update(tree manifest.Tree, epoch uint64) error {
	if epoch == x.Epoch {
		return nil
	}
	if epoch < x.Epoch || membership.GetGeneration(epoch) != membership.GetGeneration(x.Epoch) {
		x.clear()
	}
	change, hasChanged := dataSetChange{Epoch: epoch, Descriptions: map[string]bool{}}, false
	err := tree.ScanChanged("", manifest.Key{}, x.Epoch, func(entry manifest.Entry) bool {
		hasChanged = true
		// The versions of a path come oldest first. One that had already ended may be retired while the live one stays.
		if (entry.IsLive() || entry.EndedEpoch() > x.Epoch) && slices.Contains(description.Names, path.Base(entry.Path)) {
			change.Descriptions[entry.Path] = entry.IsLive()
		}
		return true
	})
	if err != nil {
		return err
	}
	if x.apply(change); hasChanged {
		_ = x.writer.Append(encodeJSONLine(change), func() []byte { return encodeJSONLine(x.dataSetChange) }) // The next start then scans more.
	}
	return nil
}

func encodeJSONLine(change dataSetChange) []byte {
	line, _ := json.Marshal(change) // Every field encodes.
	return append(line, '\n')
}

// findDataSet returns the innermost data set that has filePath. isCounted is false for a data set's own description or README.
func (x *dataSetIndex) findDataSet(filePath string) (name string, isCounted bool) {
	for end := len(filePath); end > 0; {
		end = strings.LastIndexByte(filePath[:end], '/')
		if directory := cmp.Or(filePath[:max(end, 0)], "."); x.descriptionCounts[directory] > 0 {
			relativePath := filePath[end+1:]
			return directory, !slices.Contains(description.Names, relativePath) && !slices.Contains(search.ReadmeNames, relativePath)
		}
	}
	return usage.NoDataSet, true
}
