package byzantine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// The impairments of an honest server.
const (
	slowLink    = "slow-link"
	slowDisk    = "slow-disk"
	clockAhead  = "clock-ahead"
	clockBehind = "clock-behind"
)

const (
	impairmentPollInterval = 100 * time.Millisecond
	linkBytesPerSecond     = 2000
	linkLatency            = 2 * time.Second
	diskLatency            = 3 * time.Second
	clockSkew              = 5 * time.Hour
	// maxDelayedMessageCount bounds the one-way messages that wait for the slow link. Further ones are lost.
	maxDelayedMessageCount = 256
)

var impairmentDescriptions = map[string]string{
	slowLink:    fmt.Sprintf("peer messages and public bodies share %d bytes/s, with %v of latency", linkBytesPerSecond, linkLatency),
	slowDisk:    fmt.Sprintf("opening, creating and syncing an object, and each ledger operation, take %v", diskLatency),
	clockAhead:  fmt.Sprintf("the wall clock is %v ahead", clockSkew),
	clockBehind: fmt.Sprintf("the wall clock is %v behind", clockSkew),
}

// ValidateImpairment returns an error unless name is an impairment.
func ValidateImpairment(name string) error {
	if impairmentDescriptions[name] == "" {
		return fmt.Errorf("unknown impairment %q; the impairments are %s", name, strings.Join(slices.Sorted(maps.Keys(impairmentDescriptions)), ", "))
	}
	return nil
}

// DescribeImpairments returns one line of help for each impairment.
func DescribeImpairments() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(impairmentDescriptions)) {
		fmt.Fprintf(&text, "  %-34s %s\n", name, impairmentDescriptions[name])
	}
	return text.String()
}

// impairments applies whichever impairment the file names at the moment.
type impairments struct {
	current atomic.Value // string

	linkMutex sync.Mutex
	// linkFreeTime is when the slow link will have sent all that is queued.
	linkFreeTime    time.Time
	delayedMessages errgroup.Group
}

func (c *cheat) installImpairments() node.Options {
	i := new(impairments)
	i.delayedMessages.SetLimit(maxDelayedMessageCount)
	readFile := func() {
		name, _ := os.ReadFile(c.ImpairmentFile) // No file means no impairment.
		i.current.Store(string(name))
	}
	readFile()
	c.tasks = append(c.tasks, func(ctx context.Context) {
		for testnet.Sleep(ctx, impairmentPollInterval) == nil {
			readFile()
		}
		i.current.Store("") // This releases every delayed operation.
		_ = i.delayedMessages.Wait()
	})
	c.publicWrappers = append(c.publicWrappers, editBodies(isContentRequest, func(ctx context.Context, output http.ResponseWriter, data []byte) error {
		i.delayTransfer(ctx, len(data))
		_, err := output.Write(data)
		return err
	}))
	return node.Options{
		WrapNetwork:      func(network transport.Network) transport.Network { return slowNetwork{network, i} },
		Now:              i.readClock,
		ObjectFileSystem: slowFileSystem{backend.OS, i},
		LedgerFileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
			i.delayDisk()
			return nil
		})),
	}
}

func (i *impairments) readClock() time.Time {
	switch now := time.Now().Round(0); i.current.Load() {
	case clockAhead:
		return now.Add(clockSkew)
	case clockBehind:
		return now.Add(-clockSkew)
	default:
		return now
	}
}

// waitWhile waits until deadline, or until impairment or ctx ends.
func (i *impairments) waitWhile(ctx context.Context, impairment string, deadline time.Time) {
	for i.current.Load() == impairment && time.Now().Before(deadline) {
		if testnet.Sleep(ctx, min(impairmentPollInterval, time.Until(deadline))) != nil {
			return
		}
	}
}

func (i *impairments) delayDisk() {
	i.waitWhile(context.Background(), slowDisk, time.Now().Add(diskLatency))
}

func (i *impairments) delayTransfer(ctx context.Context, byteCount int) {
	i.linkMutex.Lock()
	if now := time.Now(); i.current.Load() != slowLink || i.linkFreeTime.Before(now) {
		i.linkFreeTime = now
	}
	i.linkFreeTime = i.linkFreeTime.Add(time.Duration(byteCount) * time.Second / linkBytesPerSecond)
	deadline := i.linkFreeTime.Add(linkLatency)
	i.linkMutex.Unlock()
	i.waitWhile(ctx, slowLink, deadline)
}

type slowNetwork struct {
	transport.Network
	impairments *impairments
}

func (n slowNetwork) delayExchange(ctx context.Context, request []byte, exchange func() ([]byte, error)) ([]byte, error) {
	n.impairments.delayTransfer(ctx, len(request))
	response, err := exchange()
	n.impairments.delayTransfer(ctx, len(response))
	return response, cmp.Or(err, ctx.Err())
}

func (n slowNetwork) Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error) {
	return n.delayExchange(ctx, request, func() ([]byte, error) { return n.Network.Call(ctx, to, method, request) })
}

func (n slowNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	n.Network.Handle(method, options, func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
		return n.delayExchange(ctx, request, func() ([]byte, error) { return handler(ctx, from, request) })
	})
}

func (n slowNetwork) Send(to signing.PublicKey, method string, message []byte) {
	if n.impairments.current.Load() != slowLink {
		n.Network.Send(to, method, message)
		return
	}
	n.impairments.delayedMessages.TryGo(func() error {
		n.impairments.delayTransfer(context.Background(), len(message))
		n.Network.Send(to, method, message)
		return nil
	})
}

type slowFileSystem struct {
	backend.FileSystem
	impairments *impairments
}

func (f slowFileSystem) Open(path string) (backend.File, error) {
	f.impairments.delayDisk()
	return f.FileSystem.Open(path)
}

func (f slowFileSystem) Create(path string) (backend.File, error) {
	f.impairments.delayDisk()
	return f.FileSystem.Create(path)
}

func (f slowFileSystem) Sync(paths []string) error {
	f.impairments.delayDisk()
	return f.FileSystem.Sync(paths)
}
