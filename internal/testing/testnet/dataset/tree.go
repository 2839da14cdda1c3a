package dataset

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// HashTree returns the hexadecimal SHA-256 of every regular file under directory, by relative path.
func HashTree(directory string) (map[string]string, error) {
	digests := make(map[string]string)
	root := os.DirFS(directory)
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := root.Open(path)
		if err != nil {
			return err
		}
		digest := sha256.New()
		_, err = io.Copy(digest, file)
		digests[path] = fmt.Sprintf("%x", digest.Sum(nil))
		return errors.Join(err, file.Close())
	})
	if err != nil {
		return nil, fmt.Errorf("hash the files in %s: %w", directory, err)
	}
	return digests, nil
}

// CompareTrees returns an error unless both directories hold the same regular files.
func CompareTrees(expectedDirectory, actualDirectory string) error {
	expected, expectedErr := HashTree(expectedDirectory)
	actual, err := HashTree(actualDirectory)
	err = errors.Join(expectedErr, err)
	if err != nil {
		return err
	}
	for path, digest := range expected {
		if actual[path] != digest {
			return fmt.Errorf("%q in %s has sha256=%q, expected %q", path, actualDirectory, actual[path], digest)
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("%s has %d files, expected %d", actualDirectory, len(actual), len(expected))
	}
	return nil
}
