package voter

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// decisionDropper loses every certificate that its server sends while isDropping is set.
type decisionDropper struct {
	transport.Network
	isDropping *atomic.Bool
}

func (n decisionDropper) Send(peer signing.PublicKey, method string, data []byte) {
	if message, err := epoch.ParseMessage(data); err != nil || message.Kind != epoch.KindDecision || !n.isDropping.Load() {
		n.Network.Send(peer, method, data)
	}
}

func TestProposerThatLostItsLedgerDeliversItsAnchoredCertificate(t *testing.T) {
	var isDropping atomic.Bool
	runCluster(t, 2, 2, func(_ int, config *Config) { config.Network = decisionDropper{config.Network, &isDropping} }, func(c *cluster) {
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		proposer := c.findProposer(0)
		isDropping.Store(true)
		c.mesh.SetFilter(func(_, _ signing.PublicKey, method string) bool { return !strings.HasPrefix(method, "catchup.") })
		c.saveFile(proposer, noTimeout)
		anchored := c.servers[proposer].ledger.Current().Certificate
		c.servers[proposer].stop()
		c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
		if slices.ContainsFunc(c.servers, func(s *server) bool { return s != c.servers[proposer] && s.ledger.Current().Header == anchored.Header }) {
			t.Fatal("the other voter has the certificate")
		}
		c.servers[proposer] = c.newServer()
		checkpoint := certificate.Checkpoint{Header: anchored.Header, VoterKeys: membership.GetVoterKeys(c.getMembers())}
		require.NoError(t, c.servers[proposer].anchor.SaveCheckpoint(checkpoint, anchored.Commits, map[signing.PublicKey]string{c.getKey(1 - proposer): ""}))
		c.start(proposer)
		isDropping.Store(false)
		c.saveFile(1-proposer, 5*time.Minute)
	})
}

func TestSoleVoterThatLostItsDataOrItsAnchorNeedsARecovery(t *testing.T) {
	for name, restore := range map[string]func(backup, current *server){
		"data directory": func(backup, current *server) { backup.anchor = current.anchor },
		"anchor": func(backup, _ *server) {
			backup.anchor = anchor.NewInMemory(trustfile.Anchor{Voting: epoch.Anchor{IsIncomplete: true}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 1, nil, func(c *cluster) {
				c.saveFile(0, noTimeout)
				backup := c.copyServer(0)
				time.Sleep(time.Second) // The restart causes one epoch, whose lock the backup lacks.
				c.servers[0].stop()
				restore(backup, c.servers[0])
				c.servers[0] = backup
				c.start(0)
				c.requireNoSave(0, 10*time.Minute)
				if status := backup.Status(); !status.IsStalled || !strings.Contains(status.Explanation, "mirrormesh recover") {
					t.Errorf("status=%+v, expected a stall that names the command", status)
				}
			})
		})
	}
}

// countSignedMessages counts the votes that server 0 sends.
func countSignedMessages(signedCount *atomic.Int32, configure func(*Config)) func(int, *Config) {
	return func(serverIndex int, config *Config) {
		if serverIndex != 0 {
			return
		}
		configure(config)
		config.Network = interceptingNetwork{Network: config.Network, rewrite: func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
			if message.Vote != nil {
				signedCount.Add(1)
			}
			return []*epoch.Message{message}
		}}
	}
}

func TestVoterSignsNothingAfterAHaltOrARecord(t *testing.T) {
	var isHalted atomic.Bool
	checkHistory := func() error {
		if isHalted.Load() {
			return errors.New("halted")
		}
		return nil
	}
	for name, stopVoting := range map[string]func(*server) error{
		"halt":   func(*server) error { isHalted.Store(true); return nil },
		"record": func(s *server) error { return s.anchor.StopVotingBefore(membership.EpochsPerGeneration) },
	} {
		t.Run(name, func(t *testing.T) {
			var signedCount atomic.Int32
			isHalted.Store(false)
			runCluster(t, 4, 4, countSignedMessages(&signedCount, func(config *Config) { config.CheckHistory = checkHistory }), func(c *cluster) {
				c.saveFile(1, noTimeout)
				time.Sleep(time.Second)
				if err := stopVoting(c.servers[0]); err != nil || signedCount.Swap(0) == 0 {
					t.Fatalf("error=%v, or server 0 has signed nothing before", err)
				}
				for range c.servers {
					c.saveFile(1, resumeTimeout)
					c.servers[0].stop()
					c.start(0)
				}
				if actual := signedCount.Load(); actual != 0 {
					t.Errorf("signedCount=%d status=%+v, expected no vote", actual, c.servers[0].Status())
				}
			})
		})
	}
}

func TestVoterCommitsOnlyOnceItsAnchorIsWritable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "anchor")
	path := filepath.Join(directory, "key.json")
	configure := func(_ int, config *Config) {
		file := trustfile.File{Genesis: config.Ledger.Genesis(), ArchiveID: config.ArchiveID}
		err := trustfile.NewAnchor(file.Genesis).Save(path)
		if err == nil {
			config.Anchor, err = anchor.Open(path, file, slog.New(slog.DiscardHandler))
		}
		require.NoError(t, err)
	}
	runCluster(t, 1, 1, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		require.NoError(t, errors.Join(os.Rename(directory, directory+".moved"), os.WriteFile(directory, nil, 0o600)))
		c.requireNoSave(0, 10*time.Second)
		require.NoError(t, errors.Join(os.Remove(directory), os.Rename(directory+".moved", directory)))
		c.saveFile(0, resumeTimeout)
	})
}

// Server 0 has the certificate of a recovery's first save, and is down. Servers 1 and 2 have its lock.
// Server 3 was not restored, and returns with a lock on the epoch after the same base, from a later round.
func TestReturningVotersLockUndoesARecoveredSave(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		for _, s := range c.servers {
			s.stop()
		}
		source := ledgertest.Open(c.t, c.archive)
		for _, s := range c.servers {
			source.Followers = append(source.Followers, s.ledger)
		}
		lockChange := func(round uint64, serverIndexes ...int) certificate.Header {
			certified, set := source.Certify(source.Sign(changesettest.Add(fmt.Sprint("round-", round), nil)))
			header, voters := certified.Header, source.Current().Voters
			entry := certificatetest.SignQuorum(c.archive, membership.VoterKeys{Voters: voters}, certificate.Vote{Type: certificate.Timeout, Epoch: header.Epoch, Round: round - 1})
			prepares := certificatetest.SignQuorum(c.archive, membership.VoterKeys{Voters: voters}, certificate.Vote{Type: certificate.Prepare, Epoch: header.Epoch, Round: round, HeaderHash: header.Hash()})
			for _, serverIndex := range serverIndexes {
				state := epoch.State{Epoch: header.Epoch, Entry: &entry, Lock: &epoch.Lock{Header: header, Prepares: prepares}, ChangeSet: signing.Encode(set)}
				require.NoError(c.t, c.servers[serverIndex].store.save(state))
			}
			return header
		}
		source.Advance()
		lockChange(9, 3)
		source.Followers = source.Followers[:3]
		source.Recover(certificate.Record{Generation: 1})
		saved := lockChange(2, 1, 2)
		for _, serverIndex := range []int{1, 2, 3} {
			c.start(serverIndex)
		}
		c.waitUntil("server 3 has the generation", time.Minute, func() bool { return c.servers[3].ledger.Current().Header.Epoch >= saved.Epoch-1 })
		c.servers[3].stop() // The node restarts its services in a new generation.
		c.start(3)
		c.waitUntil("an epoch is certified", time.Minute, func() bool { return c.servers[1].ledger.Current().Header.Epoch >= saved.Epoch })
		if actual, err := c.servers[1].ledger.Certificate(saved.Epoch); err != nil || actual.Header != saved {
			t.Errorf("Certificate(%d) = %+v, %v, expected the recovered save", saved.Epoch, actual.Header, err)
		}
	})
}
