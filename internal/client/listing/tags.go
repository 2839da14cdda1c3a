package listing

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// NewRowQuery returns the query for the row of key.
func NewRowQuery(key string) protocol.Query {
	return protocol.Query{Rows: &protocol.RowScan{Prefix: []byte(key), Limit: 1}}
}

// FindRow returns the row with key in the newest verified epoch. Its Epoch is 0 if there is none.
func FindRow(ctx context.Context, c *session.Client, key string) (manifest.Row, error) {
	return findRowAt(ctx, c, c.Checkpoint(), key)
}

func findRowAt(ctx context.Context, c *session.Client, base certificate.Checkpoint, key string) (manifest.Row, error) {
	query := NewRowQuery(key)
	query.Pinned = true
	pending := c.PrepareQuery(query, base, nil)
	result, err := pending.Local, error(nil)
	if result == nil {
		result, err = c.AskPending(ctx, pending)
	}
	if err != nil || len(result.Trace.Rows) == 0 || result.Trace.Rows[0].Key != key {
		return manifest.Row{}, err
	}
	return result.Trace.Rows[0], nil
}

// ScanRows yields the parsed rows of the table with prefix. Each answer is from the newest verified epoch or a later one.
// It retries for timeout while no server answers.
func ScanRows[T any](ctx context.Context, c *session.Client, prefix string, timeout time.Duration, parse func(manifest.Row) (T, error)) iter.Seq2[T, error] {
	return NewSequence(func(yield func(T) bool) error {
		for scan := (protocol.RowScan{Prefix: []byte(prefix), Limit: protocol.MaxListCount}); ; {
			part, err := session.RetryUnavailable(ctx, timeout, func(ctx context.Context) (*session.View, error) {
				return c.ContinueWalk(ctx, protocol.Query{Rows: new(scan)}, nil)
			})
			if err != nil {
				return fmt.Errorf("read the certified table: %w", err)
			}
			for _, row := range part.Trace.Rows {
				value, err := parse(row)
				if err != nil || !yield(value) {
					return err
				}
				scan.After = []byte(row.Key)
			}
			if !part.Trace.IsPartial && len(part.Trace.Rows) < scan.Limit {
				return nil
			}
		}
	})
}

// ListTags implements client.Client.ListTags.
func ListTags(ctx context.Context, c *session.Client, directory string) ([]model.Tag, error) {
	directory, err := ParseDirectory(directory)
	if err != nil {
		return nil, err
	}
	newest, err := c.FindNewestEpoch(ctx)
	if err != nil {
		return nil, err
	}
	tags, signers := []model.Tag{}, signerIndex{client: c}
	parseTag := func(row manifest.Row) (model.Tag, error) {
		tag, publisherNumber, err := changeset.ParseTag(row)
		signer := signers.findSigner(ctx, publisherNumber)
		return model.Tag{Name: tag.Name, Epoch: tag.Epoch, Publisher: signer}, errors.Join(err, signers.err)
	}
	for tag, err := range ScanRows(ctx, c, changeset.FormatTagPrefix(directory), 0, parseTag) {
		if err != nil {
			return nil, err
		}
		tags = append(tags, tag)
	}
	if len(tags) == 0 && newest.IsUnconfirmed {
		return nil, session.NewUnconfirmedError(newest.Number)
	}
	return tags, nil
}

// FindTagEpoch returns the epoch of the tag name of directory, or of the nearest directory above it that has one.
func FindTagEpoch(ctx context.Context, c *session.Client, directory, name string) (uint64, error) {
	if err := (changeset.Tag{Directory: directory, Name: name, Epoch: 1}).Validate(); err != nil {
		return 0, fmt.Errorf("%w: %w", model.ErrInvalidArgument, err)
	}
	newest, err := c.FindNewestEpoch(ctx)
	if err != nil {
		return 0, err
	}
	tag, _, err := FindTag(ctx, c, directory, name)
	if err == nil && tag.Epoch == 0 {
		err = newest.ConvertMiss(fmt.Errorf("tag %q of directory %q: %w in epoch %d", name, directory, model.ErrNotFound, newest.Number))
	}
	return tag.Epoch, err
}

// FindTag is [changeset.FindTag] in the newest verified epoch.
func FindTag(ctx context.Context, c *session.Client, directory, name string) (_ changeset.Tag, createdEpoch uint64, _ error) {
	base := c.Checkpoint() // Rows of different epochs could show a tag without the nearer one that preceded it.
	return changeset.FindTag(directory, name, func(key string) (manifest.Row, error) { return findRowAt(ctx, c, base, key) })
}
