package publish

import (
	"maps"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestUploadKeepsTheAddressOfAServerThatAListOmits(t *testing.T) {
	var publisher Publisher
	publisher.addKnownAddresses(map[identity.PublicKey]download.Mirror{{1}: {URL: "old", Verified: true}, {2}: {URL: "omitted", Verified: true}})
	actual := publisher.addKnownAddresses(map[identity.PublicKey]download.Mirror{{1}: {URL: "new", Verified: true}})
	if expected := (map[identity.PublicKey]download.Mirror{{1}: {URL: "new", Verified: true}, {2}: {URL: "omitted"}}); !maps.Equal(actual, expected) {
		t.Errorf("addKnownAddresses = %v, expected %v", actual, expected)
	}
}
