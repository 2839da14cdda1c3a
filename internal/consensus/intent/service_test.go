package intent_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/intent"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// cluster has four voters that share a ledger. None runs at first.
type cluster struct {
	t           *testing.T
	ledger      *ledgertest.Ledger
	network     *transporttest.Mesh
	directories [4]string
	services    [4]*intent.Service
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, ledger: ledgertest.Open(t, membershiptest.New(4, 4)), network: transporttest.NewMesh()}
	for index := range c.directories {
		c.directories[index] = t.TempDir()
	}
	t.Cleanup(c.network.Close)
	return c
}

// restartVoters stops every voter, and starts those of indexes.
func (c *cluster) restartVoters(indexes ...int) {
	for _, key := range c.ledger.Archive.ServerKeys {
		c.network.Leave(key.Public())
	}
	ready := make(chan struct{})
	close(ready)
	for _, index := range indexes {
		c.services[index] = intent.New(intent.Config{
			DataDirectory: c.directories[index], Ledger: c.ledger.Ledger, Network: c.network.Join(c.ledger.Archive.ServerKeys[index].Public()),
			Ready: ready, Refresh: func(context.Context) error { return nil }, Logger: slog.New(slog.DiscardHandler),
		})
	}
}

func (c *cluster) newRegistration(path string) protocol.IntentRequest {
	return protocol.IntentRequest{
		Action: protocol.RegisterIntent, LastValidEpoch: c.ledger.Current().Header.Epoch + c.ledger.Genesis().Policy.ValidEpochCount,
		Paths: manifest.NewPathRange(path, path), PublicationHash: signing.HashBytes("test", []byte(path)), Operation: changeset.Operation{Kind: changeset.Add, Path: path},
	}
}

func (c *cluster) postRequest(serverIndex int, key signing.PrivateKey, request protocol.IntentRequest) *httptest.ResponseRecorder {
	recorder, body := httptest.NewRecorder(), signing.Encode(signing.Sign(key, c.ledger.Archive.ID, request))
	c.services[serverIndex].ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, protocol.IntentsRoute, bytes.NewReader(body)))
	return recorder
}

func (c *cluster) sendRequest(serverIndex int, key signing.PrivateKey, request protocol.IntentRequest, expectedStatus int) protocol.IntentResult {
	c.t.Helper()
	recorder := c.postRequest(serverIndex, key, request)
	if recorder.Code != expectedStatus {
		c.t.Fatalf("action=%d: status=%d body=%q, expected %d", request.Action, recorder.Code, recorder.Body, expectedStatus)
	}
	result, _ := signing.Decode[protocol.IntentResult](recorder.Body.Bytes())
	return result
}

func (c *cluster) requireIntentCount(serverIndex int, paths manifest.PathRange, expected int) {
	c.t.Helper()
	result := c.sendRequest(serverIndex, c.ledger.Archive.PublisherKey, protocol.IntentRequest{Action: protocol.ListIntents, Paths: paths}, http.StatusOK)
	if len(result.Intents) != expected {
		c.t.Fatalf("paths=%q: intentCount=%d, expected %d", paths, len(result.Intents), expected)
	}
}

func TestRestartedQuorumListsTheIntentOfAMinority(t *testing.T) {
	c := newCluster(t)
	key := c.ledger.Archive.PublisherKey
	c.restartVoters(0)
	c.sendRequest(0, key, c.newRegistration("file"), http.StatusServiceUnavailable)
	c.restartVoters(0, 1)
	c.sendRequest(0, key, c.newRegistration("file"), http.StatusOK)
	c.sendRequest(0, key, protocol.IntentRequest{Action: protocol.ListIntents}, http.StatusServiceUnavailable)
	if err := os.WriteFile(filepath.Join(c.directories[1], "intents", "damaged"), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	c.restartVoters(1, 2, 3)
	c.requireIntentCount(3, manifest.PathRange{}, 1)
	c.requireIntentCount(3, manifest.NewPathRange("a", "fild"), 0)
	c.requireIntentCount(3, manifest.NewDirectoryRange("file"), 0)
}

func TestVotersDeleteOnlyDecidedIntents(t *testing.T) {
	c := newCluster(t)
	c.restartVoters(0, 1, 2)
	pending, ahead := c.newRegistration("pending"), c.newRegistration("ahead")
	// Its prior is from an epoch that these voters lack.
	ahead.LastValidEpoch, ahead.Operation.Prior = ahead.LastValidEpoch+3, changeset.Version{AddedEpoch: 2, EndedEpoch: 3}
	for _, request := range []protocol.IntentRequest{pending, ahead, c.newRegistration("saved")} {
		c.sendRequest(0, c.ledger.Archive.PublisherKey, request, http.StatusOK)
	}
	c.ledger.Publish(map[string][]byte{"saved": nil})
	c.requireIntentCount(0, manifest.PathRange{}, 2)
	c.ledger.Advance(changesettest.SignCancellation(c.ledger.Archive, pending.LastValidEpoch))
	c.requireIntentCount(0, pending.Paths, 0)
	c.requireIntentCount(0, ahead.Paths, 1)
}

func TestOnlyPublishersUseIntents(t *testing.T) {
	c := newCluster(t)
	c.restartVoters(0, 1, 2)
	for _, request := range []protocol.IntentRequest{c.newRegistration("file"), {Action: protocol.ListIntents}} {
		c.sendRequest(0, c.ledger.Archive.ServerKeys[0], request, http.StatusForbidden)
	}
	c.requireIntentCount(0, manifest.PathRange{}, 0)
}

func TestVotersOfAnEarlierReleaseFailNoRequest(t *testing.T) {
	c := newCluster(t)
	c.restartVoters(0)
	for _, key := range c.ledger.Archive.ServerKeys[1:] {
		c.network.Join(key.Public())
	}
	c.sendRequest(0, c.ledger.Archive.PublisherKey, c.newRegistration("file"), http.StatusOK)
	c.sendRequest(0, c.ledger.Archive.PublisherKey, protocol.IntentRequest{Action: protocol.ListIntents}, http.StatusOK)
}

func TestVoterAcknowledgesOnlyASyncedIntent(t *testing.T) {
	c := newCluster(t)
	key, obstacle := c.ledger.Archive.PublisherKey, filepath.Join(c.directories[1], "intents")
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	c.restartVoters(0, 1)
	c.sendRequest(0, key, c.newRegistration("file"), http.StatusServiceUnavailable)
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	c.sendRequest(0, key, c.newRegistration("file"), http.StatusOK)
	c.restartVoters(1, 2, 3)
	c.requireIntentCount(3, manifest.PathRange{}, 1)
}

func TestCancellationEndsNoReservation(t *testing.T) {
	c := newCluster(t)
	c.restartVoters(0, 1)
	key, reservation := c.ledger.Archive.PublisherKey, c.newRegistration("file")
	reservation.IsReservation, reservation.PublicationHash = true, signing.Hash{1}
	c.sendRequest(0, key, reservation, http.StatusOK)
	c.ledger.Advance(changesettest.SignCancellation(c.ledger.Archive, reservation.LastValidEpoch))
	if result := c.sendRequest(0, key, c.newRegistration("file"), http.StatusOK); len(result.Intents) == 0 {
		t.Error("a registration returns no reservation after a cancellation")
	}
}

func TestReplayRenewsNoReservation(t *testing.T) {
	c := newCluster(t)
	c.restartVoters(0, 1)
	key, reservation := c.ledger.Archive.PublisherKey, c.newRegistration("file")
	reservation.IsReservation = true
	register := func() (age time.Duration) {
		return time.Duration(c.sendRequest(0, key, reservation, http.StatusOK).Intents[0].AgeMilli) * time.Millisecond
	}
	const delay = 100 * time.Millisecond
	register()
	time.Sleep(delay)
	if age := register(); age < delay {
		t.Errorf("age=%v after a replay, expected at least %v", age, delay)
	}
	c.restartVoters(0, 1)
	reservation.RenewalCount++
	if age := register(); age > time.Hour {
		t.Errorf("age=%v after a renewal, expected under an hour", age)
	}
	release := reservation
	release.Action = protocol.ReleaseIntent
	c.sendRequest(0, key, release, http.StatusOK)
	for deadline := time.Now().Add(20 * time.Second); register() < time.Hour; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a replay has registered a released reservation again")
		}
	}
}

// The obstacle appears after the start, and fails only the creation of a file, as a volume without inodes does.
func TestKnownIssueFullVoterRefusesEveryIntent(t *testing.T) {
	c := newCluster(t)
	c.restartVoters(0, 1)
	if err := os.WriteFile(filepath.Join(c.directories[1], "intents"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	status := c.postRequest(0, c.ledger.Archive.PublisherKey, c.newRegistration("file")).Code
	knownissue.ExpectFailure(t, status == http.StatusOK, "status=%d for a registration beside a voter that can create no file", status)
}
