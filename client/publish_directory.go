package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// directoryAnswerCount is the number of servers whose address lists are compared.
	directoryAnswerCount = 3
	directoryLifetime    = 30 * time.Second
)

// directoryTally counts the unsigned reports on each server.
type directoryTally struct {
	directory    map[ServerID]download.Mirror
	reportCounts map[download.Mirror]int
	// verifiedCounts and unverifiedCounts are the answers that report each state.
	verifiedCounts, unverifiedCounts map[ServerID]int
	answerCount, seedAnswerCount     int
}

func (t *directoryTally) addAnswer(reports []protocol.Mirror) {
	t.answerCount++
	isReported := map[ServerID]bool{}
	for _, reported := range reports {
		mirror, err := convertMirror(protocol.Mirror{ID: reported.ID, URL: reported.URL})
		if err != nil || isReported[mirror.ID] {
			continue
		}
		isReported[mirror.ID] = true
		if reported.Verified {
			t.verifiedCounts[mirror.ID]++
		} else {
			t.unverifiedCounts[mirror.ID]++
		}
		t.reportCounts[mirror]++
		if t.reportCounts[mirror] > t.reportCounts[t.directory[mirror.ID]] {
			t.directory[mirror.ID] = mirror
		}
	}
}

// isDisputed reports whether the answers disagree on a server's URL, or on its state without a majority of seeds.
func (t *directoryTally) isDisputed(id ServerID) (isURLDisputed, isStateDisputed bool) {
	verifiedCount, unverifiedCount := t.verifiedCounts[id], t.unverifiedCounts[id]
	return t.reportCounts[t.directory[id]] < verifiedCount+unverifiedCount,
		verifiedCount > 0 && unverifiedCount > 0 && t.seedAnswerCount < directoryAnswerCount
}

// fetchDirectory returns each server's URL and audit state from several servers' lists. The lists are unsigned,
// and a single false one could hide every honest holder from an upload or a search. Signed attestations decide
// what the lists dispute, and the majority decides if there are none.
func (c *Client) fetchDirectory(ctx context.Context) (map[ServerID]download.Mirror, error) {
	type seedView struct {
		*view
		isSeed bool
	}
	pending, neededCount := c.prepareQuery(protocol.Query{WithDirectory: true}, c.checkpoint(), nil), directoryAnswerCount
	tally := directoryTally{
		directory: map[ServerID]download.Mirror{}, reportCounts: map[download.Mirror]int{}, verifiedCounts: map[ServerID]int{}, unverifiedCounts: map[ServerID]int{},
	}
	err := collectAnswers(ctx, c.servers, askPlan{answerCount: neededCount, isSmall: true, waits: true},
		func(ctx context.Context, target *server) (seedView, error) {
			result, err := c.sendQuery(ctx, target, pending)
			return seedView{result, c.servers.isSeed(target.url)}, err
		},
		func(result seedView) int {
			tally.addAnswer(result.answer.Directory)
			if result.isSeed {
				tally.seedAnswerCount++
			}
			neededCount--
			return neededCount
		})
	if err != nil {
		return nil, fmt.Errorf("fetch the server list: %w", err)
	}
	fetchSigned := sync.OnceValue(func() meshView {
		mesh, _ := c.fetchMeshView(ctx) // After a failure, mesh has no attestations.
		return mesh
	})
	return tally.resolveDisputes(fetchSigned), ctx.Err()
}

// resolveDisputes returns the directory. fetchSigned is called only if the answers disagree, or most of them omit a server.
func (t *directoryTally) resolveDisputes(fetchSigned func() meshView) map[ServerID]download.Mirror {
	for id, mirror := range t.directory {
		mirror.Verified = t.verifiedCounts[id] > t.unverifiedCounts[id]
		isURLDisputed, isStateDisputed := t.isDisputed(id)
		// An answer omits a server that has no attestation, so one list alone could invent its URL and state.
		if 2*(t.verifiedCounts[id]+t.unverifiedCounts[id]) <= t.answerCount && len(fetchSigned().latest) > 0 {
			if _, isAttested := fetchSigned().latest[id]; !isAttested {
				delete(t.directory, id)
				continue
			}
			isURLDisputed = true
		}
		if mirror.Verified && 2*t.verifiedCounts[id] <= t.answerCount && len(fetchSigned().latest) > 0 {
			mirror.Verified, isStateDisputed = false, true
		}
		if isURLDisputed || isStateDisputed {
			mirror = fetchSigned().correctMirror(mirror, isStateDisputed)
		}
		t.directory[id] = mirror
	}
	return t.directory
}

// correctMirror returns mirror with the URL that its server has signed and, if withState is set, with its audited state.
func (m meshView) correctMirror(mirror download.Mirror, withState bool) download.Mirror {
	latest, ok := m.latest[mirror.ID]
	if !ok {
		return mirror
	}
	if url, err := trustfile.ParseServerURL(latest.Statement().PublicURL); err == nil {
		mirror.URL = url
	}
	if withState {
		mirror.Verified = m.snapshot.Find(mirror.ID).DescribeMirror().Verified
	}
	return mirror
}

// getDirectory returns a recent result of fetchDirectory.
func (p *Publisher) getDirectory(ctx context.Context) (map[ServerID]download.Mirror, error) {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	if time.Since(p.directoryTime) > directoryLifetime {
		directory, err := p.client.fetchDirectory(ctx)
		if err != nil {
			return nil, err
		}
		p.directory, p.directoryTime = directory, time.Now()
	}
	return p.directory, nil
}

func (p *Publisher) hasDirectory() bool {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	return time.Since(p.directoryTime) <= directoryLifetime
}

func (p *Publisher) expireDirectory() {
	p.directoryMutex.Lock()
	defer p.directoryMutex.Unlock()
	p.directoryTime = time.Time{}
}

// selectAddress returns the archive's address or else the URL of its oldest active server, a verified one if possible.
// Without a list of servers it returns the first seed.
func (p *Publisher) selectAddress(ctx context.Context, members *membership.Membership) string {
	directory, _ := p.getDirectory(ctx) // The files are saved, so a failure is no error.
	address, _ := selectAddress(members, directory)
	return cmp.Or(address, p.client.servers.seeds[0].URL)
}
