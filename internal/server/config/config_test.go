package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const minimalFile = `archive_file = "archive.json"
key_file = "server.key"
data_directory = "data"

[public]
url = "https://mirror.example/archive/"

[peer]
address = "[2001:db8::1]:8471"
`

func loadText(t *testing.T, text string) (Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestLoadAcceptsWindowsText(t *testing.T) {
	text := minimalFile + "[storage]\nquota = '1.5 tb'\n[cache]\nsize = 4096\n"
	actual, err := loadText(t, "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))
	require.NoError(t, err)
	if actual.Public.URL != "https://mirror.example/archive" || !filepath.IsAbs(actual.KeyFile) ||
		actual.Storage.Quota != 1_500_000_000_000 || actual.Cache.Size != 4096 || actual.Admin.Listen != Default().Admin.Listen {
		t.Errorf("Load = %+v", actual)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for _, testCase := range []struct{ text, expected string }{
		{minimalFile + "adress = 1\n", `line 10: unknown key "peer.adress"`},
		{minimalFile + "listen = \n", "line 10"},
		{minimalFile + "listen = 'host'\n", "peer.listen"},
		{minimalFile + "blocked_servers = ['abc']\n", "64 hexadecimal digits"},
		{minimalFile + "[storage]\nquota = '1,5 TB'\n", "no comma"},
		{minimalFile + "[storage]\nreceive_bytes_per_second = '100 Mb'\n", "a unit of bits"},
		{minimalFile + "[storage]\nquota = -5\n", "storage.quota: -5 must be at least 0"},
		{minimalFile + "[storage]\nquota = 1.5\n", "a fraction and no unit"},
		{strings.Replace(minimalFile, "server.key", "data/server.key", 1), "outside data_directory"},
		{strings.Replace(minimalFile, "[2001:db8::1]", "0.0.0.0", 1), "can dial"},
		{"", "archive_file: a path is required"},
	} {
		if _, err := loadText(t, testCase.text); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("Load(%q) = %v, expected an error with %q", testCase.text, err, testCase.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalFile))
	f.Add([]byte(minimalFile + "[storage]\nquota = '1234567'\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := parseConfig(data, "/etc")
		if err != nil {
			return
		}
		actual, err := parseConfig(config.Encode(), "/etc")
		if err != nil || !bytes.Equal(actual.Encode(), config.Encode()) {
			t.Errorf("parseConfig(Encode) = %+v, %v, expected %+v", actual, err, config)
		}
	})
}

func TestAddAdoptDirectoryKeepsComments(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, os.WriteFile(path, []byte("# A comment.\n"+minimalFile), 0o644))
	for _, directory := range []string{"/srv/a", "/srv/it's", "/srv/a"} {
		require.NoError(t, AddAdoptDirectory(path, directory))
	}
	actual, err := Load(path)
	text, _ := os.ReadFile(path)
	if err != nil || strings.Join(actual.Storage.AdoptDirectories, ",") != "/srv/a,/srv/it's" || !bytes.HasPrefix(text, []byte("# A comment.")) {
		t.Errorf("Load = %v, %v from:\n%s", actual.Storage.AdoptDirectories, err, text)
	}
}

func TestConcurrentEditsAllTakeEffect(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(minimalFile), 0o600))
	var group errgroup.Group
	for index := range 16 {
		group.Go(func() error { return AddAdoptDirectory(path, fmt.Sprint("/srv/tree-", index)) })
	}
	require.NoError(t, group.Wait())
	settings, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, "adopted directories", len(settings.Storage.AdoptDirectories), 16)
}

func TestAddAdoptDirectoryEditsFilesAsPeopleWriteThem(t *testing.T) {
	for name, text := range map[string]string{
		"section without the key":  minimalFile + "[storage] # Disk.\nquota = '4 TB'\n[cache]\nsize = '1 MB'\n",
		"byte order mark, CRLF":    "\ufeff" + strings.ReplaceAll(minimalFile+"[storage]\nadopt_directories = []\n", "\n", "\r\n"),
		"section on the last line": minimalFile + "[storage]",
	} {
		path := filepath.Join(t.TempDir(), "config.toml")
		err := errors.Join(os.WriteFile(path, []byte(text), 0o644), AddAdoptDirectory(path, "/srv/$1"))
		if actual, _ := Load(path); err != nil || !slices.Equal(actual.Storage.AdoptDirectories, []string{"/srv/$1"}) {
			t.Errorf("%s: adopt_directories=%q, err=%v", name, actual.Storage.AdoptDirectories, err)
		}
	}
}
