package api_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func sendRequest(mesh *apitest.Mesh, method, target string, body []byte) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	mesh.Servers[0].Handler.ServeHTTP(recorder, httptest.NewRequest(method, target, bytes.NewReader(body)))
	return recorder
}

func getJSON[T any](t *testing.T, mesh *apitest.Mesh, target string) (value T) {
	t.Helper()
	response := sendRequest(mesh, http.MethodGet, target, nil)
	if err := json.Unmarshal(response.Body.Bytes(), &value); err != nil || response.Code != http.StatusOK {
		t.Fatalf("GET %s: status=%d body=%q err=%v", target, response.Code, response.Body, err)
	}
	return value
}

func TestReportsHaveTheirPublicFields(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	root := mesh.Source.Current().Header.ManifestRoot
	mesh.Publish(map[string][]byte{"second": {2}})
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		if status.Index == 3 {
			status.State, status.Reason, status.Audited = audit.Unverified, "why", attestation.Inventory{}
		}
	})
	epoch := getJSON[map[string]any](t, mesh, "/v1/epochs/1")
	for name, expected := range map[string]any{"epoch": 1.0, "manifest_root": root.String(), "file_count": 1.0, "signer_count": 3.0, "voter_count": 4.0} {
		if epoch[name] != expected {
			t.Errorf("/v1/epochs/1: %s=%v, expected %v", name, epoch[name], expected)
		}
	}
	if actual := getJSON[protocol.EpochReport](t, mesh, "/v1/epoch"); actual.Epoch != 2 {
		t.Errorf("/v1/epoch: epoch=%d, expected 2", actual.Epoch)
	}
	server := getJSON[map[string][]map[string]any](t, mesh, "/v1/servers")["servers"][3]
	for name, expected := range map[string]any{"id": mesh.Source.Archive.ServerKeys[3].Public().String(), "operator": "operator-3", "state": "unverified", "reason": "why"} {
		if server[name] != expected {
			t.Errorf("/v1/servers: %s=%v, expected %v", name, server[name], expected)
		}
	}
	holders := getJSON[map[string]any](t, mesh, "/v1/holders/"+strings.ToUpper(content.DescribeBytes([]byte{1}).ID.String()))
	if len(holders["holders"].([]any)) != 3 || holders["operator_count"] != 3.0 || holders["claimed_operator_count"] != 4.0 {
		t.Errorf("/v1/holders = %v, expected 3 audited holders of 4 claimed", holders)
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	mesh.Source.Retire("gone", "file")
	unknown := signing.Hash{1}
	for _, test := range []struct {
		target         string
		body           []byte
		expectedStatus int
		expectedText   string
	}{
		{"/v1/epochs/x", nil, 400, "whole number"},
		{"/v1/epochs/9", nil, 404, "newest epoch=2"},
		{"/v1/holders/abc", nil, 400, "64 hexadecimal digits"},
		{"/v1/holders/" + unknown.String(), nil, 404, "no file"},
		{"/v1/holders/" + content.DescribeBytes([]byte{1}).ID.String(), nil, 410, "retired"},
		{"/v1/evidence/" + unknown.String(), nil, 404, "no evidence"},
		{"/v1/evidence", []byte("{}"), 400, "invalid evidence"},
		{"/v1/chain?after=-1", nil, 400, "epoch number"},
		{"/v1/query", []byte("text"), 400, "malformed"},
		{"/v1/query", make([]byte, protocol.MaxQueryBytes+1), 413, "maxBytes"},
		{"/v1/query", signing.Encode(protocol.Query{Paths: []string{"a//b"}}), 400, "invalid path"},
		{"/v1/query", signing.Encode(protocol.Query{Rows: &protocol.RowScan{}}), 400, "limit=0"},
		{"/v1/query", signing.Encode(protocol.Query{Epoch: 9}), 503, "behind"},
		{"/v1/query", signing.Encode(protocol.Query{Root: unknown, Pinned: true, Paths: []string{"a"}}), 503, "does not have the pages"},
	} {
		method := http.MethodGet
		if test.body != nil {
			method = http.MethodPost
		}
		if actual := sendRequest(mesh, method, test.target, test.body); actual.Code != test.expectedStatus || !strings.Contains(actual.Body.String(), test.expectedText) {
			t.Errorf("%s %s: status=%d body=%q, expected %d and %q", method, test.target, actual.Code, actual.Body, test.expectedStatus, test.expectedText)
		}
	}
}

func TestStartingServerAnswersOnlyItsIdentity(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Servers[0].IsStarting.Store(true)
	smallQuery := protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(signing.Encode(protocol.Query{}))
	for _, target := range []string{"/v1/status", "/v1/epoch", "/v1/servers", "/v1/attestations", smallQuery} {
		if actual := sendRequest(mesh, http.MethodGet, target, nil); actual.Code != http.StatusServiceUnavailable {
			t.Errorf("GET %s: status=%d, expected 503", target, actual.Code)
		}
	}
	if actual := getJSON[protocol.IdentityReport](t, mesh, "/v1/identity"); actual.PublicURL != mesh.Servers[0].URL {
		t.Errorf("identity = %+v, expected publicURL=%s", actual, mesh.Servers[0].URL)
	}
}

func TestServerThatIsBehindDeniesNothing(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Servers[0].CutOff()
	mesh.Source.Advance()
	mesh.Servers[0].IsImporting.Store(true)
	smallQuery := protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(signing.Encode(protocol.Query{Fresh: true, FallbackNonce: protocol.Nonce{1}, Paths: []string{"a"}}))
	for _, target := range []string{"/v1/epochs/1", "/v1/holders/" + (signing.Hash{1}).String(), smallQuery} {
		if actual := sendRequest(mesh, http.MethodGet, target, nil); actual.Code != http.StatusServiceUnavailable {
			t.Errorf("GET %s: status=%d, expected 503", target, actual.Code)
		}
	}
}

func TestOnlyValidEvidenceIsStored(t *testing.T) {
	mesh := apitest.Start(t, 4)
	archive := mesh.Source.Archive
	key := archive.ServerKeys[2]
	encodeVotes := func(secondRound uint64) []byte {
		first := signing.Sign(key, archive.ID, certificate.Vote{Type: certificate.Commit, Epoch: 1, HeaderHash: signing.Hash{1}})
		second := signing.Sign(key, archive.ID, certificate.Vote{Type: certificate.Commit, Epoch: 1, Round: secondRound, HeaderHash: signing.Hash{2}})
		return evidence.EncodeFile(evidence.NewDoubleVote(archive.ID, first, second))
	}
	for _, test := range []struct {
		file                  []byte
		postStatus, getStatus int
	}{{encodeVotes(1), 400, 404}, {encodeVotes(0), 200, 200}} {
		posted := sendRequest(mesh, http.MethodPost, "/v1/evidence", test.file)
		stored := sendRequest(mesh, http.MethodGet, "/v1/evidence/"+key.Public().String(), nil)
		if posted.Code != test.postStatus || stored.Code != test.getStatus || stored.Code == 200 && !bytes.Equal(stored.Body.Bytes(), test.file) {
			t.Errorf("POST status=%d, GET status=%d body=%q; expected %d and %d", posted.Code, stored.Code, stored.Body, test.postStatus, test.getStatus)
		}
	}
}

func TestMirrorListOfANewFileHasTheSiblingOfADrainingServer(t *testing.T) {
	mesh := apitest.StartArchive(t, membershiptest.New(1, 2))
	drainingIndex := -1
	for _, expectedCount := range []int{1, 2} {
		mesh.SetStatuses(func(status *audit.ServerStatus) {
			status.Draining, status.Claimed, status.Audited = status.Index == drainingIndex, attestation.Inventory{}, attestation.Inventory{}
		})
		actual := mesh.Servers[0].Handler.FindMirrors(signing.Hash{1}, 1)
		if len(actual) != expectedCount {
			t.Fatalf("FindMirrors = %+v with drainingIndex=%d, expected %d servers", actual, drainingIndex, expectedCount)
		}
		drainingIndex = actual[0].Server
	}
}

func TestMirrorListOmitsExcludedServers(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		status.State = []audit.State{audit.Verified, audit.Unverified, audit.Excluded, audit.Removed}[status.Index]
		status.Claimed, status.Audited = attestation.Inventory{}, attestation.Inventory{}
	})
	actual := mesh.Servers[0].Handler.FindMirrors(signing.Hash{1}, 1)
	if len(actual) != 2 || slices.ContainsFunc(actual, func(mirror protocol.Mirror) bool { return mirror.Server > 1 || mirror.Verified != (mirror.Server == 0) }) {
		t.Errorf("FindMirrors = %+v, expected server 0 verified and server 1 unverified", actual)
	}
}

func FuzzQueryCausesNoInternalError(f *testing.F) {
	mesh := apitest.Start(f, 1)
	mesh.Publish(map[string][]byte{"a/b": {1}, "c": {2}})
	root := mesh.Source.Current().Header.ManifestRoot
	for _, query := range []protocol.Query{
		{Paths: []string{"a/b"}, WithMirrors: true, WithHolderMap: true}, {Epoch: 1, Root: root, Scan: &protocol.Scan{Prefix: "a/", IsShallow: true}},
		{Newest: true, Scan: &protocol.Scan{ChangedOnly: true}}, {Digest: &protocol.Digest{}, WithMembership: true},
	} {
		f.Add(signing.Encode(query))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if actual := sendRequest(mesh, http.MethodPost, protocol.QueryRoute, body); actual.Code == http.StatusInternalServerError {
			t.Errorf("query=%x: status=500", body)
		}
	})
}

func TestUnknownRouteAndWrongMethodHaveAJSONError(t *testing.T) {
	mesh := apitest.Start(t, 1)
	for _, test := range []struct {
		method, target, expectedAllow string
		expectedStatus                int
	}{
		{http.MethodGet, "/v1/unknown", "", 404},
		{http.MethodGet, "/v1/epochs/", "", 404},
		{http.MethodPost, "/v1/status", "GET, HEAD", 405},
		{http.MethodGet, "/v1/evidence", "POST", 405},
	} {
		var report protocol.ErrorReport
		actual := sendRequest(mesh, test.method, test.target, nil)
		if err := json.Unmarshal(actual.Body.Bytes(), &report); err != nil || report.Error == "" ||
			actual.Code != test.expectedStatus || actual.Header().Get("Allow") != test.expectedAllow {
			t.Errorf("%+v: status=%d header=%v body=%q", test, actual.Code, actual.Header(), actual.Body)
		}
	}
}

func TestIsolatedServerDeniesNothingAndMarksItsLookups(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"live": {1}, "retired": {2}})
	mesh.Source.Retire("obsolete", "retired")
	mesh.Servers[0].IsIsolated.Store(true)
	formatQuery := func(query protocol.Query) string {
		return protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(signing.Encode(query))
	}
	for _, target := range []string{"/v1/epochs/3", "/v1/holders/" + (signing.Hash{1}).String(), formatQuery(protocol.Query{WithWaits: true})} {
		if actual := sendRequest(mesh, http.MethodGet, target, nil); actual.Code != http.StatusServiceUnavailable {
			t.Errorf("GET %s: status=%d, expected 503", target, actual.Code)
		}
	}
	for _, path := range []string{"live", "retired"} {
		actual := sendRequest(mesh, http.MethodGet, formatQuery(protocol.Query{Fresh: true, Paths: []string{path}}), nil)
		if answer, err := protocol.ParseAnswer(actual.Body.Bytes()); err != nil || len(answer.Pages) == 0 || answer.Freshness != nil {
			t.Errorf("lookup of path=%s: status=%d error=%v, expected pages without a freshness certificate", path, actual.Code, err)
		}
	}
}

func TestServerThatStoresALargeEpochRefusesALaterClientWithoutAPoll(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Servers[0].CutOff()
	mesh.Source.Advance()
	mesh.Servers[0].BehindSince.Store(new(time.Now().Add(-time.Minute)))
	query := signing.Encode(protocol.Query{Epoch: mesh.Source.Current().Header.Epoch})
	actual := sendRequest(mesh, http.MethodGet, protocol.SmallQueryRoute+base64.RawURLEncoding.EncodeToString(query), nil)
	if actual.Code != http.StatusServiceUnavailable || !strings.Contains(actual.Body.String(), "still being fetched") {
		t.Errorf("status=%d body=%q, expected 503 because an epoch is still being fetched", actual.Code, actual.Body)
	}
}
