package walkthrough

import "testing"

// No server of the archive has the mirror's key, so none answers it.
func TestServerAdmittedInLostEpochsFollowsTheRecovery(t *testing.T) {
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
	mirror.waitUntil("ls -d /etc/mirrormesh/data/ledger.abandoned-*")
	mirror.waitUntil("curl http://127.0.0.1:8472/readyz | grep not_admitted")
	mirror.waitUntil("! curl --fail http://127.0.0.1:8470/files/lost")
}
