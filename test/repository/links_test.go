package repository

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codePattern    = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	linkPattern    = regexp.MustCompile(`\]\(([^):]+)\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// citationPattern matches a page that a comment names by its path from the repository's root.
	citationPattern     = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md`)
	nonAnchorPattern    = regexp.MustCompile(`[^\pL\pN_ -]`)
	ignoredDirectories  = []string{".git", ".tools", "node_modules", "testdata", "dist"}
	repositoryDirectory = os.DirFS(repositoryRoot)
)

// hasTarget reports whether name exists, and has a heading with anchor unless that is empty.
func hasTarget(name, anchor string) bool {
	if _, err := fs.Stat(repositoryDirectory, name); err != nil || anchor == "" {
		return err == nil
	}
	page, _ := fs.ReadFile(repositoryDirectory, name) // An unreadable page has no heading.
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(string(page), -1), func(match []string) bool {
		return strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

// listLinks returns the targets of a page or of a source file's comments, from the repository's root.
func listLinks(name, text string) (targets []string) {
	if path.Ext(name) == ".go" {
		return citationPattern.FindAllString(text, -1)
	}
	for _, match := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(text, ""), -1) {
		if strings.HasPrefix(match[1], "#") {
			targets = append(targets, name+match[1])
		} else {
			targets = append(targets, path.Join(path.Dir(name), match[1]))
		}
	}
	return targets
}

func TestEveryLinkHasATarget(t *testing.T) {
	linkCount := 0
	err := fs.WalkDir(repositoryDirectory, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(ignoredDirectories, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".md" && path.Ext(name) != ".go" {
			return err
		}
		text, err := fs.ReadFile(repositoryDirectory, name)
		for _, target := range listLinks(name, string(text)) {
			targetName, anchor, _ := strings.Cut(target, "#")
			linkCount++
			if !hasTarget(targetName, anchor) {
				t.Errorf("%s links to %s, which does not exist", name, target)
			}
		}
		return err
	})
	if err != nil || linkCount == 0 {
		t.Fatalf("linkCount=%d err=%v", linkCount, err)
	}
}
