package source

import (
	"slices"
	"testing"
)

func FuzzNoTagFileMakesAChangedPayloadValid(f *testing.F) {
	f.Add("BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", "Payload-Oxum: 2.2\n", "https://example.org/a 1 data/%7Ea\n")
	f.Add("BagIt-Version: 0.97\r\nTag-File-Character-Encoding: ISO-8859-1\r\n", "payload-oxum : 2.3", "url - data/../../a")
	f.Add("BagIt-Version: 0.96\rTag-File-Character-Encoding: UTF-16", "", "")
	f.Fuzz(func(t *testing.T, declaration, information, fetchList string) {
		files := map[string]string{"bagit.txt": declaration, "bag-info.txt": information, "fetch.txt": fetchList}
		if tree, err := OpenBag(t.Context(), writeBag(t, files), Options{}); err == nil {
			expected := []string{"bag-info.txt", "bagit.txt", "data/%7Ea", "data/100%.txt", "fetch.txt", "manifest-md5.txt"}
			if actual := slices.Sorted(slices.Values(checkResult(t, tree, err, ""))); !slices.Equal(actual, expected) {
				t.Errorf("files=%q, expected %q", actual, expected)
			}
		}
		files["data/%7Ea"] = "y"
		if _, err := OpenBag(t.Context(), writeBag(t, files), Options{}); err == nil {
			t.Error("OpenBag accepted a payload file that differs from its checksum")
		}
	})
}
