package client_test

import (
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// readFork returns the options of a client that has read epoch 3 of a fork, and another history with as many epochs.
func readFork(t *testing.T) (original *apitest.Mesh, options client.Options) {
	original, fork := apitest.Start(t, 1), apitest.Start(t, 1)
	for _, path := range []string{"first", "second", "third"} {
		original.Publish(map[string][]byte{"saved/" + path: {1}})
		fork.Publish(map[string][]byte{"lost/" + path: {2}})
	}
	options = client.Options{StateDirectory: t.TempDir()}
	checkRead(t, openReader(t, fork, options), "lost/third", []byte{2})
	return original, options
}

func TestClientRefusesEveryEpochOfAnotherHistoryOfItsVoters(t *testing.T) {
	t.Parallel()
	original, options := readFork(t)
	for range 4 {
		_, err := openReader(t, original, options).Resolve(t.Context(), "saved/first", 0)
		if !errors.Is(err, client.ErrVerification) || !strings.Contains(err.Error(), "another history") {
			t.Errorf("Resolve at epoch=%d = %v, expected ErrVerification for another history", original.Source.Current().Header.Epoch, err)
		}
		original.Source.Advance()
	}
}

func TestClientCacheKeepsAnAbandonedFork(t *testing.T) {
	t.Parallel()
	original, options := readFork(t)
	original.Source.Recover(certificate.Record{Generation: 1})
	for range 2 {
		reader := openReader(t, original, options)
		checkRead(t, reader, "saved/third", []byte{1})
		if _, err := reader.Resolve(t.Context(), "lost/third", 0); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("Resolve of a lost file = %v, expected ErrNotFound", err)
		}
		original.Source.Advance()
	}
}

// The fork's answer descends from the header at which its query started, and not from the one verified since.
func TestCrossedQueryDoesNotMoveTheClientToAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, isFork := range []bool{true, false} {
		original, other := apitest.Start(t, 1), apitest.Start(t, 1)
		original.Publish(map[string][]byte{"saved": {1}})
		if !isFork {
			other = original
		}
		reader := openReader(t, original, client.Options{})
		otherURL, err := url.Parse(other.Servers[0].URL)
		require.NoError(t, err)
		hasArrived, mayAnswer := make(chan struct{}), make(chan struct{})
		signalArrival := sync.OnceFunc(func() { close(hasArrived) })
		original.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
			if query, _ := parseSmallQuery(request); slices.Contains(query.Paths, "later") {
				signalArrival()
				if <-mayAnswer; isFork {
					handler = httputil.NewSingleHostReverseProxy(otherURL)
				}
			}
			handler.ServeHTTP(writer, request)
		})
		resolveErrors := make(chan error)
		go func() {
			_, err := reader.Resolve(t.Context(), "later", 0)
			resolveErrors <- err
		}()
		<-hasArrived
		saved, err := reader.Refresh(t.Context())
		other.Publish(map[string][]byte{"later": {2}})
		other.Source.Advance()
		other.Source.Advance()
		close(mayAnswer)
		resolveErr := <-resolveErrors
		if hasMoved := reader.Epoch().Number != saved.Number; err != nil || hasMoved == isFork || (resolveErr != nil) != isFork {
			t.Errorf("isFork=%t: Refresh = %v, Resolve = %v, hasMoved=%t; expected only a descendant to be accepted", isFork, err, resolveErr, hasMoved)
		}
	}
}
