package plain

import (
	"context"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const (
	ResumeRefusalPeriod = resumeRefusalPeriod
)

func NewLiveVersionWriter(ctx context.Context, catalog lookup.Catalog, path string, object content.Object) io.Writer {
	return &liveVersionWriter{Writer: io.Discard, ctx: ctx, catalog: catalog, path: path, object: object, checkedAt: time.Now()}
}

var FormatVersionTag, FormatContentRange = formatVersionTag, formatContentRange
