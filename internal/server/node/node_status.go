package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

// The states of a server that has no audit state.
const (
	stateStopped     = "stopped"
	stateCatchingUp  = "catching_up"
	stateNotAdmitted = "not_admitted"
)

const hookTimeout = time.Minute

// Status is a server's own state, why it is in it, and what its operator can do.
type Status struct {
	State  string `json:"state"`
	Reason string `json:"reason"`
	Remedy string `json:"remedy,omitempty"`
}

// isReady reports whether the server answers readers from a current manifest.
func (s Status) isReady() bool {
	return s.State != stateStopped && s.State != stateCatchingUp && s.State != stateNotAdmitted
}

func (n *node) describeNodeStatus() Status {
	s := n.services.Load()
	if s == nil {
		return Status{State: stateStopped, Reason: (*n.stopCause.Load()).Error()}
	}
	status := describeServiceStatus(n, s)
	if err := s.Catchup.CheckHalted(); err != nil {
		status.Remedy = fmt.Sprintf("It does not vote, since %v.", err)
	}
	return status
}

func describeServiceStatus(n *node, s *Services) Status {
	status := s.Auditor.Snapshot().Find(n.key.Public())
	if status == nil {
		return Status{stateNotAdmitted, "The newest membership that this server knows does not have its key.",
			"Have request.json submitted. If it was, check that a server in the archive file is reachable. " +
				"If a recovery has lost its admission, keep its data, and follow \"A returning server\" in the manual on recovering."}
	}
	if ledgerEpoch, requiredEpoch := s.Ledger.Current().Header.Epoch, n.anchor.RequiredEpoch(); ledgerEpoch < requiredEpoch {
		return Status{stateCatchingUp,
			fmt.Sprintf("The data directory is empty or old: it has epoch %d, and this server needs at least epoch %d.", ledgerEpoch, requiredEpoch),
			"Wait until another server is reachable. If " + n.config.ArchiveFile + " names none that runs, as after a move to another address, " +
				"replace it with a current archive file and restart. If no other server has the archive, " +
				"restore the newest backup and run `mirrormesh recover`. If the archive has never been started, run `mirrormesh init` again in a new directory."}
	}
	select {
	case <-s.Catchup.Ready():
		result, voting := convertAuditStatus(status), s.Voter.Status()
		if voting.IsStarting {
			return Status{stateCatchingUp, "This server is the only voter, and waits for servers that may know later epochs. It marks its answers meanwhile.",
				"Wait for as long as it was stopped, and at most for half an epoch interval."}
		}
		if voting.Phase == epoch.PhaseIncomplete {
			result.Remedy = fmt.Sprintf("Saving has stopped: %s.", voting.Explanation)
		}
		return result
	default:
		return Status{stateCatchingUp, "This server is fetching the newest epoch from its peers.",
			"Wait. If it lasts, check that outgoing connections to other servers' peer ports are allowed."}
	}
}

// convertAuditStatus reports a server that stays behind as catching up, so that it is not ready.
func convertAuditStatus(status *audit.ServerStatus) Status {
	if status.Cause == audit.CauseBehind {
		return Status{stateCatchingUp, status.Reason, status.Remedy}
	}
	return Status{string(status.State), status.Reason, status.Remedy}
}

// stateHook logs each change of state, and runs the operator's program for it.
type stateHook struct {
	program string
	logger  *slog.Logger
	// latest holds the newest status that run has not seen. Reports come from one goroutine at a time.
	latest chan Status
}

func newStateHook(program string, logger *slog.Logger) *stateHook {
	return &stateHook{program: program, logger: logger, latest: make(chan Status, 1)}
}

// report never blocks: a slow program skips intermediate states.
func (h *stateHook) report(nodeStatus Status) {
	select {
	case <-h.latest:
	default:
	}
	h.latest <- nodeStatus
}

func (h *stateHook) run(ctx context.Context) error {
	for previousState := ""; ; {
		select {
		case nodeStatus := <-h.latest:
			if nodeStatus.State != previousState {
				h.announce(ctx, previousState, nodeStatus)
				previousState = nodeStatus.State
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (h *stateHook) announce(ctx context.Context, previousState string, nodeStatus Status) {
	h.logger.Info("this server's state changed", "state", nodeStatus.State, "reason", nodeStatus.Reason, "remedy", nodeStatus.Remedy)
	runHook(ctx, h.logger, "state_hook", h.program, "MIRRORMESH_STATE="+nodeStatus.State, "MIRRORMESH_PREVIOUS_STATE="+previousState,
		"MIRRORMESH_REASON="+nodeStatus.Reason, "MIRRORMESH_REMEDY="+nodeStatus.Remedy)
}

// runHook runs program, the value of the configuration's key, unless it is empty.
func runHook(ctx context.Context, logger *slog.Logger, key, program string, environment ...string) {
	if program == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, program)
	command.Stderr, command.Env = os.Stderr, append(os.Environ(), environment...)
	if err := command.Run(); err != nil {
		logger.Warn(key+" failed", "program", program, "error", err)
	}
}
