// Package node runs a server: it connects the services, supervises them, and serves the admin listener.
//
// Invariant: the services run only while the data directory is present and locked, and each
// start of them has new incarnations. A failed disk or ledger restarts them; it never ends the process.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/events"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/publictls"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/volume"
)

const (
	firstRestartDelay = 250 * time.Millisecond
	maxRestartDelay   = 5 * time.Second
	// stableRunDuration is the run time after which the restart delay starts again from its first value.
	stableRunDuration = time.Minute
	ledgerDirectory   = "ledger"
)

var errSuperseded = errors.New("a newer process runs with this server's key; this one has stopped signing. Stop one of the two; this one starts again once the other is silent")

var errReconfigured = errors.New("the storage configuration or the archive's policy changed")

// startError is a failure that the operator must correct, such as a port in use.
type startError struct{ error }

func (e startError) Unwrap() error { return e.error }

type node struct {
	// guard restricts the requests to URLs that other servers supply. httpClient uses it.
	guard      *dialguard.Guard
	httpClient *http.Client

	configPath string
	// config is the configuration at start, and reloaded the newest valid one.
	config      config.Config
	reloaded    atomic.Pointer[config.Config]
	reloadMutex sync.Mutex
	options     Options
	archive     trustfile.File
	anchor      *anchor.Store
	key         signing.PrivateKey
	logger      *slog.Logger
	hook        *stateHook
	eventHook   *events.Hook
	// publicTLS is that of the last start of the services. Only supervise uses it.
	publicTLS publictls.Source
	// observerURLs are the public URLs of the other servers when this process was superseded. Only supervise uses it.
	observerURLs []string
	// recovery is used by supervise, and by the services while supervise waits for them.
	recovery  recoveryState
	abandoned *abandonedLedgers

	// services is nil while they are stopped, and stopCause then says why.
	services  atomic.Pointer[Services]
	stopCause atomic.Pointer[error]
}

// Run serves the configuration file at configPath until ctx ends. SIGHUP reloads it.
func Run(ctx context.Context, configPath string, options Options) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	n, err := newNode(configPath, options)
	if err != nil {
		return err
	}
	serveAdmin, err := n.listenForAdmin()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveAdmin(ctx) })
	group.Go(func() error { return n.supervise(ctx) })
	group.Go(func() error { return n.hook.run(ctx) })
	group.Go(func() error { return n.eventHook.Run(ctx) })
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // Without systemd there is nobody to notify.
	for {
		select {
		case <-hangups:
			if err := n.reload(); err != nil {
				n.logger.Error("the configuration did not reload; keeping the previous one", "error", err)
			}
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

func newNode(configPath string, options Options) (n *node, err error) {
	n = &node{configPath: configPath, options: options}
	n.config, err = config.Load(configPath)
	if err != nil {
		return nil, err
	}
	n.archive, err = trustfile.Load(n.config.ArchiveFile)
	if err != nil {
		return nil, err
	}
	// The server's own URL counts, since the names in an old archive file may no longer resolve.
	n.guard = dialguard.New(append([]string{n.config.Public.URL}, n.archive.ServerURLs...), "")
	n.guard.PermitsPrivateNetworks = true // With split DNS, audits and repairs reach honest servers there.
	n.httpClient = newHTTPClient(n.guard)
	n.key, err = trustfile.LoadKey(n.config.KeyFile)
	if err != nil {
		return nil, err
	}
	level, err := n.config.ParseLogLevel()
	if err != nil {
		return nil, err
	}
	if options.LogOutput == nil {
		options.LogOutput = os.Stderr
	}
	handlerOptions, logOutput := &slog.HandlerOptions{Level: level}, &logWriter{output: options.LogOutput}
	n.logger = slog.New(slog.NewTextHandler(logOutput, handlerOptions))
	if n.config.LogFormat == "json" {
		n.logger = slog.New(slog.NewJSONHandler(logOutput, handlerOptions))
	}
	n.anchor, err = anchor.Open(trustfile.GetAnchorPath(n.config.KeyFile), n.archive, n.logger)
	if err != nil {
		return nil, err
	}
	n.abandoned = &abandonedLedgers{directory: n.getLedgerDirectory(), genesis: n.archive.Genesis, options: n.getLedgerOptions(), logger: n.logger}
	n.hook = newStateHook(n.config.StateHook, n.logger)
	n.eventHook = events.NewHook(func(ctx context.Context, environment ...string) {
		runHook(ctx, n.logger, "event_hook", n.config.EventHook, environment...)
	}, n.logger)
	n.reloaded.Store(&n.config)
	n.setStopCause(errors.New("the server is starting"))
	return n, nil
}

func (n *node) setStopCause(cause error) { n.stopCause.Store(&cause) }

// reload applies the block lists at once, and the storage section by restarting the services.
func (n *node) reload() error {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	reloaded, err := config.Load(n.configPath)
	if err != nil {
		return err
	}
	n.reloaded.Store(&reloaded)
	if services := n.services.Load(); services != nil {
		services.applyConfig(&reloaded)
	}
	n.logger.Info("reloaded the block lists and the storage section; other keys take effect at the next start")
	return nil
}

// supervise restarts the services after each failure, until ctx ends.
func (n *node) supervise(ctx context.Context) error {
	restartCount, previousMessage := 0, ""
	for isFirstStart := true; ; isFirstStart = false {
		startTime := time.Now()
		err := n.runOnVolume(ctx)
		if ctx.Err() != nil {
			n.logger.Info("stopped")
			return nil
		}
		if errors.Is(err, errReconfigured) || errors.Is(err, catchup.ErrNewGeneration) || errors.Is(err, errRetryDamagedLedger) {
			continue
		}
		if _, isStartError := errors.AsType[startError](err); isStartError && isFirstStart {
			return err
		}
		if time.Since(startTime) > stableRunDuration {
			restartCount, previousMessage = 0, ""
		}
		n.setStopCause(err)
		if err.Error() != previousMessage {
			previousMessage = err.Error()
			n.logger.Error("the services stopped; signing nothing until they start again", "error", err)
		}
		n.hook.report(Status{State: stateStopped, Reason: previousMessage})
		if errors.Is(err, errSuperseded) {
			n.waitForSilentKey(ctx) // Restarting at once would supersede the other process in turn.
		}
		select {
		case <-time.After(backoff.ComputeDelay(firstRestartDelay, maxRestartDelay, restartCount)):
			restartCount++
		case <-ctx.Done():
			return nil
		}
	}
}

// runOnVolume runs the services once, and returns why they stopped.
func (n *node) runOnVolume(ctx context.Context) error {
	dataVolume, err := volume.Open(n.config.DataDirectory, n.archive.ArchiveID)
	if errors.Is(err, volume.ErrMissing) || durable.IsDiskFull(err) {
		return err
	} else if err != nil {
		return startError{err}
	}
	defer func() { _ = dataVolume.Close() }()
	store, err := n.openLedger(ctx)
	var state *ledger.State
	if err == nil {
		err = n.runServices(ctx, dataVolume, store)
		state = store.Current()
	}
	if dataVolume.Check() != nil {
		return err
	}
	return n.recoverLedger(ctx, state, err)
}
