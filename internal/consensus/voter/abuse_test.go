package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func (c *cluster) getMembers() *membership.Membership { return c.servers[0].ledger.Current().Members }

func (c *cluster) signEdit(change membership.Change, keys ...signing.PrivateKey) changeset.Change {
	change, _ = c.getMembers().DraftChange(change, change.LastValidEpoch)
	return changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(c.archive.ID, keys...))}
}

func (c *cluster) removeServer(serverIndex int) {
	operatorIndex := c.getMembers().Servers[serverIndex].OperatorIndex
	removal := membership.Change{Kind: membership.EditServers, Operator: c.getMembers().Operators[operatorIndex].Name, Keys: []signing.PublicKey{c.getKey(serverIndex)}}
	c.submit(0, c.signEdit(removal, c.archive.OperatorKeys[operatorIndex]), noTimeout)
}

func (c *cluster) newDoubleVote(serverIndex int) changeset.Change {
	signVote := func(headerByte byte) evidence.SignedVote {
		return signing.Sign(c.archive.ServerKeys[serverIndex], c.archive.ID, certificate.Vote{Type: certificate.Commit, Epoch: 1, HeaderHash: signing.Hash{headerByte}})
	}
	return changeset.Change{Evidence: new(evidence.NewDoubleVote(c.archive.ID, signVote(1), signVote(2)))}
}

func (c *cluster) newLargeFileChange() changeset.Change {
	var operations []changeset.Operation
	for index := range 500 {
		operations = append(operations, changesettest.Add(fmt.Sprintf("large/%d", index), fmt.Append(nil, index)))
	}
	return changesettest.Sign(c.archive, operations...)
}

// requireRefusal requires a server to reject a valid change, and voters to decline it in a proposal.
func (c *cluster) requireRefusal(change changeset.Change, expected string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err := c.servers[0].Submit(ctx, change)
	if _, isRejection := errors.AsType[*changeset.Rejection](err); !isRejection || !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("Submit = %v, expected a rejection with %q", err, expected)
	}
	isRefused := make(chan bool)
	time.Sleep(time.Second) // Virtual time, in which every voter reaches the newest epoch.
	for _, s := range []*server{c.servers[0], c.servers[2]} {
		if s.post(ctx, func() { isRefused <- s.application.IsRefused(signing.Encode(changeset.Set{change})) }) != nil || !<-isRefused {
			c.t.Fatalf("server %s would prepare the change", s.key)
		}
	}
}

func TestRemovedKeyBarsItsOperatorOnlyIfItJustVoted(t *testing.T) {
	runCluster(t, 5, 10, nil, func(c *cluster) {
		const standby, oldVoter, recentVoter = 5, 6, 8
		c.removeServer(oldVoter)
		for range membership.VoteLiabilityEpochCount {
			c.saveFile(0, time.Minute)
		}
		c.removeServer(standby)
		c.removeServer(recentVoter)
		for _, serverIndex := range []int{standby, oldVoter, recentVoter} {
			c.submit(0, c.newDoubleVote(serverIndex), time.Minute)
			if state := c.getMembers().Servers[serverIndex].State; state != membership.ServerExcluded {
				t.Errorf("server %d: state=%v, expected it to be excluded", serverIndex, state)
			}
		}
		for index, operator := range c.getMembers().Operators {
			if operator.VoteBarred != (index == 4) || operator.NeedsApproval != (index == 4) {
				t.Errorf("operator %d: voteBarred=%v needsApproval=%v", index, operator.VoteBarred, operator.NeedsApproval)
			}
		}
	})
}

// A released voter keeps evidence in its pool, and wakes the others, until an epoch has it.
func TestFormat2CertifiesEvidenceAgainstARemovedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startArchiveCluster(t, membershiptest.NewFormat2(5, 10), nil)
		defer c.close()
		const standby = 5
		c.removeServer(standby)
		c.submit(0, c.newDoubleVote(standby), time.Minute)
		if state := c.getMembers().Servers[standby].State; state != membership.ServerExcluded {
			t.Errorf("state=%v, expected the server to be excluded", state)
		}
	})
}

func TestOperatorMovesItsVoteAtABoundedRate(t *testing.T) {
	const takeoverDelay = 30 * time.Second
	runCluster(t, 5, 10, func(_ int, config *Config) { config.Policy.TakeoverDelay = takeoverDelay }, func(c *cluster) {
		newClaim := func(moveCount int) changeset.Change {
			claim := membership.NewVoteClaim(c.archive.ID, c.archive.ServerKeys[9-moveCount%2], "operator-4", c.servers[0].ledger.Current().Header.Epoch)
			return changeset.Change{Membership: &claim}
		}
		for moveCount := range voteMoveBurstCount {
			c.submit(0, newClaim(moveCount), time.Minute)
		}
		time.Sleep(time.Second)
		c.requireRefusal(newClaim(0), "too often")
		time.Sleep(voteMoveDelayCount * takeoverDelay)
		c.submit(0, newClaim(0), time.Minute)
		time.Sleep(time.Second)
		c.requireRefusal(newClaim(1), "too often")
		c.removeServer(9)
		c.waitUntil("the operator's remaining server votes", time.Minute, func() bool { return slices.Contains(c.getMembers().VoterSet(), c.getKey(8)) })
	})
}

func TestRequestsForAFutureEpochDelayNoLargeChange(t *testing.T) {
	runCluster(t, 4, 8, nil, func(c *cluster) {
		c.removeServer(7)
		junk := signing.Encode(SubmitRequest{Epoch: 1 << 40, Change: changeset.Change{Files: &changeset.FileChange{
			Publication: signing.Signed[changeset.Publication]{Payload: make([]byte, epoch.MaxInlineBytes)},
		}}})
		ctx, cancel := context.WithCancel(context.Background())
		var requests sync.WaitGroup
		defer requests.Wait()
		defer cancel()
		for _, s := range c.servers {
			for range 30 {
				requests.Go(func() { _, _ = s.handleSubmit(ctx, c.getKey(7), junk) })
			}
		}
		c.submit(1, c.newLargeFileChange(), noTimeout)
	})
}

// fillPools stops the quorum, puts changes into the pool of each other voter in their order, and restores the quorum.
func (c *cluster) fillPools(changes ...changeset.Change) (firstEpoch uint64) {
	c.saveFile(0, noTimeout)
	time.Sleep(time.Second)
	c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return false })
	for _, s := range c.servers {
		for _, change := range changes {
			// Every change comes through one honest server, as it does from POST /v1/changes.
			_, _ = s.handleSubmit(context.Background(), c.getKey(0), signing.Encode(SubmitRequest{Change: change})) // The pool may be full.
		}
	}
	firstEpoch = c.servers[0].ledger.Current().Header.Epoch + 1
	c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
	return firstEpoch
}

// requireCertified requires change in firstEpoch, whose proposer may have built on the first pooled change alone, or in the next.
func (c *cluster) requireCertified(change changeset.Change, firstEpoch uint64) {
	c.t.Helper()
	source := c.servers[0].ledger
	c.waitUntil("two epochs have passed", 3*time.Minute, func() bool { return source.Current().Header.Epoch > firstEpoch })
	for number := firstEpoch; number <= firstEpoch+1; number++ {
		if set, _ := source.ChangeSet(number); slices.ContainsFunc(set, func(member changeset.Change) bool { return member.Hash() == change.Hash() }) {
			return
		}
	}
	c.t.Fatalf("the change is in neither epoch=%d nor the next", firstEpoch)
}

func TestPaddedEditsDisplaceNoPublication(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		var changes []changeset.Change
		for index := range 12 {
			edit := membership.Change{
				Kind: membership.SetVoterCandidates, Operator: fmt.Sprint("operator-", 1+index%3), LastValidEpoch: uint64(index),
				Address: strings.Repeat("x", changeset.MaxChangeBytes-200),
			}
			changes = append(changes, c.signEdit(edit, c.archive.OperatorKeys[1+index%3]))
		}
		publication := c.newLargeFileChange()
		c.requireCertified(publication, c.fillPools(append(changes, publication)...))
	})
}

func TestCopiesWithInvalidReceiptsFillNoPool(t *testing.T) {
	for name, test := range map[string]struct{ receiptRepeatCount, expectedCount int }{"plain": {1, 1}, "padded": {20, 0}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 4, nil, func(c *cluster) {
				c.saveFile(0, noTimeout)
				time.Sleep(time.Second)
				publication, receiver := c.newLargeFileChange(), c.servers[c.findProposer(1)]
				for variant := range 8 {
					files := *publication.Files
					files.Receipts = slices.Repeat(files.Receipts, test.receiptRepeatCount)
					files.Receipts[0].Signature[variant] ^= 1
					_, _ = receiver.handleSubmit(context.Background(), c.getKey(variant%4), signing.Encode(SubmitRequest{Change: changeset.Change{Files: &files}}))
				}
				synctest.Wait()
				if count := receiver.Status().PendingCount; count != test.expectedCount {
					c.t.Errorf("pendingCount=%d, expected %d", count, test.expectedCount)
				}
				if _, err := receiver.handleSubmit(context.Background(), c.getKey(0), signing.Encode(SubmitRequest{Change: publication})); err != nil {
					c.t.Fatalf("handleSubmit of the valid copy: %v", err)
				}
				c.waitUntil("the valid copy is certified", 10*time.Second, func() bool { return receiver.ledger.Current().Header.FileCount > 1 })
			})
		})
	}
}

func TestVotersDropAChangeThatNobodyResubmits(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		var isConnected atomic.Bool
		c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return isConnected.Load() })
		abandoned, resubmitted, receiver := c.newFileChange(), c.newFileChange(), c.servers[c.findProposer(1)]
		for _, changes := range [][]changeset.Change{{abandoned, resubmitted}, {resubmitted}} {
			for _, change := range changes {
				if _, err := receiver.handleSubmit(context.Background(), c.getKey(0), signing.Encode(SubmitRequest{Change: change})); err != nil {
					c.t.Fatal(err)
				}
			}
			time.Sleep(entryTimeout/2 + time.Second)
		}
		isConnected.Store(true)
		c.waitUntil("the resubmitted change is certified", time.Minute, func() bool { return receiver.ledger.CheckChange(resubmitted) != nil })
		time.Sleep(entryEpochCount * c.archive.Genesis.Policy.EpochInterval)
		if count := receiver.ledger.Current().Header.FileCount; count != 2 {
			c.t.Errorf("fileCount=%d, expected 2", count)
		}
	})
}

func TestOperatorCannotDeferItsRemoval(t *testing.T) {
	runCluster(t, 5, 5, nil, func(c *cluster) {
		keys := c.archive.OperatorKeys
		removal := c.signEdit(membership.Change{Kind: membership.RemoveOperator, Operator: "operator-4"}, c.archive.AdminKey, keys[0], keys[1])
		var p pool
		for variant := range uint64(101) {
			change := c.signEdit(membership.Change{Kind: membership.SetVoterCandidates, Operator: "operator-4", LastValidEpoch: variant}, keys[4])
			if variant == 50 {
				change = removal
			}
			entry := newPoolEntry(change, len(signing.Encode(change)), c.getKey(4), 4)
			entry.classify(c.getMembers())
			require.NoError(t, p.add(entry, 0))
		}
		proposal, err := c.servers[0].ledger.BuildProposal(listOldestChanges(p.entries, changeset.MaxSetBytes), time.Now())
		if err != nil || len(proposal.Set) != 1 || proposal.Set[0].Hash() != removal.Hash() || len(p.entries) != 1+maxSubjectEntryCount {
			t.Errorf("set=%+v entryCount=%d error=%v, expected the removal, and %d edits in the pool", proposal.Set, len(p.entries), err, maxSubjectEntryCount)
		}
	})
}

func TestEvidenceThatFindsThePoolFullIsCertifiedLater(t *testing.T) {
	const accused = 9
	var stored atomic.Pointer[evidence.Evidence]
	configure := func(_ int, config *Config) {
		config.LoadEvidence = func(signing.PublicKey) (evidence.Evidence, bool) { return *stored.Load(), true }
	}
	runCluster(t, 5, 10, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		filler, dropped := c.newDoubleVote(7), c.newDoubleVote(accused)
		stored.Store(dropped.Evidence)
		for _, s := range c.servers {
			err := s.post(context.Background(), func() {
				for _, change := range []changeset.Change{filler, dropped} {
					s.addLocalEntry(&poolEntry{change: change, hash: change.Hash(), byteCount: maxOperatorPoolBytes, operatorIndex: localOperatorIndex, isLocal: true})
				}
			})
			require.NoError(t, err)
		}
		c.waitUntil("the dropped evidence is certified", time.Minute, func() bool { return c.getMembers().Servers[accused].State == membership.ServerExcluded })
	})
}
