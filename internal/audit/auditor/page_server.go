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

var errUnknownPage = errors.New("this server has not recently attested an inventory with that page")

// PageServer sends the pages of this server's recent inventories, to peers and on [attestation.PageRoute].
type PageServer struct {
	service *Service
	// The budgets are apart from those of challenges, since readers and audited servers can raise the rate of requests.
	auditBudgets, queryBudgets map[int]*budget
	// recent holds the pages of each inventory by their root.
	recent *lru.Cache[signing.Hash, attestation.PageSet]
}

func newPageServer(service *Service) PageServer {
	recent, err := lru.New[signing.Hash, attestation.PageSet](1 + attestation.MaxPredecessorCount)
	if err != nil {
		panic(err)
	}
	return PageServer{service, map[int]*budget{}, map[int]*budget{}, recent}
}

// paginate returns the attested form of exact, and serves its pages from then on.
func (p PageServer) paginate(exact attestation.Inventory) attestation.Inventory {
	attested, pages := attestation.Paginate(exact, p.service.config.Policy.ShardBits)
	for hash := range pages {
		if shared, err := p.findPage(hash); err == nil { // Successive inventories differ in few pages.
			pages[hash] = shared
		}
	}
	if len(pages) > 0 {
		p.recent.Add(attested.PageRoot, pages)
	}
	return attested
}

func (p PageServer) handlePeerRequest(_ context.Context, from signing.PublicKey, encoded []byte) ([]byte, error) {
	status, err := p.service.findActiveMember(from)
	if err != nil {
		return nil, err
	}
	request, err := signing.Decode[attestation.PageRequest](encoded)
	if err != nil {
		return nil, err
	}
	budgets := p.queryBudgets
	if request.IsAudit {
		budgets = p.auditBudgets
	}
	release, err := p.service.limits.chargeOperator(budgets, status.OperatorIndex, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	return p.findPage(request.Hash)
}

func (p PageServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, attestation.MaxPageRequestBytes))
	if err != nil {
		http.Error(writer, fmt.Sprintf("read a request of at most %d bytes: %v", attestation.MaxPageRequestBytes, err), http.StatusBadRequest)
		return
	}
	decoded, err := signing.Decode[attestation.PageRequest](body)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	page, err := p.findPage(decoded.Hash)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(page) // The reader has gone if this fails.
}

func (p PageServer) findPage(hash signing.Hash) ([]byte, error) {
	for _, pages := range p.recent.Values() {
		if page, found := pages[hash]; found {
			return page, nil
		}
	}
	return nil, errUnknownPage
}
