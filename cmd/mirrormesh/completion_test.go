package main

import (
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestBashCompletionQuotesEveryName(t *testing.T) {
	testprogram.Require(t, "bash")
	var script strings.Builder
	if exitCode := runCommandLine(t.Context(), []string{"completion", "bash"}, &script, io.Discard); exitCode != exitSuccess {
		t.Fatalf("exitCode=%d, expected 0", exitCode)
	}
	const complete = `completions=("$@") cur=d/; __mirrormesh_handle_standard_completion_case; printf '<%s>' "${COMPREPLY[@]}"`
	for expected, names := range map[string][]string{
		"<d/\\`a\\ b\\`1><d/\\`a\\ b\\`2>": {"d/`a b`1", "d/`a b`2"}, `<d/\$\(a\)\;>`: {"d/$(a);"}, "<d/a><d/b/>": {"d/a", "d/b/"}, "<>": {"other"},
		`<d/a\ ><d/a\(><d/a>`: {"d/a ", "d/a("}, `<d/\\a><d/\\b>`: {`d/\a`, `d/\b`},
	} {
		command := exec.CommandContext(t.Context(), "bash", append([]string{"-c", script.String() + complete, "bash"}, names...)...)
		if actual, err := command.Output(); string(actual) != expected || err != nil {
			t.Errorf("names=%q: replies=%s error=%v, expected %s", names, actual, err, expected)
		}
	}
}

func TestFishCompletionEscapesEarlierWords(t *testing.T) {
	var script strings.Builder
	exitCode := runCommandLine(t.Context(), []string{"completion", "fish"}, &script, io.Discard)
	if exitCode != exitSuccess || !strings.Contains(script.String(), listEscapedWords) {
		t.Errorf("exitCode=%d, expected 0 and a script with %q", exitCode, listEscapedWords)
	}
}

func TestFishCompletionExpandsOnlyVariables(t *testing.T) {
	testprogram.Require(t, "fish")
	const program = "set value '(echo unsafe)'; function commandline; printf '%s\\n' $words; end; set words $argv; " + listEscapedWords + `eval "printf '<%s>' $args"`
	const expected = "<(echo unsafe)/a><(echo unsafe)><$value[(echo 1)]><a(echo unsafe)><(echo unsafe)/(echo b)><$(echo c)>" +
		"<--a=(echo unsafe)/(echo unsafe).json><(echo unsafe)b><(echo unsafe)[(echo 1)]><$(echo unsafe)><(echo unsafe)(echo d)>"
	words := []string{"$value/a", "$value", "$value[(echo 1)]", "a$value", "$value/(echo b)", "$(echo c)",
		"--a=$value/$value.json", "{$value}b", "{$value}[(echo 1)]", "$$value", "$value(echo d)"}
	command := exec.CommandContext(t.Context(), "fish", append([]string{"--no-config", "-c", program}, words...)...)
	if actual, err := command.Output(); string(actual) != expected || err != nil {
		t.Errorf("words=%s error=%v, expected %s", actual, err, expected)
	}
}
