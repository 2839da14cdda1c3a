package node

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/dashboard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/datasets"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/events"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/objects"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/metering"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/publictls"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repairer"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// Services are the parts of one start of a server.
type Services struct {
	ArchiveID signing.Hash
	Ledger    *ledger.Ledger
	// Network is the transport as the other services see it.
	Network   transport.Network
	Gossip    *gossip.Service
	Catchup   *catchup.Service
	Holdings  *holdings.Service
	Auditor   *auditor.Service
	Repairer  *repairer.Service
	Voter     *voter.Service
	Certifier *certifier.Service

	transport    *transport.Transport
	violations   *violation.Monitor
	mergeSurvey  *mergeSurvey
	auditorInbox *auditor.Inbox
	routes       *http.ServeMux
	downloader   *download.Downloader
	inbound      *inbound.Limiter
	uploads      *uploadService
	locator      *catalog.Locator
	catalog      *catalog.Ledger
	gateway      *gateway.Gateway
	pages        *datasets.Site
	api          *api.Handler
	events       *events.Recorder
	meter        *metering.Meter
	bandwidth    *bandwidth.Limiter
	metrics      *prometheus.Registry
	publicTLS    publictls.Source
	storage      config.Storage
	stop         context.CancelCauseFunc
	stopping     <-chan struct{}
	// policy is the one that was in force when the services started.
	policy membership.Policy
	// tasks carries work that the admin listener starts and that must end with the services.
	tasks chan func(context.Context)
}

// buildServices builds each service after those that it calls. The four assignments at its end close the cycles.
func (n *node) buildServices(store *ledger.Ledger, peerListener net.Listener, publicTLS publictls.Source) (*Services, error) {
	s := &Services{
		ArchiveID: n.archive.ArchiveID, Ledger: store, policy: store.Current().Members.ResolvePolicy(n.archive.Genesis.Policy), publicTLS: publicTLS,
		metrics: prometheus.NewRegistry(), routes: http.NewServeMux(), auditorInbox: auditor.NewInbox(), tasks: make(chan func(context.Context)),
	}
	if err := n.buildNetwork(s, peerListener); err != nil {
		return nil, err
	}
	for _, build := range []func(*Services) error{n.buildStorage, n.buildVoter, n.buildGateway} {
		if err := build(s); err != nil {
			return nil, err
		}
	}
	s.uploads = newUploadService(n, s)
	if err := buildRepairer(n, s); err != nil {
		return nil, err
	}
	apiHandler, err := buildAPI(n, s)
	if err != nil {
		return nil, err
	}
	s.transport.OnUnknownPeer = s.Catchup.ComparePeer
	s.Catchup.Prepare = s.restoreEvidence
	s.Auditor.Repairer = s.Repairer
	s.catalog.Directory = apiHandler
	n.registerMetrics(s)
	return s, nil
}

func (n *node) buildNetwork(s *Services, peerListener net.Listener) (err error) {
	s.transport, err = transport.New(transport.Config{
		Key: n.key, Listener: peerListener, CheckConnection: dialguard.NewPeerGuard(n.config.Peer.Address).CheckConnection,
		Members: func() *membership.Membership { return s.Ledger.Current().Members }, Logger: n.logger, Metrics: s.metrics,
	})
	if err != nil {
		return err
	}
	s.violations = violation.NewMonitor(s.policy)
	s.Network = applyWrapper(n.options.WrapNetwork, s.violations.WatchNetwork(s.transport, gossip.MethodExchange, gossip.MethodPush, auditor.MethodChallenge))
	halts, err := catchup.OpenHaltStore(n.config.DataDirectory, n.logger)
	if err != nil {
		return err
	}
	if err := halts.ApplyAcceptance(s.Ledger.Current(), n.anchor); err != nil {
		n.logger.Error("cannot record the start of a generation; the next start tries again", "error", err)
	}
	s.Catchup, err = catchup.New(catchup.Config{
		Self: n.key.Public(), Ledger: s.Ledger, Network: s.Network, Anchor: n.anchor, Addresses: s.transport, Logger: n.logger, Metrics: s.metrics,
		Halts: halts,
	})
	if err != nil {
		return err
	}
	s.Gossip, err = gossip.New(gossip.Config{
		DataDirectory: n.config.DataDirectory, ArchiveID: s.ArchiveID, Key: n.key, Policy: s.policy,
		Network: s.Network, SetAddress: s.transport.SetAddress, Ledger: s.Ledger, BootstrapURLs: n.archive.ServerURLs, HTTPClient: n.httpClient,
		Clock: n.options.Now, Logger: n.logger, Metrics: s.metrics,
		OnInvalidReport: func(peer signing.PublicKey, id gossip.ReportID, encoded []byte, cause error) {
			if s.violations.ReportInvalidMessage(peer, encoded, cause) {
				s.auditorInbox.ReferReport(peer, id)
			}
		},
	})
	if err != nil {
		return err
	}
	s.Gossip.OnEpoch(s.Catchup.Notify)
	s.Certifier = certifier.New(certifier.Config{
		Key: n.key, Ledger: s.Ledger, Network: s.Network, ReadClock: s.Gossip.VoterClock.ReadBounds,
		NotifyEpoch: s.Catchup.Notify, FindUnstoredHeader: s.Catchup.FindUnstoredHeader, AuditInterval: s.policy.AuditInterval, Metrics: s.metrics,
		CheckHalted: func() error {
			return cmp.Or(s.Catchup.CheckHalted(), n.anchor.Get().CheckVoting(s.Ledger.Current().Header.Epoch+1))
		},
	})
	s.catalog = &catalog.Ledger{Ledger: s.Ledger, Catchup: s.Catchup, Freshness: s.Certifier}
	return nil
}

// buildStorage builds the services that hold and audit files.
func (n *node) buildStorage(s *Services) (err error) {
	disks, storage := splitDiskLayout(n.reloaded.Load().Storage)
	s.storage = storage
	policy := s.policy
	s.bandwidth = bandwidth.New(bandwidth.Config{
		BytesPerSecond: int64(n.config.Public.BytesPerSecond), BytesPerMonth: int64(n.config.Public.BytesPerMonth),
		LinkMbit: func() int { return findLinkMbit(s.Ledger.Current().Members, n.key.Public()) }, ProbeDelay: s.transport.ProbeDelay,
		UsageFile: filepath.Join(n.config.DataDirectory, "bandwidth.json"), Logger: n.logger, Metrics: s.metrics,
	})
	s.inbound = inbound.NewLimiter(int64(storage.ReceiveBytesPerSecond))
	s.mergeSurvey = &mergeSurvey{
		self: n.key.Public(), ledger: s.Ledger, network: s.Network, path: filepath.Join(n.config.DataDirectory, mergedGenerationFileName), logger: n.logger,
		hasLostHistory: func() bool { return s.Catchup.CheckHalted() != nil || n.abandoned.exist() },
	}
	s.mergeSurvey.register()
	s.Holdings, err = holdings.New(holdings.Config{
		DataDirectory: n.config.DataDirectory, ArchiveID: s.ArchiveID, Server: n.key.Public(), Policy: policy, Ledger: s.Ledger,
		QuotaBytes: int64(storage.Quota), Disks: disks, AdoptDirectories: storage.AdoptDirectories, ScrubBytesPerSecond: int64(storage.ScrubBytesPerSecond),
		FindUncommittedPurges: func(ctx context.Context, state *ledger.State) (map[content.ID]uint64, error) {
			if !s.Ledger.IsDiskFull() {
				return nil, nil
			}
			return s.catalog.FindNewerPurges(ctx, state)
		},
		HasAbandonedLedger: n.abandoned.exist, IsMergePending: s.mergeSurvey.isMergePending, IsHalted: func() bool { return s.Catchup.CheckHalted() != nil },
		Ready: s.Catchup.Ready(), FileSystem: n.options.ObjectFileSystem, Logger: n.logger, Metrics: s.metrics,
	})
	if err != nil {
		return err
	}
	s.downloader = download.New(download.Options{
		IsBlocked: s.transport.IsBlocked, AuditKey: &n.key, ArchiveID: s.ArchiveID, Parallelism: 8, Guard: n.guard,
		OnAuditRead: func(mirror download.Mirror, id content.ID, path string, span content.Span) {
			metering.SendAuditRead(s.Network, mirror.ID, id, path, span)
		},
		OnWrongBytes: func(mirror download.Mirror, object content.Object, offset int64) {
			s.auditorInbox.ReportWrongBytes(mirror.ID, object, offset)
		},
	})
	s.Auditor, err = auditor.New(auditor.Config{
		ArchiveID: s.ArchiveID, Key: n.key, Policy: policy, PublicURL: n.config.Public.URL, PeerAddress: n.config.Peer.Address,
		Ledger: s.Ledger, Network: s.Network, Inbox: s.auditorInbox, Monitor: s.violations, ReadPublic: s.downloader.Probe, Ready: s.Catchup.CaughtUp(),
		Gossip:         applyWrapper[auditor.Gossip](n.options.WrapAuditorGossip, s.Gossip),
		Holdings:       applyWrapper[auditor.Holdings](n.options.WrapAuditedHoldings, s.Holdings),
		FindNewerEntry: s.catalog.FindNewerEntry,
		Budget: func() attestation.Budget {
			remainingBytes, isCapped := s.bandwidth.GetMonthlyBudget()
			return attestation.Budget{IsCapped: isCapped, RemainingBytes: uint64(max(0, remainingBytes))}
		},
		IsLedgerFull:     s.Ledger.IsDiskFull,
		FetchProvenEpoch: s.Catchup.FetchProvenEpoch,
		DataDirectory:    n.config.DataDirectory, Logger: n.logger, Metrics: s.metrics,
	})
	if err != nil {
		return err
	}
	s.locator = &catalog.Locator{Self: n.key.Public(), ShardBits: policy.ShardBits, Snapshot: s.Auditor.Snapshot}
	s.routes.Handle("POST "+challenge.Route, s.Auditor)
	s.routes.Handle("POST "+attestation.PageRoute, s.Auditor.Pages)
	return nil
}

func (n *node) buildVoter(s *Services) (err error) {
	s.Voter, err = voter.New(voter.Config{
		DataDirectory: n.config.DataDirectory, ArchiveID: s.ArchiveID, Key: n.key, Incarnation: signing.NewIncarnation(),
		Policy: s.policy, Ledger: s.Ledger, Network: s.Network,
		CheckHistory: s.Catchup.CheckHalted, Ready: s.Catchup.Ready(), CaughtUp: s.Catchup.CaughtUp(), Anchor: n.anchor,
		Now: s.Gossip.GetVoterTime, NotifyEpoch: s.Catchup.Notify, Refresh: s.Catchup.Refresh, Commit: s.Catchup.Commit, FindUnstoredHeader: s.Catchup.FindUnstoredHeader,
		SubmitEvidence: s.Gossip.SubmitEvidence, SubmitConflict: s.Gossip.SubmitConflict, LoadEvidence: s.Gossip.Evidence,
		Observer:     s.Certifier.Signer,
		IsDraining:   s.Holdings.IsDraining,
		CheckInbound: func(ctx context.Context) error { return s.transport.CheckInbound(ctx, n.config.Peer.Address) },
		GetAuditStatus: func(key signing.PublicKey) (status voter.AuditStatus) {
			if server := s.Auditor.Snapshot().Find(key); server != nil {
				status = voter.AuditStatus{IsExcluded: server.State == audit.Excluded, IsBehind: server.Cause == audit.CauseBehind, IsDraining: server.Draining}
				if !server.UnverifiedSince.IsZero() {
					status.UnverifiedFor = s.Gossip.Now().Sub(server.UnverifiedSince)
				}
			}
			return status
		},
		Logger: n.logger, Metrics: s.metrics,
	})
	if err != nil {
		return err
	}
	s.routes.Handle("POST "+protocol.ChangesRoute, s.Voter)
	s.Gossip.OnEvidence(func(found evidence.Evidence, _ evidence.Finding) { s.Voter.Enqueue(changeset.Change{Evidence: &found}) })
	s.Gossip.OnConflict(func(conflict evidence.VoteConflict) { s.Voter.Enqueue(changeset.Change{Conflict: &conflict}) })
	return nil
}

func (n *node) buildGateway(s *Services) (err error) {
	trustedProxies, err := n.config.Public.ParseTrustedProxies()
	if err != nil {
		return err
	}
	s.meter = newMeter(n, s)
	s.gateway, err = gateway.New(gateway.Config{
		Config: verified.Config{
			Catalog: s.catalog, Locator: s.locator, Downloader: s.downloader, Local: s.Holdings, ServerID: n.key.Public(),
			Cache: cache.Config{
				Directory: filepath.Join(n.config.DataDirectory, "cache"), CapacityBytes: int64(n.config.Cache.Size),
				GetSpareBytes: s.Holdings.SpareBytes, HasSpareInodes: s.Holdings.HasSpareInodes,
			},
			Inbound: s.inbound, Deliveries: s.Auditor.Deliveries(), Logger: n.logger, Metrics: s.metrics,
		},
		PublicURL: n.config.Public.URL, Fallback: refuseUntilReady(s.routes, s.Catchup.Ready()), TLS: s.publicTLS.TLS, TrustedProxies: trustedProxies,
		Redirects: plain.Redirects{RedirectAtCap: n.config.Public.RedirectAtCap, IsClaimant: func(server signing.PublicKey, id content.ID) bool {
			status := s.Auditor.Snapshot().Find(server)
			return status != nil && status.Claimed.Covers(id, 0, s.policy.ShardBits)
		}},
		Tokens: &objects.Tokens{
			ArchiveID: s.ArchiveID, AuditInterval: s.policy.AuditInterval, FindOperator: s.catalog.FindOperator, IsAuditor: s.Auditor.IsAuditor,
			IsPublisher: func(key signing.PublicKey) bool { return s.Ledger.Current().Members.IsPublisher(key) },
			MayReadRetired: func(key signing.PublicKey, id content.ID) bool {
				publisher, _, _ := s.Ledger.Current().Members.FindPublisher(key)
				return publisher.CheckPath("") == nil && s.Holdings.MayServeToMerge(id)
			},
		},
		Bandwidth: s.bandwidth, Usage: s.meter.Record, FindTag: catalog.NewLedgerTagFinder(s.catalog),
		FindReplacement: func() (string, bool) {
			snapshot := s.Auditor.Snapshot()
			return dashboard.FindReplacement(n.config.Public.URL, dashboard.FindOwnState(snapshot, n.key.Public()), snapshot)
		},
		FormatSuspects: func() string { return download.FormatSuspects(s.downloader) },
	})
	if err != nil {
		return err
	}
	s.Holdings.SetCache(s.gateway.Reader.Cache())
	preferOwnRegion(s.downloader, s.Ledger.Current().Members, n.key.Public())
	return nil
}

func buildRepairer(n *node, s *Services) (err error) {
	s.Repairer, err = repairer.New(repairer.Config{
		Server: n.key.Public(), Policy: s.policy, Ledger: s.Ledger, Downloader: s.downloader, Locator: s.locator, Snapshot: s.Auditor.Snapshot,
		Inbound: s.inbound, Network: s.Network, Now: s.Gossip.Now,
		HasDiskFailure: s.Voter.HasDiskFailure, GetMonthlyBudget: s.bandwidth.GetMonthlyBudget, IsUploading: s.uploads.receiver.Offers.IsUploading,
		Holdings: applyWrapper[repairer.Holdings](n.options.WrapRepairedHoldings, s.Holdings), Logger: n.logger, Metrics: s.metrics,
	})
	if err != nil {
		return err
	}
	s.Network.Handle(repairer.MethodReadDamaged, transport.Options{MaxBytes: len(content.ID{})}, s.Repairer.HandleReadDamaged)
	s.Network.Handle(repairer.MethodReadProof, transport.Options{MaxBytes: repairer.ReadProofRequestBytes}, s.Repairer.HandleReadProof)
	s.Network.Handle(repairer.MethodLease, transport.Options{MaxBytes: repairer.LeaseRequestBytes}, s.Repairer.HandleLease)
	return nil
}

// buildAPI builds the routes that report on the other services.
func buildAPI(n *node, s *Services) (*api.Handler, error) {
	apiHandler := api.New(api.Config{
		ServerKey: n.key.Public(), SigningKey: &n.key, PublicURL: n.config.Public.URL, PeerAddress: n.config.Peer.Address,
		Ledger: s.Ledger, Catchup: s.Catchup, Freshness: s.Certifier, Gossip: s.Gossip, Snapshot: s.Auditor.Snapshot, FindNewerEntry: s.catalog.FindNewerEntry,
		VoterStatus: s.Voter.Status, RepairStatus: s.Repairer.Status, MeasureDistances: s.downloader.MeasureDistances,
		Logger: n.logger, Metrics: s.metrics,
	})
	s.api = apiHandler
	s.routes.Handle(apiPattern, apiHandler)
	s.routes.Handle("GET "+merge.LostEpochsRoute, n.abandoned.newLostEpochsHandler(s))
	viewer := buildEventLog(n, s, apiHandler.BuildStatus)
	if err := dashboard.Register(s.routes, dashboard.Config{
		PublicURL: n.config.Public.URL, Ledger: s.Ledger, Status: apiHandler.BuildStatus, Snapshot: s.Auditor.Snapshot, Evidence: s.Gossip.Evidence,
		ConfirmLedger: apiHandler.ConfirmLedger, CheckFreshness: apiHandler.CheckFreshness, RepairStatus: s.Repairer.Status, FetchHistory: viewer.FetchView, Logger: n.logger,
	}); err != nil {
		return nil, err
	}
	s.pages = datasets.Register(s.routes, datasets.Config{
		ArchiveName: n.archive.Genesis.Name, Catalog: s.catalog, History: catalog.LedgerHistory{Ledger: s.Ledger}, Reader: s.gateway.Reader, Logger: n.logger,
		FindTag: catalog.NewLedgerTagFinder(s.catalog), IndexDirectory: filepath.Join(n.config.DataDirectory, "search"), GetStoredEpoch: func() uint64 { return s.Ledger.Current().Header.Epoch },
		PublicURL: n.config.Public.URL, FindDownloadURL: func() string {
			snapshot := s.Auditor.Snapshot()
			return dashboard.SelectDownloadURL(n.config.Public.URL, dashboard.FindOwnState(snapshot, n.key.Public()), snapshot)
		},
		ListWarnings: func() []string {
			status, err := apiHandler.BuildStatus()
			if err != nil {
				return []string{"This mirror cannot determine its own state, so its view may be wrong."}
			}
			return status.ListWarnings()
		},
	})
	return apiHandler, nil
}

// preferOwnRegion sends the first fetches of server to its own region, before any round trip is measured.
func preferOwnRegion(downloader *download.Downloader, members *membership.Membership, server signing.PublicKey) {
	const regionalRoundTrip = 20 * time.Millisecond
	if index, ok := members.FindServer(server); ok && members.Servers[index].Region != "" {
		downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
			scheduler.AssumeRoundTrip(members.Servers[index].Region, regionalRoundTrip)
		})
	}
}

// findLinkMbit returns the certified link rate of server, or 0.
func findLinkMbit(members *membership.Membership, server signing.PublicKey) int {
	if index, ok := members.FindServer(server); ok {
		return members.Servers[index].LinkMbit
	}
	return 0
}

func (s *Services) applyBlockLists(settings *config.Config) {
	s.transport.SetBlocked(settings.Peer.BlockedServers)
	blocked, _ := blocklist.Parse(settings.Public.Blocked) // config.Load has validated it.
	s.gateway.Reader.SetBlocked(blocked)
	s.Auditor.SetBlocked(blocked)
	s.Repairer.SetBlocked(blocked)
}
