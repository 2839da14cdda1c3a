package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/publictls"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/volume"
)

const (
	volumeCheckInterval = 2 * time.Second
	// shutdownTimeout is how long the services get before the ledger is closed under them.
	// A commit blocks while the disk is full, and only closing the ledger ends it.
	shutdownTimeout = 10 * time.Second
)

// runServices runs the services until one fails or ctx ends, and returns the cause. It closes store.
func (n *node) runServices(ctx context.Context, dataVolume *volume.Volume, store *ledger.Ledger) error {
	closeLedger := sync.OnceValue(store.Close)
	defer func() { _ = closeLedger() }() // Every commit was synced.
	signalCtx := ctx
	ctx, stop := context.WithCancelCause(context.WithoutCancel(signalCtx))
	defer stop(nil)
	// After a signal, every service keeps running until the public requests in progress have ended.
	var serving atomic.Pointer[gateway.Gateway]
	defer context.AfterFunc(signalCtx, func() {
		if server := serving.Load(); server != nil {
			waitContext, cancel := context.WithTimeout(ctx, cmp.Or(n.options.StopTimeout, math.MaxInt64))
			defer cancel()
			server.WaitForRequests(waitContext)
		}
		stop(context.Cause(signalCtx))
	})()
	peerListener, err := openListener(ctx, "peer.listen", n.config.Peer.Listen)
	if err != nil {
		return err
	}
	defer func() { _ = peerListener.Close() }()
	publicListener, err := openListener(ctx, "public.listen", cmp.Or(n.options.PublicListen, n.config.Public.Listen))
	if err != nil {
		return err
	}
	defer func() { _ = publicListener.Close() }()
	publicTLS, err := n.openPublicTLS(ctx)
	if err != nil {
		return startError{err}
	}
	s, err := n.buildServices(store, peerListener, publicTLS)
	if err != nil {
		return err
	}
	defer s.downloader.Close()
	if n.options.OnStart != nil {
		n.options.OnStart(ctx, s)
	}
	serving.Store(s.gateway)
	s.stop, s.stopping = stop, ctx.Done()
	n.reloadMutex.Lock()
	s.applyConfig(n.reloaded.Load())
	n.services.Store(s)
	n.reloadMutex.Unlock()
	defer n.services.Store(nil)
	n.logger.Info("started", "server", n.key.Public(), "archive", s.ArchiveID, "epoch", store.Current().Header.Epoch,
		"public_url", n.config.Public.URL, "peer_address", n.config.Peer.Address)

	var running sync.WaitGroup
	for name, run := range map[string]func(context.Context) error{
		"transport": s.transport.Run, "gossip": s.Gossip.Run, "catchup": s.Catchup.Run, "voter": s.Voter.Run, "certifier": s.Certifier.Run,
		"holdings": s.Holdings.Run, "auditor": s.Auditor.Run, "repairer": runWhenReady(s, s.Repairer.Run), "uploads": s.uploads.Run, "pages": s.pages.Run,
		"events": runWhenReady(s, s.events.Run), "metering": runWhenReady(s, s.meter.Run), "distances": runWhenReady(s, s.api.WatchDistances),
		"history":  func(ctx context.Context) error { return retryHistoryDirectory(ctx, n.config.DataDirectory) },
		"gateway":  func(ctx context.Context) error { return s.gateway.Serve(ctx, publicListener) },
		"policy":   func(ctx context.Context) error { return n.watchPolicy(ctx, s) },
		"backup":   func(ctx context.Context) error { return n.maintainBackup(ctx, s) },
		"recovery": func(ctx context.Context) error { return n.finishRecovery(ctx, s) },
		"evidence": func(ctx context.Context) error { return storeCertifiedEvidence(ctx, s.Ledger, s.Gossip, n.logger) },
		"node":     func(ctx context.Context) error { return n.watchServices(ctx, s, dataVolume, &running) },
	} {
		running.Go(func() {
			err := run(ctx)
			if err == nil {
				err = errors.New("returned early")
			}
			stop(fmt.Errorf("%s: %w", name, err))
		})
	}
	var ledgerErr error
	select {
	case <-ctx.Done():
	case <-s.Auditor.Superseded():
		n.observerURLs = listObserverURLs(s.Auditor.Snapshot(), n.key.Public())
		stop(errSuperseded)
	case ledgerErr = <-store.Failed():
		stop(errors.New("the ledger failed"))
	}
	defer time.AfterFunc(shutdownTimeout, func() { _ = closeLedger() }).Stop()
	running.Wait()
	select {
	case ledgerErr = <-store.Failed(): // A service may have stopped on this failure first.
	default:
	}
	return errors.Join(context.Cause(ctx), ledgerErr)
}

// openPublicTLS reuses the source, so that the previous certificate outlasts a
// restart of the services while the files are unreadable. ACME renewal ends with ctx.
func (n *node) openPublicTLS(ctx context.Context) (source publictls.Source, err error) {
	if n.publicTLS.TLS == nil {
		n.publicTLS, err = publictls.New(ctx, n.config.Public, n.config.DataDirectory, n.logger)
	} else {
		n.publicTLS = n.publicTLS.Resume(ctx)
	}
	return n.publicTLS, err
}

func (s *Services) applyConfig(settings *config.Config) {
	s.applyBlockLists(settings)
	layout, storage := splitDiskLayout(settings.Storage)
	s.Holdings.Disks().SetLayout(layout)
	if !reflect.DeepEqual(s.storage, storage) {
		s.stop(errReconfigured)
	}
}

func openListener(ctx context.Context, key, address string) (net.Listener, error) {
	var settings net.ListenConfig
	if key == "public.listen" {
		settings.KeepAlive = -1 // The gateway's timeouts end dead connections, without probes to each idle reader.
	}
	listener, err := settings.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, startError{fmt.Errorf("%s: %w", key, err)}
	}
	return listener, nil
}

// runWhenReady delays run until the server has the newest epoch. Repairs of an old one would fetch the wrong files.
func runWhenReady(s *Services, run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-s.Catchup.Ready():
			return run(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

// watchServices passes notifications between the services, and returns when they must stop.
func (n *node) watchServices(ctx context.Context, s *Services, dataVolume *volume.Volume, running *sync.WaitGroup) error {
	tick, inventoryChanges := wakeup.AfterTick(volumeCheckInterval), s.Holdings.Changes()
	for {
		select {
		case <-tick:
			tick = wakeup.AfterTick(volumeCheckInterval)
			if err := dataVolume.Check(); err != nil {
				return err
			}
			n.hook.report(n.describeNodeStatus())
		case <-inventoryChanges:
			s.auditorInbox.NotifyChange()
		case <-s.Repairer.Changes():
			s.auditorInbox.NotifyChange()
		case task := <-s.tasks:
			running.Go(func() { task(ctx) })
		case <-ctx.Done():
			return nil
		}
	}
}
