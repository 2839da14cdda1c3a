package voter

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// FuzzRequestsCertifyOnlyTheSignedChange passes each input to every peer method and to the HTTP route.
func FuzzRequestsCertifyOnlyTheSignedChange(f *testing.F) {
	signed := changesettest.Sign(membershiptest.New(1, 2), changesettest.Add("signed", []byte("signed")))
	for _, seed := range []any{
		signed, SubmitRequest{Change: signed}, SubmitRequest{Epoch: 1<<64 - 1}, epoch.Position{Epoch: 1}, epoch.Message{}, changeset.Change{},
		compactProposal{Parts: []changeSetPart{{Change: &signed}}}, compactProposal{Parts: []changeSetPart{{}}}, submitByHashRequest{}, []signing.Hash{{}},
	} {
		f.Add(signing.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		runCluster(t, 1, 2, nil, func(c *cluster) {
			voter := c.servers[0]
			for _, handle := range []func(context.Context, signing.PublicKey, []byte) ([]byte, error){
				voter.handleMessage, voter.handleSubmit, voter.handleWake, voter.newSubmitByHashHandler(false), voter.newSubmitByHashHandler(true),
				voter.replicator.answerQuery, voter.handleReplicate, voter.handleCompactProposal,
			} {
				_, _ = handle(c.t.Context(), c.getKey(1), data) // Most inputs are refused.
			}
			response := httptest.NewRecorder()
			voter.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.ChangesRoute, bytes.NewReader(data)))
			if response.Code != http.StatusOK && response.Code != http.StatusBadRequest {
				t.Errorf("status=%d body=%.200q, expected 200 or 400", response.Code, response.Body)
			}
			ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
			defer cancel()
			_, err := voter.Submit(ctx, signed)
			if state := voter.ledger.Current(); err != nil || state.Header.FileCount != 1 || !reflect.DeepEqual(state.Members.Servers, c.archive.Genesis.Members.Servers) {
				t.Errorf("Submit = %v with header=%+v, expected one file and the first servers", err, state.Header)
			}
		})
	})
}
