package main

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+://`)
	// localPathPlaceholders are the names by which a usage text marks a path of this machine.
	localPathPlaceholders = []string{"FILE", "DIRECTORY", "OUTPUT"}
)

// checkArguments refuses what would be silently misread: two values for a flag that takes one, and a URL for a local path.
// commandLine has every argument, and operands those that are no flags.
func checkArguments(command *cobra.Command, commandLine, operands []string) error {
	if command.DisableFlagParsing { // As for shell completion.
		return nil
	}
	for index, placeholder := range strings.Fields(command.Use)[1:] {
		if index >= len(operands) || strings.Contains(placeholder, "--") {
			break
		}
		if err := checkLocalPath(placeholder, strings.Trim(placeholder, "[]."), operands[index]); err != nil {
			return err
		}
	}
	flags, values := pflag.NewFlagSet("", pflag.ContinueOnError), map[string]string{}
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(commandLine, func(flag *pflag.Flag, value string) error {
		_, isRepeatable := flag.Value.(pflag.SliceValue)
		if previous, isRepeated := values[flag.Name]; isRepeated && !isRepeatable && previous != value {
			return newUsageError("--%s takes one value, and has both %q and %q", flag.Name, previous, value)
		}
		values[flag.Name] = value
		placeholder, _ := pflag.UnquoteUsage(flag)
		return checkLocalPath("--"+flag.Name, placeholder, value)
	})
}

func checkLocalPath(name, placeholder, value string) error {
	if slices.Contains(localPathPlaceholders, placeholder) && urlPattern.MatchString(value) {
		return newUsageError("%s is a path on this machine, and %q is a URL; mount that storage and name its directory", name, value)
	}
	return nil
}
