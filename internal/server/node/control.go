package node

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// The routes of the admin listener that local commands use. Each needs [DeriveControlToken] as a
// bearer token. GET reports, POST starts and DELETE cancels.
const (
	ControlStatusRoute = "/control/status"
	ControlDrainRoute  = "/control/drain"
	ControlScrubRoute  = "/control/scrub"
	ControlAdoptRoute  = "/control/adopt"
	ControlReloadRoute = "/control/reload"
)

// ControlInboundRoute asks other operators to dial the peer address. It returns the reason why none could, or "".
const ControlInboundRoute = "/control/inbound"

// ControlNonceRoute needs no token. It returns the random string that this process's token is derived from.
const ControlNonceRoute = "/control/nonce"

var errUnmergedLedger = errors.New("this server keeps saves of an abandoned history, which a drain does not hand over; run `mirrormesh recover merge` first")

var errServicesStopping = errors.New("the server is stopping or restarting its services; repeat the command when it runs")

// DeriveControlToken returns the token that proves read access to the server's key file, so that
// other users of the machine cannot drain the server. It is valid only for the process that drew nonce,
// so a program that listens on the admin port while the server is stopped gains nothing.
func DeriveControlToken(key signing.PrivateKey, nonce string) string {
	return signing.HashBytes("control-token/2", append(key.Ed25519().Seed(), nonce...)).String()
}

// ControlStatus is the answer of [ControlStatusRoute].
type ControlStatus struct {
	Status
	// Cause is the audit state's stable identifier.
	Cause              string            `json:"cause"`
	Epoch              uint64            `json:"epoch"`
	PassCount          int               `json:"pass_count"`
	AuditorCount       int               `json:"auditor_count"`
	ClockOffsetSeconds float64           `json:"clock_offset_seconds"`
	Disk               objectstore.Usage `json:"disk"`
	IsFull             bool              `json:"full"`
	IsDraining         bool              `json:"draining"`
	AdoptDirectories   []string          `json:"adopt_directories"`
	// Disks starts with the data directory. Disk is their total.
	Disks    []objectstore.DiskStatus `json:"disks"`
	Capacity CertifiedCapacity        `json:"certified_capacity"`
	// LastAdoption shows what the server's user can read of AdoptDirectories.
	LastAdoption holdings.AdoptResult `json:"last_adoption"`
	// PurgedAdoptedFiles have purged bytes, in a tree that the server does not modify.
	PurgedAdoptedFiles []string `json:"purged_adopted_files,omitempty"`
	// UnmatchedBlocks are the entries of public.blocked that name no file of the archive.
	UnmatchedBlocks []string `json:"unmatched_blocks,omitempty"`
	// DescriptorLimit is the limit on open files of the process.
	DescriptorLimit int `json:"descriptor_limit"`
	// AnchorError is empty unless the latest write of the anchor file failed.
	AnchorError string `json:"anchor_error,omitempty"`
	// StorageError is empty unless the server may not write to a directory of its objects.
	StorageError string `json:"storage_error,omitempty"`
	// DiskError is empty unless the disk keeps the server from voting.
	DiskError string `json:"disk_error,omitempty"`
	// AbandonedLedgers lists the directories of the abandoned histories that wait for `recover merge`.
	AbandonedLedgers []string `json:"abandoned_ledgers,omitempty"`
	// HistoryError is empty unless the server has halted.
	HistoryError string `json:"history_error,omitempty"`
	// HistoryConflicts describes the members with another history that does not halt the server.
	HistoryConflicts []string `json:"history_conflicts,omitempty"`
}

func (n *node) registerControlRoutes(routes *http.ServeMux) {
	nonce := rand.Text()
	routes.HandleFunc("GET "+ControlNonceRoute, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, http.StatusOK, nonce) })
	expectedHeader := []byte("Bearer " + DeriveControlToken(n.key, nonce))
	handleRequest := func(pattern string, answer controlHandler) {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			s := n.services.Load()
			if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expectedHeader) != 1 {
				http.Error(writer, "the token is not derived from this server's key_file; if that file was replaced, restart the server", http.StatusForbidden)
			} else if s == nil {
				http.Error(writer, n.describeNodeStatus().Reason, http.StatusServiceUnavailable)
			} else if value, err := answer(request, s); errors.As(err, new(refusalError)) {
				http.Error(writer, err.Error(), http.StatusConflict)
			} else if err != nil {
				http.Error(writer, err.Error(), http.StatusInternalServerError)
			} else {
				writeJSON(writer, http.StatusOK, value)
			}
		})
	}
	for pattern, answer := range listRecoverRoutes(n.key, n.abandoned.planMerge) {
		handleRequest(pattern, answer)
	}
	handle := func(pattern string, answer func(context.Context, *Services) (any, error)) {
		handleRequest(pattern, func(request *http.Request, s *Services) (any, error) { return answer(request.Context(), s) })
	}
	handleRequest("POST "+ControlDiskRoute, prepareDisk)
	handle("GET "+ControlStatusRoute, n.buildControlStatus)
	handle("GET "+ControlInboundRoute, func(ctx context.Context, s *Services) (any, error) {
		if err := s.transport.CheckInbound(ctx, n.config.Peer.Address); err != nil {
			return err.Error(), nil
		}
		return "", nil
	})
	handle("POST "+ControlReloadRoute, func(context.Context, *Services) (any, error) { return struct{}{}, n.reload() })
	handle("GET "+ControlDrainRoute, func(ctx context.Context, s *Services) (any, error) {
		if n.abandoned.exist() {
			return nil, refusalError{errUnmergedLedger}
		}
		return s.reportDrain(ctx)
	})
	for method, isDraining := range map[string]bool{http.MethodPost: true, http.MethodDelete: false} {
		handle(method+" "+ControlDrainRoute, func(_ context.Context, s *Services) (any, error) {
			defer s.Repairer.RecordDrainStart()
			return holdings.DrainStatus{IsDraining: isDraining}, s.Holdings.SetDraining(isDraining)
		})
	}
	handle("GET "+ControlScrubRoute, func(_ context.Context, s *Services) (any, error) { return s.Holdings.ScrubStatus(), nil })
	handle("POST "+ControlScrubRoute, func(ctx context.Context, s *Services) (any, error) {
		return runReportingTask(ctx, s, s.Holdings.ScrubAndReport)
	})
	handle("GET "+ControlAdoptRoute, func(_ context.Context, s *Services) (any, error) { return s.Holdings.AdoptStatus(), nil })
	handle("POST "+ControlAdoptRoute, func(ctx context.Context, s *Services) (any, error) {
		return runReportingTask(ctx, s, s.Holdings.AdoptAndReport)
	})
}

// runReportingTask is [Services.runTask] for a task with a result.
func runReportingTask[T any](ctx context.Context, s *Services, task func(context.Context) (T, error)) (result T, _ error) {
	results := make(chan T, 1)
	err := s.runTask(ctx, func(ctx context.Context) error {
		result, err := task(ctx)
		results <- result
		return err
	})
	if err != nil {
		return result, err
	}
	return <-results, nil
}

// reportDrain returns a safe status only once the server has stopped signing the receipts that would invalidate it.
func (s *Services) reportDrain(ctx context.Context) (holdings.DrainStatus, error) {
	for {
		status, err := s.measureDrain(ctx)
		if err != nil || !status.IsSafeToStop() {
			return status, err
		}
		if isFinished, err := s.Holdings.FinishDrain(status); err != nil || isFinished {
			return status, err
		}
	}
}

// measureDrain reports no drain as finished while the ledger may lack files that are stored here:
// before the server has caught up, and while it knows of no other verified server to learn from.
func (s *Services) measureDrain(ctx context.Context) (holdings.DrainStatus, error) {
	catchingUp := holdings.DrainStatus{IsDraining: s.Holdings.IsDraining(), IsCatchingUp: true}
	select {
	case <-s.Catchup.Ready():
	default:
		return catchingUp, nil
	}
	check := s.Repairer.CheckDrain()
	status, err := s.Holdings.MeasureDrain(ctx, check.IsHeldElsewhere)
	status.AwaitedServerCount, status.MissingVoterCount, status.IsVoteRequired = check.AwaitedServerCount, check.MissingVoterCount, check.IsVoteRequired
	status.AbsentServerCount, status.AbsenceSeconds, status.CappedServerCount = check.AbsentServerCount, int64(check.AbsenceDelay.Seconds()), check.CappedServerCount
	status.LacksReceipts, status.IsReceiptRequired = check.LacksReceipts, check.IsReceiptRequired
	if status.IsDraining && status.NeededCount == status.UncertifiedCount && !check.HasVerifiedPeer {
		return catchingUp, nil
	}
	return status, err
}

// runTask waits for task, which goes on if ctx ends and is cancelled only with the services.
func (s *Services) runTask(ctx context.Context, task func(context.Context) error) error {
	result := make(chan error, 1)
	select {
	case s.tasks <- func(servicesContext context.Context) { result <- task(servicesContext) }:
	case <-s.stopping:
		return errServicesStopping
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) buildControlStatus(_ context.Context, s *Services) (any, error) {
	result := ControlStatus{
		Status: n.describeNodeStatus(), Epoch: s.Ledger.Current().Header.Epoch, ClockOffsetSeconds: s.Gossip.ClockOffset().Seconds(),
		Disk: s.Holdings.Usage(), IsFull: s.Holdings.IsFull(), IsDraining: s.Holdings.IsDraining(), AdoptDirectories: s.storage.AdoptDirectories,
	}
	result.PurgedAdoptedFiles, result.UnmatchedBlocks = s.Holdings.ListPurgedAdopted(), s.Repairer.ListUnmatchedBlocks()
	result.Disks, result.Capacity = s.Holdings.Disks().List(), findCertifiedCapacity(s.Ledger.Current().Members, n.key.Public())
	result.LastAdoption = s.Holdings.GetAdoptResult()
	result.AbandonedLedgers, _ = n.abandoned.listPaths() // The log has that error.
	result.HistoryConflicts = s.Catchup.DescribeConflicts()
	result.DescriptorLimit = descriptors.ReadBudget().Limit
	if err := s.Voter.GetDiskError(); err != nil {
		result.DiskError = err.Error()
	}
	if err := s.Holdings.GetAccessError(); err != nil {
		result.StorageError = err.Error()
	}
	if err := n.anchor.GetSaveError(); err != nil {
		result.AnchorError = err.Error()
	}
	if err := s.Catchup.CheckHalted(); err != nil {
		result.HistoryError = err.Error()
	}
	if status := s.Auditor.Snapshot().Find(n.key.Public()); status != nil {
		result.Cause, result.PassCount, result.AuditorCount = string(status.Cause), status.PassCount, status.AuditorCount
	}
	return result, nil
}
