package objects

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	AuditTokensPerInterval = auditTokensPerInterval
)

func (h *Handler) Demand() *schedule.Demand { return &h.demand }

func (h *Handler) HasSpan(object content.Object, span content.Span) bool {
	return h.hasSpan(object, span)
}
