package plain_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestServerAtItsReceiveCapRedirectsOnRequest(t *testing.T) {
	t.Parallel()
	catalog := gatewaytest.NewCatalog()
	holder, capped := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Inbound, config.RedirectAtCap, config.Cache.CapacityBytes = inbound.NewLimiter(inbound.MinBytesPerSecond), true, 0
	})
	catalog.SetMirrors(holder)
	gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(1<<20), holder)
	for refusals := make(chan int, 1); ; {
		client := capped.DialFrom("127.0.0.1")
		fmt.Fprint(client, "GET /files/f HTTP/1.1\r\nHost: h\r\n\r\n")
		go func() {
			var status int
			if _, err := fmt.Fscanf(client.Reader, "HTTP/1.1 %d", &status); err == nil && status != http.StatusOK {
				select {
				case refusals <- status:
				default:
				}
			}
		}()
		select {
		case actual := <-refusals:
			if actual != http.StatusTemporaryRedirect {
				t.Errorf("status=%d, expected %d", actual, http.StatusTemporaryRedirect)
			}
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
}
