package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		if command.Runnable() && !command.Hidden && (command.Short == "" || !strings.Contains(command.Example, "mirrormesh")) {
			t.Errorf("%q lacks a summary or an example", command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			visit(subcommand)
		}
	}
	visit(newRootCommand())
}

func TestEscapeTextKeepsOnlyPrintableText(t *testing.T) {
	if actual, expected := escapeText("é 日本\n\x1b\u202e"), `é 日本\n\x1b\u202e`; actual != expected {
		t.Errorf("escapeText = %q, expected %q", actual, expected)
	}
}
