// Package testprogram declares the third-party programs that a test runs.
//
// Invariant: with CI=true no test is skipped for a missing program.
package testprogram

import (
	"os"
	"os/exec"
	"testing"
)

// Require skips the test unless each of programs is on PATH, or fails it if CI=true.
func Require(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			ReportMissing(t, err)
		}
	}
}

// ReportMissing ends a test whose prerequisite is absent: it skips it, or fails it if CI=true.
func ReportMissing(t testing.TB, cause error) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI=true requires every test prerequisite: %v", cause)
	}
	t.Skipf("a prerequisite is missing: %v", cause)
}
