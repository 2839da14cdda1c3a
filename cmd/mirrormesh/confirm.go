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

// confirmOnTerminal asks before an irreversible step. A script is not asked.
func confirmOnTerminal(command *cobra.Command, isConfirmed bool) error {
	input, isFile := command.InOrStdin().(*os.File)
	if isConfirmed || !isFile || !term.IsTerminal(int(input.Fd())) || !isTerminal(command.OutOrStdout()) {
		return nil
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
