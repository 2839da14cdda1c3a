package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
)

var (
	plainLinePattern  = regexp.MustCompile(`^(\S+)(?: [ *]?|\t)(.+)$`)
	taggedLinePattern = regexp.MustCompile(`^SHA256 ?\((.+)\) ?= (\S+)\s*$`)
	listUnescaper     = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// OpenChecksumList lists the files of directory that a sha256sum list names, in the plain
// or the tagged form, and checks each against its hash.
func OpenChecksumList(ctx context.Context, directory, listPath string, options Options) (*Tree, error) {
	list, err := os.Open(listPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = list.Close() }()
	return openTree(directory, options, hashcache.Open, func(tree *Tree) error {
		tree.omitsUnlisted = true
		err := scanLines(listPath, textfile.NewReader(list), func(line string) error {
			line = strings.TrimLeft(line, " \t")
			if strings.HasPrefix(line, "#") {
				return nil
			}
			name, expected, err := parseListLine(listPath, line)
			if err != nil {
				return err
			}
			return tree.addListedFile(name, expected)
		})
		if err != nil {
			return err
		}
		if tree.FileCount == 0 {
			return fmt.Errorf("%w: %s lists no file", ErrInvalid, listPath)
		}
		_, err = tree.Scan(ctx)
		return err
	})
}

func (t *Tree) addListedFile(name string, expected checksum) error {
	if _, err := t.statFile(name); errors.Is(err, fs.ErrNotExist) {
		equivalent, err := t.names.findEquivalent(name)
		if err != nil {
			return err
		}
		name = cmp.Or(equivalent, name)
	}
	file, isListed, err := t.files.get(name)
	if err == nil && !isListed {
		if err = t.addFile(name); err == nil {
			file, _, err = t.files.get(name)
		} else if strings.TrimSpace(name) != name {
			err = fmt.Errorf("%w; white space around a name is part of it", err)
		}
	}
	if err != nil {
		return err
	}
	return t.addChecksum(file, expected)
}

func parseListLine(listName, line string) (string, checksum, error) {
	line, isEscaped := strings.CutPrefix(line, `\`)
	var name, digits string
	if match := taggedLinePattern.FindStringSubmatch(line); match != nil {
		name, digits = match[1], match[2]
	} else if match := plainLinePattern.FindStringSubmatch(line); match != nil {
		digits, name = match[1], match[2]
	} else {
		return "", checksum{}, errors.New("expected a SHA-256 checksum, two spaces and a path")
	}
	if isEscaped {
		name = listUnescaper.Replace(name)
	}
	expected, err := parseChecksum(listName, "sha256", digits)
	if err == nil {
		name, err = cleanListedName(name)
	}
	return name, expected, err
}

// cleanListedName removes "./" segments, and rejects a name that leaves the source.
func cleanListedName(name string) (string, error) {
	if cleaned := path.Clean(name); fs.ValidPath(cleaned) && cleaned != "." {
		return cleaned, nil
	}
	return "", fmt.Errorf("path %q must be relative, valid UTF-8 and inside the source directory", name)
}
