package load

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// NewSourceFile returns file as the input of a publisher.
func NewSourceFile(file dataset.File) client.SourceFile {
	return client.SourceFile{Path: file.Path, Size: file.Size, Open: file.Open}
}

// SaveFile publishes file by itself.
func SaveFile(ctx context.Context, publisher *client.Publisher, file dataset.File) error {
	_, err := publisher.Publish(ctx, []client.SourceFile{NewSourceFile(file)}, client.PublishOptions{})
	return err
}
