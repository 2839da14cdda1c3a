package publish

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	// spaceTimeout bounds the wait of a dry run for a server that is down.
	spaceTimeout = 3 * time.Second
	// diskBlockBytes is the unit in which a holder stores a file.
	diskBlockBytes = 4096
)

// roomEstimate totals, for a dry run, the space that each ranked holder needs. It counts content that a holder has already too.
type roomEstimate struct {
	shardBits    int
	bytesByShard map[uint32]int64
	// item is any one of the files.
	item upload.Item
}

// addFiles takes files that have an upload, and their hashes.
func (e *roomEstimate) addFiles(files []*plannedFile) {
	for _, file := range files {
		blockCount := (file.Size + content.TreeSize(file.Size) + diskBlockBytes - 1) / diskBlockBytes
		e.bytesByShard[content.Shard(file.BLAKE3, e.shardBits)] += blockCount * diskBlockBytes
		e.item = file.newItem()
	}
}

// fetchRoom compares the estimate with what the servers report. It returns nil if there is no upload.
func fetchRoom(ctx context.Context, p *publication) (*model.Room, error) {
	if len(p.room.bytesByShard) == 0 {
		return nil, nil
	}
	batch, err := p.prepareUpload(ctx, []upload.Item{p.room.item})
	if err != nil {
		return nil, err
	}
	table, required := placement.New(batch.Members, p.room.shardBits), make([]int64, len(batch.Members.Servers))
	for shard, byteCount := range p.room.bytesByShard {
		for _, serverIndex := range table.RankFirst(shard, batch.Policy.RankedHolderCount) {
			required[serverIndex] += byteCount
		}
	}
	requestContext, cancel := context.WithTimeout(ctx, spaceTimeout)
	defer cancel()
	available := batch.FetchAvailableBytes(requestContext)
	room := &model.Room{ShortServers: []model.ServerRoom{}, UnansweredServers: []string{}}
	for index, server := range batch.Members.Servers {
		availableBytes, isKnown := available[server.Key]
		if server.State != membership.ServerActive {
			continue
		}
		room.RequiredBytes, room.AvailableBytes = room.RequiredBytes+required[index], room.AvailableBytes+availableBytes
		if !isKnown && required[index] > 0 {
			room.UnansweredServers = append(room.UnansweredServers, server.Name)
		} else if availableBytes < required[index] {
			room.ShortServers = append(room.ShortServers, model.ServerRoom{Name: server.Name, RequiredBytes: required[index], AvailableBytes: availableBytes})
		}
	}
	room.IsSufficient = len(room.ShortServers)+len(room.UnansweredServers) == 0
	return room, context.Cause(ctx)
}
