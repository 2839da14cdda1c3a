package api_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// lookUpFresh returns the answer to a lookup of path by a client at base.
func lookUpFresh(t *testing.T, server *apitest.Server, base certificate.Checkpoint, path string) protocol.Answer {
	t.Helper()
	query := protocol.Query{Epoch: base.Header.Epoch, Root: base.Header.ManifestRoot, Paths: []string{path}, Fresh: true}
	recorder := httptest.NewRecorder()
	server.Handler.ServeHTTP(recorder, httptest.NewRequestWithContext(context.Background(), http.MethodPost, protocol.QueryRoute, bytes.NewReader(signing.Encode(query))))
	answer, err := protocol.ParseAnswer(recorder.Body.Bytes())
	if err != nil {
		t.Fatalf("status=%d body=%.200q", recorder.Code, recorder.Body)
	}
	return answer
}

func TestFreshnessCertificateReplacesTheCommitsOfItsHeader(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"first": {1}})
	base := mesh.Source.Current().Checkpoint()
	mesh.Publish(map[string][]byte{"second": {2}})
	mesh.Publish(map[string][]byte{"third": {3}})
	certified := mesh.Source.Current().Checkpoint()
	mesh.CertifiedCheckpoint.Store(&certified)
	newestEpoch := mesh.Publish(map[string][]byte{"later": {4}})
	for path, expectedEpoch := range map[string]uint64{"first": certified.Header.Epoch, "absent": certified.Header.Epoch, "later": newestEpoch} {
		answer := lookUpFresh(t, mesh.Servers[0], base, path)
		verified, proof, err := answer.VerifyEpoch(mesh.Source.Archive.ID, base)
		if err != nil || proof == nil || verified.Checkpoint.Header.Epoch != expectedEpoch {
			t.Fatalf("path=%s: epoch=%d proof=%v error=%v, expected a fresh epoch=%d", path, verified.Checkpoint.Header.Epoch, proof, err, expectedEpoch)
		}
		if hasCommits := len(answer.Chain.Latest.Commits.Signatures) > 0; hasCommits != (expectedEpoch == newestEpoch) {
			t.Errorf("path=%s: hasCommits=%t in epoch=%d", path, hasCommits, expectedEpoch)
		}
		pages := manifest.PageSet{}
		for _, encoded := range answer.Pages {
			page, err := manifest.ParsePage(encoded)
			require.NoError(t, err)
			pages[page.Hash()] = page
		}
		if _, exists, err := (manifest.Tree{Root: verified.Checkpoint.Header.ManifestRoot, Source: pages}).Latest(path); err != nil || exists == (path == "absent") {
			t.Errorf("path=%s: exists=%t error=%v under the verified root", path, exists, err)
		}
	}
}

func TestAnswerWithoutCommitsNeedsAQuorumsCertificateOfADescendant(t *testing.T) {
	mesh := apitest.Start(t, 5)
	archive, fork := mesh.Source.Archive, mesh.Source.Fork()
	fork.Publish(map[string][]byte{"other": {0}})
	mesh.Publish(map[string][]byte{"first": {1}})
	base := mesh.Source.Current().Checkpoint()
	mesh.Publish(map[string][]byte{"second": {2}})
	mesh.Publish(map[string][]byte{"third": {3}})
	expiry := time.Now().Add(time.Second)
	for name, alter := range map[string]func(*protocol.Answer, *certificate.Checkpoint){
		"no certificate": func(answer *protocol.Answer, _ *certificate.Checkpoint) { answer.Freshness = nil },
		"no chain":       func(answer *protocol.Answer, _ *certificate.Checkpoint) { answer.Chain = nil },
		"no ancestry":    func(answer *protocol.Answer, _ *certificate.Checkpoint) { answer.Chain.Ancestry = nil },
		"other root": func(answer *protocol.Answer, _ *certificate.Checkpoint) {
			answer.Chain.Latest.Header.ManifestRoot[0] ^= 1
		},
		"other history": func(_ *protocol.Answer, known *certificate.Checkpoint) { *known = fork.Current().Checkpoint() },
		"earlier certificate": func(answer *protocol.Answer, _ *certificate.Checkpoint) {
			answer.Freshness = signing.Encode(freshnesstest.CertifyUntil(archive, base, expiry))
		},
		"no quorum": func(answer *protocol.Answer, _ *certificate.Checkpoint) {
			signed := freshnesstest.CertifyUntil(archive, mesh.Source.Current().Checkpoint(), expiry)
			signed.Shares = signed.Shares[:3]
			answer.Freshness = signing.Encode(signed)
		},
	} {
		answer, known := lookUpFresh(t, mesh.Servers[0], base, "first"), base
		alter(&answer, &known)
		if verified, proof, err := answer.VerifyEpoch(archive.ID, known); err == nil || proof != nil || verified.Checkpoint.Header != known.Header {
			t.Errorf("%s: epoch=%d proof=%v error=%v, expected an error", name, verified.Checkpoint.Header.Epoch, proof, err)
		}
	}
}
