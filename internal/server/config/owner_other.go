//go:build !unix

package config

import "io/fs"

func restoreOwner(string, fs.FileInfo) error { return nil }
