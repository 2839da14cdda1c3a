package session

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// A server refills one challenge's worth of a reader's budget in about rateLimitDelay.
	rateLimitDelay         = 2 * time.Second
	maxRateLimitRetryCount = 10
	// evidenceRecipientCount is the number of servers that evidence is submitted to.
	evidenceRecipientCount = 3
	maxEvidenceReplyBytes  = 16 << 10
)

// SendChallenge posts one challenge, and waits out the server's rate limit.
func (c *Client) SendChallenge(ctx context.Context, mirror download.Mirror, statement *attestation.Statement, batch []ChunkSample) audit.Assessment {
	samples, sizes := make([]challenge.Sample, len(batch)), make([]int64, len(batch))
	for position, sample := range batch {
		samples[position], sizes[position] = challenge.Sample{ID: sample.Object.ID, Index: sample.Index}, sample.Object.Size
	}
	question := challenge.New(mirror.ID, statement.Incarnation, statement.Sequence, samples)
	for retryCount := 0; ; retryCount++ {
		reply, err := c.CallServer(ctx, mirror.URL, http.MethodPost, challenge.Route, signing.Encode(question), challenge.MaxResponseBytes)
		if err == nil {
			return audit.Assess(c.ArchiveID, question, sizes, c.Checkpoint().Header.Epoch, reply)
		}
		if refusal, ok := errors.AsType[*download.StatusError](err); !ok || refusal.Status != http.StatusTooManyRequests || retryCount == maxRateLimitRetryCount {
			return audit.Assessment{Err: fmt.Errorf("challenge %s: %w", mirror.URL, err)}
		}
		select {
		case <-ctx.Done():
			return audit.Assessment{Err: ctx.Err()}
		case <-time.After(rateLimitDelay):
		}
	}
}

// SubmitEvidence implements client.Client.SubmitEvidence.
func (c *Client) SubmitEvidence(ctx context.Context, evidenceFile []byte) error {
	parsed, err := evidence.ParseFile(evidenceFile)
	if err == nil {
		_, err = parsed.Verify(c.ArchiveID)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", model.ErrVerification, err)
	}
	neededCount := evidenceRecipientCount
	err = CollectAnswers(ctx, c.Servers, AskPlan{AnswerCount: neededCount}, func(ctx context.Context, target *Server) ([]byte, error) {
		return c.CallTarget(ctx, target, http.MethodPost, protocol.EvidenceRoute, evidenceFile, maxEvidenceReplyBytes)
	}, func([]byte) int {
		neededCount--
		return neededCount
	})
	if err != nil {
		return fmt.Errorf("submit evidence against server=%s: %w", parsed.Server(), err)
	}
	return nil
}

// ChunkSample is one chunk of a file.
type ChunkSample struct {
	Object content.Object
	Index  int64
}

// wrongBytesTimeout bounds a challenge after wrong bytes, and so the wait of [Client.Close] for it.
const wrongBytesTimeout = 2 * time.Second

// wrongBytesLimiter bounds those challenges for the whole process, however many clients it has.
var wrongBytesLimiter = rate.NewLimiter(1, 8)

// HandleWrongBytes runs when a mirror's bytes fail verification. It must not block.
// The bytes were unsigned, so it asks the mirror to sign them, and submits any evidence.
func (c *Client) HandleWrongBytes(mirror download.Mirror, object content.Object, offset int64) {
	c.ScheduleRefresh()
	if !wrongBytesLimiter.Allow() {
		return
	}
	c.StartBackground(func(ctx context.Context) {
		// A command that reads one file closes its client at once, and should still report the mirror.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), wrongBytesTimeout)
		defer cancel()
		var samples []ChunkSample
		for _, index := range audit.ListGroupChunks(object.Size, offset) {
			samples = append(samples, ChunkSample{object, index})
		}
		// A reader holds no attestation. A failing proof is evidence whichever inventory is named.
		if assessment := c.SendChallenge(ctx, mirror, new(attestation.Statement), samples); assessment.Finding == audit.FindingEvidence {
			_ = c.SubmitEvidence(ctx, evidence.EncodeFile(assessment.Evidence)) // The mirror's auditors catch it otherwise.
		}
	})
}
