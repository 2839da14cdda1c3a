package client

import (
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// directoryAnswerCount is the number of servers whose address lists are compared.
	directoryAnswerCount = 3
	directoryLifetime    = 30 * time.Second
)

// fetchDirectory returns each server's URL and audit state by majority of several servers' lists. The lists are
// unsigned, and a single false one could hide every honest holder from the upload.
func (c *Client) fetchDirectory(ctx context.Context) (map[ServerID]download.Mirror, error) {
	pending := c.prepareQuery(protocol.Query{WithDirectory: true}, c.checkpoint(), nil)
	directory, reportCounts, neededCount := map[ServerID]download.Mirror{}, map[download.Mirror]int{}, directoryAnswerCount
	verifiedMargins := map[ServerID]int{}
	err := collectAnswers(ctx, c.servers, askPlan{answerCount: neededCount, isSmall: true, waits: true},
		func(ctx context.Context, target *server) (*view, error) { return c.sendQuery(ctx, target, pending) },
		func(result *view) int {
			isReported := map[ServerID]bool{}
			for _, reported := range result.answer.Directory {
				mirror, err := convertMirror(protocol.Mirror{ID: reported.ID, URL: reported.URL})
				if err != nil || isReported[mirror.ID] {
					continue
				}
				isReported[mirror.ID] = true
				if reported.Verified {
					verifiedMargins[mirror.ID]++
				} else {
					verifiedMargins[mirror.ID]--
				}
				reportCounts[mirror]++
				if reportCounts[mirror] > reportCounts[directory[mirror.ID]] {
					directory[mirror.ID] = mirror
				}
			}
			neededCount--
			return neededCount
		})
	if err != nil {
		return nil, fmt.Errorf("fetch the server list: %w", err)
	}
	for id, mirror := range directory {
		mirror.Verified = verifiedMargins[id] > 0
		directory[id] = mirror
	}
	return directory, nil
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
func (p *Publisher) selectAddress(ctx context.Context, members *membership.Membership) string {
	directory, _ := p.getDirectory(ctx) // The files are saved, so a failure only leaves the URL without a host.
	address, _ := selectAddress(members, directory)
	return address
}
