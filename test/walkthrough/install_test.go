package walkthrough

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// The sections of the reader's guide that the tests of this file run.
const (
	wheelSection   = "Install the Python wheel"
	packageSection = "Install the Debian package"
	gitSection     = "Install from a git URL"
	sourceSection  = "Install from source"
)

func (m *manual) skipInstallSections() {
	for _, heading := range []string{wheelSection, packageSection, gitSection, sourceSection} {
		m.isRun[heading] = true
	}
}

// getInstallScript returns the commands of one section, with the machine's directory as the home directory.
func (m *machine) getInstallScript(heading string) string {
	return strings.ReplaceAll(loadManual(m.t, "docs/manual/reading.md").getBlocks(m.t, heading, "sh"), "$HOME", m.directory)
}

// runReadmeExample publishes and reads the manual with the program in binaryDirectory.
func runReadmeExample(m *machine, binaryDirectory, docsDirectory string) {
	m.t.Helper()
	m.binaryDirectory = binaryDirectory
	m.runScript("command -v mirrormesh", binaryDirectory)
	script := loadManual(m.t, "README.md").getBlocks(m.t, "Try it", "sh")
	m.runScript(fmt.Sprintf("cp -r %q .\n%s\ndiff -r docs copy", docsDirectory, script), "Saved:", "# Architecture")
}

// runBuild is runScript without its timeout: a build with an empty cache takes minutes on a small machine.
func (m *machine) runBuild(script string) {
	m.t.Helper()
	if output, err := m.newCommand(m.t.Context(), script).CombinedOutput(); err != nil {
		m.t.Fatalf("%v from:\n%s\noutput:\n%s", err, script, output)
	}
}

func TestReadmeExample(t *testing.T) {
	t.Parallel()
	m := newMachine(t, "Me")
	runReadmeExample(m, m.binaryDirectory, resolveRepositoryPath(t, "docs"))
}

func TestTheProgramRunsWhenInstalledFromAGitURLOrFromSource(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "git", "make")
	if _, err := os.Stat(resolveRepositoryPath(t, ".git")); err != nil {
		t.Skipf("the source is not a git checkout: %v", err)
	}
	m := newMachine(t, "Me")
	m.environment = []string{"REPOSITORY_URL=file://" + resolveRepositoryPath(t, ".")}
	m.runBuild(m.getInstallScript(gitSection) + m.getInstallScript(sourceSection))
	m.runScript(`.local/bin/mirrormesh --version | grep "$(git -C mirrormesh describe --tags --always)"`)

	// An unpacked source archive has no git metadata.
	m.runBuild("rm -rf .local mirrormesh/.git\ncd mirrormesh\n" + m.getInstallScript(sourceSection))
	m.runScript("mv mirrormesh/docs .local/ && rm -rf mirrormesh")
	runReadmeExample(m, m.joinPath(".local/bin"), m.joinPath(".local/docs"))
}

func TestTheProgramRunsFromTheUnpackedPackage(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "dpkg-deb", "python3")
	m := newMachine(t, "Me")
	m.runBuild(fmt.Sprintf(`%q v1.2.3 dist linux/%[2]s
cd dist
sha256sum -c SHA256SUMS
test -f mirrormesh_1.2.3_%[2]s.deb
apt() { dpkg-deb -x "$2" ../root; }
`, resolveRepositoryPath(t, "packaging/release.sh"), runtime.GOARCH) + m.getInstallScript(packageSection))
	runReadmeExample(m, m.joinPath("root/usr/bin"), m.joinPath("root/usr/share/doc/mirrormesh/docs"))
	m.runScript("mirrormesh --version", "v1.2.3")

	t.Run("the wheel installs the command", func(t *testing.T) {
		python := testprogram.FindInEnvironment(t, "python")
		reader := newMachine(t, "Me")
		reader.environment = []string{"PIP_NO_INDEX=1"}
		reader.runScript(fmt.Sprintf(`%q -m venv --system-site-packages --without-pip environment
source environment/bin/activate
cd %q
`, python, m.joinPath("dist")) + reader.getInstallScript(wheelSection))
		runReadmeExample(reader, reader.joinPath("environment/bin"), resolveRepositoryPath(t, "docs"))
		reader.runScript(`mirrormesh --version; mirrormesh --unknown || echo "exit code $?"`, "v1.2.3", "exit code 2")
	})
	t.Run("the unit is valid and hardened", func(t *testing.T) {
		testprogram.Require(t, "systemd-analyze")
		// verify exits 0 after a warning such as an unknown key, so its output counts. The threshold
		// is in tenths, on a scale where 100 is an unrestricted service.
		m.forSubtest(t).runScript(`sed "s|=/usr/bin/|=$PWD/root/usr/bin/|" root/lib/systemd/system/mirrormesh.service > mirrormesh.service
systemd-analyze verify ./mirrormesh.service 2>&1 | tee warnings
if grep mirrormesh warnings; then exit 1; fi
systemd-analyze security --offline=true --threshold=20 ./mirrormesh.service`)
	})
}
