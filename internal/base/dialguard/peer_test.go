package dialguard

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func checkPeerConnection(t *testing.T, ownHost, target string) error {
	guard := NewPeerGuard(ownHost + ":8471")
	guard.lookUpHost = lookUpFakeHost
	return guard.CheckConnection(t.Context(), "tcp", target, nil)
}

func TestPeerGuardPermitsTheLocalMachineOnlyToALocalServer(t *testing.T) {
	t.Parallel()
	for ownHost, targets := range map[string]map[string]bool{
		"a.public.test":   {"127.0.1.1:1": true, "192.0.2.7:1": true, "127.0.0.1:1": false, "[::ffff:127.0.0.1]:1": false, "[fe80::1]:1": false, "0.0.0.0:1": false, ":1": false},
		"unresolved.test": {"192.0.2.7:1": true, "127.0.0.1:1": false},
		"10.0.0.1":        {"10.0.0.2:1": true, "127.0.0.1:1": false},
		"debian.test":     {"127.0.1.1:1": true, "127.0.0.1:1": false},
		"127.0.1.1":       {"127.0.0.1:1": true},
		"127.0.0.1":       {"127.0.0.2:1": true, "[::1]:1": true},
		"[fe80::2]":       {"[fe80::1]:1": true},
	} {
		for target, isPermitted := range targets {
			if err := checkPeerConnection(t, ownHost, target); (err == nil) != isPermitted {
				t.Errorf("ownHost=%s: CheckConnection(%q) = %v, expected isPermitted=%t", ownHost, target, err, isPermitted)
			}
		}
	}
}

func TestKnownIssueMemberDirectsPeerHandshakesToAPrivateNetwork(t *testing.T) {
	t.Parallel()
	err := checkPeerConnection(t, "a.public.test", "10.0.0.2:1")
	knownissue.ExpectFailure(t, err != nil, "a server with a public peer.address may dial a private network")
}
