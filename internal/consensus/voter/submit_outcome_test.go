package voter

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestServerThatCannotRefreshReturnsNoRejection(t *testing.T) {
	errBehind := errors.New("behind")
	configure := func(_ int, config *Config) { config.Refresh = func(context.Context) error { return errBehind } }
	runCluster(t, 2, 2, configure, func(c *cluster) {
		operation := changeset.Operation{Kind: changeset.Delete, Path: "table", Prior: changeset.Version{AddedEpoch: 100}}
		if _, err := c.servers[0].Submit(context.Background(), changesettest.Sign(c.archive, operation)); !errors.Is(err, errBehind) {
			t.Errorf("Submit = %v, expected the error of Refresh", err)
		}
	})
}

func TestRedundantLargeChangeIsAnsweredOnAQuietMesh(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		var submitters sync.WaitGroup
		var staleCount atomic.Int32
		for serverIndex := range 2 {
			operations := make([]changeset.Operation, 500)
			for index := range operations {
				operations[index] = changesettest.Add(fmt.Sprint("files/", index), fmt.Append(nil, index))
				operations[index].ModifiedUnix = int64(serverIndex)
			}
			change := changesettest.Sign(c.archive, operations...)
			submitters.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
				defer cancel()
				_, err := c.servers[serverIndex].Submit(ctx, change)
				if rejection, ok := errors.AsType[*changeset.Rejection](err); ok && rejection.Code == changeset.CodeStale {
					staleCount.Add(1)
				} else if err != nil {
					t.Errorf("Submit(serverIndex=%d) = %v", serverIndex, err)
				}
			})
		}
		if submitters.Wait(); staleCount.Load() != 1 {
			t.Errorf("staleCount=%d, expected 1: an equal effect is no success", staleCount.Load())
		}
	})
}

func TestVoterStartsWithACachedChange(t *testing.T) {
	var ready chan struct{}
	configure := func(serverIndex int, config *Config) {
		if serverIndex == 1 {
			ready = make(chan struct{})
			config.Ready = ready
		}
	}
	runCluster(t, 2, 2, configure, func(c *cluster) {
		change := c.newLargeChange(100)
		if _, err := c.servers[0].config.Network.Call(c.t.Context(), c.getKey(1), MethodReplicate, signing.Encode(SubmitRequest{Change: change})); err != nil {
			c.t.Fatal(err)
		}
		close(ready)
		c.submit(0, change, 10*time.Second)
	})
}
