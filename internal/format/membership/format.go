package membership

import "slices"

// LatestFormat is the format of a new archive, and the highest that this release reads.
// A format only adds optional fields and kinds, so the encodings of earlier ones stay valid.
const LatestFormat = 2

// HasFormat reports whether the archive is at format or a later one. It gates everything
// certified or signed that a release without that format would reject or compute differently.
func (m *Membership) HasFormat(format int) bool { return max(1, m.Format) >= format }

// requiredFormat returns the earliest format that has the kind of c and every field that it sets.
func (c Change) requiredFormat() int {
	if slices.ContainsFunc(c.Servers, NewServer.usesFormat2) || (c.Admission != nil && c.Admission.usesFormat2()) {
		return 2
	}
	return 1
}

func (a Admission) usesFormat2() bool { return slices.ContainsFunc(a.Servers, NewServer.usesFormat2) }

func (s NewServer) usesFormat2() bool { return s != NewServer{Key: s.Key, Name: s.Name} }
