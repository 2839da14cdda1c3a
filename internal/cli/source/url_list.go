package source

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
)

// OpenURLList lists the files at the URLs of listPath. A line is a URL and, after a tab, an optional name.
// The default name is the path of the URL.
func OpenURLList(ctx context.Context, listPath string, options Options) (*Tree, error) {
	for index, pattern := range options.Filter.Patterns {
		if strings.Contains(pattern, "://") { // It is not quoted, since it may have credentials.
			return nil, fmt.Errorf("%w: --exclude number %d is a URL; pass the name of the file, which is by default the path of its URL", ErrIneffectiveExclude, index+1)
		}
	}
	list, err := os.Open(listPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = list.Close() }()
	return openImport("--urls", remote.NewWeb(options.getRemoteOptions()), options, func(tree *Tree, origin *remoteOrigin) error {
		if err := scanLines(listPath, textfile.NewReader(list), func(line string) error { return addURL(tree, line) }); err != nil {
			return err
		}
		return origin.describeFiles(ctx)
	})
}

func addURL(tree *Tree, line string) error {
	if line = strings.TrimSpace(line); strings.HasPrefix(line, "#") {
		return nil
	}
	location, name, err := parseURLLine(line)
	if err != nil {
		return err
	}
	if isSelected, err := selectImported(tree, name); !isSelected {
		return err
	}
	earlier, isListed, err := tree.files.get(name)
	switch {
	case err != nil || (isListed && earlier.Import.Location == location):
		return err
	case isListed:
		return fmt.Errorf("an earlier line has another URL for %q; put a tab and a name after one of them", name)
	}
	tree.FileCount++
	return tree.files.set(name, newImportedFile(name, remote.Object{Location: location}, true))
}

// parseURLLine never quotes the URL, which may have credentials.
func parseURLLine(line string) (location, name string, _ error) {
	reader := csv.NewReader(strings.NewReader(line)) // A spreadsheet quotes some fields.
	reader.Comma, reader.LazyQuotes = '\t', true
	fields, _ := reader.Read() // Only an empty line fails.
	fields = append(fields, "", "")
	location, name = strings.TrimSpace(fields[0]), strings.TrimSpace(fields[1])
	parsed, err := url.Parse(location)
	switch {
	case err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "":
		return "", "", errors.New("expected a URL that starts with http:// or https://, in which % is written %25")
	case strings.Contains(location, " "):
		return "", "", errors.New("a space in a URL is written %20, and a name follows a tab")
	case strings.Join(fields[2:], "") != "":
		return "", "", errors.New("expected at most two columns, a URL and a name")
	case name == "" && (parsed.Path == "" || strings.HasSuffix(parsed.Path, "/")):
		return "", "", errors.New("the URL names no file; put a tab and a name after it")
	case name == "":
		name = strings.TrimLeft(parsed.Path, "/")
	}
	return location, strings.TrimPrefix(strings.TrimPrefix(name, "./"), "/"), nil
}
