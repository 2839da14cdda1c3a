package publish

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// CreateTag implements client.Publisher.CreateTag.
func (p *Publisher) CreateTag(ctx context.Context, directory, name string, epoch uint64) (uint64, error) {
	directory, err := listing.ParseDirectory(directory)
	if err != nil {
		return 0, err
	}
	c, tag := p.client, changeset.Tag{Directory: directory, Name: name, Epoch: epoch}
	if err := tag.Validate(); err != nil {
		return 0, fmt.Errorf("%w: %w", model.ErrInvalidArgument, err)
	}
	newest, err := session.RetryUnavailable(ctx, p.Timeout, c.Refresh)
	if err != nil {
		return 0, err
	}
	if epoch == 0 {
		tag.Epoch = newest.Number
	}
	if _, err := p.fetchAuthorizedMembership(ctx, directory); err != nil {
		return 0, err
	}
	if err := checkDirectoryExists(ctx, c, directory, tag.Epoch); err != nil {
		return 0, err
	}
	existing, createdEpoch, err := listing.FindTag(ctx, c, directory, name)
	if err == nil && createdEpoch == 0 {
		if _, err := p.CheckTagsBelow(ctx, directory, name, tag.Epoch); err != nil {
			return 0, err
		}
		pending := &draft{body: changeset.Publication{Tag: &tag}}
		if err = p.retrySave(ctx, func() error { return p.certifyPublication(ctx, pending, nil) }); err == nil || errors.Is(err, errPlanOutdated) {
			existing, createdEpoch, err = listing.FindTag(ctx, c, directory, name)
		}
	}
	if err != nil {
		return 0, err
	}
	if createdEpoch == 0 {
		return 0, fmt.Errorf("%w: the voters refused tag %q, but no such tag is certified; repeat the command", model.ErrUnavailable, name)
	}
	if err := checkTaggedFiles(ctx, c, existing, directory, tag.Epoch); err != nil {
		return 0, err
	}
	return existing.Epoch, WaitUntilVisible(ctx, c, createdEpoch)
}

// CheckTagsBelow returns the tags with name of the directories below directory. It fails if one has other files than
// its directory has in epoch, since a path and that name would then select two versions.
func (p *Publisher) CheckTagsBelow(ctx context.Context, directory, name string, epoch uint64) (tags []changeset.Tag, _ error) {
	parseTag := func(row manifest.Row) (changeset.Tag, error) {
		tag, _, err := changeset.ParseTag(row)
		return tag, err
	}
	for tag, err := range listing.ScanRows(ctx, p.client, changeset.FormatTagPrefixBelow(directory), p.Timeout, parseTag) {
		if err == nil && tag.Name == name && tag.Directory != directory {
			tags, err = append(tags, tag), checkTaggedFiles(ctx, p.client, tag, tag.Directory, epoch)
		}
		if err != nil {
			return nil, err
		}
	}
	return tags, nil
}

// checkTaggedFiles fails unless directory has the same files in epoch as in that of existing.
func checkTaggedFiles(ctx context.Context, c *session.Client, existing changeset.Tag, directory string, epoch uint64) error {
	for difference, err := range listing.Diff(ctx, c, directory, existing.Epoch, epoch) {
		if err == nil {
			err = NewTagConflictError(existing, difference.Path)
		}
		return err
	}
	return nil
}

// NewTagConflictError wraps [model.ErrConflict].
func NewTagConflictError(existing changeset.Tag, path string) error {
	return fmt.Errorf("%w: tag %q of directory %q names epoch %d, in which path %q differs; a tag never changes",
		model.ErrConflict, existing.Name, existing.Directory+"/", existing.Epoch, path)
}

func checkDirectoryExists(ctx context.Context, c *session.Client, directory string, epoch uint64) error {
	for _, err := range listing.Walk(ctx, c, directory, epoch) {
		return err
	}
	return fmt.Errorf("directory %q: %w in epoch %d", directory, model.ErrNotFound, epoch)
}
