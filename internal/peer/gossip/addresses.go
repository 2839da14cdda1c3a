package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	addressFileName    = "addresses-v1.json"
	identityRoute      = "/v1/identity"
	maxIdentityBytes   = 16 << 10
	bootstrapTimeout   = 5 * time.Second
	bootstrapBatchSize = 6
	minBootstrapDelay  = 200 * time.Millisecond
)

// addressBook holds the addresses that servers signed, and the keys that bootstrap URLs named.
type addressBook struct {
	mutex          sync.Mutex
	signed         map[signing.PublicKey]string
	isDirty        bool
	bootstrapPeers map[string]signing.PublicKey // By URL.
}

func (s *Service) getAddressPath() string { return filepath.Join(s.directory, addressFileName) }

// loadAddresses treats a damaged file as empty: the addresses can be learned again.
func (s *Service) loadAddresses() {
	var addresses map[signing.PublicKey]string
	data, err := os.ReadFile(s.getAddressPath())
	if err == nil {
		err = json.Unmarshal(data, &addresses)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("ignoring the stored peer addresses", "path", s.getAddressPath(), "error", err)
	}
	for key, address := range addresses {
		s.addresses.signed[key] = address
		s.config.SetAddress(key, address)
	}
}

func (s *Service) recordAddress(key signing.PublicKey, address string) {
	if address == "" {
		return
	}
	s.addresses.mutex.Lock()
	defer s.addresses.mutex.Unlock()
	if s.addresses.signed[key] != address {
		s.addresses.signed[key], s.addresses.isDirty = address, true
	}
	s.config.SetAddress(key, address)
}

func (s *Service) saveAddresses() {
	book := &s.addresses
	book.mutex.Lock()
	if !book.isDirty {
		book.mutex.Unlock()
		return
	}
	data, err := json.Marshal(book.signed)
	book.isDirty = false
	book.mutex.Unlock()
	if err == nil {
		err = durable.WriteFile(s.getAddressPath(), data, 0o644)
	}
	if err != nil {
		s.config.Logger.Warn("cannot store the peer addresses", "error", err)
		book.mutex.Lock()
		defer book.mutex.Unlock()
		book.isDirty = true
	}
}

// listUnknownPeers returns the known keys that members lacks. A server with an old ledger
// may know no others that are still running.
func (s *Service) listUnknownPeers() []signing.PublicKey {
	members := s.config.Ledger.Current().Members
	s.addresses.mutex.Lock()
	defer s.addresses.mutex.Unlock()
	keys := slices.AppendSeq(slices.Collect(maps.Values(s.addresses.bootstrapPeers)), maps.Keys(s.addresses.signed))
	return slices.DeleteFunc(keys, func(key signing.PublicKey) bool {
		_, isMember := members.FindServer(key)
		return isMember || key == s.self
	})
}

// maintainAddresses contacts the bootstrap servers, with backoff, for a while after the start
// and whenever this node hears from half of the operators or fewer. Servers that start
// together can form groups around different bootstrap servers; the repetition joins them.
func (s *Service) maintainAddresses(ctx context.Context) {
	var queries sync.WaitGroup
	defer s.saveAddresses()
	defer queries.Wait()
	interval, urls := s.config.Policy.AttestationInterval, s.config.BootstrapURLs
	isOpen := make([]atomic.Bool, len(urls))
	retryCount, startedAt := 0, time.Now()
	for ctx.Err() == nil {
		delay := interval
		if time.Since(startedAt) > interval/3 && s.store.hasOperatorMajority(s.config.Ledger.Current().Members, 3*interval) {
			retryCount = 0
		} else {
			for _, index := range rand.Perm(len(urls))[:min(len(urls), bootstrapBatchSize)] {
				if isOpen[index].CompareAndSwap(false, true) {
					queries.Go(func() {
						defer isOpen[index].Store(false)
						if err := s.queryBootstrapURL(ctx, urls[index]); err != nil {
							s.config.Logger.Debug("bootstrap failed", "url", urls[index], "error", err)
						}
					})
				}
			}
			delay = backoff.ComputeDelay(minBootstrapDelay, interval, retryCount)
			retryCount++
		}
		if delay == interval {
			s.syncPendingReports()
			s.saveAddresses()
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// queryBootstrapURL asks the scheduler for an exchange with the server at url. It never
// replaces a working address, since the answer is not authenticated.
func (s *Service) queryBootstrapURL(ctx context.Context, url string) error {
	book := &s.addresses
	book.mutex.Lock()
	key, isKnown := book.bootstrapPeers[url]
	book.mutex.Unlock()
	if !isKnown || !s.config.Network.IsReachable(key) {
		var address string
		var err error
		key, address, err = fetchIdentity(ctx, s.config.HTTPClient, url)
		if err != nil {
			return err
		}
		book.mutex.Lock()
		book.bootstrapPeers[url] = key
		if book.signed[key] == "" || !s.config.Network.IsReachable(key) {
			s.config.SetAddress(key, address)
		}
		book.mutex.Unlock()
	}
	if key != s.self {
		select {
		case s.introductions <- key:
		default:
		}
	}
	return nil
}

func fetchIdentity(ctx context.Context, client *http.Client, url string) (_ signing.PublicKey, address string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(url, "/")+identityRoute, nil)
	if err != nil {
		return signing.PublicKey{}, "", err
	}
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return signing.PublicKey{}, "", err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return signing.PublicKey{}, "", fmt.Errorf("get %s: status=%d", identityRoute, response.StatusCode)
	}
	var identity struct {
		ID          signing.PublicKey `json:"id"`
		PeerAddress string            `json:"peer_address"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxIdentityBytes)).Decode(&identity); err != nil {
		return signing.PublicKey{}, "", fmt.Errorf("parse %s: %w", identityRoute, err)
	}
	return identity.ID, identity.PeerAddress, nil
}
