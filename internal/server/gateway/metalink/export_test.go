package metalink

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

const (
	PieceJobTimeout = workqueue.DefaultMaxWait
	MaxPieceJobs    = maxPieceJobs
	MinPieceLength  = minPieceLength
)

func (h *Handler) VisitPieces(ctx context.Context, file lookup.File, pieceLength int64, visit func(signing.Hash) error) error {
	return h.visitPieces(ctx, file, pieceLength, visit)
}
