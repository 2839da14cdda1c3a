//go:build !linux

package localcopy

import "os"

func openVolume(*os.Root) volume { return nil }

func startWriteback(*os.File, int64, int64) {}
