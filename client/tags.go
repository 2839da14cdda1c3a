package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// Tag is an immutable, certified name for a directory in one epoch.
type Tag struct {
	Name      string  `json:"name"`
	Epoch     uint64  `json:"epoch"`
	Publisher *Signer `json:"publisher"`
}

// ListTags returns the tags of directory in the newest epoch, in byte order of their names, with proof that none is omitted.
func (c *Client) ListTags(ctx context.Context, directory string) ([]Tag, error) {
	directory, err := parseDirectory(directory)
	if err != nil {
		return nil, err
	}
	if _, err := c.Refresh(ctx); err != nil {
		return nil, err
	}
	tags, signers := []Tag{}, signerIndex{client: c}
	parseTag := func(row manifest.Row) (Tag, error) {
		tag, publisherNumber, err := changeset.ParseTag(row)
		signer := signers.findSigner(ctx, publisherNumber)
		return Tag{tag.Name, tag.Epoch, signer}, errors.Join(err, signers.err)
	}
	for tag, err := range scanRows(ctx, c, changeset.FormatTagPrefix(directory), 0, parseTag) {
		if err != nil {
			return nil, err
		}
		tags = append(tags, tag)
	}
	return tags, nil
}

// CreateTag gives directory, as it is in epoch, the tag name, and returns the tag's epoch. Epoch 0 selects the newest.
// If the tag exists and the directory had the same files then, it succeeds. Any other existing tag is an [ErrConflict].
func (p *Publisher) CreateTag(ctx context.Context, directory, name string, epoch uint64) (uint64, error) {
	directory, err := parseDirectory(directory)
	if err != nil {
		return 0, err
	}
	c, tag := p.client, changeset.Tag{Directory: directory, Name: name, Epoch: epoch}
	if err := tag.Validate(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	newest, err := retryUnavailable(ctx, p.Timeout, c.Refresh)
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
	key := changeset.FormatTagPrefix(directory) + name
	row, err := c.findRow(ctx, key)
	if err == nil && row.Epoch == 0 {
		pending := &draft{body: changeset.Publication{Tag: &tag}}
		if err = p.retrySave(ctx, func() error { return p.certifyPublication(ctx, pending, nil) }); err == nil || errors.Is(err, errPlanOutdated) {
			row, err = c.findRow(ctx, key)
		}
	}
	if err != nil {
		return 0, err
	}
	existing, _, err := changeset.ParseTag(row)
	if err != nil {
		return 0, err
	}
	for difference, err := range c.Diff(ctx, directory, existing.Epoch, tag.Epoch) {
		if err == nil {
			err = fmt.Errorf("%w: tag %q names epoch %d, in which path %q differs; a tag never changes", ErrConflict, name, existing.Epoch, difference.Path)
		}
		return 0, err
	}
	return existing.Epoch, c.waitUntilVisible(ctx, row.Epoch)
}

func checkDirectoryExists(ctx context.Context, c *Client, directory string, epoch uint64) error {
	for _, err := range c.Walk(ctx, directory, epoch) {
		return err
	}
	return fmt.Errorf("directory %q: %w in epoch %d", directory, ErrNotFound, epoch)
}
