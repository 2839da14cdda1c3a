package mesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// documentedLimit is one row of a table of docs/manual/limits.md. status is 0 unless the input is a request body.
type documentedLimit struct{ maxBytes, status int }

// readLimitsSection returns the text under heading.
func (m *testMesh) readLimitsSection(heading string) string {
	m.t.Helper()
	text, err := os.ReadFile("../../docs/manual/limits.md")
	m.require(err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

// readLimits returns the rows of one section, under each name in the code spans of their first cell.
func (m *testMesh) readLimits(heading string) map[string]documentedLimit {
	m.t.Helper()
	section := m.readLimitsSection(heading)
	limits := map[string]documentedLimit{}
	for _, row := range regexp.MustCompile(`(?m)^\|(.*?)\| ([\d,]+) \|(?: (\d+) \|)?`).FindAllStringSubmatch(section, -1) {
		var limit documentedLimit
		limit.maxBytes, _ = strconv.Atoi(strings.ReplaceAll(row[2], ",", "")) // The pattern admits only digits.
		limit.status, _ = strconv.Atoi(row[3])
		for _, name := range regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(row[1], -1) {
			limits[name[1]] = limit
		}
	}
	if len(limits) == 0 {
		m.t.Fatalf("docs/manual/limits.md has no table under %q", heading)
	}
	return limits
}

// listPeerMethods returns the method names that the source code declares, in ascending order.
func (m *testMesh) listPeerMethods() []string {
	pattern, names := regexp.MustCompile(`(?i)\w*method\w* += "([a-z]+\.[a-z-]+/\d+)"`), map[string]bool{}
	m.require(filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			names[string(match[1])] = true
		}
		return err
	}))
	return slices.Sorted(maps.Keys(names))
}

// usePeerLink passes use a function that calls target as the server with the given key.
func usePeerLink(ctx context.Context, key signing.PrivateKey, members *membership.Membership, target testnet.Server, use func(call func(method string, request []byte) error) error) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return testnet.Fatal(err)
	}
	peer, err := transport.New(transport.Config{Key: key, Listener: listener, Members: func() *membership.Membership { return members }})
	if err != nil {
		return testnet.Fatal(errors.Join(err, listener.Close()))
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = peer.Run(ctx) }) // It ends with ctx.
	peer.SetAddress(target.ID, target.Listeners.Peer)
	return use(func(method string, request []byte) error {
		_, err := peer.Call(ctx, target.ID, method, request)
		return err
	})
}

func (m *testMesh) requirePeerLimits(sender, target testnet.Server) {
	limits, ctx := m.readLimits("Peer methods"), m.newContext()
	if actual, expected := slices.Sorted(maps.Keys(limits)), m.listPeerMethods(); !slices.Equal(actual, expected) {
		m.t.Errorf("docs/manual/limits.md lists the methods %q, expected %q", actual, expected)
	}
	m.require(usePeerLink(ctx, m.State().Topology.DeriveKey(sender.Name), m.loadArchive().Genesis.Members, target, func(call func(string, []byte) error) error {
		for method, limit := range limits {
			err := call(method, make([]byte, limit.maxBytes+1))
			if expected := fmt.Sprintf("exceeds %d bytes", limit.maxBytes); err == nil || !strings.Contains(err.Error(), expected) {
				m.t.Errorf("%s: error = %v, expected %q", method, err, expected)
			}
		}
		return nil
	}))
}

func (m *testMesh) requireBodyLimits(target testnet.Server) {
	for route, limit := range m.readLimits("Request bodies") {
		path := filepath.Join(m.writeTree(map[string][]byte{"body": bytes.Repeat([]byte{0xff}, limit.maxBytes+1)}), "body")
		actual := string(m.runCurl("--data-binary", "@"+path, "--write-out", "%{http_code}", target.PublicURL+route))
		if !strings.Contains(actual, strconv.Itoa(limit.maxBytes)) || !strings.HasSuffix(actual, strconv.Itoa(limit.status)) {
			m.t.Errorf("POST %s: body and status = %q, expected %+v", route, actual, limit)
		}
	}
}

// A user who names the wrong file may name a very large one.
func (m *testMesh) requireFileLimits() {
	directory := m.writeTree(map[string][]byte{"large": nil})
	path := filepath.Join(directory, "large")
	m.require(os.Truncate(path, 8<<30))
	commands := map[string][]string{
		"archive": {"ls", "--archive", path}, "certificate": {"certificate", "verify", path}, "change": {"change", "show", path},
		"configuration": {"serve", "--config", path}, "evidence": {"evidence", "verify", path}, "key": {"keygen", "--show", path},
		"checksums": {"publish", directory, "--checksums", path, "--as", "new", "--key", m.State().PublisherKey},
	}
	for name, limit := range m.readLimits("Files") {
		if _, err := m.RunProduct(m.newContext(), commands[name]...); err == nil || !strings.Contains(err.Error(), strconv.Itoa(limit.maxBytes)) {
			m.t.Errorf("%s: error = %v, expected it to name the limit of %d bytes", name, err, limit.maxBytes)
		}
	}
}

// requireDocumented ties a case to the manual, where the section under heading must have text.
func (m *testMesh) requireDocumented(heading, text string) {
	m.t.Helper()
	if !strings.Contains(m.readLimitsSection(heading), text) {
		m.t.Errorf("docs/manual/limits.md lacks %q under %q", text, heading)
	}
}

// requireDataSetLimits publishes one data set at each limit, and one past it. Only the page of the second may have pastText.
func (m *testMesh) requireDataSetLimits(target testnet.Server) {
	const description, asText = "title: T\nauthors: [{name: A}]\nlicense: L\n", "README</h2>\n<pre>"
	repeat := strings.Repeat
	cases := []struct {
		documented, name, pastText string
		limit                      int
		buildText                  func(count int) string
	}{
		{"1 MiB, also", "CITATION.cff", "the limit is 1048576", 1 << 20, func(count int) string { return description + repeat("#", count-len(description)) }},
		{"with its aliases expanded", "CITATION.cff", "the limit is 1048576", 1023, func(count int) string {
			return description + "a: &a " + repeat("a", 1024) + "\nkeywords: [" + repeat("*a,", count) + "]"
		}},
		{"100 keys", "CITATION.cff", "the limit is 100", 100, func(count int) (text string) {
			for index := range count - 3 {
				text += fmt.Sprintf("key%d: a\n", index)
			}
			return description + text
		}},
		{"20,000 authors", "CITATION.cff", "the limit is 20000", 20_000, func(count int) string { return description + "keywords: [" + repeat("a,", count-2) + "]" }},
		{"| 64 KiB |", "README", "only the start", 64 << 10, func(count int) string { return repeat("a", count) }},
		{"1 MiB of HTML", "README.md", asText, 31, func(count int) string { return repeat("[a] ", count) + "\n\n[a]: http://b/" + repeat("c", 32<<10) }},
		{"100,000 for its lines", "README.md", asText, 1000, func(count int) string { return repeat("|", 100) + repeat("\na", count-1) }},
		{"8 million for the links", "README.md", asText, 1024, func(count int) string { return repeat("](", count) + repeat("a", 8192-2*count) }},
		{"1 million for its lines", "README.md", asText, 1000, func(count int) string { return "a\n" + repeat(" ", 1000) + repeat("a\n", count-1) }},
		{"the markers after the eighth", "README.md", asText, 1030, func(count int) string { return repeat("- ", 500) + repeat("a", count) }},
		{"8 million pairs", "README.md", asText, 4000, func(count int) string { return repeat("a_", count) }},
	}
	tree := map[string][]byte{}
	for index, test := range cases {
		for excess := range 2 {
			directory := fmt.Sprintf("%d-%d/", index, excess)
			tree[directory+"CITATION.cff"] = []byte(description)
			tree[directory+test.name] = []byte(test.buildText(test.limit + excess))
		}
	}
	for index := range 101 {
		tree[fmt.Sprintf("many/item-%d/CITATION.cff", index)] = []byte(description)
	}
	m.run("publish", m.writeTree(tree), "--as", "limits", "--key", m.State().PublisherKey)
	for index, test := range cases {
		m.requireDocumented("Data sets", test.documented)
		for excess := range 2 {
			page := m.waitForPage(fmt.Sprintf("%s/datasets/limits/%d-%d", target.PublicURL, index, excess), "Cite this version")
			if strings.Contains(page, test.pastText) != (excess > 0) {
				m.t.Errorf("limit=%q excess=%d: expected %q only past the limit:\n%.3000s", test.documented, excess, test.pastText, page)
			}
		}
	}
	m.requireDocumented("Data sets", "100 data sets; 100 paths")
	page := m.waitForPage(target.PublicURL+"/search?q=item&path=limits/many", "Data sets: 101")
	for text, expected := range map[string]int{"<li>": 100, `<td class="name">`: 100, `rel="next"`: 2} {
		if actual := strings.Count(page, text); actual != expected {
			m.t.Errorf("a page of results has %q %d times, expected %d", text, actual, expected)
		}
	}
	m.requireDocumented("Data sets", "256 bytes, and one list in braces in each glob | 400")
	for text, expected := range map[string]int{repeat("a", 256): http.StatusOK, repeat("a", 257): http.StatusBadRequest, "{a,b}": http.StatusOK, "{a,b}{c,d}": http.StatusBadRequest} {
		m.requireStatus(expected, target.PublicURL+"/search?q="+url.QueryEscape(text))
	}
}

func (m *testMesh) requireReportLimits(target testnet.Server) {
	m.requireDocumented("History and reports", "One `report` | 731 days | Exit code 2")
	m.run("report", "--from", "2024-01-01", "--to", "2025-12-31")
	m.requireExitCode(2, "731 days", "report", "--from", "2023-12-31", "--to", "2025-12-31")
	m.requireDocumented("History and reports", "for 31 days")
	m.requireStatus(http.StatusOK, target.PublicURL+"/v1/usage?from=2025-01-01&to=2025-01-31")
	m.requireStatus(http.StatusBadRequest, target.PublicURL+"/v1/usage?from=2025-01-01&to=2025-02-01")
}

// The limits that need thousands of events, tags or files, or minutes, are tested in their packages.
func TestDataSetsAndReportsHaveTheirDocumentedLimits(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	mesh.requireDataSetLimits(mesh.selectServers(0)[0])
	mesh.requireReportLimits(mesh.selectServers(0)[0])
}

func TestEveryInputIsRefusedPastItsDocumentedLimit(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 5})
	mesh.publish("data", 5, dataset.MixedSizes)
	target, sender := mesh.selectServers(2)[0], mesh.selectServers(1)[0]
	mesh.require(mesh.Kill(sender.Name))
	mesh.hasFormerCheats = true // The test misuses the key of sender.
	mesh.requirePeerLimits(sender, target)
	mesh.requireBodyLimits(target)
	mesh.requireFileLimits()
	mesh.requireNoDamage()
}
