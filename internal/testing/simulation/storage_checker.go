package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

// checkSnapshot checks an honest server's view after each update.
func (w *storageWorld) checkSnapshot(observer *storageServer) {
	for _, server := range w.servers {
		if server.cheat == honest && observer.snapshot.Servers[server.index].State == audit.Excluded {
			w.reportViolation(NoFalseAccusation, "server %d has excluded the honest server %d", observer.index, server.index)
		}
	}
}

// checkAuditors checks that no operator has two slots among a server's auditors, or audits itself.
func (w *storageWorld) checkAuditors(observer *storageServer) {
	isAssigned := map[[2]int]bool{}
	for _, auditor := range w.servers {
		for _, target := range observer.tracker.ListTargets(auditor.index) {
			slot := [2]int{target, auditor.operatorIndex}
			if isAssigned[slot] || w.servers[target].operatorIndex == auditor.operatorIndex {
				w.reportViolation(OperatorCount, "operator %d audits server %d twice, or owns it", auditor.operatorIndex, target)
			}
			isAssigned[slot] = true
		}
	}
}

// checkRelease checks that enough other operators are audited holders of a file that server deletes.
func (w *storageWorld) checkRelease(server *storageServer, fileIndex int) {
	holders := slices.DeleteFunc(server.snapshot.Holders(listFiles()[fileIndex].object.ID, storageEpoch), func(holder *audit.ServerStatus) bool {
		return holder.Index == server.index
	})
	if count := countOperators(holders); count < w.policy.HolderCount {
		w.reportViolation(OperatorCount, "server %d releases file %d, which has %d other audited operators", server.index, fileIndex, count)
	}
}

// checkRepairDeadline runs every tick. A file is waiting while every honest server counts fewer
// audited holders than the threshold, an operator that could take it on exists, and no honest
// server is fetching it or has a copy that awaits its audit.
func (w *storageWorld) checkRepairDeadline() {
	if w.hasNetworkFaults {
		return
	}
	honestServers := w.listHonestServers()
	for fileIndex, file := range listFiles() {
		isWaiting, hasCandidate := true, false
		for _, server := range honestServers {
			holders := server.snapshot.Holders(file.object.ID, storageEpoch)
			isOperatorCounted := slices.ContainsFunc(holders, func(holder *audit.ServerStatus) bool { return holder.OperatorIndex == server.operatorIndex })
			isVerified := server.snapshot.Servers[server.index].State == audit.Verified
			hasStarted := server.pulling.Contains(file.getShard()) || isVerified && !isOperatorCounted && server.files[fileIndex] == file
			isWaiting = isWaiting && countOperators(holders) < w.policy.RepairThreshold && !hasStarted
			hasCandidate = hasCandidate || isVerified && !isOperatorCounted
		}
		since, wasWaiting := w.atRiskSince[fileIndex]
		switch {
		case !isWaiting || !hasCandidate:
			delete(w.atRiskSince, fileIndex)
		case !wasWaiting:
			w.atRiskSince[fileIndex] = w.now
		case w.now-since > repairDeadline:
			w.reportViolation(RepairDeadline, "file %d has had too few audited holders and no repair since %v", fileIndex, since)
		}
	}
	w.runAfter(tickInterval, w.checkRepairDeadline)
}

// checkRecovery stops the faults, and waits for the state that [Recovery] describes.
func (w *storageWorld) checkRecovery() {
	w.trace("heal")
	w.side = 0
	for _, server := range w.servers {
		server.clockOffset = 0
	}
	err := w.findRecoveryGap()
	for deadline := w.now + recoveryTimeout; err != nil && !w.isOver && w.now < deadline; err = w.findRecoveryGap() {
		w.runUntil(w.now+tickInterval, nil)
	}
	if err != nil {
		w.reportViolation(Recovery, "%v", err)
	}
}

func (w *storageWorld) findRecoveryGap() error {
	if slices.ContainsFunc(w.servers, func(server *storageServer) bool { return !server.isRunning() && !server.isDead }) {
		return errors.New("a server has not restarted")
	}
	for _, observer := range w.listHonestServers() {
		for _, server := range w.servers {
			status, expected := observer.snapshot.Servers[server.index], audit.Verified
			switch {
			case slices.ContainsFunc(w.listHonestServers(), func(other *storageServer) bool { return other.hasEvidenceAgainst(server.getKey().Public()) }):
				expected = audit.Excluded
			case server.isDead || server.cheat == claimsEverything:
				expected = audit.Unverified
			case server.cheat == inventsProofs && !status.Claimed.Shards.IsEmpty():
				expected = audit.Excluded
			}
			if status.State != expected {
				return fmt.Errorf("server %d sees server %d as %s (%s), expected %s", observer.index, server.index, status.State, status.Cause, expected)
			}
		}
		for fileIndex, file := range listFiles() {
			holders := slices.DeleteFunc(observer.snapshot.Holders(file.object.ID, storageEpoch), func(holder *audit.ServerStatus) bool {
				return w.servers[holder.Index].files[fileIndex] != file
			})
			if count := countOperators(holders); count <= w.policy.RepairThreshold && w.findSource(observer, fileIndex) {
				return fmt.Errorf("server %d counts %d intact audited copies of file %d", observer.index, count, fileIndex)
			}
		}
	}
	return nil
}
