package holdings

import "context"

// EvictOnce runs one pass of the background eviction.
func (s *Service) EvictOnce(ctx context.Context) error { return s.evictInBackground(ctx) }
