package source

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const payloadPrefix = "data/"

var (
	versionLinePattern  = regexp.MustCompile(`^BagIt-Version: (0\.9[3-7]|1\.0)[ \t]*$`)
	encodingLinePattern = regexp.MustCompile(`^Tag-File-Character-Encoding: (\S+)[ \t]*$`)
	manifestNamePattern = regexp.MustCompile(`^(tag)?manifest-([^/]+)\.txt$`)
	manifestLinePattern = regexp.MustCompile(`^(\S+)[ \t]+\*?(.+)$`)
	fetchLinePattern    = regexp.MustCompile(`^\S+[ \t]+(?:-|\d+)[ \t]+(.+)$`)
	oxumLinePattern     = regexp.MustCompile(`^(?i:Payload-Oxum)\s*:\s*(\S+)\s*$`)
	// RFC 8493, section 2.1.3, encodes these three characters and no others.
	bagUnescaper = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r", "%25", "%")
)

// bag holds the state of one validation.
type bag struct {
	*Tree
	version    string
	encoding   encoding.Encoding
	isPresent  map[string]bool
	namesByNFC nameIndex
	checksums  map[string][]checksum
}

// OpenBag validates a BagIt bag (RFC 8493, or drafts 0.93 to 0.97) and lists all its files,
// tag files included, so that a download of the published tree is the same valid bag.
// The URLs of fetch.txt are never followed: every payload file must be present.
func OpenBag(ctx context.Context, directory string) (*Tree, error) {
	return openTree(directory, func(tree *Tree) error {
		if err := tree.walk(Options{Filter: Filter{IncludesVersionControl: true}}); err != nil {
			return err
		}
		b := &bag{Tree: tree, isPresent: map[string]bool{}, namesByNFC: nameIndex{}, checksums: map[string][]checksum{}}
		for _, file := range tree.Files {
			b.isPresent[file.Name] = true
			b.namesByNFC.addName(file.Name)
		}
		for _, check := range []func() error{b.readDeclaration, b.checkFetchList, b.readManifests} {
			if err := check(); err != nil {
				return err
			}
		}
		if err := tree.checkFiles(ctx, b.checksums); err != nil {
			return err
		}
		return errors.Join(b.checkOxum("bag-info.txt"), b.checkOxum("package-info.txt"))
	})
}

// scanTagFile reads a tag file in the bag's encoding. An absent file has no lines.
func (b *bag) scanTagFile(name string, visit func(line string) error) error {
	if !b.isPresent[name] {
		return nil
	}
	file, err := b.Open(name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if b.encoding == nil { // The declaration itself, which may not have a byte order mark.
		return scanLines(name, file, visit)
	}
	return scanLines(name, transform.NewReader(file, unicode.BOMOverride(b.encoding.NewDecoder())), visit)
}

func (b *bag) readDeclaration() error {
	var encodingName string
	err := b.scanTagFile("bagit.txt", func(line string) error {
		pattern, value, expected := versionLinePattern, &b.version, "BagIt-Version: 1.0"
		if b.version != "" {
			pattern, value, expected = encodingLinePattern, &encodingName, "Tag-File-Character-Encoding: UTF-8"
		}
		match := pattern.FindStringSubmatch(line)
		switch {
		case strings.HasPrefix(line, "\ufeff"):
			return errors.New("a byte order mark is not allowed in the declaration")
		case encodingName != "":
			return errors.New("the declaration must have exactly two lines")
		case match == nil:
			return fmt.Errorf("%.80q must have the form %q", line, expected)
		}
		*value = match[1]
		return nil
	})
	if err != nil {
		return err
	}
	if encodingName == "" {
		return fmt.Errorf("%w: bagit.txt must exist and declare BagIt-Version and Tag-File-Character-Encoding", ErrInvalid)
	}
	b.encoding, err = ianaindex.IANA.Encoding(encodingName)
	if err != nil || b.encoding == nil {
		return fmt.Errorf("%w: bagit.txt: encoding %q is not supported", ErrInvalid, encodingName)
	}
	return nil
}

// resolveName returns the file that a manifest line names. Common tools do not encode "%",
// so the literal name is used when the decoded one is absent. The only file with an equivalent name matches too.
func (b *bag) resolveName(listed string, isPayload bool) (string, error) {
	literal, err := cleanListedName(listed)
	if err != nil {
		return "", err
	}
	if isPayload && !strings.HasPrefix(literal, payloadPrefix) {
		return "", fmt.Errorf("path %q is outside the payload directory %s", listed, payloadPrefix)
	}
	candidates := []string{bagUnescaper.Replace(literal), literal}
	for _, name := range candidates {
		if b.isPresent[name] {
			return name, nil
		}
	}
	for _, name := range candidates {
		if equivalent, isFound := b.namesByNFC.findEquivalent(name); isFound {
			return equivalent, nil
		}
	}
	return "", fmt.Errorf("%q is listed, but is not in the bag", listed)
}

func (b *bag) checkFetchList() error {
	return b.scanTagFile("fetch.txt", func(line string) error {
		match := fetchLinePattern.FindStringSubmatch(line)
		if match == nil {
			return errors.New("expected a URL, a length and a path")
		}
		_, err := b.resolveName(match[1], true)
		return err
	})
}

func (b *bag) readManifests() error {
	var payloadManifests []string
	for _, file := range b.Files {
		match := manifestNamePattern.FindStringSubmatch(file.Name)
		if match == nil {
			continue
		}
		isPayload := match[1] == ""
		if err := b.readManifest(file.Name, match[2], isPayload); err != nil {
			return err
		}
		if isPayload {
			payloadManifests = append(payloadManifests, file.Name)
		}
	}
	if info, err := b.root.Stat("data"); err != nil || !info.IsDir() || len(payloadManifests) == 0 {
		return fmt.Errorf("%w: a bag needs a data directory and a manifest-ALGORITHM.txt file", ErrInvalid)
	}
	for _, file := range b.Files {
		if !strings.HasPrefix(file.Name, payloadPrefix) {
			continue
		}
		lacking := slices.DeleteFunc(slices.Clone(payloadManifests), func(name string) bool { return b.isListed(name, file.Name) })
		// Before version 1.0, one manifest that lists the file is enough.
		if len(lacking) == len(payloadManifests) || (len(lacking) > 0 && b.version == "1.0") {
			return fmt.Errorf("%w: payload file %q is not listed in %s", ErrInvalid, file.Name, lacking[0])
		}
	}
	return nil
}

func (b *bag) isListed(manifestName, name string) bool {
	return slices.ContainsFunc(b.checksums[name], func(listed checksum) bool { return listed.listName == manifestName })
}

func (b *bag) readManifest(manifestName, algorithm string, isPayload bool) error {
	if hashConstructors[algorithm] == nil {
		return fmt.Errorf("%w: %s: algorithm %q is not supported", ErrInvalid, manifestName, algorithm)
	}
	return b.scanTagFile(manifestName, func(line string) error {
		match := manifestLinePattern.FindStringSubmatch(line)
		if match == nil {
			return errors.New("expected a checksum and a path")
		}
		expected, err := parseChecksum(manifestName, algorithm, match[1])
		if err != nil {
			return err
		}
		name, err := b.resolveName(match[2], isPayload)
		if err != nil {
			return err
		}
		if b.version == "1.0" && b.isListed(manifestName, name) {
			return fmt.Errorf("%q is listed twice", name)
		}
		b.checksums[name] = append(b.checksums[name], expected)
		return nil
	})
}

func (b *bag) checkOxum(name string) error {
	var byteCount, fileCount int64
	for _, file := range b.Files {
		if strings.HasPrefix(file.Name, payloadPrefix) {
			byteCount, fileCount = byteCount+file.Size, fileCount+1
		}
	}
	actual := fmt.Sprintf("%d.%d", byteCount, fileCount)
	return b.scanTagFile(name, func(line string) error {
		if match := oxumLinePattern.FindStringSubmatch(line); match != nil && match[1] != actual {
			return fmt.Errorf("the Payload-Oxum is %.40s, but the payload has %s (bytes.files)", match[1], actual)
		}
		return nil
	})
}
