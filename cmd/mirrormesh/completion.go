package main

import (
	"io"
	"strings"

	"github.com/spf13/cobra"
)

// Cobra's bash script quotes a completion only if it is the only one. bash inserts the common prefix of
// several, and the script's next call evaluates that. The replacement quotes every completion.
const (
	quoteSoleCompletion = `        if (( ${#COMPREPLY[@]} == 1 )); then
            COMPREPLY[0]=$(printf "%q" "${COMPREPLY[0]}")
        fi
`
	quoteEveryCompletion = `        # mirrormesh escapes several too, because bash inserts their common prefix.
        if (( ${#COMPREPLY[@]} > 0 )); then
            IFS=$'\n' read -ra COMPREPLY -d '' < <(printf "%q\n" "${COMPREPLY[@]}")
        fi
        # A further entry keeps that prefix from ending inside an escape.
        local prefix=${COMPREPLY[0]-} reply openEscape='(^|[^\\])(\\\\)*\\$'
        for reply in "${COMPREPLY[@]}"; do
            while [[ $reply != "$prefix"* ]]; do prefix=${prefix%?}; done
        done
        if [[ $prefix =~ $openEscape ]]; then
            COMPREPLY+=("${prefix%?}")
        fi
`
)

// Cobra's fish script evaluates the earlier words without their escapes. The replacement restores them, except for a leading "~/" and variables without an index.
const (
	listUnescapedWords = "set -l args (commandline -opc)\n"
	listEscapedWords   = `set -l args (string escape --no-quoted -- (commandline -opc) | string replace -r '^\\\\~/' '~/' | string replace -ra '\\\\(\$\w++)(?!\\\\?\[)' '$1' | string replace -ra '\\\\\{(\$\w+)\\\\\}' '{$1}')` + "\n"
)

// addCompletionCommand must follow root.SetOut, since Cobra's commands keep that writer.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	patchCompletionScript(root, "bash", root.GenBashCompletionV2, quoteSoleCompletion, quoteEveryCompletion)
	patchCompletionScript(root, "fish", root.GenFishCompletion, listUnescapedWords, listEscapedWords)
}

func patchCompletionScript(root *cobra.Command, shell string, generate func(io.Writer, bool) error, original, replacement string) {
	subcommand, _, _ := root.Find([]string{"completion", shell}) // Cobra has added it.
	subcommand.RunE = func(command *cobra.Command, _ []string) error {
		omitsDescriptions, _ := command.Flags().GetBool("no-descriptions") // Cobra defines that flag.
		var script strings.Builder
		if err := generate(&script, !omitsDescriptions); err != nil {
			return err
		}
		_, err := io.WriteString(command.OutOrStdout(), strings.Replace(script.String(), original, replacement, 1))
		return err
	}
}
