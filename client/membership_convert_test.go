package client

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// generateStruct sets every exported field, so that a field that a conversion omits fails the test.
func generateStruct[T any](random *rand.Rand) *T {
	result := new(T)
	for field, value := range reflect.ValueOf(result).Elem().Fields() {
		if field.IsExported() {
			generated, _ := quick.Value(field.Type, random)
			value.Set(generated)
		}
	}
	return result
}

func requireEqualJSON(t *testing.T, actual, expected any) {
	t.Helper()
	actualJSON, actualErr := json.Marshal(actual)
	expectedJSON, expectedErr := json.Marshal(expected)
	if actualErr != nil || expectedErr != nil || string(actualJSON) != string(expectedJSON) {
		t.Fatalf("JSON=%s err=%v, expected %s err=%v", actualJSON, actualErr, expectedJSON, expectedErr)
	}
}

func TestMembershipConversionsKeepEveryField(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for range 20 {
		signed := *generateStruct[membership.SignedChange](random)
		change := MembershipChange{
			Change:       newMembershipEdit(signed.Change),
			Endorsements: slicemap.Convert(signed.Endorsements, func(item membership.Endorsement) Endorsement { return Endorsement(item) }),
		}
		requireEqualJSON(t, change, signed)
		if actual := change.convertToFormat(); !reflect.DeepEqual(actual, signed) {
			t.Fatalf("converted change=%+v, expected %+v", actual, signed)
		}
		members := generateStruct[membership.Membership](random)
		requireEqualJSON(t, newMembership(members), members)
	}
	requireEqualJSON(t, MembershipChange{}, membership.SignedChange{})
}
