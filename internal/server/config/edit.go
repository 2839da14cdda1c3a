package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/gofrs/flock"
	"github.com/pelletier/go-toml/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

var storageHeaderPattern = regexp.MustCompile(`(?m)^[ \t]*\[storage\][^\r\n]*`)

// AddAdoptDirectory is [EditDirectories] that adds directory, an absolute path, to the adopted ones.
func AddAdoptDirectory(path, directory string) error {
	return EditDirectories(path, func(storage *Storage) {
		storage.AdoptDirectories = SetMember(storage.AdoptDirectories, directory, true)
	})
}

// SetMember returns a list that has directory if isMember, and otherwise lacks it. It does not modify list.
func SetMember(list []string, directory string, isMember bool) []string {
	if isMember && !slices.Contains(list, directory) {
		return append(slices.Clone(list), directory)
	}
	return slices.DeleteFunc(slices.Clone(list), func(entry string) bool { return entry == directory && !isMember })
}

// EditDirectories lets edit replace the lists of directories in the file at path, and keeps the rest of
// its text, its mode and its owner. It follows a symbolic link. It refuses an edit that would change any other value.
// Concurrent calls run one after another.
func EditDirectories(path string, edit func(*Storage)) error {
	lock := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY)) // The edit replaces the file, and with it any lock.
	defer func() { _ = lock.Close() }()
	_ = lock.Lock() // Some systems lock no directory.
	expected, err := Load(path)
	if err != nil {
		return err
	}
	previous := expected.Storage.listDirectoryKeys()
	edit(&expected.Storage)
	if err := expected.Validate(); err != nil {
		return err
	}
	text, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return err
	}
	var lines []byte
	for key, list := range expected.Storage.listDirectoryKeys() {
		if slices.Equal(list, previous[key]) {
			continue
		}
		line, err := toml.Marshal(map[string][]string{key: list})
		if err != nil {
			return err
		}
		text, lines = setStorageLine(text, key, bytes.TrimSpace(line)), append(lines, line...)
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil || len(lines) == 0 {
		return err
	}
	if actual, err := parseConfig(text, filepath.Dir(absolutePath)); err != nil || !bytes.Equal(actual.Encode(), expected.Encode()) {
		return fmt.Errorf("%s has a layout that this command cannot edit; set this in [storage] and repeat: %s", path, bytes.TrimSpace(lines))
	}
	return replaceFile(path, text)
}

// setStorageLine replaces the line of the list at key, or adds line to the storage section.
func setStorageLine(text []byte, key string, line []byte) []byte {
	if pattern := regexp.MustCompile(`(?m)^[ \t]*` + key + `[ \t]*=[ \t]*\[[^\r\n]*\]`); pattern.Match(text) {
		return pattern.ReplaceAllLiteral(text, line)
	}
	if header := storageHeaderPattern.FindIndex(text); header != nil {
		return slices.Concat(text[:header[1]], []byte("\n"), line, text[header[1]:])
	}
	return fmt.Appendf(text, "\n[storage]\n%s\n", line)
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
