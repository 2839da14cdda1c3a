package main

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func isInteractive(stream any) bool {
	if checked, isChecked := stream.(*checkedWriter); isChecked {
		stream = checked.writer
	}
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// confirmOnTerminal asks before an irreversible step, whatever the output format. A script without a
// terminal is not asked. It calls printPreview unless standard output has shown that text on the terminal.
func (g *globalOptions) confirmOnTerminal(command *cobra.Command, isConfirmed bool, printPreview func(io.Writer)) error {
	input, showsOutput := command.InOrStdin(), isInteractive(command.OutOrStdout())
	if isConfirmed || !isInteractive(input) || (!showsOutput && !isInteractive(command.ErrOrStderr())) {
		return nil
	}
	if g.json || !showsOutput {
		printPreview(command.ErrOrStderr())
	}
	_, _ = io.WriteString(command.ErrOrStderr(), "Continue? [y/N] ")
	answers := make(chan string, 1)
	go func() { // It ends with the process if the user interrupts.
		line, _ := bufio.NewReader(input).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("cancelled; nothing was signed")
}
