package changeset

import (
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// memberEditor applies membership changes, evidence and vote conflicts, one for each subject.
type memberEditor struct {
	*membership.Editor
	state    State
	subjects map[string]bool
}

func (s State) newMemberEditor() *memberEditor {
	return &memberEditor{membership.NewEditor(s.ArchiveID, s.nextEpoch(), s.Members), s, map[string]bool{}}
}

// apply verifies change and edits the membership, or returns a rejection and changes nothing.
func (e *memberEditor) apply(change Change) error {
	subject, edit, err := e.prepareEdit(change)
	if err != nil {
		return newRejection(CodeInvalid, "", "%v", err)
	}
	if e.subjects[subject] {
		return newRejection(CodeDeferred, "", "another change in the set is about %.200s", subject)
	}
	switch err := edit(); {
	case err == nil:
		e.subjects[subject] = true
		return nil
	case len(e.subjects) > 0:
		// An earlier member of the set may be the cause, so the next epoch judges the change again.
		return newRejection(CodeDeferred, "", "%v", err)
	case errors.Is(err, membership.ErrNoEffect):
		return e.state.rejectAsApplied(err.Error())
	case errors.Is(err, membership.ErrExpired):
		return newRejection(CodeExpired, "", "%v", err)
	case errors.Is(err, membership.ErrUnauthorized):
		return newRejection(CodeUnauthorized, "", "%v", err)
	default:
		return newRejection(CodeInvalid, "", "%v", err)
	}
}

func (e *memberEditor) prepareEdit(change Change) (subject string, edit func() error, err error) {
	switch {
	case change.Evidence != nil:
		finding, err := change.Evidence.Verify(e.state.ArchiveID)
		return "server " + finding.Server.String(), func() error { return e.Exclude(finding.Server, finding.Kind == evidence.KindDoubleVote) }, err
	case change.Conflict != nil:
		server := change.Conflict.Server()
		_, err := change.Conflict.Verify(e.state.ArchiveID)
		return "server " + server.String(), func() error { return e.SuspendVote(server) }, err
	default:
		return change.Membership.Change.Subject(), func() error { return e.Apply(*change.Membership) }, nil
	}
}
