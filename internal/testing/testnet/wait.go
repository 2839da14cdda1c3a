package testnet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const minPollInterval = 50 * time.Millisecond

// fatalError ends [WaitUntil] at once.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

// Fatal marks an error of a [WaitUntil] condition as one that waiting cannot cure.
func Fatal(err error) error { return fatalError{err} }

// WaitUntil polls check until it returns nil or a [Fatal] error. When ctx ends, it returns the last
// error of a completed check. The interval grows with the elapsed time, to at most 1 s.
func WaitUntil(ctx context.Context, check func() error) error {
	startTime := time.Now()
	var lastErr error
	for {
		err := check()
		if _, isFatal := errors.AsType[fatalError](err); err == nil || isFatal {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("after %v (%w): %w", time.Since(startTime).Round(time.Millisecond), context.Cause(ctx), lastErr)
		case <-time.After(min(time.Second, max(minPollInterval, time.Since(startTime)/20))):
		}
	}
}

// WaitForEach waits until check has passed once on each of servers. It fails at once if a local
// one has exited.
func WaitForEach(ctx context.Context, servers []Server, check func(Server) error) error {
	for _, server := range servers {
		err := WaitUntil(ctx, func() error {
			if !server.Remote && !server.IsRunning() {
				return Fatal(server.describeExit())
			}
			return check(server)
		})
		if err != nil {
			return fmt.Errorf("on %s: %w", server.Name, err)
		}
	}
	return nil
}

// WaitUntilReady waits until each of servers answers /readyz.
func WaitUntilReady(ctx context.Context, servers []Server) error {
	return WaitForEach(ctx, servers, func(server Server) error {
		_, err := Fetch(ctx, server.AdminURL+"/readyz")
		return err
	})
}

// WaitForState waits until each of observers reports all of subjects in expectedState.
func WaitForState(ctx context.Context, observers, subjects []Server, expectedState string) error {
	return waitForReports(ctx, observers, subjects, func(report ServerReport) error {
		if report.State == expectedState {
			return nil
		}
		err := fmt.Errorf("state is %q (%s), expected %q", report.State, report.Reason, expectedState)
		if report.State == StateExcluded {
			return Fatal(err)
		}
		return err
	})
}

func waitForReports(ctx context.Context, observers, subjects []Server, check func(ServerReport) error) error {
	return WaitForEach(ctx, observers, func(observer Server) error {
		reports, err := observer.FetchServers(ctx)
		if err != nil {
			return err
		}
		for _, subject := range subjects {
			if err := check(reports[subject.ID]); err != nil {
				return fmt.Errorf("%s: %w", subject.Name, err)
			}
		}
		return nil
	})
}

// WaitUntilWritable waits until a new network accepts a publish, without publishing anything: every
// started server is ready, and the servers of the archive file vote and know the public URL of each.
func (n *Network) WaitUntilWritable(ctx context.Context) error {
	state := n.State()
	started := state.Select(func(server Server) bool { return server.Remote || server.PID != 0 })
	if err := WaitUntilReady(ctx, State{Servers: started}.Select(isLocal)); err != nil {
		return fmt.Errorf("wait until the servers are ready: %w", err)
	}
	err := WaitForEach(ctx, state.SelectBootstrapServers(), func(server Server) error {
		status, err := fetchJSON[protocol.StatusReport](ctx, server.PublicURL+"/v1/status")
		if err == nil && status.Consensus.Phase == "restarting" {
			err = errors.New("it does not vote yet")
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("wait until a quorum has started: %w", err)
	}
	err = waitForReports(ctx, state.SelectBootstrapServers(), started, func(report ServerReport) error {
		if report.PublicURL == "" {
			return errors.New("no attestation has arrived")
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("wait until the servers know each other: %w", err)
	}
	return nil
}

// WaitForHolders waits until each of observers counts audited holders of each of ids in at least
// operatorCount distinct operators.
func WaitForHolders(ctx context.Context, observers []Server, ids []signing.Hash, operatorCount int) error {
	for _, id := range ids {
		err := WaitForEach(ctx, observers, func(observer Server) error {
			report, err := observer.FetchHolders(ctx, id)
			if err == nil && report.OperatorCount < operatorCount {
				err = fmt.Errorf("object %s has audited holders in %d operators, expected at least %d", id, report.OperatorCount, operatorCount)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Sleep waits for duration, or returns the cause with which ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// WaitForEvidence waits until any of observers holds evidence against cheat, and returns its file.
func WaitForEvidence(ctx context.Context, observers []Server, cheat Server) (evidenceFile []byte, err error) {
	err = WaitUntil(ctx, func() (err error) {
		for _, observer := range observers {
			evidenceFile, err = observer.FetchEvidence(ctx, cheat.ID)
			if err == nil {
				return nil
			}
		}
		return fmt.Errorf("no server holds evidence against %s: %w", cheat.Name, err)
	})
	return evidenceFile, err
}
