package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const maxStatusBytes = 8 << 20

// FetchStatus implements client.Client.FetchStatus.
func FetchStatus(ctx context.Context, c *session.Client) (report.Status, error) {
	newest, err := c.FindNewestEpoch(ctx)
	if err != nil {
		return report.Status{}, err
	}
	status, err := session.AskServers(ctx, c, func(ctx context.Context, target *session.Server) (status report.Status, err error) {
		data, err := c.CallTarget(ctx, target, http.MethodGet, protocol.StatusRoute, nil, maxStatusBytes)
		if err == nil {
			status, err = parseStatus(data)
		}
		switch {
		case err != nil:
		case status.ArchiveID != c.ArchiveID:
			err = fmt.Errorf("it serves archive=%s, expected %s", status.ArchiveID, c.ArchiveID)
		case status.Epoch < newest.Number:
			err = fmt.Errorf("its epoch=%d is before the known epoch=%d", status.Epoch, newest.Number)
		}
		status.Server.PublicURL = target.URL
		return status, err
	})
	if err != nil {
		return report.Status{}, fmt.Errorf("fetch the status: %w", err)
	}
	header := c.Checkpoint().Header
	if header.Epoch != status.Epoch && header.Epoch > 0 {
		status.AgeSeconds = max(0, time.Since(header.Time()).Seconds())
	} else if header.Epoch > 0 && c.IsStale(header) { // The server's age is unsigned, and must not hide a stall.
		status.AgeSeconds = max(status.AgeSeconds, time.Since(header.Time()).Seconds())
	}
	status.Archive = c.Genesis.Name
	status.Epoch, status.Time, status.HeaderHash, status.ParentHash = header.Epoch, header.Time().UTC(), header.Hash(), header.ParentHash
	status.ManifestRoot, status.MembershipRoot = header.ManifestRoot, header.MembershipRoot
	status.FileCount, status.ByteCount = header.FileCount, header.ByteCount
	return status, nil
}

// boundedList is a JSON array that is only counted. No list of a status is longer than that of all voters.
type boundedList struct{}

func (*boundedList) UnmarshalJSON(data []byte) error {
	var elements []struct{} // It takes no memory.
	err := json.Unmarshal(data, &elements)
	if len(elements) > membership.MaxOperatorCount {
		return fmt.Errorf("a list's length=%d exceeds the limit of %d", len(elements), membership.MaxOperatorCount)
	}
	return err
}

// parseStatus first counts the lists of objects, since "{}" decodes to a hundred times its length.
func parseStatus(data []byte) (status report.Status, err error) {
	var lists struct {
		Consensus struct {
			MissingVoters    boundedList `json:"missing_voters"`
			MissingWitnesses boundedList `json:"missing_witnesses"`
		}
		Repair struct {
			Shards boundedList `json:"shards_at_risk"`
		}
	}
	err = json.Unmarshal(data, &lists)
	if err == nil {
		err = json.Unmarshal(data, &status)
	}
	return status, err
}
