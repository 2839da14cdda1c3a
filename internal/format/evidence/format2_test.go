package evidence

import (
	"math"
	"reflect"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func setOptionalFields(s *attestation.Statement) {
	s.Inventory.SetGaps(map[uint32]attestation.EpochRange{1: {First: 2, Last: attestation.OpenEnd}})
	s.Inventory.PageRoot[0] = 1
	s.Inventory.Retained = attestation.EncodeIDRanges([]attestation.IDRange{{First: 1, Last: 2}})
	s.LedgerStalled, s.Budget = true, attestation.Budget{IsCapped: true, RemainingBytes: 1}
	s.Inventory.Missing = []content.ID{{1}}
	s.Verdicts = []attestation.Verdict{{
		Server: 1, Outcome: attestation.OutcomeFalseReceipt, AgeMillis: 2, Epoch: 8, Claim: attestation.ClaimDigest{3},
		Samples: []challenge.Sample{{ID: content.ID{4}, Index: 5}},
	}}
	s.Repairs = []attestation.Repair{{Shard: 1, StartUnixMilli: 2, StoredCount: 3, TotalCount: 4, RemainingBytes: 5, Cursor: math.MaxUint64, Epoch: 8}}
	s.Full, s.Draining, s.Scrubbing = true, true, true
	s.Duplicate = &attestation.Duplicate{Incarnation: signing.Incarnation{7}, Sequence: 2, FirstSequence: 1}
	s.ShardFlags = attestation.ShardFlags{Linked: attestation.NewShardSet(1), Oversized: attestation.NewShardSet(300), HasAdoptedTree: true}
	s.FlagExpiries = []attestation.FlagExpiry{{Server: 1, UnixSeconds: 1_800_000_600}}
	s.Measurements = []attestation.Measurement{{Server: 1, RoundTripMillis: 90, MaxRateMbit: 500}}
}

// listZeroFields returns the names of the exported fields at any depth of value that are zero.
func listZeroFields(name string, value reflect.Value) (names []string) {
	if value.IsZero() {
		return []string{name}
	}
	value = reflect.Indirect(value)
	if value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Struct {
		value = value.Index(0)
	}
	if value.Kind() != reflect.Struct {
		return nil
	}
	for field, fieldValue := range value.Fields() {
		if field.IsExported() {
			names = append(names, listZeroFields(name+"."+field.Name, fieldValue)...)
		}
	}
	return names
}

// The independent verifier rejects an unknown field, so it must be tested on a vector that has each one.
func TestOneVectorHasEveryAttestationField(t *testing.T) {
	statement, err := signing.Decode[attestation.Statement](signStatement(accusedKey, setOptionalFields).Payload)
	require.NoError(t, err)
	if names := listZeroFields("Statement", reflect.ValueOf(statement)); len(names) > 0 {
		t.Errorf("setOptionalFields leaves %v zero; set them, and add them to verifier/src/messages.js", names)
	}
}
