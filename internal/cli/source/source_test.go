package source

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func writeTree(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, contents := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o644))
	}
	return directory
}

func checkResult(t *testing.T, tree *Tree, err error, expectedError string) (names []string) {
	t.Helper()
	if (err == nil) != (expectedError == "") || (err != nil && !strings.Contains(err.Error(), expectedError)) {
		t.Fatalf("error = %v, expected %q", err, expectedError)
	}
	if err != nil {
		return nil
	}
	for file, err := range tree.ListFiles() {
		require.NoError(t, err)
		names = append(names, file.Name)
	}
	require.NoError(t, tree.Close())
	return names
}

func TestLinkOutOfTheTreeIsNeverRead(t *testing.T) {
	directory := filepath.Join(writeTree(t, map[string]string{"secret": "s", "tree/a": "a"}), "tree")
	for name, target := range map[string]string{"inside": "a", "outside": "../secret"} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
	tree, err := OpenPath(directory, Options{})
	checkResult(t, tree, err, `"outside" is not a regular file inside the source`)
	tree, err = OpenPath(directory, Options{SkipSpecial: true})
	if actual := checkResult(t, tree, err, ""); !slices.Equal(actual, []string{"a", "inside"}) || !slices.Equal(tree.Skipped, []string{"outside"}) {
		t.Errorf("files=%q skipped=%q", actual, tree.Skipped)
	}
}

func TestChecksumList(t *testing.T) {
	digest := sha256.Sum256([]byte("x"))
	directory := writeTree(t, map[string]string{"a b": "x", `c\d`: "x", "e/f": "x", "other": "y"})
	for _, testCase := range []struct{ list, expectedError string }{
		{"\ufeff# note\r\n%[1]X  ./a b\r\n\r\n\\%[1]x *c\\\\d\r\nSHA256 (e/f) = %[1]x", ""},
		{"%x  other\n", `"other" has sha256=`},
		{"\n%x  ../a b\n", "line 2: path"},
		{"%x  absent\n", `"absent" is not a regular file`},
		{"%x  e/f \n", "white space around a name"},
		{"# %x\n\n", "SUMS lists no file"},
		{"other %x\n", "not a sha256 checksum"},
	} {
		listPath := filepath.Join(writeTree(t, map[string]string{"SUMS": fmt.Sprintf(testCase.list, digest)}), "SUMS")
		tree, err := OpenChecksumList(t.Context(), directory, listPath, Options{})
		if actual := checkResult(t, tree, err, testCase.expectedError); err == nil && !slices.Equal(actual, []string{"a b", `c\d`, "e/f"}) {
			t.Errorf("files = %q", actual)
		}
	}
}

var bagManifest = fmt.Sprintf("%[1]x  data/100%%25.txt\r%[1]x data/%%7Ea\r", md5.Sum([]byte("x")))

func writeBag(t *testing.T, overrides map[string]string) string {
	t.Helper()
	files := map[string]string{
		"bagit.txt": "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", "bag-info.txt": "Payload-Oxum: 2.2\n",
		"manifest-md5.txt": bagManifest, "data/100%.txt": "x", "data/%7Ea": "x",
	}
	maps.Copy(files, overrides)
	return writeTree(t, files)
}

func TestBagMatchesNamesInAnotherUnicodeNormalization(t *testing.T) {
	tree, err := OpenBag(t.Context(), writeBag(t, map[string]string{
		"bag-info.txt": "", "data/e\u0301": "x", "manifest-md5.txt": bagManifest + fmt.Sprintf("%x data/\u00e9\n", md5.Sum([]byte("x"))),
	}), Options{})
	if actual := checkResult(t, tree, err, ""); !slices.Contains(actual, "data/e\u0301") {
		t.Errorf("files = %q, expected the name as it is on disk", actual)
	}
}

func TestBagMayHaveManifestsOfBLAKE2AndSHA3(t *testing.T) {
	// The digests of "x" are from Python's hashlib.
	for algorithm, digest := range map[string]string{
		"blake2b":     "0909377ad35110cafb2909e185672b7f2728d1f5094f8ad68d6fac6274bf1f499485a80ea364c04ed006d29459ea3cb7c600280e2f83e032529906f88ae30d0a",
		"blake2b-512": "0909377ad35110cafb2909e185672b7f2728d1f5094f8ad68d6fac6274bf1f499485a80ea364c04ed006d29459ea3cb7c600280e2f83e032529906f88ae30d0a",
		"blake2s":     "ec308c07c83582c663e922066c44923bf71bc104ffb82479fb06dc22503c9b0c",
		"sha3_256":    "741efa311f97686956946758e0d95f70f11ff2da4f2feb7c54314f44134ac49f",
		"sha3512":     "0fdb27960308c51467edd49a0f5e0c434c9cca721f4c35bff005feabaf6010e777a1137ee8187c5288af57578d18d502a0bbe4c022f5587541961e10132d9834",
	} {
		name, list := "manifest-"+algorithm+".txt", fmt.Sprintf("%[1]s data/100%%25.txt\n%[1]s data/%%257Ea\n", digest)
		tree, err := OpenBag(t.Context(), writeBag(t, map[string]string{name: list}), Options{})
		checkResult(t, tree, err, "")
		tree, err = OpenBag(t.Context(), writeBag(t, map[string]string{name: strings.Replace(list, digest[:4], "0000", 1)}), Options{})
		checkResult(t, tree, err, name+" lists 0000")
	}
}

func TestBagMayHaveANameAndItsEncodedForm(t *testing.T) {
	for _, listed := range [][2]string{{"a%20b", "a%2520b"}, {"a%2520b", "a%252520b"}} {
		list := fmt.Sprintf("%x data/%s\n%x data/%s\n", md5.Sum([]byte("1")), listed[0], md5.Sum([]byte("2")), listed[1])
		tree, err := OpenBag(t.Context(), writeTree(t, map[string]string{
			"bagit.txt": "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", "manifest-md5.txt": list, "data/a%20b": "1", "data/a%2520b": "2",
		}), Options{})
		checkResult(t, tree, err, "")
	}
}

func TestLargeSourceMovesToTemporaryFilesThatCloseDeletes(t *testing.T) {
	defer func(count int) { maxResidentCount = count }(maxResidentCount)
	directory, temporaryDirectory := writeBag(t, map[string]string{"a/b": "", "a.txt": "", "a0": "", ".git/HEAD": ""}), t.TempDir()
	maxResidentCount = 2
	t.Setenv("TMPDIR", temporaryDirectory)
	tree, err := OpenBag(t.Context(), directory, Options{})
	require.NoError(t, err)
	_, err = tree.ApplyFilter(Filter{})
	require.NoError(t, err, tree.CheckUnchanged(t.Context()))
	expected := []string{"a.txt", "a/b", "a0", "bag-info.txt", "bagit.txt", "data/%7Ea", "data/100%.txt", "manifest-md5.txt"}
	isSpilled := tree.files.database != nil
	actual := checkResult(t, tree, nil, "")
	if remaining, err := os.ReadDir(temporaryDirectory); !isSpilled || !slices.Equal(actual, expected) || tree.FileCount != 8 || len(remaining) > 0 || err != nil {
		t.Errorf("isSpilled=%t files=%q remaining=%v err=%v, expected true, %q and no temporary file", isSpilled, actual, remaining, err, expected)
	}
}

func TestBag(t *testing.T) {
	for expectedError, overrides := range map[string]map[string]string{
		"":                        nil,
		"byte order mark":         {"bagit.txt": "\ufeffBagIt-Version: 1.0\n"},
		"must have the form":      {"bagit.txt": "BagIt-Version : 1.0\n"},
		"must exist and declare":  {"bagit.txt": "BagIt-Version: 1.0\n"},
		"has md5=":                {"data/%7Ea": "y"},
		"not listed in manifest-": {"data/extra": ""},
		"listed twice":            {"manifest-md5.txt": bagManifest + bagManifest},
		"inside the source":       {"fetch.txt": "http://mirror.example/ - data/../../secret\n"},
		"outside the payload":     {"fetch.txt": "http://mirror.example/ - ~/secret\n"},
		"is not in the bag":       {"tagmanifest-md5.txt": fmt.Sprintf("%x absent.txt\n", md5.Sum(nil))},
		"Payload-Oxum is 3.2":     {"bag-info.txt": "Payload-Oxum: 3.2\n"},
	} {
		t.Run(expectedError, func(t *testing.T) {
			tree, err := OpenBag(t.Context(), writeBag(t, overrides), Options{})
			if actual := checkResult(t, tree, err, expectedError); err == nil && len(actual) != 5 {
				t.Errorf("files = %q, expected the payload and the tag files", actual)
			}
		})
	}
}

// TestBagConformanceSuite needs a checkout of github.com/LibraryOfCongress/bagit-conformance-suite.
func TestBagConformanceSuite(t *testing.T) {
	suite := os.Getenv("BAGIT_CONFORMANCE_SUITE")
	if suite == "" {
		t.Skip("BAGIT_CONFORMANCE_SUITE is not set")
	}
	for _, category := range []string{"valid", "invalid", "linux-only", "windows-only"} {
		directories, err := filepath.Glob(filepath.Join(suite, "v*", category, "*"))
		if err != nil || len(directories) == 0 {
			t.Fatalf("no %s bags in %s: %v", category, suite, err)
		}
		for _, directory := range directories {
			_, err := OpenBag(t.Context(), directory, Options{})
			t.Logf("%s: %v", category, err)
			if (err == nil) != (category == "valid") {
				t.Errorf("OpenBag(%s) = %v", directory, err)
			}
		}
	}
}

func FuzzLists(f *testing.F) {
	f.Add(bagManifest)
	f.Add(fmt.Sprintf("%x  bagit.txt\n", sha256.Sum256(nil)))
	f.Fuzz(func(t *testing.T, text string) {
		directory := writeBag(t, map[string]string{"manifest-md5.txt": text})
		if tree, err := OpenBag(t.Context(), directory, Options{}); err == nil {
			checkResult(t, tree, err, "")
		}
		if tree, err := OpenChecksumList(t.Context(), directory, filepath.Join(directory, "manifest-md5.txt"), Options{}); err == nil {
			if names := checkResult(t, tree, err, ""); slices.ContainsFunc(names, func(name string) bool { return !filepath.IsLocal(name) }) {
				t.Errorf("files = %q", names)
			}
		}
	})
}

func TestDirectoryNameInAnotherEncodingIsNamed(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "caf\xe9"), 0o755); err != nil {
		t.Skipf("the file system refuses the name: %v", err)
	}
	tree, err := OpenPath(directory, Options{})
	checkResult(t, tree, err, `"caf\xe9" is not valid UTF-8`)
}
