package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// DefaultAuditSampleCount fits in a server's burst limit for one reader.
	DefaultAuditSampleCount = 64
	// MaxAuditSampleCount bounds [AuditOptions.SampleCount].
	MaxAuditSampleCount = 10_000

	// A server refills one challenge's worth of a reader's budget in about rateLimitDelay.
	rateLimitDelay         = 2 * time.Second
	maxRateLimitRetryCount = 10
	// evidenceRecipientCount is the number of servers that evidence is submitted to.
	evidenceRecipientCount = 3
	maxEvidenceReplyBytes  = 16 << 10
)

// AuditOutcome is the result of [Client.Audit].
type AuditOutcome string

// The outcomes.
const (
	// AuditPassed means that every proof was valid and the public read returned the right bytes.
	AuditPassed AuditOutcome = "passed"
	// AuditEvidence means that the server signed a proof that fails.
	AuditEvidence AuditOutcome = "evidence"
	// AuditLoss means that the server admitted or denied a file that it claims.
	AuditLoss AuditOutcome = "loss"
	// AuditWrongBytes means that the public URL returned wrong bytes. They are unsigned, so they are not evidence.
	AuditWrongBytes AuditOutcome = "wrong_bytes"
	// AuditUnanswered means that the challenge or the public read got no usable answer.
	AuditUnanswered AuditOutcome = "unanswered"
)

// AuditOptions configures [Client.Audit]. The zero value is usable.
type AuditOptions struct {
	// SampleCount is the number of chunks to challenge. Zero means [DefaultAuditSampleCount].
	SampleCount int
	// Directory, if set, restricts the samples to the files under it.
	Directory string
}

// AuditResult describes one audit.
type AuditResult struct {
	// Server is the server's state before the audit.
	Server  ServerReport `json:"server"`
	Outcome AuditOutcome `json:"outcome"`
	// Explanation says what went wrong. It may quote the server.
	Explanation string `json:"explanation,omitempty"`
	// ProvenCount of the SampleCount samples were proven before the audit ended.
	SampleCount int `json:"sample_count"`
	ProvenCount int `json:"proven_count"`
	// EvidenceFile is set for [AuditEvidence]. Pass it to [Client.SubmitEvidence].
	EvidenceFile []byte `json:"-"`
}

// Audit challenges a server to prove random chunks of the files that it claims, and reads one of
// them through its public URL. server is an ID, a name or a public URL. A server that fails the
// audit gives a result, not an error.
func (c *Client) Audit(ctx context.Context, server string, options AuditOptions) (AuditResult, error) {
	if options.SampleCount == 0 {
		options.SampleCount = DefaultAuditSampleCount
	}
	if options.SampleCount < 0 || options.SampleCount > MaxAuditSampleCount {
		return AuditResult{}, fmt.Errorf("%w: sampleCount=%d must be from 1 to %d", ErrInvalidArgument, options.SampleCount, MaxAuditSampleCount)
	}
	mesh, err := c.fetchMeshView(ctx)
	if err != nil {
		return AuditResult{}, err
	}
	status, err := mesh.findServer(server)
	if err != nil {
		return AuditResult{}, err
	}
	result := AuditResult{Server: audit.DescribeServers(mesh.snapshot, status)[0], Outcome: AuditUnanswered}
	url, err := trustfile.ParseServerURL(status.PublicURL)
	if err != nil || !status.IsActive() {
		result.Explanation = fmt.Sprintf("the server is %s and cannot be challenged. %s", status.State, status.Reason)
		return result, nil
	}
	statement := mesh.latest[status.Key].Statement()
	samples, err := c.drawSamples(ctx, &statement.Inventory, options)
	if err != nil {
		return AuditResult{}, err
	}
	result.SampleCount = len(samples)
	c.examineServer(ctx, download.Mirror{ID: status.Key, Operator: status.OperatorIndex, URL: url}, statement, samples, &result)
	return result, ctx.Err()
}

func (c *Client) examineServer(ctx context.Context, mirror download.Mirror, statement *attestation.Statement, samples []chunkSample, result *AuditResult) {
	for isFirst := true; isFirst || result.ProvenCount < len(samples); isFirst = false {
		batch := samples[result.ProvenCount:min(result.ProvenCount+challenge.MaxSampleCount, len(samples))]
		assessment := c.sendChallenge(ctx, mirror, statement, batch)
		switch assessment.Finding {
		case audit.FindingProven:
			result.ProvenCount += len(batch)
			continue
		case audit.FindingEvidence:
			result.Outcome, result.EvidenceFile = AuditEvidence, evidence.EncodeFile(assessment.Evidence)
		case audit.FindingRetracted, audit.FindingDenied:
			result.Outcome = AuditLoss
		case audit.FindingUnanswered:
		}
		result.Explanation = assessment.Err.Error()
		return
	}
	if index := slices.IndexFunc(samples, func(sample chunkSample) bool { return sample.object.Size > 0 }); index >= 0 {
		sample := samples[index]
		query := download.ObjectQuery{Object: sample.object, Span: audit.FindGroupSpan(sample.object.Size, sample.index)}
		if err := c.downloader.Probe(ctx, mirror, query, true); err != nil {
			result.Explanation = "read through the public URL: " + err.Error()
			if errors.Is(err, ErrVerification) {
				result.Outcome = AuditWrongBytes
			}
			return
		}
	}
	result.Outcome = AuditPassed
}

// sendChallenge posts one challenge, and waits out the server's rate limit.
func (c *Client) sendChallenge(ctx context.Context, mirror download.Mirror, statement *attestation.Statement, batch []chunkSample) audit.Assessment {
	samples, sizes := make([]challenge.Sample, len(batch)), make([]int64, len(batch))
	for position, sample := range batch {
		samples[position], sizes[position] = challenge.Sample{ID: sample.object.ID, Index: sample.index}, sample.object.Size
	}
	question := challenge.New(mirror.ID, statement.Incarnation, statement.Sequence, samples)
	for retryCount := 0; ; retryCount++ {
		reply, err := c.callServer(ctx, mirror.URL, http.MethodPost, challenge.Route, signing.Encode(question), challenge.MaxResponseBytes)
		if err == nil {
			return audit.Assess(c.archiveID, question, sizes, c.checkpoint().Header.Epoch, reply)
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

// SubmitEvidence verifies an evidence file and posts it to several servers, since the accused
// would accept it and tell nobody. It succeeds if one of them accepts.
func (c *Client) SubmitEvidence(ctx context.Context, evidenceFile []byte) error {
	parsed, err := evidence.ParseFile(evidenceFile)
	if err == nil {
		_, err = parsed.Verify(c.archiveID)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrVerification, err)
	}
	neededCount := evidenceRecipientCount
	err = collectAnswers(ctx, c.servers, askPlan{answerCount: neededCount}, func(ctx context.Context, target *server) ([]byte, error) {
		return c.callTarget(ctx, target, http.MethodPost, protocol.EvidenceRoute, evidenceFile, maxEvidenceReplyBytes)
	}, func([]byte) int {
		neededCount--
		return neededCount
	})
	if err != nil {
		return fmt.Errorf("submit evidence against server=%s: %w", parsed.Server(), err)
	}
	return nil
}

// chunkSample is one chunk of a file.
type chunkSample struct {
	object content.Object
	index  int64
}
