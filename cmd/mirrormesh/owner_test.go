package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// newOwnerFixture also writes publisher.key, and the file source/data.
func newOwnerFixture(t *testing.T) readerFixture {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"blake3:x": {1}, "directory/file": {2}})
	f.checkNoError(trustfile.SaveKey("publisher.key", f.Source.Archive.PublisherKey))
	f.checkNoError(os.Mkdir("source", 0o755))
	f.checkNoError(os.WriteFile("source/data", []byte("data"), 0o644))
	return f
}

func (f readerFixture) planPublication(expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	return f.run(expectedExitCode, slices.Concat([]string{"publish", "--key", "publisher.key", "--dry-run"}, arguments)...)
}

func TestEveryCommandAcceptsAnEscapedTopLevelFile(t *testing.T) {
	f := newOwnerFixture(t)
	f.checkOutput("blake3:x\n", "ls", "/blake3:x")
	f.run(exitSuccess, "get", "-r", "/blake3:x", "-o", "copy")
	f.run(exitSuccess, "verify", "copy/blake3:x", "--as", "/blake3:x")
	f.checkContains(f.run(exitSuccess, "retire", "/blake3:x", "--key", "publisher.key", "--reason", "test", "--dry-run"), "  blake3:x\n")
	f.checkContains(f.planPublication(exitSuccess, "source/data", "--as", "/sha256:y"), " sha256:y\n")
	f.run(exitUsage, "ls", "/directory")
	f.planPublication(exitUsage, "source/data", "--as", "/sha256:y/z")
}

func TestPublishedLinkKeepsItsOwnName(t *testing.T) {
	f := newOwnerFixture(t)
	f.checkNoError(os.Symlink("source/data", "results.csv"))
	f.checkContains(f.planPublication(exitSuccess, "results.csv", "--as", "directory/"), " directory/results.csv\n")
}

func TestPublishRefusesSecretKeysUnderAnyName(t *testing.T) {
	f := newOwnerFixture(t)
	f.checkNoError(os.WriteFile("source/slides.key", []byte("\xff\xfeodd"+strings.Repeat(" ", 200)), 0o644))
	f.checkNoError(trustfile.SaveKey("source/id_ed25519", signing.GenerateKey()))
	f.checkContains(f.planPublication(exitFailure, "source", "--as", "new"), `"id_ed25519" holds a private key`)
	f.planPublication(exitSuccess, "source", "--as", "new", "--allow-private-keys")
	f.checkNoError(os.Chmod("source/id_ed25519", 0o644)) // As after a checkout, or on a file system without modes.
	f.checkContains(f.planPublication(exitFailure, "source", "--as", "new"), `"id_ed25519" holds a private key`)
	f.checkNoError(os.Remove("source/id_ed25519"))
	f.checkContains(f.planPublication(exitFailure, ".", "--as", "new"), `"publisher.key" is a private key of this archive`)
	archive := f.Source.Archive
	for name, text := range map[string]string{
		"server.key":     string(archive.ServerKeys[0].EncodePEM()),
		"admin.key.bak":  string(archive.AdminKey.EncodePEM()),
		"publisher.key~": "\ufeff" + strings.ReplaceAll(string(archive.PublisherKey.EncodePEM()), "\n", "\r\n"),
		"notes.txt":      strings.ReplaceAll(string(archive.AdminKey.EncodePEM()), "\n", "\r"),
		"backup.tar":     string(slices.Concat(signing.GenerateKey().EncodePEM(), make([]byte, 512), archive.AdminKey.EncodePEM())),
		"secrets.yaml":   "key: |\n  " + strings.ReplaceAll(string(archive.AdminKey.EncodePEM()), "\n", "\n  "),
	} {
		f.checkNoError(os.WriteFile("source/"+name, []byte(text), 0o644))
		f.checkContains(f.planPublication(exitFailure, "source", "--as", "new", "--allow-private-keys"), `"`+name+`" is a private key of this archive`)
		f.planPublication(exitSuccess, "source", "--as", "new", "--exclude", name)
		f.checkNoError(os.Remove("source/" + name))
	}
}

func TestOutputFileNeverReplacesAPrivateKey(t *testing.T) {
	f := newOwnerFixture(t)
	for _, arguments := range [][]string{
		{"operator", "invite", "publisher.key"},
		{"export", "sha256sum", "-o", "publisher.key"},
		{"audit", "server", "-o", "publisher.key"},
		{"publisher", "add", signing.GenerateKey().Public().String(), "-o", "publisher.key"},
		{"publish", "source", "--as", "new", "--key", "publisher.key", "--certificate", "publisher.key", "--dry-run"},
	} {
		f.checkContains(f.run(exitUsage, arguments...), "holds a private key")
		_, err := trustfile.LoadKey("publisher.key")
		f.checkNoError(err)
	}
	for range 2 {
		f.run(exitSuccess, "export", "sha256sum", "-o", "SHA256SUMS")
	}
}

func TestArgumentThatWouldGiveAMisleadingResultIsRefused(t *testing.T) {
	f := newOwnerFixture(t)
	f.checkContains(f.run(exitUsage, "diff", "0", "1", "directory/file"), "is a file")
	f.checkOutput("added     directory/file\n", "diff", "0", "1", "directory")
	f.checkOutput("", "diff", "0", "1", "absent")
	f.checkContains(f.run(exitUsage, "export", "sha256sum", "--epoch", "0"), "from 1")
	f.checkContains(f.planPublication(exitUsage, "source", "--as", "new", "--timeout", "0"), "must be positive")
}

func TestRepeatedPurgeCoversBytesThatWerePublishedAgain(t *testing.T) {
	f := newOwnerFixture(t)
	f.Publish(map[string][]byte{"patients": {10}})
	epoch := f.Source.Current().Header.Epoch
	f.Source.Retire("personal data", "patients")
	f.Source.Purge("patients", epoch)
	f.checkContains(f.run(exitSuccess, "admin", "purge", "patients", "--dry-run"), "blake3:"+content.DescribeBytes([]byte{10}).ID.String())
	f.Publish(map[string][]byte{"backup": {10}})
	f.checkContains(f.run(exitFailure, "admin", "purge", "patients", "--dry-run"), "readable at backup")
	f.Source.Retire("personal data", "backup")
	f.checkContains(f.run(exitSuccess, "admin", "purge", "patients", "--dry-run"), "backup")
}

func TestPurgeOfAPathCoversEveryVersionWhoseContentIsNotLive(t *testing.T) {
	f := newOwnerFixture(t)
	formatID := func(value byte) string { return "blake3:" + content.DescribeBytes([]byte{value}).ID.String() }
	for _, value := range []byte{10, 2, 11, 10} { // directory/file has the content 2.
		f.Publish(map[string][]byte{"names": {value}})
		f.Source.Retire("personal data", "names")
	}
	f.Publish(map[string][]byte{"names": {10}})
	f.checkContains(f.run(exitFailure, "admin", "purge", "directory", "--dry-run"), "retire that first")
	f.checkContains(f.run(exitFailure, "admin", "purge", formatID(10), "--dry-run"), "retire that first")
	f.Source.Retire("personal data", "names")
	f.Publish(map[string][]byte{"names": {12}})
	f.Source.Retire("personal data", "names")
	for reference, expected := range map[string][]string{"names": {formatID(10), formatID(10), formatID(11), formatID(10), formatID(12)}, formatID(11): {formatID(11)}} {
		output := f.run(exitSuccess, "admin", "purge", reference, "--dry-run")
		if actual := regexp.MustCompile(`blake3:\w+`).FindAllString(output, -1); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
			t.Errorf("purge %s lists %q, expected %q", reference, actual, expected)
		}
	}
}
