package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueRotatedKeyBarsItsOperator(t *testing.T) {
	runCluster(t, 5, 10, nil, func(c *cluster) {
		const formerVoter = 8
		c.removeServer(formerVoter)
		for _, s := range c.servers {
			s.Enqueue(c.newDoubleVote(formerVoter))
		}
		time.Sleep(2 * c.archive.Genesis.Policy.EpochInterval)
		isBarred := c.getMembers().Operators[4].VoteBarred
		knownissue.ExpectFailure(c.t, !isBarred, "isBarred=%t after a double vote that a removed key signed", isBarred)
	})
}

func TestKnownIssueWithheldLargeProposalDelaysSaves(t *testing.T) {
	maxDuration := slices.Max(measureWithheldProposals(t))
	knownissue.ExpectFailure(t, maxDuration < 2*time.Second, "maxDuration=%v of a small save", maxDuration)
}

func TestKnownIssueStalledProposersDelayALargePublish(t *testing.T) {
	elapsed := submitBesideStalledReceivers(t)
	knownissue.ExpectFailure(t, elapsed < 10*time.Second, "elapsed=%v for a change of 3 MB", elapsed)
}

// Server 0 has the certificate of a recovery's first save, and is down. Servers 1 and 2 have its lock.
// Server 3 was not restored, and returns with a lock of the lost history on the same epoch, from a later round.
func TestKnownIssueReturningVotersLockUndoesARecoveredSave(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		for _, s := range c.servers {
			s.stop()
		}
		source := ledgertest.Open(c.t, c.archive)
		lockChange := func(round uint64, serverIndexes ...int) certificate.Header {
			certified, set := source.Certify(c.newFileChange())
			header, voters := certified.Header, source.Current().Voters
			entry := certificatetest.SignQuorum(c.archive, voters, certificate.Vote{Type: certificate.Timeout, Epoch: header.Epoch, Round: round - 1})
			prepares := certificatetest.SignQuorum(c.archive, voters, certificate.Vote{Type: certificate.Prepare, Epoch: header.Epoch, Round: round, HeaderHash: header.Hash()})
			for _, serverIndex := range serverIndexes {
				state := epoch.State{Epoch: header.Epoch, Entry: &entry, Lock: &epoch.Lock{Header: header, Prepares: prepares}, ChangeSet: signing.Encode(set)}
				if err := c.servers[serverIndex].store.save(state); err != nil {
					c.t.Fatal(err)
				}
			}
			return header
		}
		lockChange(9, 3)
		time.Sleep(time.Hour)
		saved := lockChange(2, 1, 2)
		for _, serverIndex := range []int{1, 2, 3} {
			c.start(serverIndex)
		}
		c.waitUntil("an epoch is certified", 5*time.Minute, func() bool { return c.servers[1].ledger.Current().Header.Epoch >= saved.Epoch })
		actual, err := c.servers[1].ledger.Certificate(saved.Epoch)
		if err != nil {
			c.t.Fatal(err)
		}
		knownissue.ExpectFailure(c.t, actual.Header == saved, "epoch=%d has the header of the lost history", saved.Epoch)
	})
}
