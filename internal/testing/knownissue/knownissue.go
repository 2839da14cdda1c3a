// Package knownissue marks the assertion of an open bug as expected to fail.
// The name of the test identifies the issue in docs/known-issues.md.
package knownissue

import (
	"fmt"
	"strings"
	"testing"
)

// TestPrefix starts the name of every test that calls [ExpectFailure].
const TestPrefix = "TestKnownIssue"

// PagePath is the page that lists those tests, from the repository's root.
const PagePath = "docs/known-issues.md"

// ExpectFailure asserts the correct behavior, and inverts the result: t passes while isCorrect is false, and fails once
// it is true. format and arguments describe the observed behavior. Report a failed set-up through t, as in any test.
func ExpectFailure(t testing.TB, isCorrect bool, format string, arguments ...any) {
	t.Helper()
	observed := fmt.Sprintf(format, arguments...)
	switch {
	case !strings.HasPrefix(t.Name(), TestPrefix):
		t.Errorf("test name=%q lacks prefix=%q", t.Name(), TestPrefix)
	case isCorrect:
		t.Errorf("the known issue is not reproduced: %s. If it is fixed, replace ExpectFailure with an ordinary assertion, "+
			"rename the test, and remove its line from %s", observed, PagePath)
	default:
		t.Logf("expected failure: %s", observed)
	}
}
