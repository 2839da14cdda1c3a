package main

import (
	"context"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tempfile"
)

// writeSaveCertificate proves files, which savedEpoch has. It writes nothing to path unless the certificate is complete.
func writeSaveCertificate(ctx context.Context, archive *client.Client, files iter.Seq2[client.PublishedFile, error], savedEpoch uint64, path string) error {
	var buffer tempfile.Buffer
	defer buffer.Reset()
	err := archive.WriteSaveCertificate(ctx, files, 0, &buffer)
	if err != nil && archive.Epoch().Number > savedEpoch { // Another publisher may have replaced a file.
		buffer.Reset()
		err = archive.WriteSaveCertificate(ctx, files, savedEpoch, &buffer)
	}
	if err != nil {
		return err
	}
	contents, err := buffer.NewReader()
	if err != nil {
		return err
	}
	return durable.CopyOutput(path, contents)
}
