package testnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The states that /v1/servers reports.
const (
	StateVerified   = "verified"
	StateUnverified = "unverified"
	StateExcluded   = "excluded"
)

const maxResponseBytes = 64 << 20

// httpClient keeps no idle connection, so that observing a server leaves no cost behind. It ignores
// proxy variables and redirects, so it contacts only the network's own servers.
var httpClient = &http.Client{
	Timeout:       15 * time.Second,
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// The types below repeat the documented JSON fields instead of importing the server's own types, so
// that renaming a public field fails the tests.

// EpochReport is the answer of /v1/epoch.
type EpochReport struct {
	Epoch        uint64 `json:"epoch"`
	ManifestRoot string `json:"manifest_root"`
	FileCount    int    `json:"file_count"`
	SignerCount  int    `json:"signer_count"`
	VoterCount   int    `json:"voter_count"`
}

// ServerReport is one element of the answers of /v1/servers and /v1/holders.
type ServerReport struct {
	ID        signing.PublicKey `json:"id"`
	Operator  string            `json:"operator"`
	State     string            `json:"state"`
	Cause     string            `json:"cause"`
	Reason    string            `json:"reason"`
	PublicURL string            `json:"public_url"`
	// AttestedAt is the time of the latest attestation that the observer has.
	AttestedAt time.Time `json:"attested_at"`
}

// HolderReport is the answer of /v1/holders.
type HolderReport struct {
	Holders       []ServerReport `json:"holders"`
	OperatorCount int            `json:"operator_count"`
}

// Includes reports whether server is one of the holders.
func (r HolderReport) Includes(server Server) bool {
	return slices.ContainsFunc(r.Holders, func(holder ServerReport) bool { return holder.ID == server.ID })
}

// Fetch returns the body of a GET of url. Any status except 200 is an error.
func Fetch(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }() // Read errors are reported below.
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", url, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d: %.200s", url, response.StatusCode, body)
	}
	return body, nil
}

func fetchJSON[T any](ctx context.Context, url string) (result T, err error) {
	body, err := Fetch(ctx, url)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return result, fmt.Errorf("GET %s: %w", url, err)
	}
	return result, nil
}

// FetchLatestEpoch returns the newest epoch that the server holds.
func (s Server) FetchLatestEpoch(ctx context.Context) (EpochReport, error) {
	return fetchJSON[EpochReport](ctx, s.PublicURL+"/v1/epoch")
}

// FetchEpoch returns the server's record of one epoch.
func (s Server) FetchEpoch(ctx context.Context, epoch uint64) (EpochReport, error) {
	return fetchJSON[EpochReport](ctx, fmt.Sprintf("%s/v1/epochs/%d", s.PublicURL, epoch))
}

// FetchServers returns the server's report on every member, by ID.
func (s Server) FetchServers(ctx context.Context) (map[signing.PublicKey]ServerReport, error) {
	answer, err := fetchJSON[struct {
		Servers []ServerReport `json:"servers"`
	}](ctx, s.PublicURL+"/v1/servers")
	reports := make(map[signing.PublicKey]ServerReport, len(answer.Servers))
	for _, report := range answer.Servers {
		reports[report.ID] = report
	}
	return reports, err
}

// FetchHolders returns the audited holders of an object, as the server sees them.
func (s Server) FetchHolders(ctx context.Context, id signing.Hash) (HolderReport, error) {
	return fetchJSON[HolderReport](ctx, s.PublicURL+"/v1/holders/"+id.String())
}

// FetchEvidence returns the evidence file that the server holds against the server id.
func (s Server) FetchEvidence(ctx context.Context, id signing.PublicKey) ([]byte, error) {
	return Fetch(ctx, s.PublicURL+"/v1/evidence/"+id.String())
}

// SumMetrics adds each of the given series of /metrics, written with its labels, over servers.
func SumMetrics(ctx context.Context, servers []Server, series ...string) ([]float64, error) {
	sums := make([]float64, len(series))
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, server := range servers {
		group.Go(func() error {
			text, err := Fetch(ctx, server.AdminURL+"/metrics")
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, name := range series {
				_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
				var value float64
				if _, err := fmt.Sscan(rest, &value); err != nil {
					return fmt.Errorf("%s has no value for the metric %s: %w", server.Name, name, err)
				}
				sums[index] += value
			}
			return nil
		})
	}
	err := group.Wait()
	return sums, err
}
