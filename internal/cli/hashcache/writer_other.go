//go:build !linux

package hashcache

import (
	"errors"
	"os"
)

func isOpenForWriting(*os.File) (bool, error) { return false, errors.ErrUnsupported }

func isMemoryFileSystem(string) bool { return false }
