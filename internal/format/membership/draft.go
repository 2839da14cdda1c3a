package membership

// DraftValidEpochCount is how long a drafted change stays valid: about a year of an idle archive,
// and several days of one that certifies an epoch every second.
const DraftValidEpochCount = 500_000

// DraftChange returns change with its last valid epoch and the revision of its subject in m, the
// membership of epoch. It reports false if change names an operator that m lacks.
func (m *Membership) DraftChange(change Change, epoch uint64) (Change, bool) {
	change.LastValidEpoch = epoch + DraftValidEpochCount
	if change.Kind.usesAdminRevision() {
		change.Revision = m.AdminRevision
	} else if change.Operator != "" {
		index, found := m.FindOperator(change.Operator)
		if !found {
			return Change{}, false
		}
		change.Revision = m.Operators[index].Revision
	}
	return change, true
}
