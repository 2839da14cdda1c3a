package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
)

const payloadPrefix = "data/"

var (
	versionLinePattern   = regexp.MustCompile(`^BagIt-Version: (0\.9[3-7]|1\.0)[ \t]*$`)
	encodingLinePattern  = regexp.MustCompile(`^Tag-File-Character-Encoding: (\S+)[ \t]*$`)
	manifestNamePattern  = regexp.MustCompile(`^(tag)?manifest-([^/]+)\.txt$`)
	manifestLinePattern  = regexp.MustCompile(`^(\S+)[ \t]+\*?(.+)$`)
	fetchLinePattern     = regexp.MustCompile(`^\S+[ \t]+(?:-|\d+)[ \t]+(.+)$`)
	oxumLinePattern      = regexp.MustCompile(`^(?i:Payload-Oxum)\s*:\s*(\S+)\s*$`)
	percentEscapePattern = regexp.MustCompile(`%(25|0[AaDd])`)
	// RFC 8493, section 2.1.3, encodes these three characters and no others.
	bagUnescaper = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r", "%25", "%")
	// Common tools encode only the line ends.
	lineEndUnescaper   = strings.NewReplacer("%0A", "\n", "%0D", "\r")
	punctuationRemover = strings.NewReplacer("-", "", "_", "")
)

// bag holds the state of one validation.
type bag struct {
	*Tree
	version  string
	encoding encoding.Encoding
	// manifestNames are the payload and tag manifests.
	manifestNames                      []string
	payloadFileCount, payloadByteCount int64
}

// OpenBag validates a BagIt bag (RFC 8493, or drafts 0.93 to 0.97) and lists all its files,
// tag files included, so that a download of the published tree is the same valid bag.
// The URLs of fetch.txt are never followed: every payload file must be present.
func OpenBag(ctx context.Context, directory string, options Options) (*Tree, error) {
	return openTree(directory, options, hashcache.Open, func(tree *Tree) error {
		if err := tree.walk(Options{Filter: Filter{IncludesVersionControl: true}}); err != nil {
			return err
		}
		b := &bag{Tree: tree}
		for _, check := range []func() error{b.classifyFiles, b.readDeclaration, b.checkFetchList, b.readManifests} {
			if err := check(); err != nil {
				return err
			}
		}
		if _, err := tree.Scan(ctx); err != nil {
			return err
		}
		return errors.Join(b.checkOxum("bag-info.txt"), b.checkOxum("package-info.txt"))
	})
}

func (b *bag) classifyFiles() error {
	for file, err := range b.ListFiles() {
		switch {
		case err != nil:
			return err
		case strings.HasPrefix(file.Name, payloadPrefix):
			b.payloadFileCount, b.payloadByteCount = b.payloadFileCount+1, b.payloadByteCount+file.Size
		case manifestNamePattern.MatchString(file.Name):
			b.manifestNames = append(b.manifestNames, file.Name)
		}
	}
	return nil
}

// scanTagFile reads a tag file in the bag's encoding. An absent file has no lines.
func (b *bag) scanTagFile(name string, visit func(line string) error) error {
	if _, isPresent, err := b.files.get(name); !isPresent {
		return err
	}
	file, err := b.root.Open(name)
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

// resolveName returns the file that a manifest line names. Common tools do not encode "%", so the
// literal name is tried too, and first if prefersLiteral. The only file with an equivalent name matches last.
func (b *bag) resolveName(listed string, isPayload, prefersLiteral bool) (File, error) {
	literal, err := cleanListedName(listed)
	if err != nil {
		return File{}, err
	}
	if isPayload && !strings.HasPrefix(literal, payloadPrefix) {
		return File{}, fmt.Errorf("path %q is outside the payload directory %s", listed, payloadPrefix)
	}
	candidates := []string{bagUnescaper.Replace(literal), lineEndUnescaper.Replace(literal), literal}
	if prefersLiteral {
		slices.Reverse(candidates)
	}
	for _, name := range candidates {
		if file, isPresent, err := b.files.get(name); isPresent || err != nil {
			return file, err
		}
	}
	for _, name := range candidates {
		equivalent, indexErr := b.names.findEquivalent(name)
		if file, isPresent, err := b.files.get(equivalent); isPresent || cmp.Or(indexErr, err) != nil {
			return file, cmp.Or(indexErr, err)
		}
	}
	return File{}, fmt.Errorf("%q is listed, but is not in the bag", listed)
}

func (b *bag) checkFetchList() error {
	return b.scanTagFile("fetch.txt", func(line string) error {
		match := fetchLinePattern.FindStringSubmatch(line)
		if match == nil {
			return errors.New("expected a URL, a length and a path")
		}
		_, err := b.resolveName(match[1], true, false)
		return err
	})
}

func (b *bag) readManifests() error {
	var payloadManifests []string
	for _, name := range b.manifestNames {
		match := manifestNamePattern.FindStringSubmatch(name)
		isPayload := match[1] == ""
		if err := b.readManifest(name, punctuationRemover.Replace(strings.ToLower(match[2])), isPayload); err != nil {
			return err
		}
		if isPayload {
			payloadManifests = append(payloadManifests, name)
		}
	}
	if info, err := b.root.Stat("data"); err != nil || !info.IsDir() || len(payloadManifests) == 0 {
		return fmt.Errorf("%w: a bag needs a data directory and a manifest-ALGORITHM.txt file", ErrInvalid)
	}
	for file, err := range b.ListFiles() {
		if err != nil {
			return err
		}
		if !strings.HasPrefix(file.Name, payloadPrefix) {
			continue
		}
		lacking := slices.DeleteFunc(slices.Clone(payloadManifests), file.isListedIn)
		// Before version 1.0, one manifest that lists the file is enough.
		if len(lacking) == len(payloadManifests) || (len(lacking) > 0 && b.version == "1.0") {
			return fmt.Errorf("%w: payload file %q is not listed in %s", ErrInvalid, file.Name, lacking[0])
		}
	}
	return nil
}

func (f File) isListedIn(manifestName string) bool {
	return slices.ContainsFunc(f.Checksums, func(listed checksum) bool { return listed.ListName == manifestName })
}

// hasUnencodedPercent reports whether a "%" of the manifest starts no escape, which shows that its tool encodes none.
func (b *bag) hasUnencodedPercent(manifestName string) (isFound bool, _ error) {
	err := b.scanTagFile(manifestName, func(line string) error {
		isFound = isFound || strings.Count(line, "%") > len(percentEscapePattern.FindAllString(line, -1))
		return nil
	})
	return isFound, err
}

func (b *bag) readManifest(manifestName, algorithm string, isPayload bool) error {
	if hashConstructors[algorithm] == nil {
		return fmt.Errorf("%w: %s: algorithm %q is none of %s", ErrInvalid, manifestName, algorithm, slices.Sorted(maps.Keys(hashConstructors)))
	}
	prefersLiteral, err := b.hasUnencodedPercent(manifestName)
	if err != nil {
		return err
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
		file, err := b.resolveName(match[2], isPayload, prefersLiteral)
		if err != nil {
			return err
		}
		if b.version == "1.0" && file.isListedIn(manifestName) {
			return fmt.Errorf("%q is listed twice", file.Name)
		}
		return b.addChecksum(file, expected)
	})
}

func (b *bag) checkOxum(name string) error {
	actual := fmt.Sprintf("%d.%d", b.payloadByteCount, b.payloadFileCount)
	return b.scanTagFile(name, func(line string) error {
		if match := oxumLinePattern.FindStringSubmatch(line); match != nil && match[1] != actual {
			return fmt.Errorf("the Payload-Oxum is %.40s, but the payload has %s (bytes.files)", match[1], actual)
		}
		return nil
	})
}
