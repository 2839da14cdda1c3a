package read

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// errOutdated ends a download whose file the newest epoch does not have.
var errOutdated = errors.New("the cached file is outdated")

// resolveBesideCertificate looks up the path of request under the checkpoint while another query waits for a certificate, which
// takes a mesh without readers several long round trips. ok is false without such a query, or if that lookup finds no live file.
func resolveBesideCertificate(ctx context.Context, c *session.Client, request lookup) (_ resolution, ok bool) {
	certificateDone := cmp.Or(c.Lookups.FindTask(firstLookupKey), c.Lookups.FindTask(session.CertificateKey))
	if certificateDone == nil || request.target.path == "" || request.epoch != 0 || c.Site.IsUsable() {
		return resolution{}, false
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() { // After a failure of that query, this lookup would only delay the read's own.
		if session.WaitForTask(ctx, certificateDone); !c.Freshness.IsValid() {
			cancel()
		}
	})
	for range maxSharedLookupCount {
		file, err := findCachedFile(c, request)
		missing, isMissing := errors.AsType[*manifest.MissingPageError](err)
		if c.Checkpoint().Header.Epoch == 0 { // The archive file has only the genesis, so the first answer brings a root.
			missing, isMissing = &manifest.MissingPageError{Hash: c.ArchiveID}, true
		}
		if !isMissing || ctx.Err() != nil {
			return resolution{file: file, isSpeculative: true}, err == nil
		}
		done, finish := c.Lookups.Join(missing.Hash)
		if finish != nil {
			defer finish()
			return sendSpeculativeLookup(ctx, c, request)
		}
		session.WaitForTask(ctx, done)
	}
	return resolution{}, false
}

// sendSpeculativeLookup asks for no certificate, so no server holds the answer.
func sendSpeculativeLookup(ctx context.Context, c *session.Client, request lookup) (_ resolution, ok bool) {
	pending := c.PrepareLookup(protocol.Query{Paths: []string{request.target.path}, WithMirrors: c.Holders.Load() == nil})
	if request.relayLifetime != nil {
		c.PlanRelay(request.relayLifetime, &pending.Plan, request.target.String(), request.target.path)
	}
	result, err := c.AskPending(ctx, pending)
	if err != nil || !isReadable(request.target, result) {
		return resolution{}, false
	}
	mirrors := session.ConvertMirrors(result.Answer.Mirrors, protocol.MaxMirrorCount)
	return resolution{file: listing.NewFile(result.FirstEntry()), mirrors: mirrors, relay: result.Relay, isSpeculative: true}, true
}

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

// readBesideLookup downloads the file of guess, which no certificate covers, while resolve looks it up. It holds the bytes back until then, so
// an unchanged file takes one round trip. If no server answers within MaxCertificateWait of them, they are marked, unless guess is speculative.
func readBesideLookup(ctx context.Context, c *session.Client, request lookup, guess resolution, options model.ReadOptions, output io.Writer) (model.ReadResult, error) {
	request.relayLifetime = nil
	cached := guess.file
	var tasks sync.WaitGroup
	defer tasks.Wait()
	lookupContext, cancelLookup := context.WithCancel(ctx)
	defer cancelLookup()
	downloadContext, cancelDownload := context.WithCancel(ctx)
	defer cancelDownload()
	var current resolution
	var lookupErr error
	tasks.Go(func() {
		current, lookupErr = resolveWithCache(lookupContext, c, request)
		isAbsent := errors.Is(lookupErr, model.ErrNotFound) || errors.Is(lookupErr, model.ErrRetired) || errors.Is(lookupErr, model.ErrUnconfirmed)
		switch {
		case request.isPinned && !isWithdrawal(lookupErr, cached) && (isAbsent || (lookupErr == nil && current.file.BLAKE3 != cached.BLAKE3)):
			current, lookupErr = resolution{file: cached}, nil // The caller has named the bytes, and nothing shows them retired.
		case isAbsent, guess.isSpeculative && (lookupErr != nil || current.file.BLAKE3 != cached.BLAKE3):
			cancelDownload()
		case lookupErr != nil && ctx.Err() == nil:
			current, lookupErr = resolution{file: cached}, nil
			current.file.IsUnconfirmed = true
			c.Freshness.RecordMark()
		}
	})
	check := sync.OnceValue(func() error {
		if !guess.isSpeculative {
			defer time.AfterFunc(session.MaxCertificateWait, cancelLookup).Stop()
		}
		tasks.Wait()
		if lookupErr != nil || current.file.BLAKE3 != cached.BLAKE3 || current.file.RetiredEpoch != cached.RetiredEpoch {
			return errOutdated
		}
		return nil
	})
	result, err := readResolved(downloadContext, c, request, guess, options, checkedWriter{output, check})
	switch {
	case check() == nil && result.File == cached:
		result.File = current.file
		return result, err
	case check() == nil:
		return result, err
	case lookupErr != nil:
		return model.ReadResult{}, lookupErr
	}
	return readResolved(ctx, c, request, current, options, output)
}
