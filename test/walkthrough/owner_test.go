package walkthrough

import (
	"fmt"
	"testing"
)

const createSources = `
mkdir -p survey/raw deposit/data
echo "a,b" > survey/results.csv
echo "name" > survey/raw/names.csv
head -c 3000000 /dev/urandom > "survey/model #1 é.bin"
echo "payload" > deposit/data/payload.txt
printf 'BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n' > deposit/bagit.txt
(cd deposit && sha512sum data/payload.txt > manifest-sha512.txt)
`

// createArchive follows the owner's manual up to a running archive of one operator.
func createArchive(t *testing.T, owning *manual) *machine {
	owner := newMachine(t, "Leaving Institute")
	owner.configFile, owner.archiveFile = owner.joinPath("archive/config.toml"), owner.joinPath("archive/archive.json")
	owner.runSection(owning, "Create the archive", "Created archive")
	owner.startServer()
	owner.waitUntil("curl --fail http://127.0.0.1:8472/readyz")
	owner.runScript(createSources)
	owner.runSection(owning, "Publish", "Dry run: 3 added", "Saved: 3 added", "Valid save certificate", "Saved: 1 added")
	return owner
}

// requestAdmission follows both manuals up to a request in the owner's directory.
func requestAdmission(owner *machine, owning, operating *manual, operator string) *machine {
	mirror := newMachine(owner.t, operator)
	owner.runSection(owning, "Invite an operator")
	mirror.copyFrom(owner, "invitation.json", ".")
	mirror.runSection(operating, "Join", "request.json")
	mirror.runScript("mv /etc/mirrormesh/operator.key .")
	mirror.startServer()
	mirror.waitForState("not_admitted")
	owner.copyFrom(mirror, "etc/request.json", ".")
	return mirror
}

func waitForVoters(owner *machine, voterCount int) {
	owner.t.Helper()
	owner.waitUntil(fmt.Sprintf(`test "$(mirrormesh operator list --json | grep -c '"vote": "votes"')" -eq %d`, voterCount))
}

func TestOwnerAndOperatorsFollowTheManual(t *testing.T) {
	t.Parallel()
	owning, operating := loadWholeManual(t, "docs/manual/owning.md"), loadWholeManual(t, "docs/manual/operating.md")
	adopting, maintaining := loadWholeManual(t, "docs/manual/adopting.md"), loadWholeManual(t, "docs/manual/maintaining.md")
	owner := createArchive(t, owning)
	owner.runSection(owning, "Replace, retire and cite", "1 replaced", "Files to retire: 1", "Retired as of", "Certified as of")
	owner.runScript(`mirrormesh get surveys/2026/raw/names.csv || echo "code $?"`, "Contains personal data", "code 4")

	second := requestAdmission(owner, owning, operating, "Second Institute")
	owner.runSection(owning, "Admit an operator", "Quorum after: 2 of 2", "missing signatures", "Certified as of")
	owner.copyFrom(second, "operator.key", "other-operator.key")
	var third, leaving *machine
	for index, mirror := range []**machine{&third, &leaving} {
		waitForVoters(owner, 2+index)
		*mirror = requestAdmission(owner, owning, operating, []string{"Third Institute", "Leaving Institute"}[index])
		owner.runSection(owning, "Sign offline", "Signed by", "Certified as of")
	}
	waitForVoters(owner, 4)
	t.Run("the independent verifier follows the changes of voters", func(t *testing.T) {
		owner.forSubtest(t).runScript("mirrormesh publish survey/results.csv --as certified.csv --key publisher.key --certificate late.json")
		owner.forSubtest(t).runVerifier("certificate", "late.json", `"certified.csv"`)
	})
	owner.runSection(owning, "Publishers", "Saved: 1 added", "revoked")
	owner.runScript("mirrormesh publish survey --as late --key laboratory.key || true", "is not a publisher")
	owner.runSection(owning, "Rotate keys", "2 of these keys must sign")
	owner.waitUntil(`mirrormesh holders "surveys/2026/model #1 é.bin" --json | grep '"operator_count": 4'`)

	third.waitForState("verified")
	third.runSection(operating, "Check", "auditors at other operators reached", `"verified"`)
	third.runScript("mkdir -p /srv/rsync")
	third.copyFrom(owner, "survey", "/srv/rsync/climate")
	third.runSection(adopting, "Adopt an existing copy", "Found 3 files")
	third.runSection(adopting, "Mirror one directory", "Saved 2 files", "Found 5 files")
	second.runScript(`find /etc/mirrormesh/data/objects -size +1M -type f -exec dd if=/dev/zero of={} bs=1 count=64 conv=notrunc status=none ';'`)
	second.runSection(maintaining, "Scrub", "objects")
	second.waitUntil(`curl -s http://127.0.0.1:8472/metrics | grep '^mirrormesh_storage_damaged_objects_total [1-9]'`)
	third.runSection(maintaining, "Rotate the server key", "Certified as of")
	third.stopServer()
	third.startServer()
	waitForVoters(owner, 4)
	third.waitForState("verified")
	leaving.runSection(maintaining, "Drain", "safe to switch off", "cancelled")
	owner.runSection(owning, "Remove an operator", "Quorum after: 3 of 3", "Certified as of")
	leaving.stopServer()

	// A bad day: the quorum is lost, reads go on, and the voter returns with an empty disk.
	second.stopServer()
	owner.runScript(`mirrormesh publish survey --as copy --exclude raw --key publisher.key --timeout 3s || echo "code $?"`, "code 5")
	owner.waitUntil("mirrormesh status | grep 'Second Institute'")
	owner.runSection(owning, "Runbook", "Second Institute")
	owner.runScript("mirrormesh get -r surveys/2026 -o download && diff -r -x raw download survey")
	second.runScript("rm -r /etc/mirrormesh/data && mkdir /etc/mirrormesh/data")
	second.startServer()
	owner.runScript("mirrormesh publish survey --as copy --exclude raw --key publisher.key", "Saved:")
}
