package walkthrough

import (
	"fmt"
	"testing"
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
	owner.runSection(loadWholeManual(t, "docs/manual/upgrading.md"), "Upgrade the format", "Certified as of")

	mirror.runScript(`mirrormesh join other --operator Other --url http://mirror.example.org --capacity 1TB --region OC --link-mbit 50 --no-vote`)
	owner.copyFrom(mirror, "other/request.json", ".")
	owner.runSection(owning, "Sign offline", "Quorum, unchanged: 2 of 2", "stores only")
}

// admitWithLibrary builds testdata/admit as another module, and runs it.
func admitWithLibrary(owner *machine) {
	owner.runBuild(fmt.Sprintf(`source=%q module=github.com/auditable-mirror-mesh/mirrormesh
cp -r "$source/test/walkthrough/testdata/admit" .
cd admit
cp "$source/go.mod" "$source/go.sum" .
go mod edit -module example.org/admit -require "$module@v0.0.0" -replace "$module=$source"
go build -buildvcs=false .`, resolveRepositoryPath(owner.t, ".")))
	publisherKey := owner.runScript("admit/admit")
	owner.runScript("mirrormesh publisher list", publisherKey)
}
