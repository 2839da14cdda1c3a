package main

import (
	"fmt"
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
	// emptyValueUsers are the commands whose operand, and the flags whose value, means "none" if it is empty.
	emptyValueUsers = []string{
		"admin address", "admin regions", "publisher add --name", "server update --region", "init --admin-listen", "join --admin-listen", "bridge --server",
	}
)

// checkArguments refuses what would be silently misread: an empty value, as of an unset variable, two values for a flag
// that takes one, and a URL for a local path. commandLine has every argument, and operands those that are no flags.
func checkArguments(command *cobra.Command, commandLine, operands []string) error {
	if command.DisableFlagParsing { // As for shell completion.
		return nil
	}
	commandName := strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")
	if index := slices.Index(operands, ""); index >= 0 && !slices.Contains(emptyValueUsers, commandName) {
		return newUsageError(`argument %d is empty; the working directory is ".", and the root of the archive is "/"`, index+1)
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
		if value == "" && !slices.Contains(emptyValueUsers, commandName+" --"+flag.Name) {
			return newUsageError("--%s has an empty value; give it one, or leave the flag out", flag.Name)
		}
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

// resolvePathFlags removes the inner ".." segments from each flag that is one local path, so that no later use of package filepath misreads it.
func resolvePathFlags(command *cobra.Command) (err error) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		path := flag.Value.String()
		if err != nil || flag.Value.Type() != "string" || !slices.Contains(localPathPlaceholders, placeholder) || !strings.Contains("/"+path+"/", "/../") {
			return
		}
		resolve := resolveParentSegments
		if flag.Name == "config" { // The paths in that file are relative to its absolute directory.
			resolve = makeAbsolute
		}
		if path, err = resolve(path); err != nil {
			err = fmt.Errorf("--%s=%q: %w", flag.Name, flag.Value, err)
			return
		}
		err = flag.Value.Set(path)
	})
	return err
}
