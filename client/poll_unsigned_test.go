package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// omitStatements makes the first servers of mesh, one for each of signerIndexes, answer without a statement.
// They report that the server of signerIndexes[i] has attested the URL of server i.
func omitStatements(t *testing.T, mesh *apitest.Mesh, signerIndexes ...int) {
	var attestations protocol.Attestations
	for index, signerIndex := range signerIndexes {
		statement := attestation.Statement{UnixMilli: time.Now().UnixMilli(), PublicURL: mesh.Servers[index].URL}
		signed, err := attestation.Sign(mesh.Source.Archive.ServerKeys[signerIndex], mesh.Source.Archive.ID, statement)
		if err != nil {
			t.Fatal(err)
		}
		attestations.Attestations = append(attestations.Attestations, signed.Signed())
	}
	removeStatement := rewriteAnswer(func(answer *protocol.Answer) { answer.Statement = nil })
	for _, server := range mesh.Servers[:len(signerIndexes)] {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.AttestationsRoute {
				_, _ = writer.Write(signing.Encode(attestations))
				return
			}
			removeStatement(writer, request, honest)
		})
	}
}

func TestAttestedURLsEndAPollOfUnsignedAnswers(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	omitStatements(t, mesh, 0, 1, 2)
	mesh.Servers[3].SetFault(pauseRequest)
	reader := openReader(t, mesh, client.Options{})
	// Without attested URLs every poll takes 3 s, so one shorter poll suffices on a busy machine.
	for range 10 {
		startedAt := time.Now()
		if _, err := reader.Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
		if time.Since(startedAt) < 3*time.Second {
			return
		}
	}
	t.Error("each of 10 polls waited 3 s for the silent seed")
}

func TestURLsThatOneOperatorAttestsDoNotEndAPoll(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"known": {1}})
	for _, server := range mesh.Servers[:3] {
		server.CutOff()
	}
	expectedEpoch := mesh.Publish(map[string][]byte{"saved": {2}})
	omitStatements(t, mesh, 0, 0, 0)
	delayConfirmations(600*time.Millisecond, mesh.Servers[3])
	if actual, err := openReader(t, mesh, client.Options{}).Refresh(t.Context()); err != nil || actual.Number != expectedEpoch {
		t.Errorf("Refresh = %+v, %v; expected epoch=%d", actual, err, expectedEpoch)
	}
}
