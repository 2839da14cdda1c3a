package simulation

import (
	"bytes"
	"fmt"
	"math"
	"reflect"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxCorruptedFieldCount bounds the fields that differ between a message and its corrupted copy.
	maxCorruptedFieldCount = 3
	// malformedChangeSetByte is a change set on its own whose count exceeds its length.
	malformedChangeSetByte = 255
)

// RunCorruptionSchedule runs the epoch schedule of seed with as many Byzantine operators as the fault
// limit allows, which corrupt the fields of their messages. It returns a *[Violation] or nil.
func (s *Simulator) RunCorruptionSchedule(seed uint64) error {
	scenario := drawScenario(seed)
	scenario.byzantineCount, scenario.isBeyondLimit, scenario.hasCorruption = scenario.faultLimit, false, true
	return s.runEpochScenario(seed, scenario)
}

// transmit sends a message of one of the adversary's servers, in a corruption schedule often a corrupted copy.
func (a *adversary) transmit(from, to int, message *epoch.Message) {
	if a.world.scenario.hasCorruption && a.world.drawChance(a.corruptionRate) {
		message = a.corruptMessage(from, message)
	}
	a.world.send(from, to, message)
}

// replayCorrupted sends a corrupted copy of an honest message to a random voter. It covers the kinds
// of message that the adversary does not compose itself.
func (a *adversary) replayCorrupted(message *epoch.Message) {
	w, voters := a.world, a.getVoters()
	ownVoters := a.listOwnVoters(voters)
	if len(ownVoters) == 0 || !w.drawChance(a.corruptionRate/4) {
		return
	}
	from, to := w.archive.serverIndexes[voters[chooseOption(w.random, ownVoters...)]], w.archive.serverIndexes[chooseOption(w.random, voters...)]
	if message.Vote != nil && w.drawChance(0.1) { // Honest voters rarely forward a vote.
		message = &epoch.Message{Kind: epoch.KindObserved, Epoch: message.Epoch, Round: message.Round, Observed: message.Vote}
	}
	if !a.ownsServer(to) {
		w.send(from, to, a.corruptMessage(from, message))
	}
}

// corruptMessage returns a copy of original with random fields changed. It asks for half of all
// proposals to be relayed, and signs half of the sender's own votes again.
func (a *adversary) corruptMessage(from int, original *epoch.Message) *epoch.Message {
	w, message := a.world, *original
	if message.Kind == epoch.KindProposal && w.drawChance(0.5) {
		for _, index := range w.random.Perm(len(a.getVoters())) {
			message.RelayTo = append(message.RelayTo[:len(message.RelayTo):len(message.RelayTo)], uint32(index))
		}
	}
	fields := reflect.ValueOf(&message).Elem()
	for range 1 + w.random.IntN(maxCorruptedFieldCount) {
		index := w.random.IntN(fields.NumField())
		w.Counters[formatCorruptionCounter(original.Kind, fields.Type().Field(index).Name)]++
		a.corruptValue(fields.Field(index), original)
	}
	if key := w.archive.ServerKeys[from].Public(); message.Vote != nil && message.Vote.Voter == key && w.drawChance(0.5) {
		vote := message.Vote.Vote
		if message.Header != nil {
			vote.HeaderHash = message.Header.Hash()
		}
		message.Vote = &epoch.SignedVote{Voter: key, Vote: vote, Signature: computeSignature(key, vote)}
	}
	return &message
}

func formatCorruptionCounter(kind epoch.Kind, fieldName string) string {
	return fmt.Sprintf("corrupted kind=%02d field=%s", kind, fieldName)
}

// corruptValue changes value, or one random element within it. It copies whatever it modifies behind
// a pointer or a slice, which honest processes share.
func (a *adversary) corruptValue(value reflect.Value, original *epoch.Message) {
	w := a.world
	if changeSet, isChangeSet := value.Addr().Interface().(*[]byte); isChangeSet {
		*changeSet = chooseOption(w.random, nil, encodeChanges(nil), []byte{malformedChangeSetByte}, bytes.Repeat([]byte{0}, epoch.MaxInlineBytes+1))
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		a.corruptPointer(value, original)
	case reflect.Struct:
		if field := value.Field(w.random.IntN(value.NumField())); field.CanSet() {
			a.corruptValue(field, original)
		}
	case reflect.Slice:
		length := chooseOption(w.random, 0, max(0, value.Len()-1), value.Len(), value.Len(), value.Len()+1)
		copied := reflect.MakeSlice(value.Type(), length, length)
		reflect.Copy(copied, value)
		value.Set(copied)
		if length > 0 {
			a.corruptValue(copied.Index(w.random.IntN(length)), original)
		}
	case reflect.Array:
		// computeSignature covers only the first bytes of a key, a hash or an incarnation.
		value.Index(0).SetUint(value.Index(0).Uint() ^ 1)
	case reflect.Bool:
		value.SetBool(!value.Bool())
	case reflect.Int, reflect.Int64:
		value.SetInt(chooseOption(w.random, 0, value.Int()+1, value.Int()-1, math.MinInt64))
	default:
		value.SetUint(chooseOption(w.random, 0, value.Uint()+1, value.Uint()-1, w.random.Uint64N(16), epoch.MaxChangeSetBytes, math.MaxUint64))
	}
}

// corruptPointer removes an optional field, changes it, or adds one that fits the message's position.
func (a *adversary) corruptPointer(pointer reflect.Value, original *epoch.Message) {
	copied := reflect.New(pointer.Type().Elem())
	switch {
	case pointer.IsNil():
		a.fillField(copied.Interface(), original)
	case a.world.drawChance(0.2):
		copied = reflect.Zero(pointer.Type())
	default:
		copied.Elem().Set(pointer.Elem())
		a.corruptValue(copied.Elem(), original)
	}
	pointer.Set(copied)
}

// fillField sets the positions within a zero field so that it passes [epoch.Message.Validate], and
// leaves its signatures invalid.
func (a *adversary) fillField(field any, original *epoch.Message) {
	w := a.world
	switch field := field.(type) {
	case *epoch.Lock:
		field.Header.Epoch, field.Prepares.Round = original.Epoch, w.random.Uint64N(original.Round+1)
		if original.Header != nil {
			field.Header = *original.Header
		}
	case *epoch.SignedVote:
		field.Voter = chooseOption(w.random, a.getVoters()...)
		field.Vote = certificate.Vote{Type: certificate.Proposal, Epoch: original.Epoch, Round: original.Round + w.random.Uint64N(4), HeaderHash: signing.Hash{1}}
	case *certificate.Quorum:
		field.Round = original.Round - w.random.Uint64N(2)
	case *certificate.Header:
		field.Epoch = original.Epoch
	}
}
