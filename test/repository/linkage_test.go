// Package repository checks the source tree against its documentation.
package repository

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const (
	repositoryRoot = "../.."
	modulePrefix   = "github.com/auditable-mirror-mesh/mirrormesh/"
)

func TestTheProductLinksNoTestCode(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "./cmd/mirrormesh")
	command.Dir = repositoryRoot
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	paths := strings.Fields(string(output))
	if !slices.Contains(paths, modulePrefix+"client") {
		t.Fatalf("go list printed paths=%q, expected the client package among them", paths)
	}
	for _, path := range paths {
		isTestHelper := strings.HasPrefix(path, modulePrefix) && strings.HasSuffix(path, "test")
		if isTestHelper || path == "testing" || path == "net/http/httptest" || strings.HasPrefix(path, modulePrefix+"internal/testing") {
			t.Errorf("the product links package %s", path)
		}
	}
}
