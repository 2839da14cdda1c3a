package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// errOutdated ends a download whose file the newest epoch does not have.
var errOutdated = errors.New("the cached file is outdated")

// checkedWriter writes nothing unless check succeeds.
type checkedWriter struct {
	output io.Writer
	check  func() error
}

func (w checkedWriter) Write(data []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// readBesideLookup downloads cached, which no certificate covers, while resolve looks it up. It holds the bytes back until
// then, so an unchanged file takes one round trip. If no server answers within maxCertificateWait of them, they are marked.
func (c *Client) readBesideLookup(ctx context.Context, request lookup, cached File, options ReadOptions, output io.Writer) (ReadResult, error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	lookupContext, cancelLookup := context.WithCancel(ctx)
	defer cancelLookup()
	downloadContext, cancelDownload := context.WithCancel(ctx)
	defer cancelDownload()
	var current resolution
	var lookupErr error
	tasks.Go(func() {
		current, lookupErr = c.resolveWithCache(lookupContext, request)
		isAbsent := errors.Is(lookupErr, ErrNotFound) || errors.Is(lookupErr, ErrRetired) || errors.Is(lookupErr, ErrUnconfirmed)
		switch {
		case request.isPinned && (isAbsent || (lookupErr == nil && current.file.BLAKE3 != cached.BLAKE3)):
			current, lookupErr = resolution{file: cached}, nil // The caller has named the bytes, and nothing shows them retired.
		case isAbsent:
			cancelDownload()
		case lookupErr != nil && ctx.Err() == nil:
			current, lookupErr = resolution{file: cached}, nil
			current.file.IsUnconfirmed = true
			c.freshness.recordMark()
		}
	})
	check := sync.OnceValue(func() error {
		defer time.AfterFunc(maxCertificateWait, cancelLookup).Stop()
		tasks.Wait()
		if lookupErr != nil || current.file.BLAKE3 != cached.BLAKE3 || current.file.RetiredEpoch != cached.RetiredEpoch {
			return errOutdated
		}
		return nil
	})
	result, err := c.readResolved(downloadContext, request, resolution{file: cached}, options, checkedWriter{output, check})
	switch {
	case check() == nil && result.File == cached:
		result.File = current.file
		return result, err
	case check() == nil:
		return result, err
	case lookupErr != nil:
		return ReadResult{}, lookupErr
	}
	return c.readResolved(ctx, request, current, options, output)
}
