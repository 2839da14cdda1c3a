package upload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

type behavior int

const (
	honest behavior = iota
	offline
	paused
	slow
	wrongSignature
	storesNothing
	// readsSlowly takes 10 s for the body, and makes progress throughout.
	readsSlowly
	draining
	full
	// restarting is offline until the mesh's restartTime.
	restarting
	// temporarilyFull is full until the mesh's restartTime.
	temporarilyFull
)

// pushedSize and relayedSize are those of an object that takes two requests.
const pushedSize, relayedSize = maxInlineSize + 1, minRelayedBytes + offerBytesPerItem + 1

var archive = membershiptest.New(12, 12)

// fakeMesh plays the holders of one object. A mirror's host name is its rank.
type fakeMesh struct {
	data      []byte
	ranking   []placement.ServerIndex
	behaviors []behavior
	// contactCount is the size of contactedRanks.
	contactCount   atomic.Int32
	contactedRanks sync.Map
	// members replaces the membership of the archive if it is not nil.
	members *membership.Membership
	// largeArchive replaces archive if it is not nil.
	largeArchive *membershiptest.Archive
	substitution *Substitution
	restartTime  time.Time
	// isVerified is the directory's audit state of a rank. Nil means that no server is verified.
	isVerified func(rank int) bool
}

func (m *fakeMesh) getBehavior(rank int) behavior {
	if rank < len(m.behaviors) {
		return m.behaviors[rank]
	}
	return honest
}

func (m *fakeMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	defer func() { _ = request.Body.Close() }()
	archive := cmp.Or(m.largeArchive, &archive)
	rank, _ := strconv.Atoi(request.URL.Host)
	header, err := protocol.ReadUploadHeader(request.Body)
	if err != nil {
		return nil, err
	}
	var prefix bytes.Buffer
	for m.getBehavior(rank) == readsSlowly && err == nil {
		time.Sleep(100 * time.Millisecond)
		_, err = io.CopyN(&prefix, request.Body, int64(len(m.data)/100))
	}
	body, err := io.ReadAll(io.MultiReader(&prefix, request.Body))
	if err != nil {
		return nil, err
	}
	if _, wasContacted := m.contactedRanks.Swap(rank, true); !wasContacted {
		m.contactCount.Add(1)
	}
	key := archive.ServerKeys[m.ranking[rank]]
	switch m.getBehavior(rank) {
	case offline:
		return nil, errors.New("connection refused")
	case restarting:
		if time.Now().Before(m.restartTime) {
			return nil, errors.New("connection refused")
		}
	case draining:
		return &http.Response{StatusCode: http.StatusInsufficientStorage, Body: io.NopCloser(strings.NewReader("server is draining\n"))}, nil
	case temporarilyFull:
		if !time.Now().Before(m.restartTime) {
			break
		}
		fallthrough
	case full:
		return &http.Response{StatusCode: http.StatusInsufficientStorage, Body: http.NoBody}, nil
	case paused:
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	case slow:
		time.Sleep(time.Second + time.Duration(rank)*100*time.Millisecond)
	case wrongSignature:
		key = archive.AdminKey
	default:
		time.Sleep(time.Millisecond)
	}
	result := protocol.UploadResult{Missing: []uint32{0}}
	if offer, err := header.Verify(archive.ID); err == nil && bytes.Equal(body, m.data) {
		signed := signing.Sign(key, archive.ID, changeset.Receipt{LastValidEpoch: offer.LastValidEpoch, ObjectsHash: changeset.HashObjects(offer.Objects)})
		result = protocol.UploadResult{Receipt: &signed.Signature}
	}
	recorder := httptest.NewRecorder()
	_, err = recorder.Write(signing.Encode(result))
	return recorder.Result(), err
}

func (m *fakeMesh) newBatch(source []byte) Batch {
	archive := cmp.Or(m.largeArchive, &archive)
	m.data = make([]byte, max(pushedSize, len(source)))
	object, genesis := content.DescribeBytes(m.data), archive.Genesis
	genesis.Members = cmp.Or(m.members, genesis.Members)
	m.ranking = placement.New(genesis.Members, genesis.Policy.ShardBits).RankAll(content.Shard(object.ID, genesis.Policy.ShardBits))
	batch := Batch{
		ArchiveID: archive.ID, Key: archive.PublisherKey, Policy: genesis.Policy, Members: genesis.Members, LastValidEpoch: 9,
		Mirrors: map[signing.PublicKey]download.Mirror{}, Substitution: m.substitution,
		Items: []Item{{Name: "file", Object: object, Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(source)), nil }}},
		ReadSpan: func(_ context.Context, mirror download.Mirror, _ content.Object, _ content.Span) error {
			if m.getBehavior(mirror.Operator) == storesNothing {
				return download.ErrUnavailable
			}
			return nil
		},
	}
	for rank, index := range m.ranking {
		key := archive.ServerKeys[index].Public()
		batch.Mirrors[key] = download.Mirror{ID: key, Operator: rank, URL: "http://" + strconv.Itoa(rank), Verified: m.isVerified != nil && m.isVerified(rank)}
	}
	return addRelays(batch, m)
}

func newMeshOf(operatorCount int, behaviors []behavior) *fakeMesh {
	return &fakeMesh{largeArchive: new(membershiptest.New(operatorCount, operatorCount)), behaviors: behaviors}
}

func (m *fakeMesh) findRank(serverIndex uint32) int {
	return slices.Index(m.ranking, placement.ServerIndex(serverIndex))
}

// upload returns the ranks of the servers whose receipts were certified.
func (m *fakeMesh) upload(ctx context.Context, source []byte) (ranks []int, err error) {
	batch := m.newBatch(source)
	err = batch.Run(ctx, func(receipts []changeset.AttachedReceipt) error {
		for _, receipt := range receipts {
			ranks = append(ranks, batch.Mirrors[receipt.Server].Operator)
		}
		return nil
	})
	return ranks, err
}

func TestOnlyCheckedReceiptsCountAndBackupsAreMinimal(t *testing.T) {
	for name, testCase := range map[string]struct {
		behaviors            []behavior
		size                 int
		expectedContactCount int32
	}{
		"all honest":            {nil, pushedSize, 7},
		"all slow":              {slices.Repeat([]behavior{slow}, 12), pushedSize, 7},
		"three paused":          {[]behavior{paused, paused, paused}, pushedSize, 7},
		"all paused":            {slices.Repeat([]behavior{paused}, 7), pushedSize, 11},
		"five faulty":           {[]behavior{offline, paused, wrongSignature, storesNothing, storesNothing}, pushedSize, 9},
		"relayed, all honest":   {nil, relayedSize, 7},
		"relayed, all slow":     {slices.Repeat([]behavior{slow}, 12), relayedSize, 7},
		"relayed, three paused": {[]behavior{paused, paused, paused}, relayedSize, 7},
		"relayed, all paused":   {slices.Repeat([]behavior{paused}, 7), relayedSize, 11},
		"relayed, five faulty":  {[]behavior{offline, paused, wrongSignature, storesNothing, storesNothing}, relayedSize, 9},
	} {
		t.Run(name, func(t *testing.T) {
			testWithJobs(t, func(t *testing.T) {
				mesh := &fakeMesh{behaviors: testCase.behaviors}
				ranks, err := mesh.upload(t.Context(), make([]byte, testCase.size))
				isFaulty := func(rank int) bool { return mesh.getBehavior(rank) != honest && mesh.getBehavior(rank) != slow }
				if err != nil || len(ranks) < 4 || slices.ContainsFunc(ranks, isFaulty) {
					t.Errorf("upload = ranks %v, %v, expected 4 that stored the object", ranks, err)
				}
				if actual := mesh.contactCount.Load(); actual != testCase.expectedContactCount {
					t.Errorf("contactCount=%d, expected %d", actual, testCase.expectedContactCount)
				}
			})
		})
	}
}

func TestReceiptsComeFromEnoughNetworkPrefixes(t *testing.T) {
	members, err := signing.Decode[*membership.Membership](signing.Encode(archive.Genesis.Members))
	require.NoError(t, err)
	for index := range 10 { // 3 prefixes remain. Ranks 0 to 2 have one each, and all later ranks share one.
		members.Operators[index].Prefix = members.Operators[0].Prefix
	}
	testWithJobs(t, func(t *testing.T) {
		mesh := &fakeMesh{members: members, behaviors: []behavior{slow, slow, slow}}
		ranks, err := mesh.upload(t.Context(), make([]byte, maxInlineSize+1))
		prefixes := map[string]bool{}
		for _, rank := range ranks {
			prefixes[members.Operators[members.Servers[mesh.ranking[rank]].OperatorIndex].Prefix] = true
		}
		if err != nil || len(ranks) != 4 || len(prefixes) != 3 {
			t.Errorf("ranks=%v prefixCount=%d err=%v, expected 4 receipts from 3 prefixes", ranks, len(prefixes), err)
		}
	})
}

func TestFailuresNameTheCause(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		mesh := &fakeMesh{behaviors: slices.Repeat([]behavior{paused, storesNothing, offline}, 3)}
		if _, err := mesh.upload(t.Context(), make([]byte, maxInlineSize+1)); !errors.Is(err, ErrTooFewReceipts) || !strings.Contains(err.Error(), "has 3 of 4") {
			t.Errorf("upload with 3 honest operators = %v", err)
		}
		if _, err := new(fakeMesh).upload(t.Context(), []byte("short")); err == nil || !strings.Contains(err.Error(), "became shorter") {
			t.Errorf("upload of a truncated file = %v", err)
		}
	})
}

// testBothSizes runs test in virtual time, for a batch that is pushed and for one that is relayed.
func testBothSizes(t *testing.T, test func(t *testing.T, size int)) {
	for _, size := range []int{pushedSize, relayedSize} {
		t.Run(strconv.Itoa(size), func(t *testing.T) { testWithJobs(t, func(t *testing.T) { test(t, size) }) })
	}
}
