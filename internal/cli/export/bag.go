package export

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// RFC 8493, section 2.1.3.
var bagEscaper = strings.NewReplacer("%", "%25", "\n", "%0A", "\r", "%0D")

// WriteBag creates directory as a BagIt 1.0 bag whose payload is listed in fetch.txt and not yet
// downloaded. identifier becomes its External-Identifier.
func (l Listing) WriteBag(directory, identifier string) error {
	var manifest, fetchList, tagManifest, retiredList bytes.Buffer
	var byteCount, fileCount int64
	for file, err := range l.Files {
		if err != nil {
			return err
		}
		name := "data/" + bagEscaper.Replace(file.Path)
		fmt.Fprintf(&manifest, "%s  %s\n", file.SHA256, name)
		fmt.Fprintf(&fetchList, "%s %d %s\n", l.formatURL(file), file.Size, name)
		if file.RetiredEpoch != 0 {
			fmt.Fprintf(&retiredList, "Retired-File: %d %s\n", file.RetiredEpoch, name)
		}
		byteCount, fileCount = byteCount+file.Size, fileCount+1
	}
	files := map[string][]byte{
		"bagit.txt":           []byte("BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n"),
		"bag-info.txt":        fmt.Appendf(nil, "External-Identifier: %s\nPayload-Oxum: %d.%d\n%s", bagEscaper.Replace(identifier), byteCount, fileCount, &retiredList),
		"manifest-sha256.txt": manifest.Bytes(),
		"fetch.txt":           fetchList.Bytes(),
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprintf(&tagManifest, "%x  %s\n", sha256.Sum256(files[name]), name)
	}
	files["tagmanifest-sha256.txt"] = tagManifest.Bytes()
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	err := os.Mkdir(filepath.Join(directory, "data"), 0o755)
	// The declaration is last, so that an interrupted export is not a bag.
	for _, name := range []string{"bag-info.txt", "manifest-sha256.txt", "fetch.txt", "tagmanifest-sha256.txt", "bagit.txt"} {
		if err == nil {
			err = durable.WriteOutput(filepath.Join(directory, name), files[name])
		}
	}
	return err
}
