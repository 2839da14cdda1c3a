package holdings

// ClaimShard claims shard without a scan.
func (s *Service) ClaimShard(shard uint32) {
	s.withLock(func() { s.inventory.claims.shards[shard] |= isClaimed })
}

// CountSuspects returns the number of queued damage checks.
func (s *Service) CountSuspects() (count int) {
	s.withLock(func() { count = len(s.suspects) })
	return count
}
