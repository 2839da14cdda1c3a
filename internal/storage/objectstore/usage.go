package objectstore

// RefreshSpace measures the free space of each disk, which other programs change too. It returns only the error of the data directory.
func (s *Store) RefreshSpace() error {
	for _, d := range s.Disks.listOnline()[1:] {
		_ = d.refreshSpace() // Its probe reports a failure.
	}
	return s.home.refreshSpace()
}

// Usage returns the space of all online disks, as of the last [Store.RefreshSpace]. It does no I/O.
func (s *Store) Usage() Usage {
	total, largestBytes := Usage{QuotaBytes: s.home.space.quotaBytes}, int64(0)
	for _, d := range s.Disks.listOnline() {
		usage, _ := d.space.getUsage()
		total.UsedBytes += usage.UsedBytes
		if d.acceptsWrites() {
			total.AvailableBytes, largestBytes = total.AvailableBytes+usage.AvailableBytes, max(largestBytes, usage.AvailableBytes)
		}
	}
	total.FragmentedBytes = total.AvailableBytes - largestBytes
	return total
}

// GetSpareBytes returns the space of the data directory that the [Cache] may occupy. It does no I/O.
func (s *Store) GetSpareBytes() int64 {
	usage, _ := s.home.space.getUsage()
	return usage.AvailableBytes
}

// reserve calls tryReserve until it finds byteCount on one disk, and evicts surplus copies in between.
func (s *Store) reserve(byteCount int64, tryReserve func() error) error {
	defer s.ShrinkCache()
	err := tryReserve()
	for isRetried := s.evict != nil; err != nil && isRetried; {
		before := s.Usage()
		s.evict(byteCount + before.FragmentedBytes)
		err = tryReserve()
		isRetried = s.Usage().FragmentedBytes > before.FragmentedBytes // Some of the freed space is on other disks.
	}
	return err
}

// Recount corrects the usage of one prefix from its directories. Counters drift when the process
// crashes before they are saved, and when another program deletes files.
func (s *Store) Recount(prefix byte) error {
	s.prefixLocks[prefix].Lock()
	defer s.prefixLocks[prefix].Unlock()
	return s.Disks.visitOnline(func(d *disk) error { return d.recount(prefix) })
}

// Counters is the stored bytes of each prefix of one disk. The store's owner saves it, so that a start needs
// no [Store.Recount].
type Counters [PrefixCount]int64

// Counters returns the current counters of the data directory, and by directory those of the further online disks.
func (s *Store) Counters() (home Counters, further map[string]Counters) {
	further = map[string]Counters{}
	for _, d := range s.Disks.listOnline() {
		var counters Counters
		for prefix := range counters {
			counters[prefix] = d.space.prefixBytes[prefix].Load()
		}
		further[d.directory] = counters
	}
	home = further[s.home.directory]
	delete(further, s.home.directory)
	return home, further
}

// RestoreCounters sets the counters of a store that has not been written to yet.
func (s *Store) RestoreCounters(home Counters, further map[string]Counters) error {
	for _, d := range s.Disks.listOnline() {
		counters := further[d.directory]
		if d == s.home {
			counters = home
		}
		for prefix, byteCount := range counters {
			d.space.add(byte(prefix), byteCount)
		}
	}
	return s.RefreshSpace()
}
