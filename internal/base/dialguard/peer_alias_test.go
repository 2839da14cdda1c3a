package dialguard

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestPeerGuardRefusesTheNeighborsOfTheHostNameAlias(t *testing.T) {
	t.Parallel()
	for _, ownHost := range []string{"a.public.test", "unresolved.test", "10.0.0.1", "debian.test"} {
		for _, target := range []string{"127.0.1.0:1", "127.0.1.2:1", "127.0.0.2:1", "127.0.0.53:1", "127.1.1.1:1", "[::1]:1"} {
			if err := checkPeerConnection(t, ownHost, target); !errors.Is(err, ErrLocalPeerAddress) {
				t.Errorf("ownHost=%s: CheckConnection(%q) = %v, expected ErrLocalPeerAddress", ownHost, target, err)
			}
		}
	}
}

func TestKnownIssueMemberDirectsPeerHandshakesToTheHostNameAlias(t *testing.T) {
	t.Parallel()
	err := checkPeerConnection(t, "a.public.test", "127.0.1.1:1")
	knownissue.ExpectFailure(t, err != nil, "a server with a public peer.address may dial 127.0.1.1")
}
