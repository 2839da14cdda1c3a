package publish

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// errPlanOutdated means that a verified epoch contradicts a prior or the precondition of a publication.
var errPlanOutdated = errors.New("another publisher changed a path after the plan")

// errPreconditionFailed is the case of errPlanOutdated in which only the precondition is known to fail.
var errPreconditionFailed = fmt.Errorf("%w", errPlanOutdated)

// draft is a publication from its plan to its certificate. Until it expires or its precondition fails, every attempt submits the
// same one, whatever its base epoch and its receipts, so it takes effect at most once.
type draft struct {
	// body lacks the last valid epoch and the nonce until the first attempt.
	body changeset.Publication
	// base is the checkpoint of its first attempt, from which the chain to its epoch is short.
	base certificate.Checkpoint
	// revise, if not nil, replaces a precondition that has failed.
	revise preconditionReviser
	// extraTimeout is the time that the voters may need for it beyond the publisher's timeout.
	extraTimeout time.Duration
	// retryCount counts the attempts in which no server decided it.
	retryCount atomic.Int64
	// certifiedEpoch is set once a verified table has its row.
	certifiedEpoch atomic.Uint64
}

// certifyPublication returns nil once it has verified the inclusion proof of pending, and sets its certifiedEpoch.
// It signs later base epochs while fences overtake it. The caller plans again after errPlanOutdated, and
// may call it again after an error that isRetryableRejection accepts.
func (p *Publisher) certifyPublication(ctx context.Context, pending *draft, receipts []changeset.AttachedReceipt) error {
	var deadline time.Time
	for {
		stagedCount := p.client.Checkpoint().Header.StagedCount
		err := p.submitPublication(ctx, pending, receipts)
		switch {
		case errors.Is(err, errNotCertified) && pending.body.Stage != nil:
			// Each commit takes an epoch of its own, so those of other large commands may have used up the timeout.
			if _, pollErr := p.poller.pollEpoch(ctx, p.client, 0); pollErr != nil || p.client.Checkpoint().Header.StagedCount >= stagedCount {
				return err
			}
		case !errors.Is(err, errPreconditionFailed) || pending.revise == nil:
			return err
		case !deadline.IsZero() && time.Now().After(deadline):
			return fmt.Errorf("%w: for timeout=%v, other publishers kept changing paths that the voters cannot tell from those of this command: %s", model.ErrUnavailable, p.Timeout, err.Error())
		default:
			revised, reviseErr := pending.revise(ctx, *pending.body.Precondition)
			if reviseErr != nil {
				return reviseErr
			}
			pending.body.Precondition, deadline = revised, cmp.Or(deadline, time.Now().Add(p.Timeout))
		}
	}
}

// submitPublication is one attempt of [Publisher.certifyPublication].
func (p *Publisher) submitPublication(ctx context.Context, pending *draft, receipts []changeset.AttachedReceipt) error {
	c := p.client
	base := c.Checkpoint()
	epoch := base.Header.Epoch
	if precondition := pending.body.Precondition; precondition != nil && membership.GetGeneration(precondition.Epoch) < membership.GetGeneration(epoch) {
		return fmt.Errorf("%w: the archive was recovered after epoch=%d", errPlanOutdated, precondition.Epoch)
	}
	if pending.body.LastValidEpoch <= epoch {
		pending.base, pending.body.LastValidEpoch = base, epoch+c.Genesis.Policy.ValidEpochCount
		_, _ = rand.Read(pending.body.Nonce[:]) // It never fails.
	}
	files := changeset.SignPublication(p.key, c.ArchiveID, epoch, pending.body)
	files.Receipts = receipts
	verifier := &publicationVerifier{client: c, key: p.key, draft: pending, hash: files.HashPublication(), files: files}
	err := submitChange(ctx, c, changeset.Change{Files: files}, submitOptions{
		timeout: p.Timeout + pending.extraTimeout, link: &p.uplink, routing: &p.routing, endsStage: pending.extraTimeout > 0, retryCount: &pending.retryCount,
		verifier: verifier,
	})
	// Exclusions that exceed the work budget are invalid at a changed path. That has no proof, so several servers have confirmed it.
	if rejection, ok := errors.AsType[*changeset.Rejection](err); ok && rejection.Code == changeset.CodeInvalid && pending.body.Precondition != nil {
		return cmp.Or(verifier.proveViolation(ctx, rejection.Path), err)
	}
	return err
}

// findCertifiedEpoch describes the epoch that certified pending. Only its Number is set if no server supplies its certificate
// within the retries of timeout.
func findCertifiedEpoch(ctx context.Context, c *session.Client, pending *draft, timeout time.Duration) model.Epoch {
	number := pending.certifiedEpoch.Load()
	if newest := c.Epoch(); newest.Number == number {
		return newest
	}
	chain, err := session.RetryUnavailable(ctx, timeout, func(ctx context.Context) (certificate.Chain, error) {
		return c.FetchChainUntil(ctx, pending.base, number)
	})
	if err != nil {
		return model.Epoch{Number: number}
	}
	return c.DescribeEpoch(chain.Latest.Header)
}

// publicationVerifier is the [changeVerifier] of one call of [Publisher.certifyPublication].
type publicationVerifier struct {
	client *session.Client
	key    identity.PrivateKey
	draft  *draft
	files  *changeset.FileChange
	hash   signing.Hash
}

func (v *publicationVerifier) makeRowKey() string {
	return changeset.MakePublicationRowKey(v.draft.body.LastValidEpoch, v.hash)
}

func (v *publicationVerifier) buildProofQuery() protocol.Query {
	return listing.NewRowQuery(v.makeRowKey())
}

func (v *publicationVerifier) isCertified(ctx context.Context) (bool, error) {
	row, err := listing.FindRow(ctx, v.client, v.makeRowKey())
	if row.Epoch != 0 {
		v.draft.certifiedEpoch.Store(row.Epoch)
	}
	return row.Epoch != 0, err
}

// proveRejection has the contract of [changeVerifier].
func (v *publicationVerifier) proveRejection(ctx context.Context, change changeset.Change, rejection *changeset.Rejection) (isProvable bool, _ error) {
	var isProven bool
	var err error
	switch rejection.Code {
	case changeset.CodeFenced:
		if isProven, err = v.proveFence(ctx, *change.Files.BaseEpoch, rejection); isProven {
			return true, errFenced
		}
	case changeset.CodeStale, changeset.CodePrecondition:
		if isProven, err = v.proveChange(ctx, rejection.Path); isProven {
			return true, fmt.Errorf("%w: path %q", errPlanOutdated, rejection.Path)
		}
		if precondition := v.draft.body.Precondition; err == nil && precondition != nil && precondition.CoversPath(rejection.Path) {
			err = v.proveViolation(ctx, rejection.Path)
		}
	default:
		return false, nil
	}
	return true, err
}

// proveFence reports whether the fence that rejection names is after baseEpoch, and covers the path of an operation.
// A rejection for the cost of the fences names no path.
func (v *publicationVerifier) proveFence(ctx context.Context, baseEpoch uint64, rejection *changeset.Rejection) (bool, error) {
	row, err := listing.FindRow(ctx, v.client, changeset.MakeFenceRowKey(rejection.Epoch, rejection.Fence))
	if row.Epoch <= baseEpoch || rejection.Path == "" {
		return row.Epoch > baseEpoch, err
	}
	fence, err := changeset.DecodeFence(row)
	if err != nil || !fence.CoversPath(rejection.Path) {
		return false, err
	}
	operations, err := listOperationsAt(ctx, v, rejection.Path)
	return len(operations) > 0, err
}

// listOperationsAt returns the operations with path that the publication has, or that it commits in the newest verified epoch.
func listOperationsAt(ctx context.Context, v *publicationVerifier, path string) (operations []changeset.Operation, _ error) {
	body := v.draft.body
	if body.Stage == nil || body.Stage.Action != changeset.StageCommit {
		return slices.DeleteFunc(slices.Clone(body.Operations), func(operation changeset.Operation) bool { return operation.Path != path }), nil
	}
	prefix := changeset.StageID{Publisher: v.key.Public(), Name: body.Stage.Name}.FormatOperationPrefix() + path + "\x00"
	for operation, err := range listing.ScanRows(ctx, v.client, prefix, 0, changeset.ParseStagedOperation) {
		if err != nil {
			return nil, err
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

// proveChange reports whether path contradicts a prior or the tag in the newest verified epoch.
func (v *publicationVerifier) proveChange(ctx context.Context, path string) (bool, error) {
	if tag := v.draft.body.Tag; tag != nil && path == tag.Directory {
		if _, createdEpoch, err := listing.FindTag(ctx, v.client, path, tag.Name); err != nil || createdEpoch != 0 {
			return err == nil, err
		}
	}
	if manifest.ValidatePath(path) != nil {
		return false, nil //nolint:nilerr // The server's answer is false.
	}
	header := v.client.Checkpoint().Header
	operations, err := listOperationsAt(ctx, v, path)
	if err != nil {
		return false, err
	}
	for _, operation := range operations {
		proof, err := v.client.LookupPaths(ctx, header, []string{path}, min(operation.LookupEpoch(), header.Epoch))
		if err != nil || !isPending(operation, proof.Entries[0]) {
			return err == nil, err
		}
	}
	return false, nil
}

// proveViolation returns an error that wraps errPreconditionFailed if path has changed after the precondition's epoch.
func (v *publicationVerifier) proveViolation(ctx context.Context, path string) error {
	if manifest.ValidatePath(path) != nil {
		return nil //nolint:nilerr // The server's answer is false.
	}
	var violation error
	precondition := v.draft.body.Precondition
	changes := protocol.Scan{Ranges: []manifest.PathRange{manifest.NewPathRange(path, path)}, ChangedOnly: true}
	err := listing.ScanManifest(ctx, v.client, protocol.Query{Scan: &changes, AsOf: min(precondition.Epoch, v.client.Epoch().Number)}, func(entry manifest.Entry) bool {
		if precondition.IsViolatedBy(entry) {
			violation = fmt.Errorf("%w: path %q", errPreconditionFailed, path)
		}
		return violation == nil
	})
	return cmp.Or(violation, err)
}

// isPending reports whether operation can still apply to entry, the version at its lookup epoch.
func isPending(operation changeset.Operation, entry manifest.Entry) bool {
	isPurged := operation.Kind != changeset.Add && entry.PurgedEpoch != 0
	return changeset.VersionOf(entry) == operation.Prior && !operation.IsAppliedIn(entry) && !isPurged
}

// rebaseChange has the contract of [changeVerifier]. The command still runs, so it is concurrent with every fence so far.
func (v *publicationVerifier) rebaseChange() (changeset.Change, signing.Signed[changeset.Submission]) {
	submission := changeset.Submission{BaseEpoch: v.client.Epoch().Number, PublicationHash: v.hash}
	signed := signing.Sign(v.key, v.client.ArchiveID, submission)
	return changeset.Change{Files: v.files.Rebase(submission.BaseEpoch, signed.Signature)}, signed
}
