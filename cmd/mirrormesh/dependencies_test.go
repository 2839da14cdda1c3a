package main

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// testOnlyPackage matches the test network, the cheats, the checkers and every test fixture.
var testOnlyPackage = regexp.MustCompile(`^(testing|net/http/httptest)$|/mirrormesh/internal/((testnet|byzantine|simulation|history|golden|testprogram)(/|$)|.*test$)`)

func TestProductLinksNoTestPackage(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatalf("go list -deps: %v", err)
	}
	packages := strings.Fields(string(output))
	if !slices.Contains(packages, "github.com/auditable-mirror-mesh/mirrormesh/internal/node") {
		t.Fatalf("go list -deps printed %d packages without internal/node", len(packages))
	}
	for _, name := range packages {
		if testOnlyPackage.MatchString(name) {
			t.Errorf("the product links package %s", name)
		}
	}
}
