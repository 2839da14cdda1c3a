package voter

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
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
	withholdChangeSet := func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
		if message.Kind == epoch.KindChangeSet {
			return nil
		}
		if message.Kind == epoch.KindProposal {
			message.ChangeSet, message.ChangeSetBytes = nil, epoch.MaxChangeSetBytes
		}
		return []*epoch.Message{message}
	}
	configure := func(serverIndex int, config *Config) {
		if serverIndex == 1 {
			config.Network = interceptingNetwork{Network: config.Network, rewrite: withholdChangeSet}
		}
	}
	runCluster(t, 4, 4, configure, func(c *cluster) {
		var maxDuration time.Duration
		for range 16 {
			startedAt := time.Now()
			c.saveFile(0, 2*time.Minute)
			maxDuration = max(maxDuration, time.Since(startedAt))
		}
		knownissue.ExpectFailure(c.t, maxDuration < 2*c.archive.Genesis.Policy.RoundTimeout, "maxDuration=%v of a small save", maxDuration)
	})
}

func TestKnownIssueLargeChangeDelaysSmallOnesOnSlowLinks(t *testing.T) {
	const bytesPerSecond, publishTimeout = 125_000, 45 * time.Second
	var sentBytes atomic.Int64
	configure := func(_ int, config *Config) {
		config.Network = &congestedNetwork{Network: config.Network, bytesPerSecond: bytesPerSecond, sentBytes: &sentBytes}
	}
	runCluster(t, 7, 7, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		var operations []changeset.Operation
		for index := range 3000 {
			path := fmt.Sprint(strings.Repeat(strings.Repeat("d", 230)+"/", 4), index)
			operations = append(operations, changesettest.Add(path, []byte("content")))
		}
		change := changesettest.Sign(c.archive, operations...)
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
		result := make(chan error, 1)
		go func() {
			defer cancel()
			_, err := c.servers[0].Submit(ctx, change)
			result <- err
		}()
		var maxDelay time.Duration
		for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
			submittedAt := time.Now()
			c.saveFile(1, time.Hour)
			maxDelay = max(maxDelay, time.Since(submittedAt))
		}
		err := <-result
		knownissue.ExpectFailure(c.t, err == nil && maxDelay < publishTimeout, "small changes took up to %v beside one of 3 MB, which ended with err=%v", maxDelay, err)
	})
}
