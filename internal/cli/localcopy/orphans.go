package localcopy

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// derivePrivateName returns a partial name that no other process uses, and that starts with sharedName.
func derivePrivateName(sharedName string) string {
	return sharedName + "-" + rand.Text() + partialSuffix
}

// orphanFinder collects the partial files that earlier runs left for the files of a tree. It leaves
// out those of other files and versions, which another process may be downloading.
type orphanFinder struct {
	// partialsByDirectory holds the result of listPartialFiles for each directory seen so far.
	partialsByDirectory map[string]map[string][]string
	orphanPaths         []string
	probePaths          []string
}

// listPartialFiles returns the paths of the partial files in directory, by their shared name.
func listPartialFiles(local *os.Root, directory string) (pathsBySharedName map[string][]string) {
	if info, err := local.Lstat(directory); err != nil || !info.IsDir() {
		return nil
	}
	entries, _ := fs.ReadDir(rootFS{local}, directory) // A download needs no permission to list.
	for _, entry := range entries {
		if !source.IsPartialName(entry.Name()) {
			continue
		}
		if pathsBySharedName == nil {
			pathsBySharedName = map[string][]string{}
		}
		sharedName := strings.SplitAfter(entry.Name(), partialSuffix)[0]
		pathsBySharedName[sharedName] = append(pathsBySharedName[sharedName], path.Join(directory, entry.Name()))
	}
	return pathsBySharedName
}

// addDirectory returns the partial files of directory, and records the probe directories in it and above it.
func (f *orphanFinder) addDirectory(local *os.Root, directory string) map[string][]string {
	partials, isListed := f.partialsByDirectory[directory]
	if !isListed {
		if f.partialsByDirectory == nil {
			f.partialsByDirectory = map[string]map[string][]string{}
		}
		partials = listPartialFiles(local, directory)
		f.partialsByDirectory[directory] = partials
		f.probePaths = append(f.probePaths, partials[probeName]...)
		f.addDirectory(local, path.Dir(directory))
	}
	return partials
}

// addFile records the partial files of the version id of filePath.
func (f *orphanFinder) addFile(local *os.Root, filePath string, id client.Hash) {
	if partials := f.addDirectory(local, path.Dir(filePath)); len(partials) > 0 {
		f.orphanPaths = append(f.orphanPaths, partials[formatPartialName(id, client.Range{}, path.Base(filePath))]...)
	}
}

// removeAll requires every file to be complete. A process that still writes a removed file then finds the final one.
func (f *orphanFinder) removeAll(local *os.Root) {
	for _, orphanPath := range f.orphanPaths {
		_ = local.Remove(orphanPath) // This run may have resumed it, or it may belong to another user.
	}
	for _, probePath := range f.probePaths {
		_ = local.RemoveAll(probePath) // It may belong to another user.
	}
}
