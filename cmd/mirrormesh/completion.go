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
`
)

// addCompletionCommand must follow root.SetOut, since Cobra's commands keep that writer.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	bash, _, _ := root.Find([]string{"completion", "bash"}) // It has just been added.
	bash.RunE = func(command *cobra.Command, _ []string) error {
		omitsDescriptions, _ := command.Flags().GetBool("no-descriptions") // Cobra defines that flag.
		var script strings.Builder
		if err := root.GenBashCompletionV2(&script, !omitsDescriptions); err != nil {
			return err
		}
		_, err := io.WriteString(command.OutOrStdout(), strings.Replace(script.String(), quoteSoleCompletion, quoteEveryCompletion, 1))
		return err
	}
}
