package main

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// openTerminal returns the two ends of a pseudoterminal.
func (f readerFixture) openTerminal() (primary, secondary *os.File) {
	f.t.Helper()
	primary, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	f.checkNoError(err)
	f.checkNoError(unix.IoctlSetPointerInt(int(primary.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(primary.Fd()), unix.TIOCGPTN)
	f.checkNoError(err)
	secondary, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	f.checkNoError(err)
	return primary, secondary
}

func TestRetireAsksOnATerminalWithJSONAndWithPipedOutput(t *testing.T) {
	f := newOwnerFixture(t)
	stdin := os.Stdin
	defer func() { os.Stdin = stdin }()
	for _, format := range []string{"--json=true", "--json=false"} {
		primary, secondary := f.openTerminal()
		_, err := primary.WriteString("n\n")
		f.checkNoError(err)
		os.Stdin = secondary
		arguments := []string{"retire", "directory/file", "--key", "publisher.key", "--reason", "test", "--timeout", "1s", format}
		exitCode := runCommandLine(t.Context(), arguments, new(bytes.Buffer), secondary)
		f.checkNoError(secondary.Close())
		var screen bytes.Buffer
		_, _ = screen.ReadFrom(primary) // It ends with EIO.
		f.checkNoError(primary.Close())
		for _, expected := range []string{"directory/file", "Continue?", "nothing was signed"} {
			f.checkContains(screen.String(), expected)
		}
		if exitCode != exitFailure {
			t.Errorf("%s: exitCode=%d, expected %d", format, exitCode, exitFailure)
		}
	}
}
