package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

var exampleFlagPattern = regexp.MustCompile(` --([a-z0-9-]+)`)

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs(append(strings.Fields(command.CommandPath())[1:], "--help"))
		err := root.Execute()
		_, examples, _ := strings.Cut(output.String(), "\nExamples:\n")
		examples, _, _ = strings.Cut(examples, "\n\n")
		if err != nil || command.Short == "" || !strings.Contains(examples, command.CommandPath()) {
			t.Errorf("%s --help lacks a summary or an example of itself: %v\n%s", command.CommandPath(), err, &output)
		}
		for line := range strings.Lines(strings.ReplaceAll(examples, "\\\n", "")) {
			checkExampleFlags(t, root, line)
		}
		for _, subcommand := range command.Commands() {
			visit(subcommand)
		}
	}
	visit(newRootCommand())
}

// checkExampleFlags requires that the command in line has each long flag that line uses.
func checkExampleFlags(t *testing.T, root *cobra.Command, line string) {
	t.Helper()
	line, isOwnCommand := strings.CutPrefix(strings.TrimSpace(line), "mirrormesh ")
	if !isOwnCommand {
		return
	}
	line = regexp.MustCompile(`\$\(.*?\)|[|#].*`).ReplaceAllString(line, "")
	command, _, err := root.Find(strings.Fields(line))
	if err != nil {
		t.Fatalf("example %q: %v", line, err)
	}
	for _, match := range exampleFlagPattern.FindAllStringSubmatch(line, -1) {
		if command.Flag(match[1]) == nil {
			t.Errorf("example %q: %s has no flag --%s", line, command.CommandPath(), match[1])
		}
	}
}

func TestEscapeTextKeepsOnlyPrintableText(t *testing.T) {
	if actual, expected := escapeText("é 日本\n\x1b\u202e"), `é 日本\n\x1b\u202e`; actual != expected {
		t.Errorf("escapeText = %q, expected %q", actual, expected)
	}
}
