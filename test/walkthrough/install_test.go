package walkthrough

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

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

func TestTheProgramRunsWhenInstalledFromAGitURL(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "git", "make")
	if _, err := os.Stat(resolveRepositoryPath(t, ".git")); err != nil {
		t.Skipf("the source is not a git checkout: %v", err)
	}
	m := newMachine(t, "Me")
	m.runBuild(fmt.Sprintf(`git clone --quiet --depth 1 %q checkout
make -C checkout install PREFIX="$PWD/prefix"
mv checkout/docs prefix/ && rm -rf checkout`, "file://"+resolveRepositoryPath(t, ".")))
	runReadmeExample(m, m.joinPath("prefix/bin"), m.joinPath("prefix/docs"))
}

func TestTheProgramRunsFromTheUnpackedPackage(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "dpkg-deb")
	m := newMachine(t, "Me")
	m.runBuild(fmt.Sprintf(`%q v1.2.3 dist linux/%[2]s
(cd dist && sha256sum -c SHA256SUMS)
dpkg-deb -x dist/mirrormesh_1.2.3_%[2]s.deb root`, resolveRepositoryPath(t, "packaging/release.sh"), runtime.GOARCH))
	runReadmeExample(m, m.joinPath("root/usr/bin"), m.joinPath("root/usr/share/doc/mirrormesh/docs"))
	m.runScript("mirrormesh --version", "v1.2.3")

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
