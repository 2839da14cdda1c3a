//go:build !linux

package hashcache

import (
	"errors"
	"os"
)

func isOpenForWriting(*os.File) (bool, error) { return false, errors.ErrUnsupported }

func hasBirthTime(string) bool { return false }
