package dialguard

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func lookUpFakeHost(_ context.Context, _, host string) ([]netip.Addr, error) {
	switch {
	case strings.HasSuffix(host, ".public.test"):
		host = "192.0.2.1"
	case strings.HasSuffix(host, ".private.test"):
		host = "10.0.0.1"
	case host == "debian.test":
		host = "127.0.1.1"
	}
	address, err := netip.ParseAddr(host)
	return []netip.Addr{address}, err
}

func TestGuardPermitsPrivateAddressesOnlyIfTheUserNamedOne(t *testing.T) {
	t.Parallel()
	public := []string{"http://a.public.test", "https://b.public.test"}
	for name, test := range map[string]struct {
		archiveURLs        []string
		serverURL, address string
		isPermitted        bool
	}{
		"public address":              {public, "", "192.0.2.7:80", true},
		"loopback":                    {public, "", "127.0.0.1:80", false},
		"name of loopback":            {public, "", "localhost:80", false},
		"unspecified":                 {public, "", "0.0.0.0:80", false},
		"empty host":                  {public, "", ":80", false},
		"mapped private":              {public, "", "[::ffff:192.168.0.1]:80", false},
		"link-local":                  {public, "", "169.254.0.1:80", false},
		"shared address space":        {public, "", "100.64.0.1:80", false},
		"named server":                {public, "http://127.0.0.1", "127.0.0.1:80", true},
		"other port of named server":  {public, "http://127.0.0.1", "127.0.0.1:81", false},
		"only a named server":         {nil, "http://127.0.0.1", "127.0.0.1:81", true},
		"one private server of three": {[]string{public[0], public[1], "http://10.0.0.1"}, "", "10.0.0.2:80", false},
		"listed private server":       {[]string{public[0], public[1], "http://10.0.0.1"}, "", "10.0.0.1:80", true},
		"private names":               {[]string{public[0], "http://a.private.test", "http://b.private.test"}, "", "10.0.0.2:80", true},
		"private and unknown names":   {[]string{"http://a.private.test", "http://removed.test"}, "", "10.0.0.2:80", true},
		"one private name of two":     {[]string{public[0], "http://a.private.test"}, "", "10.0.0.2:80", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			guard := New(test.archiveURLs, test.serverURL)
			guard.lookUpHost = lookUpFakeHost
			// Control ends a permitted dial before it sends a packet.
			errPermitted := errors.New("permitted")
			dial := guard.WrapDialer(net.Dialer{Control: func(string, string, syscall.RawConn) error { return errPermitted }})
			expected := ErrPrivateAddress
			if test.isPermitted {
				expected = errPermitted
			}
			if _, err := dial(t.Context(), "tcp4", test.address); !errors.Is(err, expected) {
				t.Errorf("dial(%q) = %v, expected %v", test.address, err, expected)
			}
		})
	}
}

func TestGuardThatPermitsPrivateNetworksProtectsTheLocalMachine(t *testing.T) {
	t.Parallel()
	guard := New([]string{"http://192.0.2.1"}, "")
	guard.PermitsPrivateNetworks = true
	for address, expected := range map[string]error{
		"10.0.0.1:80": nil, "100.64.0.1:80": nil, "127.0.0.1:80": ErrPrivateAddress, "0.0.0.0:80": ErrPrivateAddress, "169.254.0.1:80": ErrPrivateAddress,
	} {
		if err := guard.checkAddress(t.Context(), address); !errors.Is(err, expected) {
			t.Errorf("checkAddress(%q) = %v, expected %v", address, err, expected)
		}
	}
}

func TestHostNameWithAPrivateAddressKeepsTheLocalMachineGuarded(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		host, hostAddress, address string
		isPermitted                bool
	}{
		{"founder.test", "127.0.1.1", "127.0.0.1:80", false}, // Debian's /etc/hosts.
		{"founder.test", "127.0.1.1", "0.0.0.0:80", false},
		{"founder.test", "127.0.1.1", "169.254.0.1:80", false},
		{"founder.test", "127.0.1.1", "127.0.1.1:81", true},
		{"founder.test", "127.0.1.1", "10.0.0.2:80", true},
		{"founder.test", "127.0.0.1", "127.0.0.1:81", false},
		{"founder.test", "::ffff:127.0.0.1", "[::ffff:127.0.0.1]:81", false},
		{"founder.test", "::1", "[::1]:81", false},
		{"founder.test", "10.0.0.1", "127.0.0.1:80", false},
		{"localhost", "127.0.0.1", "127.0.0.1:81", true},
		{"Founder.Localhost.", "127.0.0.1", "127.0.0.1:81", true},
		{"127.0.0.1", "127.0.0.1", "127.0.0.2:80", true},
	} {
		guard := New([]string{"http://" + test.host}, "")
		guard.lookUpHost = func(ctx context.Context, network, _ string) ([]netip.Addr, error) {
			return lookUpFakeHost(ctx, network, test.hostAddress)
		}
		if err := guard.checkAddress(t.Context(), test.address); (err == nil) != test.isPermitted {
			t.Errorf("%+v: checkAddress = %v", test, err)
		}
	}
}

func TestKnownIssueSplitDNSExposesAClientsPrivateNetwork(t *testing.T) {
	t.Parallel()
	guard := New([]string{"http://founder.private.test"}, "") // Outside this network the name has a public address.
	guard.lookUpHost = lookUpFakeHost
	err := guard.checkAddress(t.Context(), "10.0.0.2:80")
	knownissue.ExpectFailure(t, errors.Is(err, ErrPrivateAddress), "checkAddress = %v for a private network", err)
}
