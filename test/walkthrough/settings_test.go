package walkthrough

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func TestOwnerChangesTheSettings(t *testing.T) {
	t.Parallel()
	owning, settings := loadManual(t, "docs/manual/owning.md"), loadWholeManual(t, "docs/manual/settings.md")
	owner := createArchive(t, owning)
	mirror := requestAdmission(owner, owning, loadManual(t, "docs/manual/operating.md"), "Leaving Institute")
	mirror.runScript(`mirrormesh join other --operator Other --url http://mirror.example.org --capacity 1TB || echo "code $?"`, `["eu" "us" "asia" "oc"]`, "code 2")
	owner.copyFrom(mirror, "operator.key", "other-operator.key")

	// The mirror can dial the owner, but nothing listens at its own peer address.
	mirror.stopServer()
	mirror.runScript(`sed -i '/^listen/s/:8471/:8479/' /etc/mirrormesh/config.toml`)
	admitWithLibrary(owner)
	mirror.startServer()
	mirror.waitUntil(`grep "the operator's vote" server.log`)
	owner.runScript("mirrormesh operator list", "not yet claimed")
	mirror.stopServer()
	mirror.runScript(`sed -i 's/:8479/:8471/' /etc/mirrormesh/config.toml`)
	mirror.startServer()
	waitForVoters(owner, 2)

	owner.runSection(settings, "Regions", "Certified as of", "link 2000 Mbit/s")
	owner.runSection(settings, "Change a server", "Certified as of")
	owner.runScript("mirrormesh servers --json", `"region": "eu"`, `"link_mbit_s": 1000`)
	owner.runSection(settings, "Correct a network prefix", "Certified as of")
	owner.runSection(settings, "Store without voting", "Quorum after: 1 of 1", "Quorum after: 2 of 2")
	waitForVoters(owner, 2)
	owner.runSection(settings, "Policy and address", "Certified as of")
	owner.runScript("mirrormesh admin settings --json", `"holder_count": 9`, `"receipt_count": 4`, `"africa"`, `"https://data.example.edu"`)
	owner.runSection(settings, "Upgrade the format", "Certified as of")

	mirror.runScript(`mirrormesh join other --operator Other --url http://mirror.example.org --capacity 1TB --region OC --link-mbit 50 --no-vote`)
	owner.copyFrom(mirror, "other/request.json", ".")
	owner.runSection(owning, "Sign offline", "Quorum, unchanged: 2 of 2", "stores only")
}

// admitWithLibrary submits request.json and a drafted change. This file imports no internal package,
// so another module can do the same.
func admitWithLibrary(owner *machine) {
	t := owner.t
	archive, err := client.Open(owner.archiveFile, client.Options{})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, archive.Close()) }()
	adminKey, adminErr := client.LoadKey(owner.joinPath("admin.key"))
	operatorKey, operatorErr := client.LoadKey(owner.joinPath("operator.key"))
	data, readErr := os.ReadFile(owner.joinPath("request.json"))
	var request client.MembershipChange
	requireSuccess(t, errors.Join(adminErr, operatorErr, readErr, json.Unmarshal(data, &request)))
	drafted, err := archive.DraftMembershipChange(t.Context(), client.MembershipEdit{Kind: client.EditAddPublisher, Keys: []client.PublicKey{operatorKey.Public()}})
	requireSuccess(t, err)
	for _, change := range []client.MembershipChange{drafted, request} {
		_, err := archive.ChangeMembership(t.Context(), archive.SignMembershipChange(change, adminKey, operatorKey))
		requireSuccess(t, err)
	}
	owner.runScript("mirrormesh publisher list", operatorKey.Public().String())
}
