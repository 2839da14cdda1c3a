package walkthrough

import (
	"fmt"
	"html"
	"regexp"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

const (
	defineGetEpoch = `getEpoch() { mirrormesh status | awk '$1 == "Epoch" { print $2 + 0 }'; }`
	// isolateClient enters an empty home directory, and replaces the AWS variables with dummy credentials.
	// rclone 1.60 cannot create an S3 client while AWS_CA_BUNDLE is set.
	isolateClient = `cd "$(mktemp -d -p .)" && export HOME=$PWD LANG=C.UTF-8 && unset "${!AWS_@}"
export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy AWS_EC2_METADATA_DISABLED=true`
)

var (
	clientRowPattern        = regexp.MustCompile("(?m)^\\| (.*) \\| `(.*)` \\|$")
	dashboardCommandPattern = regexp.MustCompile(`(?s)<pre>(.*?)</pre>`)
)

// runDashboardCommands runs each command of the dashboard's root directory as a browser displays it.
func runDashboardCommands(reader *machine) {
	outputDirectories := map[string]string{"mirrormesh": "download", "wget": ".", "rclone": "download"}
	matches := dashboardCommandPattern.FindAllStringSubmatch(reader.runScript(`curl -fsS "$OTHER_URL/dashboard/files"`), -1)
	if len(matches) != len(outputDirectories) {
		reader.t.Errorf("the dashboard has commandCount=%d, expected %d", len(matches), len(outputDirectories))
	}
	for _, match := range matches {
		command := html.UnescapeString(match[1])
		program := strings.Fields(command)[0]
		reader.t.Run("dashboard's "+program, func(t *testing.T) {
			if program != "mirrormesh" {
				testprogram.Require(t, program)
			}
			compareTree := fmt.Sprintf("diff -r %s/surveys/2026 ../survey", outputDirectories[program])
			reader.forSubtest(t).runScript(strings.Join([]string{isolateClient, command, compareTree}, "\n"))
		})
	}
}

// runClientCommands runs every row of the table of clients, with its placeholders filled in.
func runClientCommands(reader *machine, page *manual) {
	const (
		writeOutdatedFile = "echo outdated > large.bin && touch -d 2001-01-01 large.bin"
		writeOutdatedTree = "mkdir -p surveys/2026 && (cd surveys/2026 && " + writeOutdatedFile + ")"
		compareFile       = "cmp large.bin ../survey/large.bin"
		compareTree       = "diff -r surveys/2026 ../survey"
		publishRepository = `git init -q source && cp ../survey/results.csv source && git -C source add results.csv
git -C source -c user.name=Researcher -c user.email=researcher@example.org commit -q -m "Add the results"
git -C source update-server-info
mirrormesh publish source --as repository --include-vcs --key "$KEY"`
	)
	tests := map[string]struct{ prepare, check string }{
		"Update a file":                          {writeOutdatedFile, compareFile},
		"Resume a file":                          {"head -c 1234567 ../survey/large.bin > large.bin", compareFile},
		"Copy or update a tree with wget":        {writeOutdatedTree, compareTree},
		"Copy or update a tree with rclone":      {writeOutdatedTree, compareTree},
		"Compare a copy":                         {"mkdir surveys && cp -r ../survey surveys/2026", ""},
		"Update a tree and delete removed files": {writeOutdatedTree + " && touch surveys/2026/obsolete", compareTree},
		"Read from the holders directly":         {"", "cmp aria2-downloads/large.bin ../survey/large.bin"},

		"Clone a repository that was published after `git update-server-info`": {publishRepository, "cmp repository/results.csv ../survey/results.csv"},
	}
	placeholders := strings.NewReplacer("URL", "$OTHER_URL", "/N/", "/$(getEpoch)/", "FILE", "large.bin",
		"PATH", "surveys/2026/large.bin", "DIRECTORY/.git", "repository/.git", "DIRECTORY", "surveys/2026", "OUTPUT", "surveys/2026")
	rows := clientRowPattern.FindAllStringSubmatch(page.sections["Clients"], -1)
	if len(rows) != len(tests) {
		reader.t.Errorf("the table of clients has rowCount=%d, expected %d", len(rows), len(tests))
	}
	for _, row := range rows {
		task, command := row[1], row[2]
		reader.t.Run(task, func(t *testing.T) {
			test, isKnown := tests[task]
			if !isKnown {
				t.Fatalf("the table of clients has task=%q, which has no test", task)
			}
			if program := strings.Fields(command)[0]; program != "mirrormesh" {
				testprogram.Require(t, program)
			}
			lines := []string{defineGetEpoch, isolateClient, test.prepare, placeholders.Replace(command), test.check}
			reader.forSubtest(t).runScript(strings.Join(lines, "\n"))
		})
	}
}

func TestResearcherFollowsTheManualDespiteALiar(t *testing.T) {
	t.Parallel()
	reading, overHTTP := loadWholeManual(t, "docs/manual/reading.md"), loadWholeManual(t, "docs/manual/http.md")
	m := startMesh(t, 5)
	m.runScript(`cp "$MIRRORMESH_ARCHIVE" archive.json
head -c 5000000 /dev/urandom > survey/large.bin
echo percent > "survey/100% of 'it'.txt"
mirrormesh publish survey --as surveys/2026 --key "$KEY"`)
	m.waitForHolders("surveys/2026/large.bin", 5)
	require.NoError(t, m.network.SetByzantine("wrong-bytes", m.own.Name))
	m.waitUntil(`curl -fsS "$PUBLIC_URL/files/surveys/2026/large.bin" -o lie && ! cmp -s lie survey/large.bin`)

	reading.skipInstallSections()
	m.runSection(reading, "Download files", "surveys/", "results.csv")
	m.runScript(`cmp results.csv survey/results.csv && diff -r copy survey && rm results.csv`)
	m.runSection(reading, "Select files", "download  2026/results.csv")
	m.runScript(`cmp tables/2026/results.csv survey/results.csv && test ! -e tables/2026/large.bin`)
	m.runScript(`mirrormesh get -r surveys/2026 -o from-liar --server "$PUBLIC_URL" && diff -r from-liar survey`)
	runDashboardCommands(m.machine)
	// The manual's reader sees the gateway start before typing the next command.
	m.runScript(`curl() { command curl --retry 200 --retry-delay 1 --retry-connrefused "$@"; }
` + overHTTP.getBlocks(t, "Reading over HTTP", "sh") + "cmp results.csv survey/results.csv")

	runClientCommands(m.machine, overHTTP)
	t.Run("exports", func(t *testing.T) { checkExports(m.forSubtest(t)) })
	t.Run("evidence", func(t *testing.T) {
		reader := m.forSubtest(t)
		reader.waitUntil(fmt.Sprintf(`curl -fsS "$OTHER_URL/v1/evidence/%s" -o evidence.json`, m.own.ID))
		reader.runScript(`mirrormesh evidence verify evidence.json`, m.own.ID.String())
		reader.waitUntil(`curl -fsS "$OTHER_URL/dashboard/exclusions" | grep "do not match that hash"`)
		reader.runVerifier("evidence", "evidence.json", "invalid-proof")
	})

	// A bad day: the local copy is damaged, and the cited version is replaced.
	m.runScript(`echo damage >> copy/results.csv; mirrormesh verify copy --as surveys/2026 || echo "code $?"`, "modified", "code 6")
	m.runScript(`mirrormesh get -r surveys/2026 -o copy && mirrormesh verify copy --as surveys/2026`)
	m.runScript(defineGetEpoch + `
cited=$(getEpoch)
echo corrected >> survey/results.csv
mirrormesh publish survey --as surveys/2026 --key "$KEY" --replace > /dev/null
mirrormesh diff "$cited" "$(getEpoch)" | grep '^replaced.*results.csv'
mirrormesh verify copy --as surveys/2026 --epoch "$cited"
mirrormesh get surveys/2026/results.csv --epoch "$cited" -o - | cmp - copy/results.csv`)
	m.runScript(`mirrormesh __complete get surveys/2026/res`, "surveys/2026/results.csv")
}

// checkExports checks the exported lists with coreutils, against the honest copy and against the liar.
func checkExports(reader *machine) {
	reader.runScript(`mirrormesh export sha256sum surveys/2026 --server "$PUBLIC_URL" -o SHA256SUMS
(cd copy && sha256sum --strict -c ../SHA256SUMS | grep -c OK)
cp -r copy damaged && cp lie damaged/large.bin
(cd damaged && sha256sum --quiet -c ../SHA256SUMS) || echo "code $?"`, "5\n", "large.bin: FAILED", "code 1")
	reader.runScript(`mirrormesh export pooch surveys/2026 --url "$OTHER_URL" | grep "^large.bin " | {
	read -r name hash url
	curl -fsS "$url" -o fetched
	echo "${hash#sha256:}  fetched" | sha256sum -c
}`, "fetched: OK")
	reader.runScript(`mirrormesh export bag surveys/2026 --url "$OTHER_URL" -o bag
mirrormesh publish bag --bag --as bag --key "$KEY" --dry-run || echo "incomplete $?"
cd bag
sha256sum --strict -c tagmanifest-sha256.txt
while read -r url size path; do curl -fsS --create-dirs "$url" -o "${path//%25/%}"; done < fetch.txt
sed 's/%25/%/' manifest-sha256.txt | sha256sum --strict -c
diff -r data ../survey
mirrormesh publish . --bag --as bag --key "$KEY"`, "incomplete 6", "Saved: 10 added")
}
