package source

import (
	"io/fs"

	"golang.org/x/text/unicode/norm"
)

// nameIndex lists files under the NFC form of their names. A copy between systems may change the
// Unicode normalization of a name.
type nameIndex map[string][]string

func (i nameIndex) addName(name string) {
	normalized := norm.NFC.String(name)
	i[normalized] = append(i[normalized], name)
}

// findEquivalent returns the only name that differs from listed at most in normalization.
func (i nameIndex) findEquivalent(listed string) (name string, isFound bool) {
	if equivalent := i[norm.NFC.String(listed)]; len(equivalent) == 1 {
		return equivalent[0], true
	}
	return "", false
}

// indexNames leaves out unreadable directories, which need not hold a listed file.
func (t *Tree) indexNames() nameIndex {
	index := nameIndex{}
	_ = fs.WalkDir(t.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error { // The callback returns no error.
		if err == nil && !entry.IsDir() {
			index.addName(name)
		}
		return nil
	})
	return index
}
