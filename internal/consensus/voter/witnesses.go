package voter

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// witnessSelector appoints a sole voter's witnesses among the servers that run. A server that
// became one by its admission alone would stop all saving until its first start.
type witnessSelector struct {
	service *Service
	// silentSince holds the first unanswered probe of each witness that has not answered since.
	silentSince map[signing.PublicKey]time.Time
}

// run returns when ctx ends.
func (w *witnessSelector) run(ctx context.Context) {
	config := w.service.config
	w.silentSince = map[signing.PublicKey]time.Time{}
	for ctx.Err() == nil {
		state := config.Ledger.Current()
		next := state.Superseded()
		var retry <-chan time.Time
		if state.Members.HasFormat(4) && slices.Equal(state.Voters, membership.VoterSet{w.service.key}) {
			witnesses := selectWitnesses(state.Members, func(key signing.PublicKey) bool { return w.isUsable(ctx, state, key) })
			if !slices.Equal(witnesses, state.Members.Witnesses) {
				w.appoint(ctx, state, witnesses)
			}
			next, retry = nil, time.After(config.Policy.RoundTimeout)
		}
		select {
		case <-ctx.Done():
		case <-next:
		case <-retry:
		}
	}
}

// selectWitnesses returns the current witnesses and then the oldest other servers for which isUsable
// is true: three, or the first if there are fewer. It skips a server that is about to claim a vacant vote.
func selectWitnesses(members *membership.Membership, isUsable func(signing.PublicKey) bool) (witnesses []signing.PublicKey) {
	candidates := slices.Clone(members.Witnesses)
	for _, server := range members.Servers {
		if server.State != membership.ServerActive || slices.Contains(members.Witnesses, server.Key) || slices.Contains(members.VoterSet(), server.Key) {
			continue
		}
		if operator, isCandidate := findCandidacy(members, server.Key); !isCandidate || operator.HasVoter() {
			candidates = append(candidates, server.Key)
		}
	}
	for _, key := range candidates {
		if isUsable(key) {
			if witnesses = append(witnesses, key); len(witnesses) == membership.MaxWitnessCount {
				return witnesses
			}
		}
	}
	return witnesses[:min(1, len(witnesses))]
}

// isUsable reports whether server follows the ledger and is not draining. A witness may be silent for the takeover delay.
func (w *witnessSelector) isUsable(ctx context.Context, state *ledger.State, server signing.PublicKey) bool {
	config, isWitness := w.service.config, slices.Contains(state.Members.Witnesses, server)
	if status := config.GetAuditStatus(server); status.IsExcluded || status.IsDraining {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, config.Policy.RoundTimeout)
	defer cancel()
	response, err := config.Network.Call(ctx, server, MethodPosition, nil)
	position, _ := signing.Decode[epoch.Position](response) // After an error its epoch is 0.
	isCurrent := err == nil && position.Epoch >= max(1, state.Header.Epoch)
	if isCurrent || !isWitness {
		delete(w.silentSince, server)
		return isCurrent
	}
	if w.silentSince[server].IsZero() {
		w.silentSince[server] = time.Now()
	}
	return time.Since(w.silentSince[server]) < config.Policy.TakeoverDelay
}

func (w *witnessSelector) appoint(ctx context.Context, state *ledger.State, witnesses []signing.PublicKey) {
	config := w.service.config
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	change := membership.NewWitnessChange(config.ArchiveID, config.Key, state.Members, state.Header.Epoch, witnesses)
	if appointedEpoch, err := w.service.Submit(ctx, changeset.Change{Membership: &change}); err != nil {
		config.Logger.Warn("could not appoint witnesses", "witnesses", witnesses, "error", err)
	} else {
		config.Logger.Info("appointed witnesses", "witnesses", witnesses, "epoch", appointedEpoch)
	}
}
