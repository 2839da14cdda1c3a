package gossip

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// BenchmarkAttestationInterval measures one server's share of an interval in which every server
// attests once: 15 exchanges, both ends of each, its neighbor draws and its audit snapshots.
func BenchmarkAttestationInterval(b *testing.B) {
	for _, serverCount := range []int{150, 600, 1300, 2000} {
		b.Run(fmt.Sprintf("servers=%d", serverCount), func(b *testing.B) {
			m := &testMesh{Mesh: transporttest.NewMesh(), archive: newArchive(serverCount/4, serverCount, 0)}
			defer m.Close()
			members, policy := m.archive.Genesis.Members, m.archive.Genesis.Policy
			create := func(index int) (*Service, *transporttest.Node) {
				network := m.Join(m.archive.ServerKeys[index].Public())
				service, err := New(Config{
					DataDirectory: b.TempDir(), ArchiveID: m.archive.ID, Key: m.archive.ServerKeys[index], Policy: policy,
					Network: network, SetAddress: func(signing.PublicKey, string) {}, Ledger: newFakeLedger(members),
				})
				require.NoError(b, err)
				return service, network
			}
			source, _ := create(0)
			measured, network := create(serverCount - 1)
			tracker, chooser := audit.NewTracker(members, policy), newChooser(members, 0)
			measured.OnAttestation(func(verified attestation.Verified) { tracker.ObserveAttestation(verified, time.Now()) })
			runInterval := func(sequence uint64) {
				for round := range exchangesPerAttestation {
					b.StopTimer()
					source.budgets, measured.budgets = newBudgets(time.Second), newBudgets(time.Second) // The benchmark outruns real time.
					for index := round; index < serverCount; index += exchangesPerAttestation {
						source.storeAttestation(members, m.sign(index, signing.Incarnation{}, sequence, nil), Update{ServerIndex: uint32(index)})
					}
					b.StartTimer()
					measured.exchange(context.Background(), source.self, func(exchangeResult) {})
					tracker.Update(time.Now())
					if round%refreshRounds == 0 {
						chooser.choose(members, uint64(round), isNeverExcluded)
					}
				}
			}
			sequence := uint64(1000)
			runInterval(sequence)
			network.SentBytes.Store(0)
			network.ReceivedBytes.Store(0)
			for b.Loop() {
				sequence++
				runInterval(sequence)
			}
			if latest, _ := measured.Latest(members.Servers[1].Key); latest.Statement().Sequence != sequence {
				b.Fatalf("sequence = %d, expected %d", latest.Statement().Sequence, sequence)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*serverCount), "ns/server")
			b.ReportMetric(float64(network.SentBytes.Load()+network.ReceivedBytes.Load())/float64(b.N*serverCount), "bytes/server")
		})
	}
}
