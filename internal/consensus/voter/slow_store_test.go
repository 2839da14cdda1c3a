package voter

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// storingNetwork fails the calls of catch-up while its server stores an epoch, since that would wait for the ledger too.
type storingNetwork struct {
	transport.Network
	storing *atomic.Pointer[certificate.Header]
}

func (n storingNetwork) Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error) {
	if strings.HasPrefix(method, "catchup.") && n.storing.Load() != nil {
		return nil, errors.New("the ledger is busy")
	}
	return n.Network.Call(ctx, to, method, request)
}

func TestProposersThatStillStoreAnEpochAreSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const voterCount, slowCount = 13, 3
		var storeDurations [voterCount]atomic.Int64
		var storing [voterCount]atomic.Pointer[certificate.Header]
		c := &cluster{t: t, archive: membershiptest.New(voterCount, voterCount)}
		c.wrapNetwork = func(network transport.Network, key signing.PublicKey) transport.Network {
			index, _ := c.archive.Genesis.Members.FindServer(key)
			return storingNetwork{network, &storing[index]}
		}
		c.configure = func(index int, config *Config) {
			commit := config.Commit
			config.Commit = func(next certificate.Certificate, set changeset.Set) error {
				storing[index].Store(&next.Header)
				defer storing[index].Store(nil)
				time.Sleep(time.Duration(storeDurations[index].Swap(0)))
				return commit(next, set)
			}
			config.FindUnstoredHeader = func() (header certificate.Header, _ time.Time, ok bool) {
				if header := storing[index].Load(); header != nil {
					return *header, time.Time{}, true
				}
				return
			}
		}
		defer startServers(c).close()
		c.saveFile(0, time.Minute)
		c.saveFile(0, time.Minute)
		time.Sleep(2 * time.Second)
		submitter := c.findProposer(0)
		for index := range storeDurations {
			storeDurations[index].Store(int64(2 * time.Second))
		}
		for offset := range uint64(slowCount) {
			storeDurations[c.findProposer(1+offset)].Store(int64(30 * time.Second))
		}
		c.saveFile(submitter, time.Minute)
		c.saveFile(submitter, c.archive.Genesis.Policy.RoundTimeout)
		time.Sleep(time.Minute)
	})
}
