// Package manual supplies the commands of the manual, so that the dashboard and the tests use no copy of them.
package manual

import (
	_ "embed" // For httpPage.
	"fmt"
	"strings"
)

//go:embed http.md
var httpPage string

// FindCommand returns the words of the command that http.md gives for task, without their quotation marks.
// They have the placeholders URL, DIRECTORY, PATH, FILE and OUTPUT.
func FindCommand(task string) ([]string, error) {
	_, rest, _ := strings.Cut(httpPage, "| "+task+" | `")
	command, _, isFound := strings.Cut(rest, "`")
	if !isFound {
		return nil, fmt.Errorf("http.md has no command for task=%q", task)
	}
	return strings.Fields(strings.ReplaceAll(command, "'", "")), nil
}
