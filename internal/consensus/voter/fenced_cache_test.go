package voter

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func postValue(c *cluster, route string, value any) (status int, result protocol.ChangeResult) {
	response := httptest.NewRecorder()
	c.servers[0].ServeHTTP(response, httptest.NewRequest(http.MethodPost, route, bytes.NewReader(signing.Encode(value))))
	result, _ = signing.Decode[protocol.ChangeResult](response.Body.Bytes())
	return response.Code, result
}

func TestFencedPublicationIsCertifiedFromItsSubmissionAlone(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		operations := make([]changeset.Operation, 500)
		for index := range operations {
			operations[index] = changesettest.Add(fmt.Sprint("files/", index), fmt.Append(nil, index))
		}
		change := changesettest.Sign(c.archive, operations...)
		fence := changeset.Publication{Precondition: &changeset.Precondition{Ranges: []manifest.PathRange{{}}}}
		_, fenced := postValue(c, protocol.ChangesRoute, changesettest.SignAt(c.archive, c.archive.Genesis.Members, 0, fence))
		rebase := func(key signing.PrivateKey, baseEpoch uint64) (int, protocol.ChangeResult) {
			return postValue(c, protocol.RebaseRoute, signing.Sign(key, c.archive.ID, changeset.Submission{BaseEpoch: baseEpoch, PublicationHash: change.Files.HashPublication()}))
		}
		unknownStatus, _ := rebase(c.archive.PublisherKey, fenced.Epoch)
		if _, result := postValue(c, protocol.ChangesRoute, change); result.Rejection == nil || result.Rejection.Code != changeset.CodeFenced {
			t.Fatalf("result=%+v, expected code=%q", result, changeset.CodeFenced)
		}
		otherKeyStatus, _ := rebase(c.archive.AdminKey, fenced.Epoch)
		replayStatus, _ := rebase(c.archive.PublisherKey, 0)
		if unknownStatus != http.StatusNotFound || otherKeyStatus != http.StatusNotFound || replayStatus != http.StatusNotFound {
			t.Errorf("unknownStatus=%d otherKeyStatus=%d replayStatus=%d, expected 404", unknownStatus, otherKeyStatus, replayStatus)
		}
		if status, result := rebase(c.archive.PublisherKey, fenced.Epoch); result.Epoch <= fenced.Epoch {
			t.Errorf("status=%d result=%+v, expected an epoch after %d", status, result, fenced.Epoch)
		}
	})
}

func TestChangesRouteRefusesAPublicationWithoutABaseEpoch(t *testing.T) {
	runCluster(t, 1, 1, nil, func(c *cluster) {
		change := c.newFileChange()
		change.Files.BaseEpoch = nil
		if _, result := postValue(c, protocol.ChangesRoute, change); result.Rejection == nil || !strings.Contains(result.Rejection.Message, "admin upgrade") {
			t.Errorf("result=%+v, expected a rejection that names the upgrade", result)
		}
	})
}

func FuzzTakeRebasedChange(f *testing.F) {
	key := signing.NewKeyFromSeed([32]byte{1})
	files := changeset.SignPublication(key, signing.Hash{}, 0, changeset.Publication{})
	f.Add(signing.Encode(signing.Sign(key, signing.Hash{}, changeset.Submission{BaseEpoch: 1, PublicationHash: files.HashPublication()})))
	f.Fuzz(func(t *testing.T, request []byte) {
		cache := newFencedCache()
		cache.addChange(files, changeset.MaxChangeBytes)
		if change, _, err := cache.takeRebasedChange(signing.Hash{}, request); err == nil && *change.Files.BaseEpoch != 1 {
			t.Errorf("baseEpoch=%d, expected the only one that is signed", *change.Files.BaseEpoch)
		}
	})
}
