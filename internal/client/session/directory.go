package session

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// SelectAddress returns the result of [Client.FetchAddress], or else the URL of the oldest active server and false.
func SelectAddress(members *membership.Membership, directory map[identity.PublicKey]download.Mirror) (address string, isTrusted bool) {
	selected := download.Mirror{URL: members.Address, Verified: members.Address != ""}
	for _, server := range members.Servers {
		mirror := directory[server.Key]
		isBetter := selected.URL == "" || (mirror.Verified && !selected.Verified)
		if isBetter && server.State == membership.ServerActive {
			selected = mirror
		}
	}
	return strings.TrimSuffix(selected.URL, "/"), selected.Verified
}

const (
	// DirectoryAnswerCount is the number of servers whose address lists are compared.
	DirectoryAnswerCount = 3
	// DirectoryLifetime is the time for which a result of [Client.FetchDirectory] is reused.
	DirectoryLifetime = 30 * time.Second
)

// directoryTally counts the unsigned reports on each server.
type directoryTally struct {
	directory    map[identity.PublicKey]download.Mirror
	reportCounts map[download.Mirror]int
	// verifiedCounts and unverifiedCounts are the answers that report each state.
	verifiedCounts, unverifiedCounts map[identity.PublicKey]int
	answerCount, seedAnswerCount     int
}

func (t *directoryTally) addAnswer(reports []protocol.Mirror) {
	t.answerCount++
	isReported := map[identity.PublicKey]bool{}
	for _, reported := range reports {
		mirror, err := ConvertMirror(protocol.Mirror{ID: reported.ID, URL: reported.URL})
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
func (t *directoryTally) isDisputed(id identity.PublicKey) (isURLDisputed, isStateDisputed bool) {
	verifiedCount, unverifiedCount := t.verifiedCounts[id], t.unverifiedCounts[id]
	return t.reportCounts[t.directory[id]] < verifiedCount+unverifiedCount,
		verifiedCount > 0 && unverifiedCount > 0 && t.seedAnswerCount < DirectoryAnswerCount
}

// FetchDirectory returns each server's URL and audit state from several servers' lists. The lists are unsigned,
// and a single false one could hide every honest holder from an upload or a search. Signed attestations decide
// what the lists dispute, and the majority decides if there are none.
func (c *Client) FetchDirectory(ctx context.Context) (map[identity.PublicKey]download.Mirror, error) {
	type seedView struct {
		*View
		isSeed bool
	}
	pending, neededCount := c.PrepareQuery(protocol.Query{WithDirectory: true}, c.Checkpoint(), nil), DirectoryAnswerCount
	tally := directoryTally{
		directory: map[identity.PublicKey]download.Mirror{}, reportCounts: map[download.Mirror]int{}, verifiedCounts: map[identity.PublicKey]int{}, unverifiedCounts: map[identity.PublicKey]int{},
	}
	err := CollectAnswers(ctx, c.Servers, AskPlan{AnswerCount: neededCount, IsSmall: true, Waits: true},
		func(ctx context.Context, target *Server) (seedView, error) {
			result, err := c.SendQuery(ctx, target, pending)
			return seedView{result, c.Servers.IsSeed(target.URL)}, err
		},
		func(result seedView) int {
			tally.addAnswer(result.Answer.Directory)
			if result.isSeed {
				tally.seedAnswerCount++
			}
			neededCount--
			return neededCount
		})
	if err != nil {
		return nil, fmt.Errorf("fetch the server list: %w", err)
	}
	fetchSigned := sync.OnceValue(func() MeshView {
		mesh, _ := c.FetchMeshView(ctx) // After a failure, mesh has no attestations.
		return mesh
	})
	return tally.resolveDisputes(fetchSigned), ctx.Err()
}

// resolveDisputes returns the directory. fetchSigned is called only if the answers disagree, or most of them omit a server.
func (t *directoryTally) resolveDisputes(fetchSigned func() MeshView) map[identity.PublicKey]download.Mirror {
	for id, mirror := range t.directory {
		mirror.Verified = t.verifiedCounts[id] > t.unverifiedCounts[id]
		isURLDisputed, isStateDisputed := t.isDisputed(id)
		// An answer omits a server that has no attestation, so one list alone could invent its URL and state.
		if 2*(t.verifiedCounts[id]+t.unverifiedCounts[id]) <= t.answerCount && len(fetchSigned().Latest) > 0 {
			if _, isAttested := fetchSigned().Latest[id]; !isAttested {
				delete(t.directory, id)
				continue
			}
			isURLDisputed = true
		}
		if mirror.Verified && 2*t.verifiedCounts[id] <= t.answerCount && len(fetchSigned().Latest) > 0 {
			mirror.Verified, isStateDisputed = false, true
		}
		if isURLDisputed || isStateDisputed {
			mirror = fetchSigned().correctMirror(mirror, isStateDisputed)
		}
		t.directory[id] = mirror
	}
	return t.directory
}
