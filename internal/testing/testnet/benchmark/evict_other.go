//go:build !linux

package benchmark

import (
	"errors"
	"fmt"
)

func evictFile(path string) error {
	return fmt.Errorf("evict %s from the page cache without Linux: %w", path, errors.ErrUnsupported)
}
