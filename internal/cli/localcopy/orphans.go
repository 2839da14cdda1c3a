package localcopy

import (
	"crypto/rand"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// derivePrivateName returns a partial name that no other process uses, and that starts with sharedName.
func derivePrivateName(sharedName string) string {
	return sharedName + "-" + rand.Text() + partialSuffix
}

// maxScannedNameCount bounds the search for partial files after the download of a single file, so that a
// loop that fills a large directory takes linear time. The download of a tree has no such limit.
const maxScannedNameCount = 4096

var partialPrefixLength = len(formatPartialPrefix(client.Range{}, ""))

// listPartialNames returns the partial names among the first nameCount of directory, or among all if that is 0.
func listPartialNames(local *os.Root, directory string, nameCount int) (partialNames []string) {
	opened, err := local.Open(directory)
	if err != nil {
		return nil // A download needs no permission to list.
	}
	defer func() { _ = opened.Close() }()
	for scannedCount := 0; err == nil && (nameCount == 0 || scannedCount < nameCount); scannedCount += maxScannedNameCount {
		var names []string
		names, err = opened.Readdirnames(maxScannedNameCount)
		partialNames = append(partialNames, slices.DeleteFunc(names, func(name string) bool { return !source.IsPartialName(name) })...)
	}
	return partialNames
}

// removeOtherVersions removes the partial files that have the final name of sharedName, but other contents.
func removeOtherVersions(directory *os.Root, sharedName string) {
	for _, name := range listPartialNames(directory, ".", maxScannedNameCount) {
		if strings.HasPrefix(name, sharedName[:partialPrefixLength]) && !strings.HasPrefix(name, sharedName) && !strings.HasSuffix(name, lockSuffix) {
			_ = directory.Remove(name) // It may belong to another user.
		}
	}
}

// orphanFinder collects the partial files that earlier runs left for any version of the files of a tree.
// It leaves out those of other files, which another process may be downloading.
type orphanFinder struct {
	// partialsByDirectory holds the result of addDirectory for each directory seen so far.
	partialsByDirectory map[string]map[string][]string
	orphanPaths         []string
	probePaths          []string
}

// addDirectory returns the paths of the partial files of directory by their result of formatPartialPrefix,
// and records the probe directories in it and above it.
func (f *orphanFinder) addDirectory(local *os.Root, directory string) map[string][]string {
	partials, isListed := f.partialsByDirectory[directory]
	if isListed {
		return partials
	}
	var names []string
	if info, err := local.Lstat(directory); err == nil && info.IsDir() {
		names = listPartialNames(local, directory, 0)
	}
	for _, name := range names {
		if strings.HasPrefix(name, probeName) {
			f.probePaths = append(f.probePaths, path.Join(directory, name))
		} else if len(name) > partialPrefixLength {
			if partials == nil {
				partials = map[string][]string{}
			}
			partials[name[:partialPrefixLength]] = append(partials[name[:partialPrefixLength]], path.Join(directory, name))
		}
	}
	if f.partialsByDirectory == nil {
		f.partialsByDirectory = map[string]map[string][]string{}
	}
	f.partialsByDirectory[directory] = partials
	f.addDirectory(local, path.Dir(directory))
	return partials
}

// addFile records the partial files of filePath.
func (f *orphanFinder) addFile(local *os.Root, filePath string) {
	if partials := f.addDirectory(local, path.Dir(filePath)); len(partials) > 0 {
		f.orphanPaths = append(f.orphanPaths, partials[formatPartialPrefix(client.Range{}, path.Base(filePath))]...)
	}
}

// removeAll requires every file to be complete. A process that still writes a removed file then finds the final one, or starts again.
func (f *orphanFinder) removeAll(local *os.Root) {
	for _, orphanPath := range f.orphanPaths {
		_ = local.Remove(orphanPath) // This run may have resumed it, or it may belong to another user.
	}
	for _, probePath := range f.probePaths {
		_ = local.RemoveAll(probePath) // It may belong to another user.
	}
}
