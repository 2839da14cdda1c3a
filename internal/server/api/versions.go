package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func (h *Handler) findVersions(request *http.Request) (any, error) {
	body, err := readBody(request, protocol.MaxVersionsQueryBytes)
	if err != nil {
		return nil, err
	}
	query, err := signing.Decode[protocol.VersionsQuery](body)
	if err != nil {
		return nil, &statusError{http.StatusBadRequest, err}
	}
	if len(query.IDs) > protocol.MaxVersionsQueryIDCount {
		return nil, newStatusError(http.StatusBadRequest, "idCount=%d exceeds the limit of %d", len(query.IDs), protocol.MaxVersionsQueryIDCount)
	}
	limit := protocol.MaxLocationsPerID
	if text := request.URL.Query().Get(protocol.LocationLimitParameter); text != "" {
		maxLimit := min(protocol.MaxScannedVersionCount, protocol.MaxLocationCount/max(1, len(query.IDs)))
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > maxLimit {
			return nil, newStatusError(http.StatusBadRequest, "limit=%.40q must be from 1 to %d", text, maxLimit)
		}
	}
	if epoch := h.config.Ledger.Current().Header.Epoch; epoch < query.MinEpoch {
		return nil, newStatusError(http.StatusServiceUnavailable, "this server's epoch=%d is behind the client's epoch=%d", epoch, query.MinEpoch)
	}
	slot, err := h.largeRequests.Acquire(request.Context())
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	locations := []protocol.Location{}
	for _, id := range query.IDs {
		scannedCount, maxLocationCount := 0, len(locations)+limit
		err := h.config.Ledger.ScanLocations(id, func(path string, epoch uint64) bool {
			scannedCount++
			if epoch != 0 || query.ExcludedPrefix == "" || !strings.HasPrefix(path, query.ExcludedPrefix) {
				locations = append(locations, protocol.Location{Path: path, AsOf: epoch})
			}
			return len(locations) < maxLocationCount && scannedCount < protocol.MaxScannedVersionCount
		})
		if err != nil {
			return nil, err
		}
	}
	return locations, nil
}
