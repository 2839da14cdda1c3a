// Package intent lets a publisher find the publications that others may have sent, and that are not yet decided.
//
// Invariant: a registration succeeds once more voters have stored it than a quorum can do without, and a
// listing once a quorum has answered. So a listing by the same voters has every earlier, undecided intent.
// No intent affects a vote.
package intent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// Method takes a signed [protocol.IntentRequest], and returns a [protocol.IntentResult], or nothing
	// after a refusal. So an error means that the voter has an earlier release.
	Method = "intent.request/1"
	// requestTimeout bounds the read of a request, and then the wait for the voters.
	requestTimeout = 20 * time.Second
)

var (
	errNotReady     = errors.New("the server is starting, and has not yet caught up with its peers")
	errNotPublisher = errors.New("the signer is not a publisher of this archive")
)

// Config holds the dependencies of a [Service].
type Config struct {
	// DataDirectory exists.
	DataDirectory string
	Ledger        *ledger.Ledger
	Network       transport.Network
	// Ready is closed once the ledger has the newest epoch that peers can prove, and Refresh waits until it has again.
	Ready   <-chan struct{}
	Refresh func(ctx context.Context) error
	Logger  *slog.Logger
}

// Service stores a voter's intents, and serves [protocol.IntentsRoute] on any server. It is safe for concurrent use.
type Service struct {
	config Config
	store  *store
	// prunedEpoch is the last epoch against which a registration has checked the stored intents.
	prunedEpoch atomic.Uint64
}

// New loads the intents and registers the peer handler.
func New(config Config) *Service {
	s := &Service{config: config, store: openStore(filepath.Join(config.DataDirectory, "intents"), config.Ledger.ArchiveID(), config.Logger)}
	config.Network.Handle(Method, transport.Options{MaxBytes: protocol.MaxIntentRequestBytes}, s.handleRequest)
	return s
}

// checkRequest returns nil if this server can judge received, and its signer is a publisher.
func (s *Service) checkRequest(received *record) error {
	select {
	case <-s.config.Ready:
	default:
		return errNotReady
	}
	if !s.config.Ledger.Current().Members.IsPublisher(received.signed.Signer) {
		return errNotPublisher
	}
	return nil
}

func (s *Service) handleRequest(_ context.Context, _ signing.PublicKey, data []byte) ([]byte, error) {
	received, err := parseRecord(data, s.config.Ledger.ArchiveID())
	if err != nil || s.checkRequest(received) != nil {
		return nil, nil //nolint:nilerr // See Method.
	}
	state, request := s.config.Ledger.Current(), received.request
	if s.prunedEpoch.Swap(state.Header.Epoch) != state.Header.Epoch || request.Action == protocol.ListIntents {
		s.store.removeIf(func(stored protocol.IntentRequest) bool { return s.isDecided(state, stored) })
	}
	var result protocol.IntentResult
	switch request.Action {
	case protocol.RegisterIntent:
		if err := s.store.addRecord(received); err != nil {
			s.config.Logger.Warn("refusing an intent that cannot be stored", "error", err)
			return nil, nil
		}
		result.Intents = s.store.listIntents(request.Paths, true)
	case protocol.ReleaseIntent:
		s.store.releaseRecord(request.PublicationHash)
	case protocol.ListIntents:
		result.Intents = s.store.listIntents(request.Paths, false)
	default:
		return nil, nil
	}
	result.Epoch = s.config.Ledger.Current().Header.Epoch // Another request may have pruned by a later epoch than state.
	return signing.Encode(result), nil
}

// hasDraftEpoch reports whether state is at least as new as the epoch that the signer of request had verified.
func (s *Service) hasDraftEpoch(state *ledger.State, request protocol.IntentRequest) bool {
	return request.LastValidEpoch <= state.Header.Epoch+s.config.Ledger.Genesis().Policy.ValidEpochCount
}

// isDecided reports whether state proves that no later epoch can have the publication of request.
func (s *Service) isDecided(state *ledger.State, request protocol.IntentRequest) bool {
	if request.IsExpired(state.Header.Epoch, state.Members.CancelledLastValidEpoch) {
		return true
	}
	entry, _, err := state.Tree.Lookup(request.Operation.Path, request.Operation.LookupEpoch())
	return err == nil && s.hasDraftEpoch(state, request) && request.IsDecidedIn(entry)
}

// ServeHTTP serves a POST to [protocol.IntentsRoute].
func (s *Service) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(2 * requestTimeout)) // Not every listener supports it.
	data, err := io.ReadAll(http.MaxBytesReader(w, request.Body, protocol.MaxIntentRequestBytes))
	var received *record
	if err == nil {
		received, err = parseRecord(data, s.config.Ledger.ArchiveID())
	}
	if err != nil {
		http.Error(w, fmt.Sprintf("read an intent of at most %d bytes: %v", protocol.MaxIntentRequestBytes, err), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	switch result, err := s.forwardRequest(ctx, received, data); {
	case errors.Is(err, errNotPublisher):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		w.Header().Set("Retry-After", "1")
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", protocol.ContentType)
		_, _ = w.Write(signing.Encode(result)) // A client that left asks again.
	}
}

// forwardRequest sends data, the encoding of received, to the voters.
func (s *Service) forwardRequest(ctx context.Context, received *record, data []byte) (protocol.IntentResult, error) {
	err := s.checkRequest(received)
	// A later epoch may have other publishers and other voters.
	if errors.Is(err, errNotPublisher) || (err == nil && !s.hasDraftEpoch(s.config.Ledger.Current(), received.request)) {
		if err = s.config.Refresh(ctx); err == nil {
			err = s.checkRequest(received)
		}
	}
	if err != nil {
		return protocol.IntentResult{}, err
	}
	switch voters := s.config.Ledger.Current().Voters; received.request.Action {
	case protocol.ReleaseIntent:
		for _, voter := range voters {
			s.config.Network.Send(voter, Method, data)
		}
		return protocol.IntentResult{}, nil
	case protocol.RegisterIntent:
		return s.collectResults(ctx, voters, len(voters)-voters.QuorumSize()+1, data)
	default:
		return s.collectResults(ctx, voters, voters.QuorumSize(), data)
	}
}

// collectResults sends data to every voter, and merges the first neededCount results.
func (s *Service) collectResults(ctx context.Context, voters membership.VoterSet, neededCount int, data []byte) (merged protocol.IntentResult, _ error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *protocol.IntentResult, len(voters))
	for _, voter := range voters {
		calls.Go(func() { results <- s.callVoter(ctx, voter, data) })
	}
	intents := map[signing.Hash]protocol.Intent{}
	for answerCount, failureCount := 0, 0; answerCount < neededCount; {
		result := <-results
		if result == nil {
			if failureCount++; len(voters)-failureCount < neededCount {
				return merged, fmt.Errorf("no quorum: %d of %d voters did not answer, and %d must", failureCount, len(voters), neededCount)
			}
			continue
		}
		answerCount, merged.Epoch = answerCount+1, max(merged.Epoch, result.Epoch)
		for _, intent := range result.Intents {
			hash := signing.HashValue("intent/1", intent.Request)
			if known, isKnown := intents[hash]; (isKnown && intent.AgeMilli < known.AgeMilli) || (!isKnown && len(intents) < protocol.MaxIntentCount) {
				intents[hash] = intent
			}
		}
	}
	merged.Intents = slices.Collect(maps.Values(intents))
	return merged, nil
}

// callVoter returns nil after a failure or a refusal. A voter of an earlier release has no intents, and stops no save.
func (s *Service) callVoter(ctx context.Context, voter signing.PublicKey, data []byte) *protocol.IntentResult {
	response, err := s.config.Network.Call(ctx, voter, Method, data)
	if _, lacksMethod := errors.AsType[*transport.RemoteError](err); lacksMethod {
		return &protocol.IntentResult{}
	} else if err != nil {
		return nil
	}
	result, err := signing.Decode[protocol.IntentResult](response)
	if err != nil || slices.ContainsFunc(result.Intents, func(intent protocol.Intent) bool {
		return len(signing.Encode(intent.Request)) > protocol.MaxIntentRequestBytes
	}) {
		return nil
	}
	return &result
}
