//go:build !linux

package backend

import "os"

func readCached(*os.File, []byte, int64) (isFilled bool) { return false }
