package demo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	killedCount = 3
	// safeOperatorCount is the number of audited holders below which promise P4 requires repair.
	safeOperatorCount = 4
)

// watchedFile is the file whose holders fail.
type watchedFile struct {
	client.File
	holders []testnet.Server
}

// runFaults kills three holders of one file and turns a fourth into a cheat, which leaves it three.
// Two further servers cheat in other ways.
func (r *runner) runFaults(ctx context.Context, digests map[string]string) error {
	file, err := r.waitForAudits(ctx, digests)
	if err != nil {
		return err
	}
	others := r.network.State().Select(func(server testnet.Server) bool { return !slices.Contains(file.holders, server) })
	killed := file.holders[:killedCount]
	cheats := []testnet.Server{file.holders[killedCount], others[len(others)-1], others[len(others)-2]}
	if err := r.network.Kill(testnet.Names(killed)...); err != nil {
		return err
	}
	r.printEvent("kill", "%s, which hold that file", strings.Join(testnet.Names(killed), ", "))
	faultTime := time.Now()
	for index, kind := range []string{"wrong-bytes", "drop-files", "equivocate-inventory"} {
		if err := r.network.SetByzantine(kind, cheats[index].Name); err != nil {
			return err
		}
		cheats[index].Byzantine = kind
		r.printEvent("cheat", "%s restarts as %s", cheats[index].Name, kind)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, cheat := range cheats {
		group.Go(func() error { return r.watchExclusion(groupCtx, cheat, faultTime) })
	}
	group.Go(func() error { return r.watchKilled(groupCtx, killed) })
	group.Go(func() error { return r.watchRepair(groupCtx, file, append(cheats, killed...), faultTime) })
	if err := group.Wait(); err != nil {
		return err
	}
	honest := r.selectHonestServers()
	if err := testnet.WaitForState(ctx, honest, honest, testnet.StateVerified); err != nil {
		return fmt.Errorf("promise P1 is broken for an honest server: %w", err)
	}
	r.printEvent("honest", "all %d running honest servers are verified", len(honest))
	return nil
}

// waitForAudits returns a file with its full set of audited holders, non-voters first.
func (r *runner) waitForAudits(ctx context.Context, digests map[string]string) (file watchedFile, err error) {
	state := r.network.State()
	archiveClient, err := client.Open(state.ArchiveFile, client.Options{})
	if err != nil {
		return file, err
	}
	file.File, err = archiveClient.Resolve(ctx, archivePath+"/"+slices.Max(slices.Collect(maps.Keys(digests))), 0)
	err = errors.Join(err, archiveClient.Close())
	if err != nil {
		return file, err
	}
	holderCount := state.Topology.Policy().HolderTarget(state.Topology.OperatorCount)
	if err := testnet.WaitForState(ctx, state.Servers, state.Servers, testnet.StateVerified); err != nil {
		return file, err
	}
	if err := testnet.WaitForHolders(ctx, state.Servers, []signing.Hash{file.BLAKE3}, holderCount); err != nil {
		return file, err
	}
	for _, isVoter := range []bool{false, true} {
		file.holders = append(file.holders, state.Select(func(server testnet.Server) bool {
			return server.Voter == isVoter && server.HasObject(file.BLAKE3)
		})...)
	}
	if len(file.holders) < holderCount || len(file.holders) > len(state.Servers)-2 {
		return file, fmt.Errorf("%d servers store %s, expected %d", len(file.holders), file.Path, holderCount)
	}
	r.printEvent("audited", "all %d servers are verified; %s has audited holders in %d operators", len(state.Servers), file.Path, holderCount)
	return file, nil
}

func (r *runner) watchExclusion(ctx context.Context, cheat testnet.Server, faultTime time.Time) error {
	honest := r.selectHonestServers()
	evidenceFile, err := testnet.WaitForEvidence(ctx, honest, cheat)
	if err != nil {
		return fmt.Errorf("%s (%s) was not caught: %w", cheat.Name, cheat.Byzantine, err)
	}
	evidenceTime := time.Now()
	exclusionCtx, cancel := context.WithTimeout(ctx, exclusionDeadline)
	defer cancel()
	if err := testnet.WaitForState(exclusionCtx, honest, []testnet.Server{cheat}, testnet.StateExcluded); err != nil {
		return fmt.Errorf("promise P1 is broken: %w", err)
	}
	r.printEvent("caught", "%s (%s) after %.1f s; all %d honest servers have excluded it %.1f s after the evidence was seen",
		cheat.Name, cheat.Byzantine, evidenceTime.Sub(faultTime).Seconds(), len(honest), time.Since(evidenceTime).Seconds())
	evidencePath := filepath.Join(r.network.Directory(), cheat.Name+".evidence.json")
	if err := os.WriteFile(evidencePath, evidenceFile, 0o600); err != nil {
		return err
	}
	output, err := r.network.RunProduct(ctx, "evidence", "verify", evidencePath)
	if err != nil {
		return fmt.Errorf("promise P1 is broken: %w", err)
	}
	r.printEvent("evidence", "verified offline:\n%s", output)
	return nil
}

func (r *runner) watchKilled(ctx context.Context, killed []testnet.Server) error {
	if err := testnet.WaitForState(ctx, r.selectHonestServers(), killed, testnet.StateUnverified); err != nil {
		return fmt.Errorf("promise P1 is broken for a killed server: %w", err)
	}
	r.printEvent("unverified", "%s: offline, and not excluded", strings.Join(testnet.Names(killed), ", "))
	return nil
}

func (r *runner) watchRepair(ctx context.Context, file watchedFile, faulty []testnet.Server, faultTime time.Time) error {
	honest := r.selectHonestServers()
	var report testnet.HolderReport
	// waitForReport waits until the report counts none of the faulty servers, and at least operatorCount others.
	waitForReport := func(operatorCount int) error {
		return testnet.WaitUntil(ctx, func() (err error) {
			report, err = honest[0].FetchHolders(ctx, file.BLAKE3)
			if err == nil && (report.OperatorCount < operatorCount || slices.ContainsFunc(faulty, report.Includes)) {
				err = fmt.Errorf("the holders of %s are %+v, expected %d honest ones", file.Path, report.Holders, operatorCount)
			}
			return err
		})
	}
	if err := waitForReport(0); err != nil {
		return err
	}
	newCount := len(slices.DeleteFunc(slices.Clone(honest), func(server testnet.Server) bool {
		return !report.Includes(server) || slices.Contains(file.holders, server)
	}))
	r.printEvent("at risk", "%s has %d of its %d audited holders left", file.Path, len(report.Holders)-newCount, len(file.holders))
	repairCtx, cancel := context.WithTimeout(ctx, repairDeadline)
	defer cancel()
	err := testnet.WaitUntil(repairCtx, func() error {
		for _, server := range honest {
			if server.HasObject(file.BLAKE3) && !slices.Contains(file.holders, server) {
				r.printEvent("repair", "%s has a new copy, at most %.1f s after the faults", server.Name, time.Since(faultTime).Seconds())
				return nil
			}
		}
		return fmt.Errorf("promise P4 is broken: %s has no new copy", file.Path)
	})
	if err != nil {
		return err
	}
	if err := waitForReport(safeOperatorCount); err != nil {
		return err
	}
	r.printEvent("repaired", "%s has audited holders in %d operators", file.Path, report.OperatorCount)
	return nil
}
