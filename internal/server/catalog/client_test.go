package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
)

func TestGatewayNamesTheEpochReasonAndHashOfARetiredFile(t *testing.T) {
	file := client.File{Path: "file", BLAKE3: client.Hash{1}, RetiredEpoch: 7, Reason: "two\nlines"}
	actual, expected := translateError(&client.RetiredError{File: file}), `epoch=7: reason="two\nlines", blake3:`+file.BLAKE3.String()
	if !errors.Is(actual, gateway.ErrRetired) || !strings.HasSuffix(actual.Error(), expected) {
		t.Errorf("translateError = %v, expected ErrRetired with the suffix %q", actual, expected)
	}
}
