package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// checkOutputFile refuses to replace a private key, which may be the only copy.
func checkOutputFile(outputFile string) error {
	info, err := os.Stat(outputFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("check whether the output file exists: %w", err)
	}
	if isRegular := err == nil && info.Mode().IsRegular(); !isRegular {
		return nil
	}
	existing, err := os.Open(outputFile)
	if err != nil {
		return fmt.Errorf("check whether the output file is a private key: %w", err)
	}
	defer func() { _ = existing.Close() }()
	keys, err := source.ReadPrivateKeys(io.NewSectionReader(existing, 0, info.Size()))
	if len(keys) > 0 {
		return newUsageError("output file %q holds a private key and is never replaced; name another file", outputFile)
	}
	return err
}
