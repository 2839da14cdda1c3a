package client

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// wrongBytesTimeout bounds a challenge after wrong bytes, and so the wait of [Client.Close] for it.
const wrongBytesTimeout = 2 * time.Second

// wrongBytesLimiter bounds those challenges for the whole process, however many clients it has.
var wrongBytesLimiter = rate.NewLimiter(1, 8)

// handleWrongBytes runs when a mirror's bytes fail verification. It must not block.
// The bytes were unsigned, so it asks the mirror to sign them, and submits any evidence.
func (c *Client) handleWrongBytes(mirror download.Mirror, object content.Object, offset int64) {
	c.scheduleRefresh()
	if !wrongBytesLimiter.Allow() {
		return
	}
	c.startBackground(func(ctx context.Context) {
		// A command that reads one file closes its client at once, and should still report the mirror.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), wrongBytesTimeout)
		defer cancel()
		var samples []chunkSample
		for _, index := range audit.ListGroupChunks(object.Size, offset) {
			samples = append(samples, chunkSample{object, index})
		}
		// A reader holds no attestation. A failing proof is evidence whichever inventory is named.
		if assessment := c.sendChallenge(ctx, mirror, new(attestation.Statement), samples); assessment.Finding == audit.FindingEvidence {
			_ = c.SubmitEvidence(ctx, evidence.EncodeFile(assessment.Evidence)) // The mirror's auditors catch it otherwise.
		}
	})
}
