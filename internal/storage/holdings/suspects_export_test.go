package holdings

// ClaimShard claims shard without a scan.
func (s *Service) ClaimShard(shard uint32) {
	s.update(func(c *claims) { c.shards[shard] |= isClaimed })
}

// CountSuspects returns the number of queued damage checks.
func (s *Service) CountSuspects() (count int) {
	s.damageChecker.withLock(func() { count = len(s.suspects) })
	return count
}
