package membership_test

import (
	"bytes"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzParseGenesis(f *testing.F) {
	f.Add(signing.Encode(membershiptest.New(1, 1).Genesis))
	f.Add(signing.Encode(membershiptest.New(2, 3).Genesis))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := membership.ParseGenesis(data)
		if err != nil {
			return
		}
		if actual := signing.Encode(genesis); !bytes.Equal(actual, data) {
			t.Errorf("genesis encodes to %x, expected %x", actual, data)
		}
		for operatorIndex := range genesis.Members.Operators {
			for _, serverIndex := range genesis.Members.ActiveServers(operatorIndex) {
				if actual := genesis.Members.Servers[serverIndex].OperatorIndex; actual != operatorIndex {
					t.Errorf("serverIndex=%d has operatorIndex=%d, expected %d", serverIndex, actual, operatorIndex)
				}
			}
		}
	})
}
