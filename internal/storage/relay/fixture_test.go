package relay_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/receiver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const holderCount = 4

var archive = membershiptest.New(holderCount, holderCount)

// holder is a server's storage behind a loopback listener.
type holder struct {
	*httptest.Server
	index  uint32
	source *relay.Source
	offers *relay.OfferTable
	ledger *ledgertest.Ledger
	// fault, if set, passes on or replaces each write of a relay response, given the bytes that all have sent.
	fault     func(request *http.Request, sentBytes int64, data []byte) []byte
	sentBytes atomic.Int64
	// isUnknown hides its address from the other holders.
	isUnknown atomic.Bool
}

type faultyWriter struct {
	http.ResponseWriter
	holder  *holder
	request *http.Request
}

func (w faultyWriter) Write(data []byte) (int, error) {
	if sentBytes := w.holder.sentBytes.Add(int64(len(data))); w.holder.fault != nil {
		data = w.holder.fault(w.request, sentBytes, data)
	}
	return w.ResponseWriter.Write(data)
}

func (w faultyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// startHolders gives each holder a link so slow that a large object takes two connections.
func startHolders(t testing.TB) []*holder {
	return startHoldersWith(t, holderOptions{slowJobTimeout: 200 * time.Millisecond})
}

// holderOptions has zero values for loopback, no quota of the last holder, no cap on jobs, and the default timeout.
type holderOptions struct {
	network        *apitest.Network
	lastQuotaBytes int64
	limiter        *inbound.Limiter
	slowJobTimeout time.Duration
}

func startHoldersWith(t testing.TB, options holderOptions) (holders []*holder) {
	ledger, policy := ledgertest.Open(t, archive), archive.Genesis.Policy
	for index, key := range archive.ServerKeys {
		config := holdings.Config{DataDirectory: t.TempDir(), ArchiveID: archive.ID, Server: key.Public(), Policy: policy, Ledger: ledger}
		if index == holderCount-1 {
			config.QuotaBytes = options.lastQuotaBytes
		}
		storage, err := holdings.New(config)
		require.NoError(t, err)
		client := &http.Client{Transport: &http.Transport{DialContext: options.network.DialContext}}
		uploads := receiver.New(receiver.Config{ArchiveID: archive.ID, Key: key, Policy: policy, Ledger: ledger, Storage: storage, SlowJobTimeout: options.slowJobTimeout, Fetcher: &relay.Fetcher{
			ArchiveID: archive.ID, Key: key, HTTPClient: client, Inbound: options.limiter, GetLink: func() (string, int) { return "", 1 },
			FindPeer: func(serverIndex uint32) (download.Mirror, bool) {
				if serverIndex >= holderCount || holders[serverIndex].isUnknown.Load() {
					return download.Mirror{}, false
				}
				return download.Mirror{ID: archive.ServerKeys[serverIndex].Public(), URL: holders[serverIndex].URL}, true
			},
		}})
		h := &holder{index: uint32(index), offers: &uploads.Offers, ledger: ledger}
		h.source = relay.NewSource(relay.SourceConfig{
			ArchiveID: archive.ID, Server: key.Public(), Offers: &uploads.Offers, Open: storage.OpenUploaded,
			IsPeer: func(key signing.PublicKey) bool {
				_, isMember := archive.Genesis.Members.FindServer(key)
				return isMember
			},
			IsBlocked: func(content.ID) bool { return false },
		})
		routes := http.NewServeMux()
		routes.Handle(protocol.UploadRoute, uploads)
		routes.HandleFunc(protocol.RelayRoute, func(writer http.ResponseWriter, request *http.Request) {
			h.source.ServeHTTP(faultyWriter{writer, h, request}, request)
		})
		h.Server, holders = options.network.NewServer(routes), append(holders, h)
		h.Start()
		h.Client().Transport.(*http.Transport).DialContext = options.network.DialContext
		t.Cleanup(func() { uploads.Close(); h.CloseClientConnections(); h.Close() })
	}
	return holders
}

// testUpload is the objects of an offer, and their bytes in order.
type testUpload struct {
	objects []content.Object
	data    []byte
}

func newUpload(sizes ...int) (upload testUpload) {
	for index, size := range sizes {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
		upload.objects, upload.data = append(upload.objects, content.DescribeBytes(data)), append(upload.data, data...)
	}
	return upload
}

func (h *holder) newOffer(upload testUpload) protocol.UploadOffer {
	return protocol.UploadOffer{Server: archive.ServerKeys[h.index].Public(), LastValidEpoch: 9, Objects: upload.objects}
}

func (h *holder) postUpload(query string, body io.Reader) (protocol.UploadResult, error) {
	response, err := h.Client().Post(h.URL+protocol.UploadRoute+"?"+query, "", body)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := download.ReadResponse(response, protocol.MaxUploadResultSize)
	if err != nil {
		return protocol.UploadResult{}, fmt.Errorf("upload to holder %d: %w", h.index, err)
	}
	return signing.Decode[protocol.UploadResult](data)
}

// pushUpload sends the offer, and then body.
func (h *holder) pushUpload(upload testUpload, body io.Reader) error {
	header := protocol.UploadHeader{Offer: signing.Sign(archive.PublisherKey, archive.ID, h.newOffer(upload))}
	for index := range upload.objects {
		header.Included = append(header.Included, uint32(index))
	}
	_, err := h.postUpload("", io.MultiReader(bytes.NewReader(protocol.EncodeUploadHeader(header)), body))
	return err
}

func (h *holder) startJob(t *testing.T, id string, upload testUpload, sources ...uint32) {
	t.Helper()
	h.startJobWithSources(t, id, upload, slices.Repeat([][]uint32{sources}, len(upload.objects)))
}

func (h *holder) startJobWithSources(t *testing.T, id string, upload testUpload, sourcesByObject [][]uint32) {
	t.Helper()
	offer := h.newOffer(upload)
	offer.Sources = sourcesByObject
	header := protocol.UploadHeader{Offer: signing.Sign(archive.PublisherKey, archive.ID, offer)}
	_, err := h.postUpload(protocol.UploadIDParameter+"="+id, bytes.NewReader(protocol.EncodeUploadHeader(header)))
	require.NoError(t, err)
}

// waitForJob returns the first answer that is a result, or has minReceivedBytes.
func (h *holder) waitForJob(t *testing.T, id string, minReceivedBytes int64) protocol.UploadResult {
	t.Helper()
	for range 120 {
		result, err := h.postUpload(protocol.JobParameter+"="+id, nil)
		require.NoError(t, err)
		if result.ReceivedBytes == nil || *result.ReceivedBytes >= minReceivedBytes {
			return result
		}
	}
	t.Fatalf("job %s of holder %d has neither a result nor minReceivedBytes=%d", id, h.index, minReceivedBytes)
	return protocol.UploadResult{}
}

func (h *holder) requireReceipt(t *testing.T, id string, upload testUpload) {
	t.Helper()
	offer, result := h.newOffer(upload), h.waitForJob(t, id, 1<<60)
	if result.Receipt == nil {
		t.Fatalf("result=%+v of holder %d, expected a receipt", result, h.index)
	}
	_, err := signing.Assemble(offer.Server, offer.DescribeReceipt(), *result.Receipt).Verify(archive.ID)
	require.NoError(t, err)
}
