package repairer

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// FetchObject stores one live object from its holders, whether or not its shard is assigned to this server.
func (s *Service) FetchObject(ctx context.Context, object content.Object) error {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return s.config.Holdings.Store(ctx, slices.Values([]content.Object{object}), func(content.Object) (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		fetches.Go(func() {
			request := download.Request{Object: object, Length: object.Size, Mirrors: s.config.Locator.FindCandidates(ctx, object), Locator: s.config.Locator, IsRepair: true}
			_, err := s.config.Inbound.Download(ctx, s.config.Downloader.Read, request, writer)
			writer.CloseWithError(err)
		})
		return reader, nil
	})
}
