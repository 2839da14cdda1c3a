package doctor

import (
	"regexp"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

func TestCapacityAdviceNamesEachLimitBelowTheDisks(t *testing.T) {
	const terabyte = 1e12
	for _, test := range []struct {
		capacity node.CertifiedCapacity
		expected []string
	}{
		{node.CertifiedCapacity{OperatorBytes: 9.5 * terabyte}, nil},
		{node.CertifiedCapacity{OperatorBytes: 4 * terabyte}, []string{`limits "O" --capacity 10TB`}},
		{node.CertifiedCapacity{OperatorBytes: 20 * terabyte, ServerBytes: 4 * terabyte}, []string{`update "S" --capacity 10TB`}},
		{node.CertifiedCapacity{OperatorBytes: 8 * terabyte, OtherBytes: 4 * terabyte, OtherCount: 1}, []string{`limits "O" --capacity 14TB`, `update "S" --capacity 10TB`}},
	} {
		test.capacity.Operator, test.capacity.Server = "O", "S"
		advice := AdviseCapacity(node.ControlStatus{Capacity: test.capacity, Disk: objectstore.Usage{UsedBytes: terabyte, AvailableBytes: 9 * terabyte}})
		if actual := regexp.MustCompile(`\w+ "\w" --capacity \w+`).FindAllString(advice, -1); !slices.Equal(actual, test.expected) {
			t.Errorf("capacity=%+v: advice=%q, expected the commands %q", test.capacity, advice, test.expected)
		}
	}
}
