package main

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

func (f publishFlags) newExcludeGuard(sourcePath string) source.ExcludeGuard {
	prefixes := []string{formatDirectoryPrefix(f.archivePath)}
	if !f.isImport(sourcePath) {
		return source.NewExcludeGuard(f.filter.Patterns, sourcePath, prefixes...)
	}
	if address, isBucket := strings.CutPrefix(formatDirectoryPrefix(sourcePath), remote.BucketScheme); isBucket {
		_, keyPrefix, _ := strings.Cut(address, "/")
		prefixes = append(prefixes, remote.BucketScheme+address, address, keyPrefix)
	}
	return source.NewExcludeGuard(f.filter.Patterns, "", prefixes...)
}

// checkExcludes refuses a file of tree that a pattern was probably meant to leave out.
func (f publishFlags) checkExcludes(tree *source.Tree, sourcePath string) error {
	if tree.IsSingleFile {
		for _, pattern := range f.filter.Patterns {
			if pattern == sourcePath || (source.Filter{Patterns: []string{pattern}}).MatchesPattern(filepath.Base(sourcePath), false) {
				return newUsageError("--exclude=%q matches SOURCE=%q, which is one file", pattern, sourcePath)
			}
		}
		return nil
	}
	guard := f.newExcludeGuard(sourcePath)
	if guard.IsEmpty() {
		return nil
	}
	for file, err := range tree.ListFiles() {
		if err == nil {
			err = guard.CheckName(file.Name, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// guardExtraPaths keeps each path of the archive that guard refuses to delete, and calls cancel with that error.
func guardExtraPaths(options *client.PublishOptions, guard source.ExcludeGuard, cancel context.CancelCauseFunc) {
	isExcluded, prefix := options.IsExcluded, formatDirectoryPrefix(options.Directory)
	if !options.Delete || isExcluded == nil {
		return
	}
	options.IsExcluded = func(archivePath string) bool {
		if isExcluded(archivePath) {
			return true
		}
		err := guard.CheckName(strings.TrimPrefix(archivePath, prefix), false)
		if err != nil {
			cancel(err)
		}
		return err != nil
	}
}
