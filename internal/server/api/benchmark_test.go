package api_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// fixedPeers is the catch-up and the freshness of a server that is current.
type fixedPeers struct {
	api.Catchup
	api.Freshness
	caughtUp chan struct{}
	proof    *certifier.Proof
}

func (p fixedPeers) CaughtUp() <-chan struct{}                  { return p.caughtUp }
func (p fixedPeers) FindProof(context.Context) *certifier.Proof { return p.proof }

// openFullSizeHandler returns one of 600 servers of 150 voters. 240 of them are in its region.
func openFullSizeHandler(t testing.TB, files map[string][]byte) (*api.Handler, *ledgertest.Ledger) {
	archive := membershiptest.NewCustom(150, 600, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Regions = []string{"eu", "us"}
		for index, operator := range founding.Operators {
			for position := range operator.Servers {
				operator.Servers[position].Region, operator.Servers[position].LinkMbit = founding.Regions[min(index/60, 1)], 500
			}
		}
	})
	source, members, policy := ledgertest.Open(t, archive), archive.Genesis.Members, archive.Genesis.Policy
	source.Publish(files)
	shards, table := make([][]uint32, len(members.Servers)), placement.New(members, policy.ShardBits)
	for shard := range uint32(policy.ShardCount()) {
		for _, index := range table.RankFirst(shard, policy.HolderCount) {
			shards[index] = append(shards[index], shard)
		}
	}
	var statuses []*audit.ServerStatus
	for index, server := range members.Servers {
		inventory := attestation.Inventory{Epoch: manifest.NewestEpoch}
		inventory.Shards = inventory.Shards.With(shards[index]...)
		statuses = append(statuses, &audit.ServerStatus{
			Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, State: audit.Verified, Link: protocol.Link{Region: server.Region, LinkMbit: server.LinkMbit},
			PublicURL: fmt.Sprintf("https://mirror-%d.example.org", index), Claimed: inventory, Audited: inventory,
		})
	}
	snapshot := audit.NewSnapshot(time.Now(), members, policy.ShardBits, statuses)
	peers := fixedPeers{caughtUp: make(chan struct{}), proof: certifier.NewProof(freshnesstest.CertifyUntil(archive, source.Current().Checkpoint(), time.Now()))}
	close(peers.caughtUp)
	return api.New(api.Config{
		ServerKey: statuses[0].Key, PublicURL: statuses[0].PublicURL, Ledger: source.Ledger, Catchup: peers, Freshness: peers,
		Snapshot: func() *audit.Snapshot { return snapshot },
	}), source
}

func answerQuery(t testing.TB, handler *api.Handler, query protocol.Query) (_ protocol.Answer, byteCount int) {
	target := protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(signing.Encode(query)) + "?" + protocol.FormatRelayParameters(0)
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
	answer, err := protocol.ParseAnswer(recorder.Body.Bytes())
	if err != nil {
		t.Fatalf("status=%d body=%.200q: %v", recorder.Code, recorder.Body, err)
	}
	return answer, recorder.Body.Len()
}

// BenchmarkFullSizeAnswers includes the client's decoding, and for a new client its signature checks.
func BenchmarkFullSizeAnswers(b *testing.B) {
	formatPath := func(index int) string { return fmt.Sprintf("archive/series-%04d/sample-%07d.dat", index/1000, index) }
	files := map[string][]byte{}
	for index := range 50_000 {
		files[formatPath(index)] = fmt.Append(nil, index)
	}
	files[formatPath(20_000)] = make([]byte, 3*schedule.PieceSize)
	handler, source := openFullSizeHandler(b, files)
	header := source.Current().Header
	for name, query := range map[string]protocol.Query{
		"first contact":        {Paths: []string{formatPath(30_000)}, WithMirrors: true, Fresh: true},
		"first contact, 3 MiB": {Paths: []string{formatPath(20_000)}, WithMirrors: true, Fresh: true},
		"lookup":               {Epoch: header.Epoch, Root: header.ManifestRoot, Paths: []string{formatPath(30_000)}},
		"holder map":           {Epoch: header.Epoch, Root: header.ManifestRoot, WithHolderMap: true},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				answer, byteCount := answerQuery(b, handler, query)
				if query.Fresh {
					if _, _, err := answer.VerifyEpoch(source.Archive.ID, certificate.GenesisCheckpoint(source.Archive.Genesis)); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(byteCount), "answer-bytes")
			}
		})
	}
}
