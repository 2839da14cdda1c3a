package source

import (
	"cmp"
	"io/fs"
	"path"

	"golang.org/x/text/unicode/norm"
)

// nameIndex finds files by the NFC form of their names. A copy between systems may change the
// Unicode normalization of a name.
type nameIndex struct {
	root fs.FS
	// names has "" for a form that several files share. It is filled at the first use.
	names    spool[string]
	isFilled bool
}

// findEquivalent returns the only name that differs from listed at most in normalization, or "".
func (i *nameIndex) findEquivalent(listed string) (string, error) {
	if !i.isFilled {
		i.isFilled = true
		if err := i.addDirectory("."); err != nil {
			return "", err
		}
	}
	name, _, err := i.names.get(norm.NFC.String(listed))
	return name, err
}

// addDirectory leaves out unreadable directories, which need not hold a listed file.
func (i *nameIndex) addDirectory(directory string) error {
	for entry, err := range readDirectory(i.root, directory) {
		if err != nil {
			break
		}
		if name := path.Join(directory, entry.Name()); entry.IsDir() {
			err = i.addDirectory(name)
		} else {
			err = i.addName(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (i *nameIndex) addName(name string) error {
	normalized := norm.NFC.String(name)
	_, isShared, err := i.names.get(normalized)
	if isShared {
		name = ""
	}
	return cmp.Or(err, i.names.set(normalized, name))
}
