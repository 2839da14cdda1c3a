package mesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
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

// readLimits returns the rows of one section, under each name in the code spans of their first cell.
func (m *testMesh) readLimits(heading string) map[string]documentedLimit {
	m.t.Helper()
	text, err := os.ReadFile("../../docs/manual/limits.md")
	m.require(err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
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
