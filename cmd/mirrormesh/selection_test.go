package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

var selectableFiles = map[string][]byte{"a.csv": {1}, "b.txt": {2, 2}, "raw/c.csv": {3, 3, 3}, "raw/deep/d.bin": {4, 4, 4, 4}, "rawer/é f.csv": {5}}

func TestEveryCommandTakesTheSameSelection(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("set", selectableFiles)
	f.checkNoError(os.WriteFile("list", []byte("\ufeff./b.txt\r\n\r\n  \r\nraw/\rraw/c.csv\r\nrawer/é f.csv"), 0o644))
	for index, test := range []struct{ flags, expected []string }{
		{[]string{"--include", "*.csv"}, []string{"a.csv", "raw/c.csv", "rawer/é f.csv"}},
		{[]string{"--include", "/raw", "--include", "/b.*"}, []string{"b.txt", "raw/c.csv", "raw/deep/d.bin"}},
		{[]string{"--include", "raw*/*.{csv,txt}", "--exclude", "raw/"}, []string{"rawer/é f.csv"}},
		{[]string{"--files-from", "list", "--exclude", "deep"}, []string{"b.txt", "raw/c.csv", "rawer/é f.csv"}},
	} {
		run := func(arguments ...string) string { return f.run(exitSuccess, append(arguments, test.flags...)...) }
		output, byteCount := fmt.Sprint("copy", index), 0
		for _, path := range test.expected {
			byteCount += len(selectableFiles[path])
		}
		totals := []string{fmt.Sprintf(`"file_count": %d`, len(test.expected)), fmt.Sprintf(`byte_count": %d`, byteCount)}
		for _, command := range []string{"du set", "ls set --dry-run", "export sha256sum set --dry-run", "verify absent --as set --dry-run", "get set --dry-run -o " + output} {
			f.checkContains(run(strings.Fields(command+" --json")...), totals...)
		}
		if _, err := os.Stat(output); err == nil {
			t.Errorf("%q: --dry-run has created the output", test.flags)
		}
		run("get", "set", "-o", output)
		if actual := slices.Sorted(maps.Keys(f.readTree(output))); !slices.Equal(actual, test.expected) {
			t.Errorf("%q: get has saved %q, expected %q", test.flags, actual, test.expected)
		}
		if actual := run("ls", "-r", "set"); actual != "set/"+strings.Join(test.expected, "\nset/")+"\n" {
			t.Errorf("%q: ls printed %q", test.flags, actual)
		}
		if actual := run("export", "sha256sum", "set"); strings.Count(actual, "\n") != len(test.expected) {
			t.Errorf("%q: export printed %q", test.flags, actual)
		}
		f.checkNoError(os.WriteFile(output+"/unselected", nil, 0o644))
		f.checkContains(run("verify", output, "--as", "set"), fmt.Sprint(len(test.expected), " files match"))
	}
	f.checkOutput("set/a.csv\nset/raw/\nset/rawer/\n", "ls", "set", "--include", "*.csv")
	f.checkOutput("       4 B          1 files  set/raw/deep/\n       7 B          2 files  set/raw/\n       1 B          1 files  set/rawer/\n      11 B          5 files  set/\n", "du", "set", "-d", "2")
}

func TestDeleteKeepsWhatIsNotSelected(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("set", selectableFiles)
	f.run(exitSuccess, "get", "-r", "set", "-o", "copy")
	f.Source.Retire("withdrawn", "set/raw/c.csv")
	expected := maps.Clone(selectableFiles)
	f.checkNoError(os.Mkdir("copy/mine", 0o755))
	for _, name := range []string{"mine/notes.txt", "mine/kept.csv", "stale.csv", ".mirrormesh-00.part"} {
		expected[name] = []byte{9}
		f.checkNoError(os.WriteFile("copy/"+name, expected[name], 0o644))
	}
	get := []string{"get", "set", "-o", "copy", "--delete"}
	f.checkNoError(os.WriteFile("list", []byte("a.csv\nstale.csv\n"), 0o644))
	f.checkContains(f.run(exitNotFound, append(get, "--files-from", "list")...), `"stale.csv"`, "nothing was deleted")
	f.checkContains(f.run(exitNotFound, append(get, "--include", "*.none")...), "is selected")
	get = append(get, "--include", "*.csv", "--include", "*.part", "--exclude", "mine/")
	f.checkContains(f.run(exitSuccess, append(get, "--dry-run")...), "delete    raw/c.csv\ndelete    stale.csv\nWould delete 2")
	f.checkTree("copy", expected)

	f.run(exitSuccess, append(get, "--epoch", "1", "--skip-retired")...)
	delete(expected, "stale.csv")
	f.checkTree("copy", expected)
	f.run(exitSuccess, get...)
	delete(expected, "raw/c.csv")
	f.checkTree("copy", expected)
	f.run(exitRetired, "get", "-r", "set", "--epoch", "1", "-o", "cited")
	f.run(exitSuccess, "get", "set", "--epoch", "1", "-o", "cited", "--skip-retired")
	f.run(exitSuccess, "verify", "cited", "--as", "set", "--epoch", "1", "--skip-retired")
}

func TestInvalidSelectionIsRefused(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("set", selectableFiles)
	for list, expectedExitCode := range map[string]int{"a.csv\n../x\n": exitUsage, "/a.csv": exitUsage, "a.csv\nabsent\n": exitNotFound, "absent": exitNotFound, "\n": exitSuccess} {
		f.checkNoError(os.WriteFile("list", []byte(list), 0o644))
		f.run(expectedExitCode, "export", "sha256sum", "set", "--files-from", "list", "-o", "sums")
		if sums, err := os.ReadFile("sums"); len(sums) > 0 {
			t.Errorf("list=%q has exported %q, %v", list, sums, err)
		}
	}
	f.checkNoError(os.WriteFile("list", []byte("a.csv \n"), 0o644))
	f.checkContains(f.run(exitNotFound, "du", "set", "--files-from", "list"), "the spaces around it")
	f.run(exitUsage, "ls", "set", "--include", "[")
	f.run(exitUsage, "get", "set/a.csv", "--include", "*.csv")
	f.run(exitUsage, "du", "set", "--files-from", "")
	f.run(exitNotFound, "du", "absent", "--include", "*.csv")
}

func TestRetiredListedPathIsReportedAsRetired(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("set", selectableFiles)
	f.Source.Retire("personal data", "set/b.txt")
	for _, list := range []string{"b.txt", "a.csv\nb.txt"} {
		f.checkNoError(os.WriteFile("list", []byte(list), 0o644))
		f.checkContains(f.run(exitRetired, "get", "set", "--files-from", "list", "-o", "copy"), "personal data")
		f.run(exitRetired, "du", "set", "--files-from", "list")
	}
}

func TestRetiredListedDirectoryIsReportedAsRetired(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("set", selectableFiles)
	f.Source.Apply(changesettest.Delete(f.Source.Tree(), "set/raw/c.csv"), changesettest.Delete(f.Source.Tree(), "set/rawer/é f.csv"))
	f.Source.Retire("personal data", "set/raw/deep/d.bin")
	f.Publish(map[string][]byte{"set/later/file": {6}})
	f.Source.Retire("obsolete", "set/later/file")
	for _, list := range []string{"raw", "raw/deep/", "a.csv\nraw"} {
		f.checkNoError(os.WriteFile("list", []byte(list), 0o644))
		f.checkContains(f.run(exitRetired, "get", "set", "--files-from", "list", "-o", "copy"), `"set/raw/deep/d.bin" was retired in epoch 3: personal data`)
		f.run(exitRetired, "du", "set", "--files-from", "list")
	}
	// In epoch 3 these are a deleted directory, a later one, and a prefix of a name.
	for _, list := range []string{"rawer", "later", "ra"} {
		f.checkNoError(os.WriteFile("list", []byte(list), 0o644))
		f.run(exitNotFound, "get", "set", "--files-from", "list", "-o", "copy", "--epoch", "3")
	}
	f.checkNoError(os.WriteFile("list", []byte("blake3:absent"), 0o644))
	f.run(exitNotFound, "du", "--files-from", "list")
}

func TestGetAcceptsACitationURL(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"set/files/a b?": []byte("old"), "blake3:name": []byte("named")})
	f.Publish(map[string][]byte{"set/files/a b?": []byte("new")})
	for url, expected := range map[string]string{
		"/epochs/1/files/set/files/a%20b%3F": "old", "/files/set/files/a%20b%3F?epoch=1": "old", "/files/set/files/a%20b%3F": "new", "/files/blake3:name": "named",
	} {
		f.checkOutput(expected, "get", f.Servers[0].URL+url, "-o", "-")
	}
	f.run(exitSuccess, "get", f.Servers[0].URL+"/epochs/1/files/set/")
	f.checkTree("set", map[string][]byte{"files/a b?": []byte("old")})
	f.run(exitUsage, "get", f.Servers[0].URL+"/epochs/1/files/set/", "--epoch", "2")
	f.run(exitUsage, "get", f.Servers[0].URL+"/epochs/0/files/set/")
	f.run(exitUsage, "get", f.Servers[0].URL+"/v1/epoch")
}

func TestGetRefusesTheURLOfAnotherArchive(t *testing.T) {
	other := apitest.Start(t, 1)
	f := newReaderFixture(t, 3)
	f.Publish(map[string][]byte{"set/file": []byte("data")})
	for _, server := range f.Servers {
		f.checkOutput("data", "get", server.URL+"/epochs/1/files/set/file", "-o", "-")
	}
	for _, baseURL := range []string{other.Servers[0].URL, f.Servers[0].URL + "/other"} {
		f.checkContains(f.run(exitUsage, "get", baseURL+"/epochs/1/files/set/", "-o", "copy", "--delete"), `"set/" with --epoch=1`)
	}
	if _, err := os.Stat("copy"); err == nil {
		t.Error("the refused download has created its output")
	}
	// A hash names the same bytes in every archive.
	f.checkOutput("data", "get", other.Servers[0].URL+"/blake3/"+content.DescribeBytes([]byte("data")).ID.String(), "-o", "-")
}
