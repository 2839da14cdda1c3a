package publish

import (
	"context"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const concurrentSearchCount = 16

// lostSources reads the objects of an abandoned history, which no manifest lists, from the servers that have kept them.
type lostSources struct {
	publisher     *Publisher
	findLocalCopy func(identity.Hash) string
	// openers has, for each object that was searched, the function that opens it, or nil if it is missing.
	openers sync.Map
}

type lostObjectOpener func(context.Context) (io.ReadCloser, error)

// locateObjects searches the objects of additions that are new to s, and returns the paths of the missing ones.
func (s *lostSources) locateObjects(ctx context.Context, additions []changeset.Operation) (missing []string, _ error) {
	var group errgroup.Group
	group.SetLimit(concurrentSearchCount)
	isNew := make([]bool, len(additions))
	for index, operation := range additions {
		_, isSearched := s.openers.Load(operation.Object)
		isNew[index] = !isSearched
	}
	for index, operation := range additions {
		if isNew[index] {
			group.Go(func() error {
				s.openers.Store(operation.Object, s.findOpener(ctx, operation.Object))
				return context.Cause(ctx)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, operation := range additions {
		if isNew[index] && !s.isFound(operation.Object) {
			missing = append(missing, operation.Path)
		}
	}
	return missing, nil
}

// findOpener prefers the mirrors, whose bytes are verified. The local server may be one that the recovery has removed.
func (s *lostSources) findOpener(ctx context.Context, object content.Object) lostObjectOpener {
	c := s.publisher.client
	request := download.Request{Object: object, Length: min(1, object.Size), Locator: &c.Locator, PublisherKey: &s.publisher.key}
	if result, err := c.Downloader.Read(ctx, request, io.Discard); err == nil {
		request.Length, request.Mirrors = 0, []download.Mirror{result.Mirror}
		return func(ctx context.Context) (io.ReadCloser, error) {
			reader, writer := io.Pipe()
			return &lazyReader{PipeReader: reader, start: func() {
				_, err := c.Downloader.Read(ctx, request, writer)
				writer.CloseWithError(err)
			}}, nil
		}
	}
	file := s.findLocalCopy(object.ID)
	if info, err := os.Stat(file); err != nil || info.Size() != object.Size {
		return nil
	}
	return func(context.Context) (io.ReadCloser, error) { return os.Open(file) }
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

func (s *lostSources) getOpener(object content.Object) lostObjectOpener {
	value, _ := s.openers.Load(object)
	opener, _ := value.(lostObjectOpener)
	return opener
}

func (s *lostSources) isFound(object content.Object) bool { return s.getOpener(object) != nil }

// newItem returns the upload of operation, whose object is found.
func (s *lostSources) newItem(ctx context.Context, operation changeset.Operation) upload.Item {
	return upload.Item{
		Name: operation.Path, Object: operation.Object, Condition: changeset.Condition{Path: operation.Path, Prior: operation.Prior},
		Open: func() (io.ReadCloser, error) { return s.getOpener(operation.Object)(ctx) },
	}
}
