package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

func initializeServer(t *testing.T, directory string, flags ...string) (exitCode int, output string) {
	t.Helper()
	var builder strings.Builder
	arguments := append([]string{"init", directory, "--name", "test", "--operator", "one", "--url", "http://127.0.0.1:9470", "--capacity", "1GB"}, flags...)
	return runCommandLine(t.Context(), arguments, &builder, &builder), builder.String()
}

func TestMisreadableArgumentsAreRefusedAndCreateNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, test := range []struct {
		directory, expected string
		flags               []string
	}{
		{"server", "is a URL", []string{"--data-directory", "s3://bucket/mesh"}},
		{"server", "is a URL", []string{"--adopt=rsync://host/module"}},
		{"s3://bucket/mesh", "is a URL", nil},
		{"server", `has both "first" and "second"`, []string{"--data-directory", "first", "--data-directory", "second"}},
	} {
		exitCode, output := initializeServer(t, test.directory, test.flags...)
		if entries, _ := os.ReadDir("."); exitCode != exitUsage || !strings.Contains(output, test.expected) || len(entries) > 0 {
			t.Errorf("%+v: exitCode=%d entryCount=%d output=%q", test, exitCode, len(entries), output)
		}
	}
}

func TestListenKeepsItsHost(t *testing.T) {
	for listen, expected := range map[string]string{"0.0.0.0:9000": "0.0.0.0:9000", "127.0.0.2:9000": "127.0.0.2:9000", ":9000": "127.0.0.1:9000"} {
		directory := filepath.Join(t.TempDir(), "server")
		if exitCode, output := initializeServer(t, directory, "--listen", listen, "--listen", listen); exitCode != exitSuccess {
			t.Fatalf("exitCode=%d output=%q", exitCode, output)
		}
		settings, err := config.Load(filepath.Join(directory, configFileName))
		if err != nil || settings.Public.Listen != expected {
			t.Errorf("--listen %s: public.listen=%q err=%v, expected %q", listen, settings.Public.Listen, err, expected)
		}
	}
}

func TestEmptyArgumentIsRefused(t *testing.T) {
	f := newOwnerFixture(t)
	for _, arguments := range [][]string{
		{"publish", "", "--as", "new", "--key", "publisher.key", "--dry-run", "--exclude", "publisher.key"},
		{"publish", "source", "--checksums", "", "--as", "new", "--key", "publisher.key", "--dry-run"},
		{"publish", "source", "--certificate=", "--as", "new", "--key", "publisher.key", "--dry-run"},
		{"revert", "", "--epoch", "1", "--key", "publisher.key", "--dry-run"},
		{"get", "-r", "", "-o", "copy"}, {"get", "directory/file", "-o", ""},
	} {
		f.checkContains(f.run(exitUsage, arguments...), "empty")
	}
}

func TestEveryUserOfAnEmptyValueExistsAndAcceptsOne(t *testing.T) {
	for _, user := range emptyValueUsers {
		command, flags, err := newRootCommand().Find(strings.Fields(user))
		if operands := []string{""}; err == nil && len(flags) == 0 {
			err = checkArguments(command, operands, operands)
		} else if err == nil {
			err = errors.Join(command.ParseFlags(append(flags, "")), checkArguments(command, append(flags, ""), nil))
		}
		if err != nil {
			t.Errorf("%s: %v", user, err)
		}
	}
}
