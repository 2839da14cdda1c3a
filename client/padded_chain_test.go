package client_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestArchiveFileHasOnlyVerifiedTransitions(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	expected, err := openReader(t, mesh, client.Options{}).FetchArchiveFile(t.Context())
	require.NoError(t, err)
	mesh.Servers[0].SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
		chain, err := signing.Decode[certificate.Chain](body)
		if request.URL.Path != protocol.ChainRoute || err != nil {
			return body
		}
		chain.Transitions = append(chain.Transitions, make([]certificate.Transition, 100)...)
		return signing.Encode(chain)
	}))
	if actual, err := openReader(t, mesh, client.Options{}).FetchArchiveFile(t.Context()); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("FetchArchiveFile = %d bytes, %v, expected the %d bytes of the unpadded chain", len(actual), err, len(expected))
	}
}
