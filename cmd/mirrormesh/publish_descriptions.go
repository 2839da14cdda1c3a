package main

import (
	"io"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
)

// warnOfDescriptions prints what is wrong with the descriptions among files. They are published all the same.
func warnOfDescriptions(diagnostics io.Writer, files iter.Seq2[client.SourceFile, error]) error {
	warningCount := 0
	for file, err := range files {
		if err != nil {
			return err
		}
		name := path.Base(file.Path)
		index := slices.IndexFunc(description.Names, func(expected string) bool { return strings.EqualFold(name, expected) })
		if index < 0 {
			continue
		}
		problem := "its directory gets a data set page only if the name is exactly " + description.Names[index]
		if name == description.Names[index] {
			parseErr, err := checkDescription(file)
			if err != nil {
				return err
			}
			if parseErr == nil {
				continue
			}
			problem = "the description is malformed, so its page will be incomplete: " + parseErr.Error()
		}
		if warningCount++; warningCount <= maxPrintedFileCount {
			printLine(diagnostics, "warning: %q: %s", file.Path, escapeText(problem))
		}
	}
	if warningCount > maxPrintedFileCount {
		printLine(diagnostics, "warning: %d further descriptions have problems", warningCount-maxPrintedFileCount)
	}
	return nil
}

func checkDescription(file client.SourceFile) (parseErr, readErr error) {
	if err := description.CheckSize(file.Size); err != nil {
		return err, nil
	}
	content, err := file.Open()
	if err != nil {
		return nil, err
	}
	defer func() { _ = content.Close() }() // It is read-only.
	data, readErr := io.ReadAll(io.LimitReader(content, file.Size))
	_, parseErr = description.Parse(path.Base(file.Path), data)
	return parseErr, readErr
}
