package auditor

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// challengeFileName holds an unordered array of storedChallenge. It exists only after a failed challenge.
const challengeFileName = "challenges-v1.cbor"

// storedChallenge is the audit state of Server that survives a restart of every server.
type storedChallenge struct {
	Server signing.PublicKey `cbor:"1,keyasint"`
	// Samples are those that its auditors listed. NeedsRecovery is set if one of them listed none.
	Samples       []challenge.Sample `cbor:"2,keyasint,omitempty"`
	NeedsRecovery bool               `cbor:"3,keyasint,omitempty"`
	// AdmittedLoss counts the gossiped losses, and ObservedLoss those that this server saw as an auditor.
	AdmittedLoss storedLoss `cbor:"4,keyasint,omitzero"`
	ObservedLoss storedLoss `cbor:"5,keyasint,omitzero"`
}

// storedLoss is an [audit.LossRecord] without its delay, which follows from Count.
type storedLoss struct {
	Count     uint32 `cbor:"1,keyasint"`
	UnixMilli int64  `cbor:"2,keyasint"`
}

func encodeLoss(loss audit.LossRecord) storedLoss {
	if loss.Count == 0 {
		return storedLoss{}
	}
	return storedLoss{Count: uint32(loss.Count), UnixMilli: loss.At.UnixMilli()}
}

// decodeLoss dates the loss no later than now, so that a wrong clock does not extend its delay.
func (s *Service) decodeLoss(loss storedLoss, now time.Time) audit.LossRecord {
	return audit.NewLossRecord(int(loss.Count), time.UnixMilli(min(loss.UnixMilli, now.UnixMilli())), &s.config.Policy)
}

// challengeStore holds at most one entry for each server. Every server keeps one for every other,
// since all auditors may have rotated by the end of a power loss.
type challengeStore struct {
	entries map[signing.PublicKey]storedChallenge
	writer  stateWriter
	// isChanged is set by any change, and isUrgent by a new challenge or loss.
	isChanged, isUrgent bool
}

func (c *challengeStore) editEntry(server signing.PublicKey, edit func(*storedChallenge)) {
	before := c.entries[server]
	after := before
	edit(&after)
	hasNewLoss := after.AdmittedLoss != before.AdmittedLoss || after.ObservedLoss != before.ObservedLoss
	if !hasNewLoss && after.NeedsRecovery == before.NeedsRecovery && slices.Equal(after.Samples, before.Samples) {
		return
	}
	c.isChanged, c.isUrgent = true, c.isUrgent || hasNewLoss || (after.isOpen() && !before.isOpen())
	after.Server = server
	c.entries[server] = after
	if !after.isOpen() && after.AdmittedLoss.Count == 0 && after.ObservedLoss.Count == 0 {
		delete(c.entries, server)
	}
}

func (c *storedChallenge) isOpen() bool { return len(c.Samples) > 0 || c.NeedsRecovery }

// loadChallenges reads the challenge file, and gives the tracker the admitted losses.
func (s *Service) loadChallenges() {
	s.challenges.entries = map[signing.PublicKey]storedChallenge{}
	entries, err := readStateFile(s.config.DataDirectory, challengeFileName, signing.Decode[[]storedChallenge])
	if err != nil {
		s.logger.Warn("ignoring the stored open challenges", "file", challengeFileName, "error", err)
		return
	}
	for _, entry := range entries {
		s.challenges.entries[entry.Server] = entry
		s.tracker.tracker.RestoreLoss(entry.Server, s.decodeLoss(entry.AdmittedLoss, s.config.Gossip.Now()))
	}
}

// recordOpenChallenge stores the losses of a server, and the samples for which it is unverified, until
// most of its auditors pass it. A minority's samples need no check: they are only asked.
func (s *Service) recordOpenChallenge(status *audit.ServerStatus) {
	s.challenges.editEntry(status.Key, func(entry *storedChallenge) {
		if !status.IsActive() {
			*entry = storedChallenge{}
			return
		}
		if loss := s.tracker.getTarget(status.Index).Loss; loss.Count > 0 {
			entry.AdmittedLoss = encodeLoss(loss)
		}
		switch {
		case status.State == audit.Verified && entry.isOpen():
			if _, isPassed := s.tracker.findMajority(status.Index, attestation.OutcomePass); isPassed {
				entry.Samples, entry.NeedsRecovery = nil, false
			}
		case status.Cause == audit.CauseOpenChallenge || status.Cause == audit.CauseLoss:
			for _, verdict := range s.tracker.listVerdicts(status.Index) {
				if verdict.Outcome == attestation.OutcomeOpen || verdict.Outcome == attestation.OutcomeLoss {
					entry.addSamples(verdict.Samples)
				}
			}
		}
	})
}

// maxStoredSampleCount bounds the samples of one entry. Past it, the server must pass the recovery sample count too.
const maxStoredSampleCount = attestation.MaxOpenSampleCount

func (c *storedChallenge) addSamples(samples []challenge.Sample) {
	c.NeedsRecovery = c.NeedsRecovery || len(samples) == 0
	for _, sample := range samples {
		switch {
		case slices.Contains(c.Samples, sample):
		case len(c.Samples) < maxStoredSampleCount:
			c.Samples = append(c.Samples, sample)
		default:
			c.NeedsRecovery = true
		}
	}
}

// inheritChallenge gives a new assignment the stored state of its server.
func (s *Service) inheritChallenge(server int, d *auditAssignment, now time.Time) {
	entry := s.challenges.entries[s.Snapshot().Servers[server].Key]
	d.loss = s.decodeLoss(entry.ObservedLoss, now)
	d.addOpen(entry.Samples, &s.config.Policy, now)
	if entry.NeedsRecovery || d.loss.IsDelaying(now) {
		d.requireRecovery(&s.config.Policy, now)
	}
}

// writeChallenges writes the challenge file after a change.
func (s *Service) writeChallenges(ctx context.Context, now time.Time) {
	c := &s.challenges
	if !c.writer.isDue(c.isChanged, c.isUrgent, now, s.config.Policy.AttestationMinInterval) {
		return
	}
	c.isChanged, c.isUrgent = false, false
	s.writeStateFile(ctx, &c.writer, challengeFileName, signing.Encode(slices.AppendSeq([]storedChallenge{}, maps.Values(c.entries))), now)
}
