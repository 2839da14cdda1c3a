package main

import (
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

// checkOutputFile refuses to replace a private key, which may be the only copy.
func checkOutputFile(outputFile string) error {
	if info, err := os.Stat(outputFile); err == nil && info.Mode().IsRegular() {
		if _, err := trustfile.LoadKey(outputFile); err == nil {
			return newUsageError("output file %q holds a private key and is never replaced; name another file", outputFile)
		}
	}
	return nil
}
