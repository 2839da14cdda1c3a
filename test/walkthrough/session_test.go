// Package walkthrough runs the commands of the manual against real servers. The owner's walk-through
// builds its mesh from those commands alone. The others use the test network for its short intervals.
package walkthrough

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const (
	repositoryRoot = "../.."
	waitTimeout    = 4 * time.Minute
)

// shellPrelude replaces the commands that need root. The test starts and stops the servers itself.
const shellPrelude = `set -euo pipefail
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
sudo() { "$@"; }
apt() { :; }
systemctl() { :; }
install() { cp $(printf '%s\n' "$@" | grep ^--backup) "${@: -2}"; }
`

var blockPattern = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```$")

// manual is one page of the documentation.
type manual struct {
	sections map[string]string
	isRun    map[string]bool
}

// loadManual reads a page. The page's title is the heading of its first section.
func loadManual(t *testing.T, name string) *manual {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(repositoryRoot, name))
	require.NoError(t, err)
	page := &manual{sections: map[string]string{}, isRun: map[string]bool{}}
	for _, section := range strings.Split(strings.TrimPrefix(string(text), "# "), "\n## ") {
		heading, body, _ := strings.Cut(section, "\n")
		page.sections[heading] = body
	}
	return page
}

// loadWholeManual is [loadManual] for a test that must run every section with commands.
func loadWholeManual(t *testing.T, name string) *manual {
	t.Helper()
	page := loadManual(t, name)
	t.Cleanup(func() {
		for heading, body := range page.sections {
			if strings.Contains(body, "```sh\n") && !page.isRun[heading] && !t.Failed() && !t.Skipped() {
				t.Errorf("%s: the commands of section %q were not run", name, heading)
			}
		}
	})
	return page
}

// getBlocks returns the fenced blocks of one language in a section.
func (m *manual) getBlocks(t *testing.T, heading, language string) string {
	t.Helper()
	var blocks string
	for _, match := range blockPattern.FindAllStringSubmatch(m.sections[heading], -1) {
		if match[1] == language {
			blocks += match[2]
		}
	}
	m.isRun[heading] = true
	if blocks == "" {
		t.Fatalf("section %q has no %s block", heading, language)
	}
	return blocks
}

// machine is one user's working directory, with a loopback address in a prefix of its own.
type machine struct {
	t                           *testing.T
	directory, host, configFile string
	archiveFile                 string
	binaryDirectory             string
	// environment holds further NAME=VALUE pairs.
	environment []string
	// replacements maps the manual's example names to this machine's.
	replacements []string
	server       *exec.Cmd
}

// findBinaries returns the output directory of `make build`.
func findBinaries(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts server processes")
	}
	directory := resolveRepositoryPath(t, "bin")
	// This also makes the program an input of the test cache.
	if _, err := os.Stat(filepath.Join(directory, "mirrormesh")); err != nil {
		t.Fatalf("run `make build` first: %v", err)
	}
	return directory
}

func resolveRepositoryPath(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join(repositoryRoot, name))
	require.NoError(t, err)
	return path
}

// reservedHosts holds every address that reserveHost has returned.
var reservedHosts sync.Map

// reserveHost returns a loopback address that no other machine has, since all use the manual's ports.
func reserveHost() string {
	for {
		host := fmt.Sprintf("127.%d.%d.1", 200+rand.IntN(50), rand.IntN(256))
		if _, isReserved := reservedHosts.LoadOrStore(host, true); !isReserved {
			return host
		}
	}
}

func newMachine(t *testing.T, operator string) *machine {
	m := &machine{t: t, binaryDirectory: findBinaries(t), directory: t.TempDir(), host: reserveHost()}
	m.configFile, m.archiveFile = m.joinPath("etc/config.toml"), m.joinPath("etc/archive.json")
	m.replacements = []string{
		"mirror.example.edu", m.host, "mirror.example.org", m.host, "127.0.0.1", m.host,
		"/etc/mirrormesh", m.joinPath("etc"), "/srv/rsync", m.joinPath("rsync"), "Example Institute", operator,
	}
	t.Cleanup(func() {
		if log, _ := os.ReadFile(m.joinPath("server.log")); t.Failed() {
			t.Logf("log of %s:\n%s", operator, log[max(0, len(log)-4000):])
		}
	})
	t.Cleanup(m.stopServer)
	return m
}

func (m *machine) joinPath(name string) string { return filepath.Join(m.directory, name) }

func (m *machine) newCommand(ctx context.Context, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, "bash", "-c", shellPrelude+strings.NewReplacer(m.replacements...).Replace(script))
	command.Dir, command.WaitDelay = m.directory, time.Second
	command.Env = append(os.Environ(), "PATH="+m.binaryDirectory+":"+os.Getenv("PATH"), "no_proxy=*",
		"MIRRORMESH_ARCHIVE="+m.archiveFile, "MIRRORMESH_CONFIG="+m.configFile, "MIRRORMESH_CACHE="+m.joinPath("cache"))
	command.Env = append(command.Env, m.environment...)
	return command
}

func (m *machine) tryScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(m.t.Context(), waitTimeout)
	defer cancel()
	output, err := m.newCommand(ctx, script).CombinedOutput()
	return string(output), err
}

// runScript fails the test unless script succeeds and prints each of expectedTexts.
func (m *machine) runScript(script string, expectedTexts ...string) string {
	m.t.Helper()
	output, err := m.tryScript(script)
	if err != nil {
		m.t.Fatalf("%v from:\n%s\noutput:\n%s", err, script, output)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			m.t.Fatalf("expected %q from:\n%s\noutput:\n%s", expected, script, output)
		}
	}
	return output
}

func (m *machine) runSection(page *manual, heading string, expectedTexts ...string) {
	m.t.Helper()
	startTime := time.Now()
	m.runScript(page.getBlocks(m.t, heading, "sh"), expectedTexts...)
	m.t.Logf("%s: %v", heading, time.Since(startTime).Round(time.Millisecond))
}

// waitUntil repeats script until it succeeds.
func (m *machine) waitUntil(script string) {
	m.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(500 * time.Millisecond) {
		output, err := m.tryScript(script)
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			m.t.Fatalf("%v after timeout=%v from:\n%s\noutput:\n%s", err, waitTimeout, script, output)
		}
	}
}

func (m *machine) waitForState(state string) {
	m.t.Helper()
	m.waitUntil(fmt.Sprintf(`curl -s http://127.0.0.1:8472/readyz | grep '"state": %q'`, state))
}

// forSubtest returns a copy of m that reports to t.
func (m *machine) forSubtest(t *testing.T) *machine {
	result := *m
	result.t = t
	return &result
}

func (m *machine) writeFile(name, text string) string {
	m.t.Helper()
	require.NoError(m.t, os.WriteFile(m.joinPath(name), []byte(text), 0o700))
	return m.joinPath(name)
}

// startProgram runs script, which must exec a program, until the returned function is called or the test ends.
func (m *machine) startProgram(script string) (stop func()) {
	m.t.Helper()
	var output bytes.Buffer
	command := m.newCommand(context.Background(), script)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(m.t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
		if err := command.Wait(); m.t.Failed() {
			m.t.Logf("%s ended with %v:\n%s", script, err, output.Bytes()[max(0, output.Len()-4000):])
		}
	})
	m.t.Cleanup(stop)
	return stop
}

func (m *machine) startServer() {
	m.server = m.newCommand(context.Background(), "exec mirrormesh serve 2>>server.log")
	require.NoError(m.t, m.server.Start())
}

// stopServer requires a graceful shutdown.
func (m *machine) stopServer() {
	if server := m.server; server != nil {
		m.server = nil
		require.NoError(m.t, server.Process.Signal(syscall.SIGTERM))
		require.NoError(m.t, server.Wait())
	}
}

func (m *machine) copyFrom(other *machine, source, destination string) {
	m.t.Helper()
	m.runScript(fmt.Sprintf("cp -r %q %q", other.joinPath(source), destination))
}
