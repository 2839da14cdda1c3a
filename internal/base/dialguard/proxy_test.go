package dialguard

import (
	"context"
	"errors"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

var testProxy = &url.URL{Scheme: "http", Host: "127.0.0.1:3128"}

func newProxiedGuard(archiveHost string) *Guard {
	guard := New([]string{"http://" + archiveHost}, "http://10.0.0.9")
	guard.lookUpHost, guard.proxyAddresses[testProxy.Host] = lookUpFakeHost, true
	return guard
}

func TestGuardJudgesTheTargetBehindAProxy(t *testing.T) {
	t.Parallel()
	for archiveHost, targets := range map[string]map[string]bool{
		"a.public.test": {
			"192.0.2.7": true, "b.public.test": true, "unresolved.test": true, "10.0.0.9": true,
			"10.0.0.9:81": false, "[fd00::1]": false, "[::ffff:10.0.0.1]": false, "b.private.test": false, "0.0.0.0": false, ":80": false,
			"LOCALHOST.": false, "a.localhost": false, "127.1": false, "0x7F.0x1": false, "2130706433": false, "10.0.0.1.": false,
			"10.0.0.\uff11": false, "intranet": false, "wiki.internal": false,
		},
		"a.private.test":   {"10.0.0.2": true, "wiki.internal": true, "127.1": false},
		"founder.internal": {"10.0.0.2": true, "mirror.internal": true, "127.1": false},
	} {
		guard := newProxiedGuard(archiveHost)
		for host, isPermitted := range targets {
			if err := guard.CheckTarget(t.Context(), &url.URL{Scheme: "http", Host: host}, testProxy); (err == nil) != isPermitted {
				t.Errorf("archiveHost=%s: CheckTarget(%q) = %v, expected isPermitted=%t", archiveHost, host, err, isPermitted)
			}
		}
	}
}

func TestSilentResolverDelaysOnlyTheFirstProxiedRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		guard, start := newProxiedGuard("a.public.test"), time.Now()
		guard.lookUpHost = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		for range 3 {
			if err := guard.CheckTarget(t.Context(), &url.URL{Host: "b.public.test"}, testProxy); err != nil || time.Since(start) != proxiedLookupTimeout {
				t.Fatalf("CheckTarget = %v after %v", err, time.Since(start))
			}
		}
	})
}

func TestKnownIssueProxyResolvesANameToAPrivateAddress(t *testing.T) {
	t.Parallel()
	// Only the proxy's resolver has this name.
	err := newProxiedGuard("a.public.test").CheckTarget(t.Context(), &url.URL{Host: "wiki.company.test"}, testProxy)
	knownissue.ExpectFailure(t, errors.Is(err, ErrPrivateAddress), "CheckTarget = %v for a private name", err)
}

func TestVoterPrefixesClassifyAnArchiveThatOnlyTheProxyResolves(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		archiveHost, prefixes, targetHost string
		isPermitted                       bool
	}{
		{"unresolved.test", "10.0.0.0/24 10.0.1.0/24 192.0.2.0/24", "10.0.0.2", true},
		{"unresolved.test", "10.0.0.0/24", "127.0.0.1", false},
		{"unresolved.test", "10.0.0.0/24", "[fe80::1]", false},
		{"unresolved.test", "10.0.0.0/24 192.0.2.0/24", "10.0.0.2", false},
		{"unresolved.test", "127.0.0.0/24", "10.0.0.2", false},
		{"unresolved.test", "", "10.0.0.2", false},
		{"a.public.test", "10.0.0.0/24", "10.0.0.2", false},
	} {
		guard := newProxiedGuard(test.archiveHost)
		guard.ListVoterPrefixes = func() (prefixes []netip.Prefix) {
			for text := range strings.FieldsSeq(test.prefixes) {
				prefixes = append(prefixes, netip.MustParsePrefix(text))
			}
			return prefixes
		}
		if err := guard.CheckTarget(t.Context(), &url.URL{Scheme: "http", Host: test.targetHost}, testProxy); (err == nil) != test.isPermitted {
			t.Errorf("%+v: CheckTarget = %v", test, err)
		}
	}
}
