package mesh

import (
	"context"
	"io"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// downloadRepeatedly is a looping curl. It calls onResponse at the header of each response.
func downloadRepeatedly(ctx context.Context, url string, onResponse func(status int)) {
	for testnet.Sleep(ctx, 100*time.Millisecond) == nil {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		onResponse(response.StatusCode)
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
}

func TestPlainReadersAtEveryCapBlockNoSaveAuditOrRepair(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		configure func(*config.Public)
		// saturatedStatus shows that the plain readers have reached the cap.
		saturatedStatus int
		readSize        int64
	}{
		"rate":  {func(public *config.Public) { public.BytesPerSecond = 1_000_000 }, http.StatusOK, 2_000_000},
		"month": {func(public *config.Public) { public.BytesPerMonth = 3_000_000 }, http.StatusTooManyRequests, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startMesh(t, testnet.Topology{OperatorCount: 9})
			servers := mesh.State().Servers
			files := mesh.publishAndWait("popular", 1, dataset.FixedSize(test.readSize))
			mesh.require(mesh.Stop(testnet.Names(servers)...))
			for _, server := range servers {
				settings := mesh.State().BuildConfig(server)
				test.configure(&settings.Public)
				mesh.require(os.WriteFile(server.ConfigFile, settings.Encode(), 0o600))
			}
			mesh.require(mesh.Start(testnet.Names(servers)...))
			mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.State().Servers))

			var readers, saturated sync.WaitGroup
			defer readers.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for index := range 14 * len(servers) {
				saturated.Add(1)
				reportSaturation := sync.OnceFunc(saturated.Done)
				readers.Go(func() {
					downloadRepeatedly(ctx, servers[index%len(servers)].PublicURL+"/files/"+files[0].Path, func(status int) {
						if status == test.saturatedStatus {
							reportSaturation()
						}
					})
				})
			}
			saturated.Wait()

			saved := mesh.publishAndWait("new", 1, dataset.FixedSize(32<<10))
			if test.saturatedStatus == http.StatusOK {
				mesh.require(checkContent(files[0], mesh.run("get", files[0].Path, "-o", "-")))
			}
			victims := mesh.selectHolders(saved[0])[3:]
			mesh.require(mesh.Kill(testnet.Names(victims)...))
			mesh.require(testnet.WaitForState(mesh.newContext(), mesh.selectResponsive(), victims, testnet.StateUnverified))
			mesh.waitForHolders(saved, 4)
			mesh.waitForState(mesh.selectResponsive(), testnet.StateVerified)
		})
	}
}
