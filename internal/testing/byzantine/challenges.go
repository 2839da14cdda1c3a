package byzantine

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// answerFunc returns the encoded response to an encoded challenge.
type answerFunc func(ctx context.Context, request []byte) ([]byte, error)

// interceptChallenges passes the challenges of peers and of readers through intercept.
func (c *cheat) interceptChallenges(intercept func(ctx context.Context, request []byte, answer answerFunc) ([]byte, error)) {
	c.handlerWrappers[auditor.MethodChallenge] = func(next transport.Handler) transport.Handler {
		return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
			return intercept(ctx, request, func(ctx context.Context, request []byte) ([]byte, error) { return next(ctx, from, request) })
		}
	}
	c.handlePost(challenge.Route, func(request *http.Request, next http.Handler) ([]byte, error) {
		body, err := io.ReadAll(io.LimitReader(request.Body, challenge.MaxChallengeBytes))
		if err != nil {
			return nil, err
		}
		return intercept(request.Context(), body, func(ctx context.Context, body []byte) ([]byte, error) {
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, challenge.Route, bytes.NewReader(body)))
			if recorder.Code != http.StatusOK {
				return nil, errors.New(recorder.Body.String())
			}
			return recorder.Body.Bytes(), nil
		})
	})
}

// handlePost answers a POST to a public route with the result of handle, or with status 503.
func (c *cheat) handlePost(route string, handle func(request *http.Request, next http.Handler) ([]byte, error)) {
	c.publicWrappers = append(c.publicWrappers, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPost || request.URL.Path != route {
				next.ServeHTTP(writer, request)
			} else if body, err := handle(request, next); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			} else {
				_, _ = writer.Write(body) // The client has gone if this fails.
			}
		})
	})
}

func decodeResponse(encoded []byte) (challenge.Response, error) {
	signed, err := signing.Decode[challenge.SignedResponse](encoded)
	if err != nil {
		return challenge.Response{}, err
	}
	return signed.DecodeUnverified()
}

// signUnchecked signs without the verification that the released server applies.
func (c *cheat) signUnchecked(response challenge.Response) []byte {
	return signing.Encode(signing.Sign(c.key, c.archiveID, response))
}

// distortProofs damages every chunk in the signed responses to challenges.
func distortProofs(distort distortion) behavior {
	return func(c *cheat) {
		c.interceptChallenges(func(ctx context.Context, request []byte, answer answerFunc) ([]byte, error) {
			encoded, err := answer(ctx, request)
			if err != nil {
				return nil, err
			}
			response, err := decodeResponse(encoded)
			for _, answer := range response.Answers {
				if answer.Proof != nil && len(answer.Proof.Chunk) > 0 {
					answer.Proof.Chunk = distort(answer.Proof.Chunk)
				}
			}
			return c.signUnchecked(response), err
		})
	}
}

// delayResponses answers each challenge correctly, after the auditor's timeout.
func delayResponses(c *cheat) {
	c.interceptChallenges(func(ctx context.Context, request []byte, answer answerFunc) ([]byte, error) {
		if err := testnet.Sleep(ctx, 2*c.policy.AuditInterval); err != nil {
			return nil, err
		}
		return answer(ctx, request)
	})
}

// buildInvalidSamples returns samples that no inventory covers: an unknown file, and chunks outside a real one.
func (c *cheat) buildInvalidSamples(inventory attestation.Inventory) []challenge.Sample {
	samples := []challenge.Sample{{ID: signing.HashValue("byzantine-unknown/1", rand.Uint64())}}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	record, found, err := c.services.Load().Ledger.SampleObject(random, slices.Collect(inventory.Shards.All()), ledger.SampleFilter{ThroughEpoch: inventory.Epoch})
	if err == nil && found {
		for _, index := range []int64{content.ChunkCount(record.Object.Size), math.MaxInt64} {
			samples = append(samples, challenge.Sample{ID: record.Object.ID, Index: index})
		}
	}
	return samples
}

// sendInvalidChallenges tries to turn honest refusals into audit losses, evidence and open challenges.
func sendInvalidChallenges(c *cheat) {
	offers := c.offerReports()
	c.repeatTask(c.policy.AuditInterval/3, func(ctx context.Context) {
		for _, victim := range c.drawPeers(victimCount) {
			statement := victim.Statement()
			question := challenge.New(victim.Signer(), statement.Incarnation, rand.Uint64N(statement.Sequence+2), c.buildInvalidSamples(statement.Inventory))
			callCtx, cancel := context.WithTimeout(ctx, c.policy.AuditTimeout)
			reply, callErr := c.services.Load().Network.Call(callCtx, victim.Signer(), auditor.MethodChallenge, signing.Encode(question))
			cancel()
			if response, err := signing.Decode[challenge.SignedResponse](reply); callErr == nil && err == nil {
				offers.announce(gossip.ReportLoss, victim.Signer(), challenge.Loss{Response: response})
				offers.announce(gossip.ReportEvidence, victim.Signer(), evidence.NewInvalidProof(c.archiveID, response))
			}
		}
	})
	c.editStatement = func(statement *attestation.Statement) {
		for index := range statement.Verdicts {
			statement.Verdicts[index].Samples = nil // With the invalid ones they could exceed the attestation's limit.
		}
		for index, verdict := range statement.Verdicts[:min(len(statement.Verdicts), victimCount)] {
			if victim, found := c.services.Load().Gossip.Latest(c.getLedgerState().Members.Servers[verdict.Server].Key); found {
				statement.Verdicts[index] = attestation.Verdict{Server: verdict.Server, Outcome: attestation.OutcomeOpen, Samples: c.buildInvalidSamples(victim.Statement().Inventory)}
			}
		}
	}
}
