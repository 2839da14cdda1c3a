package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

var (
	adoptLinePattern     = regexp.MustCompile(`(?m)^[ \t]*adopt_directories[ \t]*=[ \t]*\[[^\r\n]*\]`)
	storageHeaderPattern = regexp.MustCompile(`(?m)^[ \t]*\[storage\][^\r\n]*`)
)

// AddAdoptDirectory adds directory, an absolute path, to the file at path and keeps the rest of
// its text, its mode and its owner. It follows a symbolic link. It refuses an edit that would change any other value.
func AddAdoptDirectory(path, directory string) error {
	expected, err := Load(path)
	if err != nil || slices.Contains(expected.Storage.AdoptDirectories, directory) {
		return err
	}
	expected.Storage.AdoptDirectories = append(expected.Storage.AdoptDirectories, directory)
	if err := expected.Validate(); err != nil {
		return err
	}
	line, err := toml.Marshal(map[string][]string{"adopt_directories": expected.Storage.AdoptDirectories})
	if err != nil {
		return err
	}
	text, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return err
	}
	if adoptLinePattern.Match(text) {
		text = adoptLinePattern.ReplaceAllLiteral(text, bytes.TrimSpace(line))
	} else if header := storageHeaderPattern.FindIndex(text); header != nil {
		text = slices.Concat(text[:header[1]], []byte("\n"), bytes.TrimSpace(line), text[header[1]:])
	} else {
		text = fmt.Appendf(text, "\n[storage]\n%s", line)
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if actual, err := parseConfig(text, filepath.Dir(absolutePath)); err != nil || !bytes.Equal(actual.Encode(), expected.Encode()) {
		return fmt.Errorf("%s has a layout that this command cannot edit; set this in [storage] and repeat: %s", path, bytes.TrimSpace(line))
	}
	return replaceFile(path, text)
}

// replaceFile keeps the mode and the owner, which the service account may need in order to read the file.
func replaceFile(path string, text []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(path, text, info.Mode().Perm()); err != nil {
		return err
	}
	return restoreOwner(path, info)
}
