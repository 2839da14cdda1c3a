package publish

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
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
	for difference, err := range listing.Diff(ctx, c, directory, existing.Epoch, tag.Epoch) {
		if err == nil {
			err = fmt.Errorf("%w: tag %q of directory %q names epoch %d, in which path %q differs; a tag never changes",
				model.ErrConflict, name, existing.Directory+"/", existing.Epoch, difference.Path)
		}
		return 0, err
	}
	return existing.Epoch, WaitUntilVisible(ctx, c, createdEpoch)
}

func checkDirectoryExists(ctx context.Context, c *session.Client, directory string, epoch uint64) error {
	for _, err := range listing.Walk(ctx, c, directory, epoch) {
		return err
	}
	return fmt.Errorf("directory %q: %w in epoch %d", directory, model.ErrNotFound, epoch)
}
