package publish

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// getDirectory returns a recent result of FetchDirectory.
func (p *Publisher) getDirectory(ctx context.Context) (map[identity.PublicKey]download.Mirror, error) {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	if time.Since(p.directoryTime) > session.DirectoryLifetime {
		directory, err := p.client.FetchDirectory(ctx)
		if err != nil {
			return nil, err
		}
		p.directory, p.directoryTime = directory, time.Now()
	}
	return p.directory, nil
}

// addKnownAddresses returns directory with the servers that only earlier ones listed, as unverified. After
// a power loss the lists omit each server until it has attested, and an upload would leave its copies to repair.
func (p *Publisher) addKnownAddresses(directory map[identity.PublicKey]download.Mirror) map[identity.PublicKey]download.Mirror {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	merged := make(map[identity.PublicKey]download.Mirror, len(directory))
	for key, mirror := range p.knownMirrors {
		mirror.Verified = false
		merged[key] = mirror
	}
	maps.Copy(merged, directory)
	p.knownMirrors = merged
	return merged
}

func (p *Publisher) hasDirectory() bool {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	return time.Since(p.directoryTime) <= session.DirectoryLifetime
}

func (p *Publisher) expireDirectory() {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	p.directoryTime = time.Time{}
}

// SelectAddress returns the archive's address or else the URL of its oldest active server, a verified one if possible.
// Without a list of servers it returns the first seed.
func (p *Publisher) SelectAddress(ctx context.Context, members *membership.Membership) string {
	directory, _ := p.getDirectory(ctx) // The files are saved, so a failure is no error.
	address, _ := session.SelectAddress(members, directory)
	return cmp.Or(address, p.client.Servers.Seeds[0].URL)
}

// maxPlanningEpochAge is well within the time for which servers keep the pages of a past epoch.
const maxPlanningEpochAge = time.Minute

// epochPoller advances the client's checkpoint for a publisher. It asks for no proof of freshness: the
// voters judge every plan, and the demand for such a proof would make the command wait for its expiry.
type epochPoller struct {
	mutex    sync.Mutex
	pollTime time.Time
}

// pollEpoch returns the newest verified epoch, after asking several servers unless it did within maxAge.
func (e *epochPoller) pollEpoch(ctx context.Context, c *session.Client, maxAge time.Duration) (uint64, error) {
	startTime := time.Now()
	e.mutex.Lock()
	isRecent := startTime.Sub(e.pollTime) < maxAge
	e.mutex.Unlock()
	if isRecent {
		return c.Epoch().Number, nil
	}
	pending, neededCount := c.PrepareQuery(protocol.Query{Newest: true}, c.Checkpoint(), nil), session.DirectoryAnswerCount
	err := session.CollectAnswers(ctx, c.Servers, session.AskPlan{AnswerCount: neededCount, IsSmall: true},
		func(ctx context.Context, target *session.Server) (*session.View, error) {
			return c.SendQuery(ctx, target, pending)
		},
		func(*session.View) int { neededCount--; return neededCount })
	if err != nil {
		return 0, fmt.Errorf("find the newest epoch: %w", err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pollTime = time.Now()
	return c.Epoch().Number, nil
}

// findEpoch is pollEpoch, and retries while no server answers.
func (p *Publisher) findEpoch(ctx context.Context, maxAge time.Duration) (uint64, error) {
	return session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) (uint64, error) { return p.poller.pollEpoch(ctx, p.client, maxAge) })
}

// fetchAuthorizedMembership returns the membership of the newest verified epoch, if the key may change paths in it.
func (p *Publisher) fetchAuthorizedMembership(ctx context.Context, paths ...string) (*membership.Membership, error) {
	members, err := session.RetryUnavailable(ctx, p.Timeout, p.client.FetchCheckpointMembership)
	if err != nil {
		return nil, err
	}
	publisher, _, isPublisher := members.FindPublisher(p.key.Public())
	if !isPublisher {
		return nil, fmt.Errorf("key %s is not a publisher of archive %q", p.key.Public(), p.client.Genesis.Name)
	}
	if !members.HasFormat(4) {
		return nil, fmt.Errorf("changing files needs archive format 4, and archive %q has format %d; the admins must run `mirrormesh admin upgrade` first",
			p.client.Genesis.Name, max(1, members.Format))
	}
	for _, path := range paths {
		if err := publisher.CheckPath(path); err != nil {
			return nil, err
		}
	}
	return members, nil
}
