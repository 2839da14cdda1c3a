package audit

import "slices"

// Cause is a stable identifier for why a server is in its state.
type Cause string

// The causes.
const (
	CausePassing           Cause = "passing"
	CauseSelfAudited       Cause = "self_audited"
	CauseNeverAttested     Cause = "never_attested"
	CauseOffline           Cause = "offline"
	CauseClockAhead        Cause = "clock_ahead"
	CauseBehind            Cause = "behind"
	CauseNoAuditors        Cause = "no_auditors"
	CauseAwaitingAudit     Cause = "awaiting_audit"
	CauseOpenChallenge     Cause = "open_challenge"
	CausePublicRead        Cause = "public_read"
	CauseLoss              Cause = "audit_loss"
	CauseFalseProgress     Cause = "false_progress"
	CauseProtocolViolation Cause = "misconduct"
	CauseWithholding       Cause = "withholding"
	CauseFalseVerdicts     Cause = "false_verdicts"
	CauseFalseReceipt      Cause = "false_receipt"
	CauseOutsourcing       Cause = "outsourcing"
	CauseDuplicate         Cause = "duplicate_key"
	CauseVoteConflict      Cause = "vote_conflict"
	CauseEvidence          Cause = "evidence"
	CauseRemoved           Cause = "removed"
)

// IsViolation reports whether c is a failure of a server that proves its claims.
func (c Cause) IsViolation() bool {
	return slices.Contains([]Cause{CauseProtocolViolation, CauseWithholding, CauseFalseVerdicts, CauseFalseReceipt, CauseFalseProgress, CauseOutsourcing}, c)
}

const noRemedy = "No action is needed."

// explanations gives the state, the reason and the remedy of each cause.
var explanations = map[Cause]struct {
	state          State
	reason, remedy string
}{
	CausePassing: {Verified, "Most of its auditors passed it recently.", noRemedy},
	CauseSelfAudited: {
		Verified, "The archive has one operator, which audits itself: nobody independent has checked this server.",
		"Admit a second operator to get independent audits.",
	},
	CauseNeverAttested: {
		Unverified, "No attestation from this server has arrived.",
		"Start the server, and check that it reaches its peers with `mirrormesh doctor`.",
	},
	CauseOffline: {
		Unverified, "Its attestations stopped arriving: it is offline, paused or cut off, or its clock is behind.",
		"Start or reconnect the server and check its clock. It is then verified again by itself.",
	},
	CauseClockAhead: {
		Unverified, "Its latest attestation is dated in the future.",
		"Set the server's clock. It also corrects its time by itself once it hears from other operators.",
	},
	CauseBehind: {
		Unverified, "It is connected, but does not reach the epoch that its auditors have.",
		"Run 'mirrormesh doctor' there: it may have halted at a recovery, or lack disk space or the newest release. It is verified again when it has caught up.",
	},
	CauseNoAuditors: {
		Unverified, "No server of another operator is online to audit it.",
		"Check that the other operators' servers are running and reachable.",
	},
	CauseAwaitingAudit: {
		Unverified, "Too few of its auditors have reported a recent pass.",
		"Wait one audit interval. If this persists, run `mirrormesh doctor` on the server.",
	},
	CauseOpenChallenge: {
		Unverified, "It has not answered a challenge from its auditors.",
		"Check that the server runs, that its peer address is reachable and that its disk responds. The auditors repeat the challenge until it is answered.",
	},
	CausePublicRead: {
		Unverified, "Its public URL gave its auditors wrong bytes or none.",
		"Check the public URL, its TLS certificate and any proxy in front of it with `mirrormesh doctor`.",
	},
	CauseLoss: {
		Unverified, "It could not prove a file that it claimed.",
		"Check the disk. The server scrubs and refetches by itself, and is verified again after a delay and a larger audit.",
	},
	CauseFalseProgress: {
		Unverified, "It could not prove a file that it reported as repaired.",
		"Check the disk and its free space. The server fetches the file by itself, and is then verified again.",
	},
	CauseProtocolViolation: {
		Unverified, "It sent its auditors invalid evidence, invalid challenges or a flood of requests.",
		"Check that the server runs a released build, and replace its key if it may be stolen. It is verified again by itself after it stops.",
	},
	CauseWithholding: {
		Unverified, "It does not pass on the gossip that its auditors send it.",
		"Check that the server runs a released build. It is verified again as soon as it answers gossip exchanges.",
	},
	CauseFalseVerdicts: {
		Unverified, "It keeps failing servers that most of their auditors pass.",
		"Check that the server runs a released build, and replace its key if it may be stolen. It is verified again by itself after it stops.",
	},
	CauseFalseReceipt: {
		Unverified, "It could not prove a new file for which it signed a storage receipt.",
		"Check the disk and its free space. The server fetches the file by itself, and is then verified again.",
	},
	CauseOutsourcing: {
		Unverified, "It fetches the chunks that it is challenged for from other mirrors.",
		"Store the files on the server's own disk, not on a mount of the archive. It is then verified again by itself.",
	},
	CauseDuplicate: {
		Unverified, "Two running processes sign with its key.",
		"Stop every process but one, and give each server its own key. It is then verified again by itself.",
	},
	CauseVoteConflict: {
		Unverified, "Two runs of it signed conflicting votes, as after a restored backup or a copied key.",
		"Stop every process but one. It is verified again by itself, but votes again only with a new key.",
	},
	CauseEvidence: {
		Excluded, "It signed a statement that is provably false.",
		"The exclusion of this key is permanent. Check the evidence with `mirrormesh evidence verify`; a replacement server needs the admins' approval.",
	},
	CauseRemoved: {Removed, "A certified decision removed it from the archive.", "After a rotation, restart it with the new key. Otherwise its operator adds a server with a new key."},
}
