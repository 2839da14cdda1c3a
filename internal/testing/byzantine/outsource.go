package byzantine

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// outsourcingHoldings proves each challenged chunk from another mirror's public URL, as any reader could.
type outsourcingHoldings struct {
	auditor.Holdings
	cheat *cheat
}

// outsourceFiles deletes every object and keeps claiming its shards. It runs after [claimAssignedShards].
func outsourceFiles(c *cheat) {
	claim := c.wrapAudited
	c.wrapAudited = func(holdings auditor.Holdings) auditor.Holdings { return outsourcingHoldings{claim(holdings), c} }
	c.repeatTask(c.policy.AuditInterval/10, func(context.Context) {
		paths, _ := testnet.Server{DataDirectory: c.dataDirectory}.ListObjects() // The next step tries again.
		for _, path := range paths {
			_ = os.Remove(path)
		}
	})
	c.publicWrappers = append(c.publicWrappers, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if query, isObjectRequest := parseObjectRequest(request); isObjectRequest {
				if body, err := c.fetchSpan(request.Context(), query.Object, query.Span); err == nil {
					writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
					_, _ = writer.Write(body) // The reader has gone if this fails.
					return
				}
			}
			next.ServeHTTP(writer, request)
		})
	})
}

// fetchSpan returns the proof and the bytes of span from a random honest claimant.
func (c *cheat) fetchSpan(ctx context.Context, object content.Object, span content.Span) ([]byte, error) {
	if c.services.Load() == nil {
		return nil, errDropped
	}
	query := download.ObjectQuery{Object: object, Span: span}
	for _, peer := range c.drawPeers(math.MaxInt) {
		if !peer.Statement().Inventory.Covers(object.ID, 0, c.policy.ShardBits) {
			continue
		}
		if body, err := c.fetchURL(ctx, peer.Statement().PublicURL+string(query.AppendTarget(nil))); err == nil {
			return body, nil
		}
	}
	return nil, errDropped
}

func (c *cheat) fetchURL(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.policy.AuditTimeout/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status=%d", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

func (h outsourcingHoldings) ProveChunk(object content.Object, index int64) (content.ChunkProof, error) {
	span := content.AlignSpan(object.Size, index*content.ChunkSize, content.ChunkSize)
	body, err := h.cheat.fetchSpan(context.Background(), object, span)
	proofSize := content.ProofSize(object.Size, span)
	if err != nil || len(body) < proofSize {
		return content.ChunkProof{}, errDropped
	}
	// The proof of a tree whose nodes hold their own offsets says where the fetched nodes belong.
	const nodeBytes = 64
	tree := make([]byte, content.TreeSize(object.Size))
	for offset := len(tree) % nodeBytes; offset < len(tree); offset += nodeBytes {
		binary.BigEndian.PutUint64(tree[offset:], uint64(offset))
	}
	offsets, err := content.AppendProof(nil, bytes.NewReader(tree), object.Size, span)
	if err != nil {
		return content.ChunkProof{}, err
	}
	for start := 0; start < proofSize; start += nodeBytes {
		copy(tree[binary.BigEndian.Uint64(offsets[start:]):], body[start:start+nodeBytes])
	}
	return content.ProveChunk(spanReader{body[proofSize:], span.Offset}, bytes.NewReader(tree), object.ID, object.Size, index)
}

// spanReader is the part of a file that starts at offset.
type spanReader struct {
	data   []byte
	offset int64
}

func (r spanReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(r.data).ReadAt(buffer, offset-r.offset)
}

// Scrub reports success without looking.
func (outsourcingHoldings) Scrub(context.Context) error { return nil }
