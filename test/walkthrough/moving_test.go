package walkthrough

import (
	"slices"
	"strings"
	"testing"
)

func TestAnArchiveWithoutAQuorumMovesToANewOne(t *testing.T) {
	t.Parallel()
	owning, operating := loadManual(t, "docs/manual/owning.md"), loadManual(t, "docs/manual/operating.md")
	moving := loadWholeManual(t, "docs/manual/moving.md")
	owner := createArchive(t, owning)
	mirror := requestAdmission(owner, owning, operating, "Second Institute")
	owner.runSection(owning, "Admit an operator", "Certified as of")
	waitForVoters(owner, 2)
	owner.runScript(`mkdir -p code/.git; echo old > code/.git/HEAD; echo secret > code/retired; touch code/empty
mirrormesh publish code --as code --include-vcs --key publisher.key
echo new > code/.git/HEAD
mirrormesh publish code --as code --include-vcs --replace --key publisher.key
mirrormesh retire code/retired --reason test --yes --key publisher.key
mirrormesh get -r / -o expected; rm -r cache`)
	owner.waitUntil(`mirrormesh holders "surveys/2026/model #1 é.bin" --json | grep '"operator_count": 2'`)

	// The owner's server, one of two voters, is lost for good.
	owner.stopServer()
	owner.replacements = append(owner.replacements, "survivor.example.org", mirror.host)
	owner.runSection(moving, "Download the old archive")
	owner.runScript(`diff -r expected old-files
epoch=$(awk '$2 == "superseded" { print $1 }' old-versions.txt)
mirrormesh get code/.git/HEAD --epoch "$epoch" -o old-files/old-head --server http://survivor.example.org:8470
echo old > expected/old-head`)

	successor := newMachine(t, "Second Institute")
	successor.configFile, successor.archiveFile = successor.joinPath("archive/config.toml"), successor.joinPath("archive/archive.json")
	successor.runSection(owning, "Create the archive", "Created archive")
	successor.startServer()
	successor.waitForState("verified")
	successor.copyFrom(owner, "old-files", ".")
	successor.runSection(moving, "Publish into the new archive", "Saved:")

	// Outside the package, the data directory is inside the configuration's.
	mirror.stopServer()
	mirror.replacements = slices.Concat([]string{"/var/lib/mirrormesh/data", mirror.joinPath("etc/data"), "/var/lib/mirrormesh", mirror.directory}, mirror.replacements)
	mirror.runSection(moving, "Move a mirror")
	successor.runSection(owning, "Invite an operator")
	mirror.copyFrom(successor, "invitation.json", ".")
	mirror.runScript(strings.Replace(operating.getBlocks(t, "Join", "sh"), "--capacity", "--adopt /var/lib/mirrormesh/old-data/objects --capacity", 1))
	mirror.startServer()
	successor.copyFrom(mirror, "etc/request.json", ".")
	successor.runSection(owning, "Admit an operator", "Certified as of")
	mirror.waitUntil(`for id in $(cd old-data/objects; find . -type f -size +2M); do cmp "old-data/objects/$id" "etc/data/objects/$id"; done; test -n "$id"`)
	mirror.waitForState("verified")
	mirror.runScript("mirrormesh get -r / -o copy")
	mirror.copyFrom(owner, "expected", ".")
	mirror.runScript(`diff -r expected copy; curl -sS -w '%{http_code}' http://127.0.0.1:8470/sha256/$(echo secret | sha256sum | cut -c-64)`, "404")
}
