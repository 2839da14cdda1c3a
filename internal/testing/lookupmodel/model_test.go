// Package lookupmodel_test runs library clients against 600 query handlers in virtual time.
//
// Set api.hintPauseDuration to 0 first, since a sleep under a mutex stops virtual time. The ledger and
// the shard hints stay in the temporary directory for later runs.
package lookupmodel_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

var (
	seed        = flag.Uint64("seed", 1, "")
	clientCount = flag.Int("clients", 40, "")
	duration    = flag.Duration("duration", 60*time.Second, "")
	firstDelay  = flag.Duration("first", 400*time.Millisecond, "")
	slowOutput  = flag.String("slow", "", "")
	stallAt     = flag.Duration("stall", 0, "the slots of the next 2 s have no certificate")
)

const (
	fileCount, entryCount = 120_000, 2_000_000
	ms                    = time.Millisecond
)

var (
	regions    = []string{"eu", "us", "asia", "oc"}
	roundTrips = [4][4]time.Duration{{20, 90, 200, 280}, {90, 20, 160, 180}, {200, 160, 20, 120}, {280, 180, 120, 20}}
)

func formatPath(index int) string {
	position := index % fileCount
	stem := fmt.Sprintf("archive/series-%04d/sample-%07d", position/1000, position)
	if index >= fileCount {
		return fmt.Sprintf("%s.%d.meta", stem, index/fileCount)
	}
	return stem + ".dat"
}

type server struct {
	api.Catchup
	api.Freshness
	*model
	url              string
	region, link     int
	isPaused, isDead bool
	shards           attestation.Inventory
	handler          *api.Handler
	demandAt         time.Time
	cached           sync.Map
}

type model struct {
	mutex     sync.Mutex
	source    *ledgertest.Ledger
	servers   []*server
	byAddress map[string]*server
	start     time.Time
	demandAt  time.Time
	proofs    map[int64]*certifier.Proof
	states    []certificate.Checkpoint
	paths     map[content.ID]int
	counts    map[string]int
	ready     chan struct{}
	shardBits int
}

func (m *model) count(name string, amount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counts[name] += amount
}

func (s *server) CaughtUp() <-chan struct{} { return s.ready }

func (s *server) FindProof(ctx context.Context) *certifier.Proof {
	s.mutex.Lock()
	now := time.Now()
	if s.model.demandAt.IsZero() {
		s.model.demandAt = now
	}
	if s.demandAt.IsZero() {
		s.demandAt = now
	}
	readyAt := s.model.demandAt.Add(*firstDelay)
	if own := s.demandAt.Add(130 * ms); own.After(readyAt) {
		readyAt = own
	}
	s.mutex.Unlock()
	_ = wakeup.Sleep(ctx, time.Until(readyAt))
	slot := time.Now().Add(-*firstDelay).Truncate(time.Second)
	if stall := s.start.Add(*stallAt); *stallAt > 0 && !slot.Before(stall) && slot.Before(stall.Add(2*time.Second)) {
		if slot = stall.Add(-time.Second); time.Since(slot) >= 3*time.Second {
			slot = stall.Add(2 * time.Second)
			_ = wakeup.Sleep(ctx, time.Until(slot.Add(*firstDelay)))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.proofs[slot.Unix()] == nil {
		s.proofs[slot.Unix()] = certifier.NewProof(freshnesstest.CertifyUntil(s.source.Archive, s.source.Current().Checkpoint(), slot.Add(3*time.Second)))
	}
	return s.proofs[slot.Unix()]
}

// fetch takes 1.5 round trips to the nearest running holder of id.
func (s *server) fetch(ctx context.Context, id content.ID) {
	delay := 600 * ms
	for _, other := range s.servers {
		if !other.isDead && !other.isPaused && other.shards.Shards.Contains(content.Shard(id, s.shardBits)) {
			delay = min(delay, roundTrips[s.region][other.region]*ms*3/2)
		}
	}
	s.count("fetches", 1)
	_ = wakeup.Sleep(ctx, delay)
	s.cached.Store(id, true)
}

func (s *server) has(id content.ID) bool {
	_, isCached := s.cached.Load(id)
	return isCached || s.shards.Shards.Contains(content.Shard(id, s.shardBits))
}

func (s *server) sendObject(writer http.ResponseWriter, request *http.Request, id content.ID, prefix []byte) {
	data := []byte(formatPath(s.paths[id]))
	writer.Header().Set("Content-Length", strconv.Itoa(len(prefix)+len(data)))
	if !s.has(id) {
		writer.Header().Set(download.FetchingHeader, "1")
		_, _ = writer.Write(prefix)
		writer.(http.Flusher).Flush()
		prefix = nil
		s.fetch(request.Context(), id)
	}
	_, _ = writer.Write(append(prefix, data...))
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.isPaused {
		<-request.Context().Done()
		return
	}
	region, _ := strconv.Atoi(request.RemoteAddr)
	_ = wakeup.Sleep(request.Context(), roundTrips[region][s.region]*ms+rand.N(2*ms))
	var suspects []string
	for range min(int(time.Since(s.start)/time.Second), 8) * 10 {
		if other := s.servers[rand.IntN(len(s.servers))]; (other.isDead || other.isPaused) && len(suspects) < 8 {
			suspects = append(suspects, fmt.Sprintf("%x:1000", crc32.ChecksumIEEE([]byte(other.url))))
		}
	}
	writer.Header().Set(download.SuspectsHeader, strings.Join(suspects, ","))
	if apitest.IsObjectRequest(request) {
		s.count("object requests", 1)
		query, _ := download.ParseObjectQuery(strings.TrimPrefix(request.URL.Path, download.ObjectsRoute), request.URL.RawQuery)
		s.sendObject(writer, request, query.Object.ID, nil)
		return
	}
	encoded, isQuery := strings.CutPrefix(request.URL.Path, protocol.SmallQueryRoute)
	if !isQuery {
		s.count("probes", 1)
		return
	}
	data, _ := base64.RawURLEncoding.DecodeString(encoded)
	query, _ := protocol.ParseQuery(data)
	kind := "opening"
	switch {
	case query.HintPath != "":
		kind = "hints"
		if _, isBuilt := s.cached.LoadOrStore(query.HintPath, true); !isBuilt {
			time.Sleep(300 * ms)
		}
	case query.WithHolderMap:
		kind = "map"
	case len(query.Paths) > 0 && query.Fresh:
		kind = "fresh lookup"
	case len(query.Paths) > 0:
		kind = "lookup"
	case query.Digest != nil:
		kind = "mirrors"
	case query.Fresh:
		kind = "renewal"
	}
	recorder := httptest.NewRecorder()
	hintFile := filepath.Join(os.TempDir(), fmt.Sprintf("lookup-hints-%x", query.HintPath))
	if saved, err := os.ReadFile(hintFile); query.HintPath != "" && err == nil {
		_, _ = recorder.Write(saved)
	} else {
		s.handler.ServeHTTP(recorder, request.WithContext(context.WithoutCancel(request.Context())))
		if query.HintPath != "" && recorder.Body.Len() > 200 {
			answer, _ := protocol.ParseAnswer(recorder.Body.Bytes())
			_ = os.WriteFile(hintFile, signing.Encode(protocol.Answer{ShardHints: answer.ShardHints}), 0o644)
		}
	}
	body := recorder.Body.Bytes()
	s.count(kind, 1)
	if kind == "hints" {
		s.count(fmt.Sprint("hints KB at ", s.link), len(body)/1000)
	}
	s.count(kind+" KB", 0)
	s.count(kind+" KB", (len(body)+500)/1000)
	if maxFetchBytes, ok := protocol.ParseRelayParameters(request.URL.RawQuery); ok && recorder.Code == 200 {
		answer, _ := protocol.ParseAnswer(body)
		if offer := answer.Routing.Relay; offer != nil && (s.has(offer.ObjectID) || maxFetchBytes > 0 || s.paths[offer.ObjectID]*7919%fileCount < 0) {
			s.count("relayed", 1)
			writer.Header().Set(protocol.AnswerLengthHeader, strconv.Itoa(len(body)))
			s.sendObject(writer, request, offer.ObjectID, body)
			return
		}
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(recorder.Code)
	_, _ = writer.Write(body)
}

type regionAddress int

func (a regionAddress) Network() string { return "tcp" }
func (a regionAddress) String() string  { return strconv.Itoa(int(a)) }

type regionConnection struct {
	net.Conn
	region regionAddress
}

func (c regionConnection) RemoteAddr() net.Addr { return c.region }

type onceListener struct{ connection net.Conn }

func (l *onceListener) Accept() (c net.Conn, err error) {
	if c, l.connection = l.connection, nil; c == nil {
		return nil, net.ErrClosed
	}
	return c, nil
}
func (l *onceListener) Close() error   { return nil }
func (l *onceListener) Addr() net.Addr { return regionAddress(0) }

func (m *model) newDialer(region int, isWarm bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		target := m.byAddress[address]
		if isWarm {
			m.count("connections", 1)
		}
		if err := wakeup.Sleep(ctx, roundTrips[region][target.region]*ms+rand.N(2*ms)); err != nil {
			return nil, err
		}
		if target.isDead {
			return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
		}
		near, far := net.Pipe()
		_ = (&http.Server{Handler: target}).Serve(&onceListener{regionConnection{far, regionAddress(region)}})
		return near, nil
	}
}

func openLedger(t *testing.T, archive membershiptest.Archive) *ledgertest.Ledger {
	saved := filepath.Join(os.TempDir(), "lookup-ledger")
	if _, err := os.Stat(saved); err != nil {
		entries, pages := make([]manifest.Entry, entryCount), manifest.PageSet{}
		for index := range entries {
			entries[index] = manifest.Entry{Path: formatPath(index), AddedEpoch: 1, Object: content.DescribeBytes([]byte(formatPath(index))), ModifiedUnix: time.Now().Unix()}
		}
		delta, err := manifest.Tree{Source: pages}.Update(entries)
		require.NoError(t, err)
		pages.Add(delta.NewPages...)
		parent := certificate.GenesisHeader(archive.Genesis)
		header := certificate.AddAncestry(parent, parent, certificate.Ancestors{}.ComputeChildRoot(parent), archive.Genesis.Members)
		header.ParentHash, header.Epoch, header.UnixMilli, header.ManifestRoot, header.ChangeSetHash = parent.Hash(), 1, time.Now().UnixMilli(), delta.Root, delta.Root
		header.FileCount, header.ByteCount = delta.Summary.FileCount, delta.Summary.ByteCount
		store, err := ledger.Open(saved, archive.Genesis, ledger.Options{})
		require.NoError(t, err)
		chain := certificate.Chain{Latest: certificatetest.Certify(archive, membership.GetVoterKeys(archive.Genesis.Members), header)}
		require.NoError(t, store.Import(t.Context(), chain, archive.Genesis.Members, func(_ context.Context, hashes []signing.Hash) (found []*manifest.Page, _ error) {
			for _, hash := range hashes {
				found = append(found, pages[hash])
			}
			return found, nil
		}, func(context.Context, uint64, uint64) ([]signing.Hash, error) {
			return []signing.Hash{header.ParentHash}, nil
		}))
		require.NoError(t, store.Close())
	}
	directory, err := os.MkdirTemp("", "lookup-run")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, exec.Command("cp", "-r", saved, directory+"/l").Run())
	return ledgertest.OpenDirectory(t, archive, directory+"/l", ledger.Options{})
}

type sample struct {
	offset, latency, lookup time.Duration
	isOneShot               bool
	text                    string
}

func TestModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(*seed, 0))
		archive := membershiptest.NewCustom(150, 600, membership.DefaultPolicy(), func(founding *membership.Founding) {
			founding.Regions = slices.Sorted(slices.Values(regions))
			for index, operator := range founding.Operators {
				region, _ := slices.BinarySearch([]int{59, 109, 139}, index)
				for position := range operator.Servers {
					operator.Servers[position].Region = regions[region]
					operator.Servers[position].LinkMbit = []int{50, 500, 2000, 500, 50, 500, 500, 2000, 50, 500}[(4*index+position)%10]
				}
			}
		})
		members, policy := archive.Genesis.Members, archive.Genesis.Policy
		m := &model{source: openLedger(t, archive), byAddress: map[string]*server{}, proofs: map[int64]*certifier.Proof{}, paths: map[content.ID]int{}, counts: map[string]int{}, ready: make(chan struct{}), shardBits: policy.ShardBits}
		close(m.ready)
		for index := range fileCount {
			m.paths[content.DescribeBytes([]byte(formatPath(index))).ID] = index
		}
		shards, table := make([][]uint32, len(members.Servers)), placement.New(members, policy.ShardBits)
		for shard := range uint32(policy.ShardCount()) {
			for _, index := range table.RankFirst(shard, policy.HolderCount) {
				shards[index] = append(shards[index], shard)
			}
		}
		var statuses, laterStatuses []*audit.ServerStatus
		var early, late *audit.Snapshot
		chain, err := m.source.ChainTo(m.source.Current(), 0, 1<<20)
		require.NoError(t, err)
		file, seedCounts := trustfile.File{Genesis: archive.Genesis, Chain: chain, ServerRegions: map[string]string{}}, [4]int{}
		for index, member := range members.Servers {
			address, draw := fmt.Sprintf("127.1.%d.%d:80", index/200, index%200+1), random.Float64()
			s := &server{model: m, link: member.LinkMbit, url: "http://" + address, region: slices.Index(regions, member.Region), isPaused: draw < 0.05, isDead: draw > 0.95}
			s.shards = attestation.Inventory{Epoch: manifest.NewestEpoch}
			s.shards.Shards = s.shards.Shards.With(shards[index]...)
			status := audit.ServerStatus{
				Index: index, Key: member.Key, OperatorIndex: member.OperatorIndex, State: audit.Verified, Link: protocol.Link{Region: member.Region, LinkMbit: member.LinkMbit},
				PublicURL: s.url, Claimed: s.shards, Audited: s.shards,
			}
			later := status
			if s.isPaused || s.isDead {
				later.State, later.Cause, later.Audited = audit.Unverified, audit.CauseOffline, attestation.Inventory{}
			}
			statuses, laterStatuses = append(statuses, &status), append(laterStatuses, &later)
			s.handler = api.New(api.Config{ServerKey: member.Key, PublicURL: s.url, Ledger: m.source.Ledger, Catchup: s, Freshness: s,
				Snapshot: func() *audit.Snapshot {
					if time.Since(m.start) > 35*time.Second {
						return late
					}
					return early
				},
				MeasureDistances: func(map[string][]schedule.Mirror) (distances []protocol.Distance) {
					for index, name := range regions {
						distances = append(distances, protocol.Distance{Region: name, RoundTrip: roundTrips[s.region][index] * ms})
					}
					return distances
				}})
			m.servers, m.byAddress[address] = append(m.servers, s), s
			if member.LinkMbit == 2000 && seedCounts[s.region] < 8 {
				seedCounts[s.region]++
				file.ServerURLs, file.ServerRegions[s.url] = append(file.ServerURLs, s.url), member.Region
			}
		}
		early, late = audit.NewSnapshot(time.Now(), members, policy.ShardBits, statuses), audit.NewSnapshot(time.Now(), members, policy.ShardBits, laterStatuses)
		path := filepath.Join(t.TempDir(), "archive.json")
		require.NoError(t, file.Save(path))
		loaded, err := client.LoadArchive(path)
		require.NoError(t, err)
		ranks, weights, total := random.Perm(fileCount), make([]float64, fileCount), 0.0
		for rank := range weights {
			total += math.Pow(float64(rank+1), -0.9)
			weights[rank] = total
		}
		time.Sleep(time.Minute)
		m.start = time.Now()
		var tasks sync.WaitGroup
		var samples []sample
		var clients []*client.Client
		tasks.Go(func() {
			for index := 0; time.Since(m.start) < *duration; index++ {
				time.Sleep(time.Second)
				m.source.Publish(map[string][]byte{fmt.Sprintf("saves/1/%d.dat", index): {byte(index)}})
			}
		})
		for index := range *clientCount {
			region := []int{0, 1, 2, 0, 1, 3, 0, 1, 2, 0}[index%10]
			warm, err := client.New(loaded, client.Options{DialContext: m.newDialer(region, true)})
			require.NoError(t, err)
			clients = append(clients, warm)
			for seconds := random.ExpFloat64() / 15; seconds < duration.Seconds(); seconds += random.ExpFloat64() / 15 {
				rank, _ := slices.BinarySearch(weights, random.Float64()*total)
				next := sample{offset: time.Duration(seconds * 1e9), isOneShot: seconds > 2 && random.Float64() < 0.02}
				tasks.Go(func() {
					time.Sleep(next.offset)
					reader, start, path := warm, time.Now(), formatPath(ranks[rank])
					if next.isOneShot {
						reader, _ = client.New(loaded, client.Options{DialContext: m.newDialer(region, false)})
						defer reader.Close()
					}
					var output bytes.Buffer
					next.lookup = time.Hour
					ctx := download.WithTrace(t.Context(), func(trace schedule.RequestTrace) {
						target := m.byAddress[strings.TrimPrefix(trace.Mirror.URL, "http://")]
						next.text += fmt.Sprintf(" [lookup=%t %s/%d bad=%t %d %d %d %d f=%t]", trace.IsLookup, regions[target.region], trace.Mirror.LinkMbit, target.isDead || target.isPaused,
							trace.StartedAt.Sub(start)/ms, trace.SentAt.Sub(start)/ms, max(-1, trace.RespondedAt.Sub(start)/ms), trace.EndedAt.Sub(start)/ms, trace.IsFetching)
						if !trace.IsLookup {
							next.lookup = min(next.lookup, trace.QueuedAt.Sub(start))
						}
					})
					result, err := reader.Read(ctx, path, client.ReadOptions{}, &output)
					if err != nil || output.String() != path || result.File.IsUnconfirmed {
						t.Errorf("%v %q %v", err, output.String(), result.File.IsUnconfirmed)
					}
					next.latency, next.text = time.Since(start), regions[region]+next.text
					m.mutex.Lock()
					defer m.mutex.Unlock()
					samples = append(samples, next)
				})
			}
		}
		tasks.Wait()
		for _, warm := range clients {
			_ = warm.Close()
		}
		time.Sleep(2 * time.Second)
		report := func(label string, from, to time.Duration, isOneShot bool) {
			var latencies, lookups []time.Duration
			var sum, lookupSum time.Duration
			over150, over250 := 0, 0
			for _, s := range samples {
				if s.isOneShot == isOneShot && s.offset >= from*time.Second && s.offset < to*time.Second {
					latencies, lookups, sum, lookupSum = append(latencies, s.latency), append(lookups, s.lookup), sum+s.latency, lookupSum+s.lookup
					if s.latency > 150*ms {
						over150++
					}
					if s.latency > 250*ms {
						over250++
					}
				}
			}
			if n := len(latencies); n > 0 {
				slices.Sort(latencies)
				slices.Sort(lookups)
				fmt.Printf("%-9s n=%6d mean=%5.1f p50=%3d p90=%3d p99=%3d >150=%5.2f%% >250=%5.2f%% | lookup mean=%5.1f p99=%3d\n", label, n, sum.Seconds()*1e3/float64(n), latencies[n/2]/ms, latencies[n*9/10]/ms, latencies[n*99/100]/ms,
					100*float64(over150)/float64(n), 100*float64(over250)/float64(n), lookupSum.Seconds()*1e3/float64(n), lookups[n*99/100]/ms)
			}
		}
		report("all", 0, 60, false)
		for _, window := range [][2]time.Duration{{0, 1}, {1, 3}, {3, 10}, {10, 30}, {30, 60}} {
			report(fmt.Sprintf("%d-%d", window[0], window[1]), window[0], window[1], false)
		}
		report("one-shot", 0, 60, true)
		for name, count := range m.counts {
			m.counts[name] = count / *clientCount
		}
		fmt.Println("per client:", m.counts)
		if *slowOutput != "" {
			var text bytes.Buffer
			for _, s := range samples {
				fmt.Fprintf(&text, "%d\t%d\t%d\t%t\t%s\n", s.offset/ms, s.latency/ms, s.lookup/ms, s.isOneShot, s.text)
			}
			require.NoError(t, os.WriteFile(*slowOutput, text.Bytes(), 0o644))
		}
	})
}
