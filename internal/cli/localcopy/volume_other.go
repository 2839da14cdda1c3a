//go:build !linux

package localcopy

import "os"

func openVolume(*os.Root) volume { return nil }
