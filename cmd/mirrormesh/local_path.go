package main

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// resolveParentSegments returns a path to the same file whose ".." segments are all at its start. Package
// filepath removes "LINK/.." lexically, whereas the system follows the link first, except on Windows.
func resolveParentSegments(path string) (string, error) {
	index := strings.LastIndex(path+"/", "/../")
	if index < 0 || runtime.GOOS == "windows" {
		return path, nil
	}
	end := index + len("/..")
	parent, err := filepath.EvalSymlinks(path[:end])
	if parent == "/" && end < len(path) {
		parent = ""
	}
	return parent + path[end:], err
}

// makeAbsolute is [filepath.Abs] for a path with "..", which may also leave a link in $PWD.
func makeAbsolute(path string) (string, error) {
	if !filepath.IsAbs(path) && runtime.GOOS != "windows" {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	path, err := resolveParentSegments(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
