package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Audit implements client.Client.Audit.
func Audit(ctx context.Context, c *session.Client, server string, options model.AuditOptions) (model.AuditResult, error) {
	if options.SampleCount == 0 {
		options.SampleCount = model.DefaultAuditSampleCount
	}
	if options.SampleCount < 0 || options.SampleCount > model.MaxAuditSampleCount {
		return model.AuditResult{}, fmt.Errorf("%w: sampleCount=%d must be from 1 to %d", model.ErrInvalidArgument, options.SampleCount, model.MaxAuditSampleCount)
	}
	mesh, err := c.FetchMeshView(ctx)
	if err != nil {
		return model.AuditResult{}, err
	}
	status, err := mesh.FindServer(server)
	if err != nil {
		return model.AuditResult{}, err
	}
	result := model.AuditResult{Server: audit.DescribeServers(mesh.Snapshot, status)[0], Outcome: model.AuditUnanswered}
	url, err := trustfile.ParseServerURL(status.PublicURL)
	if err != nil || !status.IsActive() {
		result.Explanation = fmt.Sprintf("the server is %s and cannot be challenged. %s", status.State, status.Reason)
		return result, nil
	}
	statement := mesh.Latest[status.Key].Statement()
	samples, err := drawSamples(ctx, c, &statement.Inventory, options)
	if err != nil {
		return model.AuditResult{}, err
	}
	result.SampleCount = len(samples)
	auditServer(ctx, c, download.Mirror{ID: status.Key, Operator: status.OperatorIndex, URL: url}, statement, samples, &result)
	return result, ctx.Err()
}

func auditServer(ctx context.Context, c *session.Client, mirror download.Mirror, statement *attestation.Statement, samples []session.ChunkSample, result *model.AuditResult) {
	for isFirst := true; isFirst || result.ProvenCount < len(samples); isFirst = false {
		batch := samples[result.ProvenCount:min(result.ProvenCount+challenge.MaxSampleCount, len(samples))]
		assessment := c.SendChallenge(ctx, mirror, statement, batch)
		switch assessment.Finding {
		case audit.FindingProven:
			result.ProvenCount += len(batch)
			continue
		case audit.FindingEvidence:
			result.Outcome, result.EvidenceFile = model.AuditEvidence, evidence.EncodeFile(assessment.Evidence)
		case audit.FindingRetracted, audit.FindingDenied:
			result.Outcome = model.AuditLoss
		case audit.FindingUnanswered:
		}
		result.Explanation = assessment.Err.Error()
		return
	}
	if index := slices.IndexFunc(samples, func(sample session.ChunkSample) bool { return sample.Object.Size > 0 }); index >= 0 {
		sample := samples[index]
		query := download.ObjectQuery{Object: sample.Object, Span: audit.FindGroupSpan(sample.Object.Size, sample.Index)}
		if err := c.Downloader.Probe(ctx, mirror, query, true); err != nil {
			result.Explanation = "read through the public URL: " + err.Error()
			if errors.Is(err, model.ErrVerification) {
				result.Outcome = model.AuditWrongBytes
			}
			return
		}
	}
	result.Outcome = model.AuditPassed
}
