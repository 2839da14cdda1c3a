package load

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// OpenReaders returns clientCount readers, each with its own client: its own caches, connections and
// mirror statistics. The caller calls closeAll when they are idle.
func OpenReaders(archiveFile string, clientCount int) (readers []Reader, closeAll func() error, err error) {
	archive, err := client.LoadArchive(archiveFile)
	if err != nil {
		return nil, nil, err
	}
	var clients []*client.Client
	closeAll = func() (err error) {
		for _, archiveClient := range clients {
			err = errors.Join(err, archiveClient.Close())
		}
		return err
	}
	for range clientCount {
		archiveClient, err := client.New(archive, client.Options{})
		if err != nil {
			return nil, nil, errors.Join(err, closeAll())
		}
		clients = append(clients, archiveClient)
		readers = append(readers, func(ctx context.Context, request Request, output io.Writer) (string, error) {
			options, err := parseReadOptions(request.ByteRange)
			if err != nil {
				return "", err
			}
			result, err := archiveClient.Read(ctx, request.Reference, options, output)
			return result.MirrorURL, err
		})
	}
	return readers, closeAll, nil
}

func parseReadOptions(byteRange string) (options client.ReadOptions, err error) {
	if byteRange == "" {
		return options, nil
	}
	options.Range, err = client.ParseRange(byteRange)
	if err != nil {
		return options, fmt.Errorf("byte_range: %w", err)
	}
	return options, nil
}
