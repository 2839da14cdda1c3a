package changeset

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// listPurgedEntries returns the manifest entries that change writes, if it is a purge of versions.
func (s State) listPurgedEntries(change Change) ([]manifest.Entry, error) {
	if change.Membership == nil || change.Membership.Change.Kind != membership.PurgeObjects {
		return nil, nil
	}
	var entries []manifest.Entry
	isListed := map[manifest.Key]bool{}
	for _, version := range change.Membership.Change.Versions {
		entry, _, err := s.Tree.Lookup(version.Path, version.AddedEpoch)
		if err != nil {
			return nil, err
		}
		if !entry.IsRetired() || entry.AddedEpoch != version.AddedEpoch || entry.Object.ID != version.ID || isListed[entry.Key()] {
			return nil, newRejection(CodeInvalid, "", "path=%.200q addedEpoch=%d blake3=%s must be a retired version that is listed once",
				version.Path, version.AddedEpoch, version.ID)
		}
		isListed[entry.Key()] = true
		entry.PurgedEpoch = s.nextEpoch()
		entries = append(entries, entry)
	}
	return entries, nil
}

// addMembership judges a change that is not a file change against the parent epoch alone, and
// reserves the versions that it purges.
func (s *selection) addMembership(change Change) error {
	if err := s.state.newMemberEditor().apply(change); err != nil {
		return err
	}
	purged, err := s.state.listPurgedEntries(change)
	if err != nil {
		return err
	}
	for _, entry := range purged {
		if s.footprint.versions[entry.Key()] {
			return newRejection(CodeDeferred, entry.Path, "another operation has the same path")
		}
	}
	for _, entry := range purged {
		s.footprint.versions[entry.Key()] = true
	}
	return nil
}
