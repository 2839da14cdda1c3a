package dashboard

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// subtreeLevel is the level of the manifest pages that each have one [nameFilter].
	subtreeLevel    = 1
	trigramHashBits = 13
)

// nameFilter is a Bloom filter of the byte trigrams in the folded paths of one subtree.
type nameFilter [1 << trigramHashBits / 8]byte

// foldText maps texts that differ in letter case or Unicode normalization to one lowercase text.
// The simple case mappings come first, since full folding keeps the Turkish forms of "i" apart.
func foldText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return norm.NFD.String(cases.Fold().String(strings.ToLower(strings.ToUpper(norm.NFC.String(text)))))
}

func hashTrigram(text string) uint32 {
	const multiplier = 2654435761 // 2^32 divided by the golden ratio.
	return (uint32(text[0]) | uint32(text[1])<<8 | uint32(text[2])<<16) * multiplier >> (32 - trigramHashBits)
}

func newNameFilter(entries []manifest.Entry) *nameFilter {
	filter := new(nameFilter)
	for _, entry := range entries {
		for text := foldText(entry.Path); len(text) >= 3; text = text[1:] {
			bit := hashTrigram(text)
			filter[bit/8] |= 1 << (bit % 8)
		}
	}
	return filter
}

// mayContain returns false only if no path has all of lowercaseWords.
func (f *nameFilter) mayContain(lowercaseWords []string) bool {
	for _, word := range lowercaseWords {
		for text := word; len(text) >= 3; text = text[1:] {
			if bit := hashTrigram(text); f[bit/8]&(1<<(bit%8)) == 0 {
				return false
			}
		}
	}
	return true
}

// listSubtrees divides tree, in key order, into subtrees of at most subtreeLevel.
func listSubtrees(tree manifest.Tree) (subtrees []manifest.Reference, err error) {
	if tree.Root == (signing.Hash{}) {
		return nil, nil
	}
	root, err := tree.Source.Page(tree.Root)
	switch {
	case err != nil:
		return nil, err
	case root.Level() <= subtreeLevel:
		return []manifest.Reference{root.Reference()}, nil
	case root.Level() == subtreeLevel+1:
		return root.Children(), nil
	}
	for _, child := range root.Children() {
		found, err := listSubtrees(manifest.Tree{Root: child.Hash, Source: tree.Source})
		if err != nil {
			return nil, err
		}
		subtrees = append(subtrees, found...)
	}
	return subtrees, nil
}
