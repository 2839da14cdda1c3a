package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

var errUnknownRanges = errors.New("this server has not recently attested ranges with that hash and at least that many bytes")

// RetainedServer sends the retained ranges of this server's recent claims, to peers and on [attestation.RetainedRoute].
type RetainedServer struct {
	service *Service
	// budgets are apart from those of challenges, since the audited servers can raise the rate of requests.
	budgets map[int]*budget
	// recent holds ranges by their hash.
	recent *lru.Cache[string, attestation.IDRanges]
}

func newRetainedServer(service *Service) RetainedServer {
	recent, err := lru.New[string, attestation.IDRanges](1 + attestation.MaxPredecessorCount)
	if err != nil {
		panic(err)
	}
	return RetainedServer{service, map[int]*budget{}, recent}
}

// addRanges must precede the publication of an attestation with ranges.
func (r RetainedServer) addRanges(ranges attestation.IDRanges) {
	if len(ranges) > 0 {
		r.recent.Add(string(ranges.Hash()), ranges)
	}
}

func (r RetainedServer) handlePeerRequest(_ context.Context, from signing.PublicKey, encoded []byte) ([]byte, error) {
	status, err := r.service.findActiveMember(from)
	if err != nil {
		return nil, err
	}
	release, err := r.service.limits.chargeOperator(r.budgets, status.OperatorIndex, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	return r.findPage(encoded)
}

func (r RetainedServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, attestation.MaxRetainedRequestBytes))
	if err != nil {
		http.Error(writer, fmt.Sprintf("read a request of at most %d bytes: %v", attestation.MaxRetainedRequestBytes, err), http.StatusBadRequest)
		return
	}
	body, err = r.findPage(body)
	switch {
	case errors.Is(err, errUnknownRanges):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(body) // The reader has gone if this fails.
	}
}

func (r RetainedServer) findPage(encoded []byte) ([]byte, error) {
	request, err := signing.Decode[attestation.RetainedRequest](encoded)
	if err != nil {
		return nil, err
	}
	ranges, found := r.recent.Peek(string(request.Hash))
	if !found || request.Offset > uint64(len(ranges)) {
		return nil, errUnknownRanges
	}
	page := ranges[request.Offset:]
	return page[:min(len(page), attestation.RetainedPageBytes)], nil
}
