package mesh

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestChallengeReturnsNoBytesOfRetiredFile(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	file, server := mesh.publishAndWait("data", 1, dataset.FixedSize(1000))[0], mesh.selectServers(0)[0]
	question := signing.Encode(challenge.New(server.ID, signing.Incarnation{}, 0, []challenge.Sample{{ID: file.ID}}))
	requireAnswer := func(expected challenge.Status) {
		t.Helper()
		reply, err := http.Post(server.PublicURL+challenge.Route, "application/cbor", bytes.NewReader(question))
		mesh.require(err)
		body, err := io.ReadAll(reply.Body)
		mesh.require(errors.Join(err, reply.Body.Close()))
		signed, err := signing.Decode[challenge.SignedResponse](body)
		mesh.require(err)
		response, err := signed.DecodeUnverified()
		mesh.require(err)
		if actual := response.Answers[0]; actual.Status != expected || (actual.Proof != nil) != (expected == challenge.StatusProven) {
			t.Errorf("answer=%+v, expected status=%d", actual, expected)
		}
	}
	requireAnswer(challenge.StatusProven)
	mesh.run("retire", file.Path, "--reason", "withdrawn", "--key", mesh.State().PublisherKey)
	requireAnswer(challenge.StatusNotClaimed)
}
