package relay_test

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestSmallSaveAndJobDoNotWaitForBulkUploads(t *testing.T) {
	t.Parallel()
	const slotCount = 32
	holders := startHolders(t)
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for index := range slotCount {
		bulk := newUpload(1<<20 + 1 + index)
		reader, writer := io.Pipe()
		defer func() { _ = writer.Close() }()
		pushes.Go(func() { _ = holders[0].pushUpload(bulk, io.MultiReader(bytes.NewReader(bulk.data[:100_000]), reader)) }) // Its body ends early.
		require.WaitUntil(t, time.Minute, "the upload has a slot", func() bool { return holders[0].offers.IsUploading(bulk.objects[0].ID) })
	}
	small, relayed := newUpload(1000), newUpload(2<<20)
	require.NoError(t, holders[0].pushUpload(small, bytes.NewReader(small.data)))
	require.NoError(t, holders[1].pushUpload(relayed, bytes.NewReader(relayed.data)))
	holders[0].startJob(t, "job", relayed, 1)
	holders[0].requireReceipt(t, "job", relayed)
}
