package mesh

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// createPublisher runs `publisher add` with flags for a new key, and returns the key's file.
func (m *testMesh) createPublisher(flags ...string) string {
	m.t.Helper()
	keyFile := filepath.Join(m.t.TempDir(), "publisher.key")
	publicKey := strings.TrimSpace(string(m.run("keygen", keyFile)))
	m.run(append([]string{"publisher", "add", publicKey, "--key", m.State().AdminKey, "--yes"}, flags...)...)
	return keyFile
}

func TestPublisherChangesOnlyItsPrefixesAndIsNamed(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	optics := mesh.createPublisher("--name", "Optics", "--prefix", "labs/optics")
	geology := mesh.createPublisher("--name", "Geology", "--prefix", "labs/geology", "--prefix", "common")
	tree := mesh.writeTree(map[string][]byte{"a": []byte("a"), "b": []byte("b")})
	mesh.run("publish", tree, "--as", "labs/optics", "--key", optics)
	mesh.run("publish", tree, "--as", "labs/geology", "--key", geology)

	const refusal = `publisher "Optics" may change only ["labs/optics"]`
	mesh.requireExitCode(1, refusal, "publish", tree, "--as", "labs/", "--key", optics, "--replace", "--delete")
	mesh.requireExitCode(1, refusal, "publish", tree, "--as", "labs/optics2", "--key", optics)
	mesh.requireExitCode(1, refusal, "retire", "-r", "labs", "--key", optics, "--reason", "test", "--yes")
	for _, prefix := range []string{"", "labs/", "labs/*", "labs/a\r"} {
		mesh.requireExitCode(2, "--prefix", "publisher", "add", strings.Repeat("ab", 32), "--prefix", prefix, "--key", mesh.State().AdminKey)
	}
	if actual, expected := strings.Fields(string(mesh.run("ls", "-r"))), "labs/geology/a labs/geology/b labs/optics/a labs/optics/b"; strings.Join(actual, " ") != expected {
		t.Fatalf("paths=%q, expected %q", actual, expected)
	}

	opticsKey := strings.TrimSpace(string(mesh.run("keygen", "--show", optics)))
	mesh.run("publisher", "add", opticsKey, "--prefix", "labs", "--key", mesh.State().AdminKey, "--yes")
	mesh.requireText(mesh.run("publisher", "list"), opticsKey+" active Optics labs ", "active Geology common labs/geology")
	var before, after struct{ Epoch json.Number }
	mesh.require(json.Unmarshal(mesh.run("ls", "--json"), &before))
	smaller := mesh.writeTree(map[string][]byte{"a": []byte("new")})
	mesh.require(json.Unmarshal(mesh.run("publish", smaller, "--as", "labs/geology", "--key", optics, "--replace", "--delete", "--json"), &after))
	mesh.requireText(mesh.run("versions", "-r", "labs/geology"), "labs/geology/a (added by Optics)", "labs/geology/b (added by Geology, superseded by Optics)")
	changes := mesh.run("diff", before.Epoch.String(), after.Epoch.String(), "--json")
	if actual := strings.Count(string(changes), `"publisher":{"key":"`+opticsKey+`","name":"Optics"}`); actual != 2 {
		t.Errorf("diff=%s names the publisher %d times, expected 2", changes, actual)
	}
	mesh.requireText(mesh.runCurl("--fail", mesh.State().Servers[0].PublicURL+"/dashboard/changes"), "<bdi>Geology</bdi>", "<bdi>Optics</bdi>")
}

func TestRepeatedLimitOfAPublisherCancelsAnEarlierChange(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	key := strings.TrimSpace(string(mesh.run("keygen", "--show", mesh.createPublisher("--prefix", "labs"))))
	delayedFile := filepath.Join(t.TempDir(), "change.json")
	mesh.run("publisher", "add", key, "--prefix", "/", "--key", mesh.State().AdminKey, "--yes", "--output", delayedFile)
	mesh.run("publisher", "add", key, "--prefix", "labs", "--key", mesh.State().AdminKey, "--yes")
	mesh.requireExitCode(1, "revision", "change", "submit", delayedFile, "--yes")
}

func TestTagNamesOneVersionOfADirectory(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	key := mesh.createPublisher("--name", "Optics", "--prefix", "store")
	firstEpoch, _ := mesh.publishVersion(map[string][]byte{"a": []byte("first")})
	mesh.publishVersion(map[string][]byte{"a": []byte("second")}, "--replace")
	for range 2 {
		mesh.requireText(mesh.run("tag", "store", "v1", "--epoch", firstEpoch, "--key", key), "in epoch "+firstEpoch)
		mesh.run("tag", "store/", "v2", "--key", key)
	}
	mesh.requireText(mesh.run("du", "store", "--tag", "v1", "--json"), `"epoch": `+firstEpoch+",")
	mesh.requireText(mesh.run("get", "-r", "store", "--tag", "v1", "-o", t.TempDir(), "--delete", "--json"), `"epoch": `+firstEpoch+",")
	mesh.requireExitCode(1, "a tag never changes", "tag", "store", "v1", "--key", key)
	mesh.requireExitCode(1, "may change only", "tag", "/", "v1", "--key", key)
	mesh.requireExitCode(2, "tag name", "tag", "store", "v 3", "--key", key)
	mesh.requireExitCode(3, "not found", "tag", "store/absent", "v1", "--key", key)
	fields := strings.Fields(string(mesh.run("tags", "store")))
	if len(fields) != 6 || strings.Join(fields[:4], " ") != "v1 "+firstEpoch+" Optics v2" {
		t.Fatalf("fields=%q, expected v1 of epoch=%s and v2", fields, firstEpoch)
	}
	mesh.requireText(mesh.run("get", "store/a", "--epoch", fields[4], "-o", "-"), "second")
	mesh.requireText(mesh.run("get", "store/a", "--tag", "v1", "-o", "-"), "first")
}
