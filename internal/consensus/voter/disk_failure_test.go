package voter

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
)

// unwritableFS fails or blocks each write of the voting state while isFailing is set.
type unwritableFS struct {
	vfs.FS
	isFailing atomic.Bool
	blocks    bool
}

func (f *unwritableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	for ; f.isFailing.Load(); time.Sleep(time.Second) {
		if !f.blocks {
			return nil, syscall.EIO
		}
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

// runWithDiskFailure runs test with four voters, 30 s after the disk of server 0 has begun to fail, and to hang.
func runWithDiskFailure(t *testing.T, serverCount int, test func(*cluster, *unwritableFS)) {
	for name, blocks := range map[string]bool{"error": false, "hang": true} {
		t.Run(name, func(t *testing.T) {
			disk := &unwritableFS{blocks: blocks}
			runCluster(t, 4, serverCount, func(serverIndex int, config *Config) {
				if serverIndex == 0 {
					disk.FS, config.FileSystem = config.FileSystem, disk
				}
			}, func(c *cluster) {
				c.saveFile(2, noTimeout)
				disk.isFailing.Store(true)
				defer disk.isFailing.Store(false)
				c.saveFile(2, time.Minute)
				time.Sleep(30 * time.Second)
				test(c, disk)
			})
		})
	}
}

// endVote submits the end of the vote of operator 2 through server 1.
func (c *cluster) endVote() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	edit := membership.Change{Kind: membership.SetVoting, Operator: "operator-2", NonVoting: true}
	_, err := c.servers[1].Submit(ctx, c.signEdit(edit, c.archive.OperatorKeys[2]))
	return err
}

func TestQuorumCheckOmitsVoterUntilItsDiskRecovers(t *testing.T) {
	runWithDiskFailure(t, 4, func(c *cluster, disk *unwritableFS) {
		if err := c.endVote(); !errors.Is(err, errEndsQuorum) || !strings.Contains(err.Error(), `["operator-0"]`) {
			c.t.Fatalf("Submit: err=%v, expected a refusal that names operator-0", err)
		}
		if status := c.servers[0].Status(); !status.IsStalled || !strings.Contains(status.Explanation, "cannot save") {
			c.t.Errorf("status=%+v, expected a stall that names the disk", status)
		}
		disk.isFailing.Store(false)
		c.saveFile(2, time.Minute)
		time.Sleep(30 * time.Second)
		if err := c.endVote(); err != nil {
			c.t.Fatalf("Submit after the recovery: %v", err)
		}
		c.saveFile(1, time.Minute)
	})
}

func TestQuorumCheckOmitsVoterThatIsBehind(t *testing.T) {
	configure := func(_ int, config *Config) {
		setAuditStatus(config, func(serverIndex int) AuditStatus { return AuditStatus{IsBehind: serverIndex == 0} })
	}
	runCluster(t, 4, 4, configure, func(c *cluster) {
		c.saveFile(2, noTimeout)
		if err := c.endVote(); !errors.Is(err, errEndsQuorum) {
			c.t.Fatalf("Submit: err=%v, expected %v", err, errEndsQuorum)
		}
	})
}

func TestStandbyTakesOverFromVoterWithDiskFailure(t *testing.T) {
	runWithDiskFailure(t, 5, func(c *cluster, _ *unwritableFS) {
		isStandbyVoting := func() bool { return slices.Contains(c.servers[2].ledger.Current().Voters, c.getKey(1)) }
		takeoverDelay := c.archive.Genesis.Policy.TakeoverDelay
		time.Sleep(takeoverDelay / 2)
		if isStandbyVoting() {
			c.t.Fatalf("the standby votes before takeoverDelay=%v", takeoverDelay)
		}
		c.waitUntil("the standby votes", takeoverDelay, isStandbyVoting)
	})
}

func TestLongCommitIsADiskFailureOnlyIfTheDiskHangs(t *testing.T) {
	for _, isDiskSlow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isArmed atomic.Bool
			blockOnce := func(isDisk bool) {
				if isDisk == isDiskSlow && isArmed.CompareAndSwap(true, false) {
					time.Sleep(time.Minute)
				}
			}
			c := &cluster{t: t, archive: membershiptest.New(1, 1), mesh: transporttest.NewMesh()}
			c.servers = []*server{c.newServer()}
			// A commit reads the clock while it uses no file, which stands for its computation.
			c.servers[0].ledger = ledgertest.OpenDirectory(t, c.archive, "/ledger", ledger.Options{
				Now: func() time.Time { blockOnce(false); return time.Now() },
				FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileSyncData {
						blockOnce(true)
					}
					return nil
				})),
			}).Ledger
			c.start(0)
			defer c.close()
			c.saveFile(0, 10*time.Minute)
			synctest.Wait()
			isArmed.Store(true)
			c.waitUntil("a commit begins", 10*time.Minute, func() bool { return !isArmed.Load() })
			time.Sleep(30 * time.Second)
			if err := c.servers[0].GetDiskError(); (err != nil) != isDiskSlow || !c.servers[0].isCommitting.Load() {
				t.Errorf("isDiskSlow=%t: GetDiskError() = %v with isCommitting=%t", isDiskSlow, err, c.servers[0].isCommitting.Load())
			}
		})
	}
}
