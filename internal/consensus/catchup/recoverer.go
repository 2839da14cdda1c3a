package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// concurrentPollCount bounds the servers that a draft asks at a time.
	concurrentPollCount = 64
	// maxDraftPassCount bounds how often a draft asks again because an import has changed the membership or the epoch.
	maxDraftPassCount = 4
)

// Recoverer carries out the commands of the server's operator that start or accept a generation. No peer can call it.
type Recoverer struct {
	service *Service
	key     signing.PrivateKey
}

// NewRecoverer returns the recoverer of the server with key.
func NewRecoverer(service *Service, key signing.PrivateKey) Recoverer { return Recoverer{service, key} }

// DraftRequest is the argument of [Recoverer.Draft].
type DraftRequest struct {
	// RemovedServers holds the names or IDs of the servers that the recovery removes.
	RemovedServers []string `json:"removed_servers"`
	// KnownRecords are superseded in addition to those of the reachable servers.
	KnownRecords trustfile.KnownRecords `json:"known_records"`
	// UsesOperatorKeys sets that field of the record even if a quorum of the voters is reachable.
	UsesOperatorKeys bool `json:"uses_operator_keys,omitempty"`
}

// RecoveryResult is the result of [Recoverer.Draft] and [Recoverer.Sign].
type RecoveryResult struct {
	File trustfile.RecoveryFile `json:"file"`
	// Warnings name what the recovery may lose.
	Warnings []string `json:"warnings,omitempty"`
	// IsStarted means that the ledger has the recovery.
	IsStarted bool `json:"started,omitempty"`
}

// Draft returns an unsigned recovery. Its base is the newest descendant of the ledger that a reachable server has, which
// the ledger imports even if the anchor is later. It supersedes the record of every reachable server,
// but of a removed one only if the ledger's admins and voters have signed it: former keys can forge the last generation.
func (r Recoverer) Draft(ctx context.Context, request DraftRequest) (result RecoveryResult, err error) {
	s, known := r.service, trustfile.KnownRecords{}
	known.Merge(request.KnownRecords)
	var state *ledger.State
	var poll serverPoll
	for passCount := 0; passCount < maxDraftPassCount && state != s.ledger.Current(); passCount++ {
		state = s.ledger.Current()
		poll = r.pollServers(ctx, state)
		for key, chain := range poll.otherChains {
			isPeer := func(reference string) bool {
				removed, _ := findActiveServer(state.Members, reference) // The final state decides about an error.
				return removed == key
			}
			isRemoved := slices.ContainsFunc(request.RemovedServers, isPeer)
			chain.Transitions = slices.DeleteFunc(chain.Transitions, func(first certificate.Transition) bool {
				return isRemoved && certificate.AuthorizeRecovery(s.ledger.ArchiveID(), first, state.Header, state.Members) != nil
			})
			addRecords(known, chain)
		}
	}
	result.Warnings = poll.warnings
	if state = s.ledger.Current(); state.Header.Epoch == 0 || ctx.Err() != nil {
		return result, cmp.Or(ctx.Err(), errors.New("neither this server nor a reachable one has an epoch; restore a backup of the data directory first"))
	}
	if anchor := s.buildPosition(state).Header; anchor != state.Header {
		result.Warnings = append(result.Warnings, fmt.Sprintf("This server has known epoch %d, which no reachable server has.", anchor.Epoch))
		if anchor.MembershipRoot != state.Header.MembershipRoot {
			result.Warnings = append(result.Warnings, "The members have changed since. If a server that joined later still runs, draft the recovery beside that one.")
		}
		if anchor.RecordHash != (signing.Hash{}) {
			known.Merge(trustfile.KnownRecords{anchor.RecordHash: membership.GetGeneration(anchor.Epoch)})
		}
	}
	file := trustfile.RecoveryFile{Genesis: s.ledger.Genesis(), BaseMembers: state.Members}
	if file.BaseChain, err = s.ledger.ChainTo(state, 0, math.MaxInt); err != nil {
		return result, err
	}
	proof, _ := signing.Decode[certificate.Chain](s.halts.get().Chain) // Without a proof, the chain is empty.
	addRecords(known, file.BaseChain)
	addRecords(known, proof)
	record := known.DraftSuccessor()
	if record.Generation > membership.MaxGeneration {
		return result, fmt.Errorf("generation=%d is the last; if a server shows a forged one, name it with --remove. %s", membership.MaxGeneration, strings.Join(result.Warnings, " "))
	}
	record.UsesOperatorKeys = request.UsesOperatorKeys || needsOperatorKeys(state.Members, append(poll.reachable, s.self))
	for _, reference := range request.RemovedServers {
		key, err := findActiveServer(state.Members, reference)
		if err != nil {
			return result, err
		}
		record.RemovedServers = append(record.RemovedServers, key)
	}
	if file.First, file.Members, err = state.History.DraftRecovery(record); err != nil {
		return result, err
	}
	file.AddAuthority(membership.NewRecoveryAuthority(state.Members)) // A base of formats 1 to 3 names none, but a lost header may.
	result.File = file
	return result, nil
}

// needsOperatorKeys reports whether the reachable voters are no quorum, or an admin's signature also counts as an operator's.
func needsOperatorKeys(members *membership.Membership, reachable []signing.PublicKey) bool {
	authority, signers := membership.NewRecoveryAuthority(members), map[signing.PublicKey]bool{}
	for _, key := range reachable {
		signers[key] = true
	}
	isAdmin := func(key signing.PublicKey) bool { return slices.Contains(authority.Admins, key) }
	return trustfile.CheckOperatorQuorum(authority, signers) != nil || slices.ContainsFunc(authority.OperatorKeys, isAdmin)
}

func addRecords(known trustfile.KnownRecords, chain certificate.Chain) {
	for _, transition := range chain.Transitions {
		if transition.Recovery != nil {
			known.Add(transition.Recovery.Record)
		}
	}
}

func findActiveServer(members *membership.Membership, reference string) (signing.PublicKey, error) {
	var keys []signing.PublicKey
	for _, server := range members.Servers {
		if server.State == membership.ServerActive && (server.Name == reference || strings.EqualFold(server.Key.String(), reference)) {
			keys = append(keys, server.Key)
		}
	}
	if len(keys) != 1 {
		return signing.PublicKey{}, fmt.Errorf("%d active servers have the name or ID %.100q, expected 1", len(keys), reference)
	}
	return keys[0], nil
}

// serverPoll is the result of [Recoverer.pollServers].
type serverPoll struct {
	// warnings names each server that is unreachable or has another history.
	warnings  []string
	reachable []signing.PublicKey
	// otherChains has, by server, the chains that the ledger has not imported. Each is verified from the genesis.
	otherChains map[signing.PublicKey]certificate.Chain
}

// pollServers asks every active server of state, and those that only the anchor knows. It imports what descends from the ledger.
func (r Recoverer) pollServers(ctx context.Context, state *ledger.State) serverPoll {
	s := r.service
	servers := slices.DeleteFunc(slices.Clone(state.Members.Servers), func(server membership.Server) bool {
		return server.State != membership.ServerActive || server.Key == s.self
	})
	memberCount := len(servers)
	for _, key := range s.introduceAnchorPeers() {
		if _, isMember := state.Members.FindServer(key); !isMember {
			servers = append(servers, membership.Server{Key: key})
		}
	}
	answers := make([]*status, len(servers))
	var calls errgroup.Group
	calls.SetLimit(concurrentPollCount)
	for index, server := range servers {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
			defer cancel()
			if answer, err := callPeer[status](ctx, s, server.Key, statusMethod, statusRequest{}); err == nil && answer.HeaderHash != nil {
				answers[index] = &answer
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	poll := serverPoll{otherChains: map[signing.PublicKey]certificate.Chain{}}
	for index, server := range servers {
		name := fmt.Sprintf("Server %s, which joined after epoch %d,", server.Key, state.Header.Epoch)
		if index < memberCount {
			name = fmt.Sprintf("Server %q of operator %q", server.Name, state.Members.Operators[server.OperatorIndex].Name)
		}
		if answers[index] == nil {
			poll.warnings = append(poll.warnings, name+" is unreachable. Any later epoch that it has is lost until it is merged.")
			continue
		}
		chain, warning := r.mergeServer(ctx, server.Key, *answers[index])
		poll.reachable, poll.otherChains[server.Key] = append(poll.reachable, server.Key), chain
		if warning != "" {
			poll.warnings = append(poll.warnings, name+" "+warning)
		}
	}
	return poll
}

// mergeServer returns the chain of peer, or nothing if the ledger has, or has imported, its newest header.
func (r Recoverer) mergeServer(ctx context.Context, peer signing.PublicKey, answer status) (_ certificate.Chain, warning string) {
	s := r.service
	hasHeader := func() bool {
		hash, err := s.ledger.Current().History.FindHeaderHash(answer.Epoch)
		return err == nil && hash == *answer.HeaderHash
	}
	state := s.ledger.Current()
	if hasHeader() || (answer.Epoch > state.Header.Epoch && s.importSnapshot(ctx, state, s.buildLedgerPosition(state), peer) == nil) {
		return certificate.Chain{}, ""
	}
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	chain, decision, err := s.fetchDecision(ctx, s.buildLedgerPosition(state), peer)
	if err == nil && decision.Action == certificate.Ignore {
		return chain, ""
	}
	return chain, fmt.Sprintf("has epoch %d, which this server cannot import. The recovery abandons it.", answer.Epoch)
}

// Sign ends the server's voting in its generation for good, and adds its signature to file if that counts.
// The server then follows the recovery without a further command. It starts it if it has the base and every signature.
func (r Recoverer) Sign(ctx context.Context, file trustfile.RecoveryFile) (RecoveryResult, error) {
	s, first := r.service, file.First.Certificate.Header
	if actual := file.Genesis.ArchiveID(); actual != s.ledger.ArchiveID() {
		return RecoveryResult{}, fmt.Errorf("the recovery is for archive %s, expected %s", actual, s.ledger.ArchiveID())
	}
	// The ledger may lack the base, or a server may have an epoch after it by now.
	reachable := r.pollServers(ctx, s.ledger.Current()).reachable
	state := s.ledger.Current()
	if hash, err := state.History.FindHeaderHash(first.Epoch); err == nil && hash == first.Hash() {
		return RecoveryResult{File: file, IsStarted: true}, r.acceptFirstHeader(state)
	}
	if !file.HasAdminSignatures() && !file.First.Recovery.Record.UsesOperatorKeys {
		return RecoveryResult{}, errors.New("the admins must sign first, since a server that has signed votes no more until the recovery starts")
	}
	own := s.buildPosition(state)
	if own.IsVoter && own.Header == state.Header && certificate.HasAncestry(own.Header) {
		file.AddAuthority(membership.NewRecoveryAuthority(state.Members))
	}
	_ = file.Sign(r.key) // Only a voter's signature counts. No result has it before the anchor is synced.
	if err := cmp.Or(checkSignable(state, own, file), checkReachableVoters(file, reachable)); err != nil {
		return RecoveryResult{}, err
	}
	nextGenerationEpoch := (membership.GetGeneration(own.Header.Epoch) + 1) * membership.EpochsPerGeneration
	if err := cmp.Or(s.anchor.StopVotingBefore(nextGenerationEpoch), s.halts.accept(first.Hash())); err != nil {
		return RecoveryResult{}, err
	}
	// The voter may have committed an epoch meanwhile.
	state = s.ledger.Current()
	if err := checkSignable(state, own, file); err != nil {
		return RecoveryResult{}, err
	}
	s.logger.Warn("the operator has signed a recovery, so this server votes no more in its generation", "first_epoch", first.Epoch, "epoch", state.Header.Epoch)
	if file.CheckSignatures() != nil || state.HeaderHash != first.ParentHash {
		return RecoveryResult{File: file}, nil
	}
	return RecoveryResult{File: file, IsStarted: true}, state.History.StartGeneration(ctx, file.First, file.Members)
}

// checkSignable refuses a recovery that the server could not follow, or that would needlessly lose its epochs.
func checkSignable(state *ledger.State, own certificate.Position, file trustfile.RecoveryFile) error {
	record, base := file.First.Recovery.Record, file.BaseChain.Latest.Header
	if !record.Supersedes(own.Header.RecordHash) || record.Generation <= membership.GetGeneration(own.Header.Epoch) {
		return fmt.Errorf("the recovery does not supersede that of this server's epoch=%d; draft it again while this server is reachable", own.Header.Epoch)
	}
	hash, err := state.History.FindHeaderHash(base.Epoch)
	isUnknown := errors.Is(err, ledger.ErrNotStored) && !state.Members.BaseEpochs.IsSkipped(base.Epoch, state.Header.Epoch)
	if state.Header.Epoch > base.Epoch && (isUnknown || hash == record.BaseHash) {
		return fmt.Errorf("the recovery continues from epoch=%d, and would lose this server's epoch=%d; draft it again on this server, "+
			"or run `mirrormesh recover accept` if it has started", base.Epoch, state.Header.Epoch)
	}
	return nil
}

// checkReachableVoters refuses a recovery whose quorum needs an operator's signature in place of a reachable voter.
// Only its own signature stops a voter, so those voters could go on confirming saves that the recovery loses.
func checkReachableVoters(file trustfile.RecoveryFile, reachable []signing.PublicKey) error {
	authority, signers := membership.NewRecoveryAuthority(file.BaseMembers), trustfile.ListSigners(file.First)
	hasQuorum := trustfile.CheckOperatorQuorum(authority, signers) == nil
	var names []string
	for _, operator := range file.BaseMembers.Operators {
		if signers[operator.Key] && !signers[operator.Voter] && slices.Contains(reachable, operator.Voter) {
			names = append(names, operator.Name)
			delete(signers, operator.Key)
		}
	}
	if hasQuorum && trustfile.CheckOperatorQuorum(authority, signers) != nil {
		return fmt.Errorf("an operator's key signs only for a voter that is gone, and those of operators %q are running; run `mirrormesh recover sign` beside them", names)
	}
	return nil
}

// acceptFirstHeader restarts the services with the operator's approval if state is the first epoch of a generation. See [HaltStore.ApplyAcceptance].
func (r Recoverer) acceptFirstHeader(state *ledger.State) error {
	if !membership.StartsGeneration(state.Header.Epoch) {
		return nil
	}
	err := r.service.halts.accept(state.HeaderHash)
	if err == nil {
		r.service.changeHistory(nil, ErrNewGeneration)
	}
	return err
}

// AcceptRequest is the argument of [Recoverer.Accept].
type AcceptRequest struct {
	// Chain is the encoded chain of an archive file. Without it, the request is for the recovery at which the server has halted.
	Chain []byte `json:"chain,omitempty"`
	// ExpectedReason is the result of a preview. Without it, the request is that preview, and changes nothing.
	ExpectedReason string `json:"expected_reason,omitempty"`
}

// Accept moves the server to another history, and returns why that conflicts with its own.
// The result is empty if there is no conflict, and nothing to abandon.
func (r Recoverer) Accept(request AcceptRequest) (reason string, err error) {
	s, state := r.service, r.service.ledger.Current()
	change, err := r.planRecovery(state)
	if request.Chain != nil {
		change, err = r.planArchiveFile(state, request.Chain)
	}
	switch {
	case err != nil:
		return "", err
	case change.target == nil:
		if err := s.halts.check(state.Header.Epoch); err != nil {
			return "", err
		}
		if conflicts := s.DescribeConflicts(); len(conflicts) > 0 && request.Chain == nil {
			return "", fmt.Errorf("nobody that this server trusts has signed a recovery; to follow another history, name an archive file from its admins. %s", conflicts[0])
		}
		return "", r.acceptFirstHeader(state)
	case request.ExpectedReason == "":
		return change.reason, nil
	case request.ExpectedReason != change.reason:
		return "", fmt.Errorf("the conflict has changed since it was shown: %s", change.reason)
	}
	// The server stays halted while it stops, and halts again if it stops before its anchor has moved.
	s.changeHistory(change.target, fmt.Errorf("%w: the operator has accepted epoch=%d", change.cause, change.target.Header.Epoch))
	return change.reason, s.halts.leave(change.firstHeaderHash)
}

// acceptedChange describes a move to another history. Its target is nil if there is none.
type acceptedChange struct {
	target          *certificate.Checkpoint
	firstHeaderHash signing.Hash
	reason          string
	// cause is the error with which Run ends.
	cause error
}

func (r Recoverer) planRecovery(state *ledger.State) (acceptedChange, error) {
	s, halt := r.service, r.service.halts.get()
	chain, err := signing.Decode[certificate.Chain](halt.Chain)
	if err != nil || !halt.isHalted(state.Header.Epoch) {
		return acceptedChange{}, nil
	}
	own := s.buildPosition(state)
	decision, err := certificate.Decide(s.ledger.ArchiveID(), own, chain)
	if decision.Action != certificate.AwaitAcceptance && decision.Action != certificate.Follow {
		return acceptedChange{}, nil // The server stays halted, which Accept reports.
	}
	return acceptedChange{&decision.Verified.Checkpoint, decision.Recovery.Certificate.Header.Hash(), halt.Reason, selectFollowCause(state, own)}, err
}

func (r Recoverer) planArchiveFile(state *ledger.State, encoded []byte) (acceptedChange, error) {
	s := r.service
	chain, err := signing.Decode[certificate.Chain](encoded)
	if err != nil {
		return acceptedChange{}, err
	}
	verified, err := certificate.GenesisCheckpoint(s.ledger.Genesis()).VerifyChain(s.ledger.ArchiveID(), chain)
	if err != nil {
		return acceptedChange{}, fmt.Errorf("the archive file is not of archive %s: %w", s.ledger.ArchiveID(), err)
	}
	for _, own := range []certificate.Position{s.buildLedgerPosition(state), s.buildPosition(state)} {
		// An archive file has no proof of ancestry, so without a halt its later epoch is taken for a descendant.
		decision, err := certificate.Decide(s.ledger.ArchiveID(), own, verified.Chain)
		if decision.Action > certificate.Import || (err != nil && s.halts.check(state.Header.Epoch) != nil) {
			reason := fmt.Sprintf("epoch=%d of the archive file is of another history than this server's", verified.Checkpoint.Header.Epoch)
			return acceptedChange{&verified.Checkpoint, verified.Checkpoint.Header.Hash(), reason, selectFollowCause(state, own)}, nil
		}
	}
	return acceptedChange{}, nil
}
