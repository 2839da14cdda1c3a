package walkthrough

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// A mirror of the restored membership follows within seconds of its start.
func TestKnownIssueServerAdmittedInLostEpochsMissesTheRecovery(t *testing.T) {
	t.Parallel()
	owning := loadManual(t, "docs/manual/owning.md")
	owner := createArchive(t, owning)
	mirror := newMachine(t, "Later Institute")
	owner.runSection(owning, "Invite an operator")
	mirror.copyFrom(owner, "invitation.json", ".")
	mirror.runScript(`mirrormesh join /etc/mirrormesh --archive invitation.json --operator Later --url http://127.0.0.1:8470 --capacity 1GB --region eu --link-mbit 100 --no-vote`)
	owner.copyFrom(mirror, "etc/request.json", ".")
	owner.runScript("tar -cf backup.tar -C archive/data . || test $? = 1")
	owner.runSection(owning, "Admit an operator", "Certified as of")
	mirror.startServer()
	mirror.waitUntil("curl --fail http://127.0.0.1:8470/v1/epoch")
	owner.runScript("echo lost > lost; mirrormesh publish lost --as lost --key publisher.key")
	mirror.waitUntil("curl --fail http://127.0.0.1:8470/files/lost")
	mirror.stopServer()
	owner.stopServer()
	owner.runScript("rm -rf archive/data/*; tar -xf backup.tar -C archive/data")
	owner.startServer()
	owner.waitUntil("curl --fail http://127.0.0.1:8472/healthz")
	owner.runScript("mirrormesh recover --key admin.key", "Started at epoch 1000000000000")
	mirror.startServer()
	mirror.waitUntil("curl --fail http://127.0.0.1:8472/healthz")

	_, err := mirror.tryScript(`for attempt in $(seq 15); do
	if ls -d /etc/mirrormesh/data/ledger.abandoned-* || grep halting server.log; then exit 0; fi
	sleep 1
done
exit 1`)
	knownissue.ExpectFailure(t, err == nil, "the mirror has neither abandoned its ledger nor halted within 15 s")
}
