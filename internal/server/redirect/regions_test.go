package redirect

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func writeDatabase(t *testing.T) string {
	tree, err := mmdbwriter.New(mmdbwriter.Options{DatabaseType: "GeoLite2-Country", IncludeReservedNetworks: true})
	require.NoError(t, err)
	for prefix, country := range map[string]string{"192.0.2.0/24": "JP", "2001:db8::/32": "TR"} {
		_, network, parseError := net.ParseCIDR(prefix)
		err = errors.Join(err, parseError, tree.Insert(network, mmdbtype.Map{
			"country":   mmdbtype.Map{"iso_code": mmdbtype.String(country)},
			"continent": mmdbtype.Map{"code": mmdbtype.String("AS")},
		}))
	}
	var data bytes.Buffer
	_, writeError := tree.WriteTo(&data)
	require.NoError(t, errors.Join(err, writeError))
	return writeFile(t, data.String())
}

func TestTheMostSpecificRuleNamesTheRegion(t *testing.T) {
	rules := "\ufeff# rules\r\n\r\n192.0.2.0/28 oc # campus\r\n192.0.2.1/25\tus\r\ncountry:tr eu\r\ncontinent:AS asia\r\n2001:DB8:1::/48 us"
	regions, err := LoadRegionMap(writeFile(t, rules), writeDatabase(t), "default")
	require.NoError(t, err)
	for address, expected := range map[string]string{
		"192.0.2.1": "oc", "192.0.2.100": "us", "192.0.2.200": "asia", "2001:db8::1": "eu", "2001:db8:1::1": "us", "198.51.100.1": "default",
	} {
		if actual := regions.findRegion(netip.MustParseAddr(address)); actual != expected {
			t.Errorf("findRegion(%s) = %q, expected %q", address, actual, expected)
		}
	}
	if err := regions.validate([]string{"default", "eu", "us", "oc"}); err == nil || !strings.Contains(err.Error(), `region="asia"`) {
		t.Errorf("validate without asia: error = %v", err)
	}
}

func TestInvalidRegionMapNamesTheCause(t *testing.T) {
	for rules, expected := range map[string]string{
		"\n192.0.2.0/24":                   "line 2: rule=",
		"192.0.2.0 eu":                     "line 1: source=",
		"continent:US us":                  "line 1: source=",
		"192.0.2.0/24 eu\n192.0.2.9/24 us": "already has",
		"# comment\r192.0.2.0/24 eu":       "not CR",
		"country:DE eu":                    "GeoIP database",
	} {
		if _, err := LoadRegionMap(writeFile(t, rules), "", ""); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("LoadRegionMap(%q): error = %v, expected %q", rules, err, expected)
		}
	}
}
