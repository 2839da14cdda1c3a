//go:build !linux

package objectstore

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// Prefetch does nothing on this system.
func (r *Reader) Prefetch(content.Span) {}

// IsInPageCache reports false, since this system does not tell.
func (r *Reader) IsInPageCache(int64) bool { return false }
