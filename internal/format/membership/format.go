package membership

import (
	"fmt"
	"slices"
)

// LatestFormat is the format of a new archive, and the highest that this release reads.
// A format adds only optional fields, kinds and rules, so the encodings of earlier ones stay valid.
const LatestFormat = 4

// HasFormat reports whether the archive is at format or a later one. It gates everything
// certified or signed that a release without that format would reject or compute differently.
func (m *Membership) HasFormat(format int) bool { return max(1, m.Format) >= format }

func (m *Membership) upgradeFormat(format int) error {
	if m.HasFormat(format) {
		return fmt.Errorf("format=%d is %w", format, ErrNoEffect)
	}
	if format > LatestFormat {
		return fmt.Errorf("format=%d is not supported, expected at most %d; upgrade mirrormesh", format, LatestFormat)
	}
	if format >= 3 && !m.HasFormat(3) {
		m.closeEarlierDecisions()
	}
	m.Format = format
	return nil
}

// closeEarlierDecisions keeps the rules of format 3 from applying a change or a double vote of an
// earlier format a second time.
func (m *Membership) closeEarlierDecisions() {
	for index := range m.Operators {
		m.Operators[index].GovernanceRevision = m.Operators[index].Revision
	}
	for index := range m.Servers {
		m.Servers[index].DoubleVoteApplied = m.Servers[index].State == ServerExcluded
	}
}

// requiredFormat returns the earliest format that has the kind of c and every field that it sets.
func (c Change) requiredFormat() int {
	switch {
	case c.Kind == UpdatePublisher, c.Kind == SetWitnesses, c.describesPublisher(), c.Registration != nil:
		return 4
	case slices.Contains([]ChangeKind{SetRegions, SetAddress, SetPolicy, UpdateServers, SetVoting, SetOperatorPrefix}, c.Kind),
		len(c.Versions) > 0, len(c.Regions) > 0, c.Address != "", c.NonVoting, c.Prefix != "",
		slices.ContainsFunc(c.Servers, NewServer.usesFormat2),
		c.Admission != nil && c.Admission.usesFormat2():
		return 2
	default:
		return 1
	}
}

func (c Change) describesPublisher() bool { return c.PublisherName != "" || len(c.PathPrefixes) > 0 }

func (a Admission) usesFormat2() bool {
	return a.NonVoting || slices.ContainsFunc(a.Servers, NewServer.usesFormat2)
}

func (s NewServer) usesFormat2() bool { return s != NewServer{Key: s.Key, Name: s.Name} }
