package mesh

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// waitForEvents returns once `events`, with server as its first contact, has each of kinds.
func waitForEvents(mesh *testMesh, server testnet.Server, kinds ...report.EventKind) {
	mesh.t.Helper()
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		var actual report.Events
		mesh.require(json.Unmarshal(mesh.run("events", "--json", "--server", server.PublicURL), &actual))
		for _, kind := range kinds {
			if !slices.ContainsFunc(actual.Events, func(event report.Event) bool { return event.Kind == kind }) {
				return fmt.Errorf("kind=%s is not among %+v", kind, actual.Events)
			}
		}
		return nil
	}))
}

func TestServerThatWasDownShowsTheOutage(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	mesh.run("publish", mesh.writeTree(map[string][]byte{"a": {1}, "b": {2}, "c": {3}}), "--as", "set", "--key", mesh.State().PublisherKey)
	servers := mesh.State().Servers
	for _, server := range servers {
		mesh.waitForPage(server.PublicURL+"/v1/status", `"files_by_holder_count":[0,0,0,0,0,0,0,3]`)
		mesh.waitForPage(server.PublicURL+"/v1/events?since=0", "server_joined")
	}
	mesh.require(mesh.Kill(mesh.selectNames(0, 1, 2)...))
	waitForEvents(mesh, servers[3], report.EventServerLeft, report.EventQuorumLost, report.EventFilesAtRisk)
	mesh.require(mesh.Start(mesh.selectNames(0, 1, 2)...))
	waitForEvents(mesh, servers[0], report.EventQuorumLost, report.EventQuorumRestored, report.EventServerReturned, report.EventFilesSafe)
	page := mesh.waitForPage(servers[0].PublicURL+"/dashboard/events", "Every file was safe again")
	text := string(mesh.run("events", "--since", "1d"))
	for _, expected := range []string{"The quorum was lost, with 4 voters available", "3 files were at risk"} {
		if !strings.Contains(page, expected) || !strings.Contains(text, expected) {
			t.Errorf("the page or the command lacks %q:\n%s\n%s", expected, page, text)
		}
	}
	mesh.waitForPage(servers[0].PublicURL+"/dashboard/mirror?id="+servers[0].ID.String(), "became unverified")
	var usage report.Usage
	mesh.require(json.Unmarshal(mesh.run("report", "--json"), &usage))
	for _, row := range usage.Operators {
		if row.Operator == servers[0].Operator && (row.Availability == nil || *row.Availability == 0 || *row.Availability == 1) {
			t.Errorf("operator=%+v has an availability without its outage", row)
		}
	}
	mesh.requireExitCode(2, "positive duration", "events", "--since", "yesterday")
}

func TestReportCountsEachDownloadOnceAcrossARestart(t *testing.T) {
	testprogram.Require(t, "curl")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5})
	const largeSize, description = 3<<20 + 5, "title: T\nauthors: [{name: A}]\n"
	mesh.run("publish", mesh.writeTree(map[string][]byte{
		"=ice/CITATION.cff": []byte(description), "=ice/README.md": []byte("text"), "=ice/small": []byte("12345"), "=ice/deep/large": bytes.Repeat([]byte{7}, largeSize),
		"loose": []byte("123"),
	}), "--as", "=sets", "--key", mesh.State().PublisherKey)
	servers := mesh.State().Servers
	for _, server := range servers { // By then each has fetched every file, and has been audited.
		mesh.waitForPage(server.PublicURL+"/v1/status", `"files_by_holder_count":[0,0,0,0,0,5`)
	}
	baseURL := servers[1].PublicURL
	mesh.run("get", "=sets/=ice/small", "-o", "-")
	mesh.run("get", "=sets/=ice/deep/large", "-o", "-")
	mesh.run("get", "-r", "=sets", "-o", t.TempDir())
	mesh.runCurl(baseURL + "/files/=sets/=ice/deep/large")
	mesh.runCurl("--range", "2-", baseURL+"/files/=sets/=ice/small")
	mesh.runCurl("--head", baseURL+"/files/=sets/=ice/small")
	mesh.runCurl(baseURL + "/datasets/=sets/=ice")
	var epoch report.EpochReport
	mesh.require(json.Unmarshal(mesh.runCurl(baseURL+"/v1/epoch"), &epoch))
	mesh.runCurl(fmt.Sprintf("%s/epochs/%d/zip/=sets", baseURL, epoch.Epoch))

	expected := []report.DataSetUsage{{DataSet: "=sets/=ice", DownloadCount: 7, ByteCount: 4*largeSize + 3*5 + 3}, {DownloadCount: 2, ByteCount: 6}}
	var actual report.Usage
	// An audit is counted until its auditor has retracted it.
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		actual = report.Usage{}
		mesh.require(json.Unmarshal(mesh.run("report", "--json"), &actual))
		if !slices.Equal(actual.DataSets, expected) || len(actual.MissingServers) > 0 {
			return fmt.Errorf("dataSets=%+v missingServers=%+v, expected %+v", actual.DataSets, actual.MissingServers, expected)
		}
		return nil
	}))
	for _, row := range actual.Operators {
		if expected := int64(largeSize + len(description) + 4 + 5 + 3); row.AuditedBytes != expected || row.FreeBytes == nil || *row.FreeBytes <= 0 {
			t.Errorf("operator=%+v, expected auditedBytes=%d and free space", row, expected)
		}
	}

	mesh.require(mesh.Stop(servers[1].Name))
	rows, err := csv.NewReader(bytes.NewReader(mesh.run("report", "--csv"))).ReadAll()
	mesh.require(err)
	for _, prefix := range [][]string{{"operator", "", "", servers[1].Operator, "", "unknown", "unknown"}, {"missing_server", "", "", servers[1].Operator, servers[1].Name}} {
		if !slices.ContainsFunc(rows, func(row []string) bool { return slices.Equal(row[:len(prefix)], prefix) }) {
			t.Errorf("no row starts with %q: %q", prefix, rows)
		}
	}
	mesh.require(mesh.Start(servers[1].Name))
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error { // The stop may have lost a retraction.
		var later report.Usage
		mesh.require(json.Unmarshal(mesh.run("report", "--json"), &later))
		if len(later.MissingServers) > 0 || *later.ByteCount < *actual.ByteCount || *later.ByteCount >= *actual.ByteCount+largeSize {
			return fmt.Errorf("after the restart: %+v, expected %+v", later, actual)
		}
		return nil
	}))
	if text := string(mesh.run("report")); !strings.Contains(text, "Downloads: ") || !strings.Contains(text, report.UsageNotice) {
		t.Errorf("the text lacks the total or the notice:\n%s", text)
	}
	mesh.requireExitCode(2, "YYYY-MM-DD", "report", "--from", "1.1.2026")
}
