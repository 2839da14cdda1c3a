package audit

import "time"

// hasMostOperators reports whether more than two thirds of the operators are available.
func (r *Roster) hasMostOperators() bool { return 3*len(r.operators) > 2*r.operatorCount }

// reach records whether a node sees most of the mesh. The zero value does not.
type reach struct {
	// since is zero while it does not.
	since time.Time
}

// update reports whether most operators have just become available.
func (r *reach) update(hasMostOperators bool, now time.Time) (isRestored bool) {
	isRestored = hasMostOperators && r.since.IsZero()
	if isRestored || r.since.After(now) {
		r.since = now
	}
	if !hasMostOperators {
		r.since = time.Time{}
	}
	return isRestored
}

// hasAllVerdicts reports whether the node has seen most operators for long enough to have every server's verdicts.
func (r reach) hasAllVerdicts(now time.Time, passLifetime time.Duration) bool {
	return !r.since.IsZero() && now.Sub(r.since) >= passLifetime
}
