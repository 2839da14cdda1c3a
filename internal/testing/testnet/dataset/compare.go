package dataset

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

const comparisonBufferBytes = 256 << 10

// Compare returns an error unless each of files is under directory, with every byte that [Write] would write.
func Compare(directory string, files []File) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		group.Go(func() error { return compareFile(filepath.Join(directory, filepath.FromSlash(file.Path)), file) })
	}
	return group.Wait()
}

func compareFile(path string, file File) (err error) {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close()) }()
	generated := file.NewReader(0, file.Size)
	bufferBytes := min(comparisonBufferBytes, file.Size+1)
	expected, actual := make([]byte, bufferBytes), make([]byte, bufferBytes)
	for offset := int64(0); offset <= file.Size; offset += bufferBytes {
		expectedCount, _ := io.ReadFull(generated, expected) // It fails only at the end of the file.
		actualCount, readErr := io.ReadFull(input, actual)
		if !bytes.Equal(expected[:expectedCount], actual[:actualCount]) {
			return errors.Join(fmt.Errorf("path=%s differs from the generated file in the %d bytes at offset=%d", path, bufferBytes, offset), readErr)
		}
	}
	return nil
}

// SumSizes returns the total size of files in bytes.
func SumSizes(files []File) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Size
	}
	return byteCount
}
