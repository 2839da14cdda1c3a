package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// lostSources reads the objects of an abandoned history, which no manifest lists, from the servers that have kept them.
type lostSources struct {
	publication   *publication
	findLocalCopy func(identity.Hash) string
	// openers has, for each object that was searched, the function that opens it, or nil if it is missing. Only locateObjects writes it.
	openers map[content.Object]lostObjectOpener
}

type lostObjectOpener func(context.Context) (io.ReadCloser, error)

// locateObjects finds an intact copy of each object of operations, and returns the paths of the missing ones. An object is
// missing only if every active server has answered that it has none. If one has not, the error is [model.ErrUnavailable].
func (s *lostSources) locateObjects(ctx context.Context, operations []changeset.Operation) (missing []string, _ error) {
	var items []upload.Item
	isListed := map[content.Object]bool{}
	for _, operation := range operations {
		if _, isSearched := s.openers[operation.Object]; !operation.Kind.HasObject() || isSearched || isListed[operation.Object] {
			continue
		}
		if opener := s.findLocalOpener(ctx, operation.Object); opener != nil {
			s.openers[operation.Object] = opener
		} else {
			items, isListed[operation.Object] = append(items, upload.Item{Name: operation.Path, Object: operation.Object}), true
		}
	}
	for _, batch := range splitBatches(items, streamingLimits, func(item upload.Item) (int, int64) { return 0, item.Object.Size }) {
		if err := s.locateBatch(ctx, batch); err != nil {
			return nil, err
		}
	}
	for _, operation := range operations {
		if operation.Kind.HasObject() && s.isMissing(operation.Object) {
			missing = append(missing, operation.Path)
		}
	}
	return missing, nil
}

// locateBatch asks for receipts without sending bytes. A server signs one only after it has hashed its whole copy.
func (s *lostSources) locateBatch(ctx context.Context, items []upload.Item) error {
	batch, err := s.publication.prepareUpload(ctx, items)
	if err != nil {
		return err
	}
	receipts, unanswered, err := batch.CollectStored(ctx)
	if err != nil {
		return err
	}
	holders := make([][]download.Mirror, len(items))
	for _, receipt := range receipts {
		for _, index := range receipt.OperationIndexes {
			holders[index] = append(holders[index], batch.Mirrors[receipt.Server])
		}
	}
	for index, item := range items {
		var opener lostObjectOpener
		if len(holders[index]) > 0 {
			opener = s.newMirrorOpener(item.Object, holders[index])
		} else if len(unanswered) > 0 { // A server that signs no receipt, as with a read-only disk, may still serve.
			if opener = s.newMirrorOpener(item.Object, slices.Collect(maps.Values(batch.Mirrors))); !isIntact(ctx, opener, item.Object) {
				return errors.Join(context.Cause(ctx), fmt.Errorf("%w: the lost file %q may be on one of %d servers that did not answer; start them, or have the admins remove those that are gone: %s",
					model.ErrUnavailable, item.Name, len(unanswered), strings.Join(slicemap.Convert(unanswered, error.Error), "; ")))
			}
		}
		s.openers[item.Object] = opener
	}
	return context.Cause(ctx)
}

func (s *lostSources) newMirrorOpener(object content.Object, mirrors []download.Mirror) lostObjectOpener {
	c := s.publication.client
	request := download.Request{Object: object, Mirrors: mirrors, Locator: &c.Locator, PublisherKey: &s.publication.key}
	return func(ctx context.Context) (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		return &lazyReader{PipeReader: reader, start: func() {
			_, err := c.Downloader.Read(ctx, request, writer)
			writer.CloseWithError(err)
		}}, nil
	}
}

// findLocalOpener returns nil unless the local server has an intact copy. That server may be one that the archive lacks.
func (s *lostSources) findLocalOpener(ctx context.Context, object content.Object) lostObjectOpener {
	opener := func(context.Context) (io.ReadCloser, error) { return os.Open(s.findLocalCopy(object.ID)) }
	if object.Size == 0 {
		opener = func(context.Context) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("")), nil }
	}
	if !isIntact(ctx, opener, object) {
		return nil
	}
	return opener
}

func isIntact(ctx context.Context, open lostObjectOpener, object content.Object) bool {
	reader, err := open(ctx)
	if err != nil {
		return false
	}
	defer func() { _ = reader.Close() }() // It is read-only.
	actual, err := content.Describe(contextReader{ctx, reader})
	return err == nil && actual == object
}

// lazyReader starts its writer with the first read, since an upload opens sources that it never reads. Close ends the writer.
type lazyReader struct {
	*io.PipeReader
	start func()
	once  sync.Once
}

func (r *lazyReader) Read(buffer []byte) (int, error) {
	r.once.Do(func() { go r.start() })
	return r.PipeReader.Read(buffer)
}

func (s *lostSources) isMissing(object content.Object) bool { return s.openers[object] == nil }

// newItem returns the upload of operation, whose object is found.
func (s *lostSources) newItem(ctx context.Context, operation changeset.Operation) upload.Item {
	return upload.Item{
		Name: operation.Path, Object: operation.Object, Condition: changeset.Condition{Path: operation.Path, Prior: operation.Prior},
		Open: func() (io.ReadCloser, error) { return s.openers[operation.Object](ctx) },
	}
}
