package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// mergedGenerationMethod has no request. The answer is the server's generation in decimal, or empty while it may have a lost history.
	mergedGenerationMethod = "node.merged-generation/1"
	// mergedGenerationFileName is the file in the data directory with the last generation in which every server has so answered.
	mergedGenerationFileName = "merged-generation"
	// surveyCallsPerInterval is by epoch interval, so 600 servers take an hour.
	surveyCallsPerInterval = 10
	surveyCallTimeout      = 10 * time.Second
	maxLoggedServerCount   = 20
)

// mergeSurvey finds out when no server has a lost history left. Until then this one may have the last copy of a lost save without its epoch.
// It lasts for one start of the services, and so for one generation.
type mergeSurvey struct {
	self    signing.PublicKey
	ledger  *ledger.Ledger
	network transport.Network
	path    string
	logger  *slog.Logger
	// hasLostHistory reports whether this server may have one.
	hasLostHistory func() bool
	// generation is that of the start. isComplete is for it.
	generation string
	isComplete atomic.Bool
}

// register reads the result of an earlier start, and answers the surveys of other servers.
func (s *mergeSurvey) register() {
	epoch := s.ledger.Current().Header.Epoch
	saved, _ := os.ReadFile(s.path) // Without it, the survey runs again.
	s.generation = formatGeneration(epoch)
	s.isComplete.Store(membership.GetGeneration(epoch) == 0 || string(saved) == s.generation)
	s.network.Handle(mergedGenerationMethod, transport.Options{MaxBytes: 1, Priority: transport.PriorityNormal}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) {
		if s.hasLostHistory() {
			return nil, nil
		}
		return []byte(s.generation), nil
	})
}

func (s *mergeSurvey) isMergePending() bool {
	return !s.isComplete.Load() || s.generation != formatGeneration(s.ledger.Current().Header.Epoch)
}

// run asks each active server until it has once answered that it has no lost history. It returns earlier if ctx ends.
func (s *mergeSurvey) run(ctx context.Context) {
	interval, isMerged := s.ledger.Genesis().Policy.EpochInterval, map[signing.PublicKey]bool{s.self: true}
	for roundIndex := 0; !s.isComplete.Load() && ctx.Err() == nil; roundIndex++ {
		pending := slices.DeleteFunc(slices.Clone(s.ledger.Current().Members.Servers), func(server membership.Server) bool {
			return server.State != membership.ServerActive || isMerged[server.Key]
		})
		if len(pending) == 0 {
			s.isComplete.Store(true)
			_ = durable.WriteFile(s.path, []byte(s.generation), 0o644) // Without it, the next start asks again.
			break
		}
		if roundIndex == 1 {
			var names []string
			for _, server := range pending[:min(len(pending), maxLoggedServerCount)] {
				names = append(names, server.Name)
			}
			s.logger.Info("keeping possibly lost saves until these servers have no lost history, or are removed", "server_count", len(pending), "servers", names)
		}
		if roundIndex > 0 && wakeup.Sleep(ctx, interval) != nil {
			break
		}
		for _, index := range rand.Perm(len(pending)) {
			if wakeup.Sleep(ctx, interval/surveyCallsPerInterval) == nil {
				isMerged[pending[index].Key] = s.askServer(ctx, pending[index].Key)
			}
		}
	}
}

func (s *mergeSurvey) askServer(ctx context.Context, key signing.PublicKey) (isMerged bool) {
	ctx, cancel := context.WithTimeout(ctx, surveyCallTimeout)
	defer cancel()
	answer, err := s.network.Call(ctx, key, mergedGenerationMethod, nil)
	return err == nil && string(answer) == s.generation
}
