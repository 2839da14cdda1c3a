// Package repository checks the source tree against its documentation.
package repository

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const (
	repositoryRoot = "../.."
	modulePrefix   = "github.com/auditable-mirror-mesh/mirrormesh/"
)

// loadLayers returns the row of each package in the table of docs/architecture.md. It omits the
// last row, which is that of the test code.
func loadLayers(t *testing.T) map[string]int {
	t.Helper()
	page, err := os.ReadFile(repositoryRoot + "/docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Layer |")
	table, _, _ = strings.Cut(table, "| Never linked into the product |")
	layers := map[string]int{}
	for layer, row := range strings.Split(table, "\n")[1:] {
		for _, match := range regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(row, -1) {
			layers[match[1]] = layer
		}
	}
	return layers
}

// Test code has no layer, so this also proves that the product links none.
func TestTheProductImportsOnlyItsOwnAndEarlierLayers(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./cmd/mirrormesh")
	command.Dir = repositoryRoot
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	layers, packageCount := loadLayers(t), 0
	trimPath := func(path string) string {
		return strings.TrimPrefix(strings.TrimPrefix(path, modulePrefix), "internal/")
	}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		if paths[0] == "testing" || paths[0] == "net/http/httptest" {
			t.Errorf("the product links package %s", paths[0])
		}
		if !strings.HasPrefix(line, modulePrefix) {
			continue
		}
		layer, isListed := layers[trimPath(paths[0])]
		if packageCount++; !isListed {
			t.Errorf("docs/architecture.md gives package %s no layer", paths[0])
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePrefix) && layers[trimPath(imported)] > layer {
				t.Errorf("%s imports %s, of a later layer", paths[0], imported)
			}
		}
	}
	if packageCount != len(layers) {
		t.Errorf("the product has packageCount=%d, expected the %d of docs/architecture.md", packageCount, len(layers))
	}
}
