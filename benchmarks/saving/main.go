// Command saving measures the latency of saving one small file, and the servers' CPU time for
// each epoch, on a running test network in which some servers are killed or paused.
//
// The faults are injected just before the first save, so the time to detect them is included,
// and are reverted at the end.
//
//	bin/mirrormesh-testnet up --dir /tmp/mesh --operators 150 --servers 150
//	go run ./benchmarks/saving -dir /tmp/mesh -killed 0.1
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	saveTimeout = 30 * time.Second
	fileBytes   = 4 << 10
)

type settings struct {
	directory                      string
	killedFraction, pausedFraction float64
	saveCount                      int
	interval                       time.Duration
	seed                           uint64
	isVerbose, isOneShot           bool
}

func main() {
	var s settings
	flag.StringVar(&s.directory, "dir", "", "directory of a running test network")
	flag.Float64Var(&s.killedFraction, "killed", 0, "fraction of the voters, and of the other servers, to kill")
	flag.Float64Var(&s.pausedFraction, "paused", 0, "fraction of the voters, and of the other servers, to pause")
	flag.IntVar(&s.saveCount, "saves", 150, "number of files to save")
	flag.DurationVar(&s.interval, "interval", 400*time.Millisecond, "time between the scheduled starts of saves")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the choice of faulty servers")
	flag.BoolVar(&s.isVerbose, "v", false, "print each save's latency")
	flag.BoolVar(&s.isOneShot, "one-shot", false, "use a new client for each save, in the readers' regions of a wide-area mesh")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBenchmark(ctx, s)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "saving:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, s settings) (err error) {
	if s.killedFraction < 0 || s.pausedFraction < 0 || s.killedFraction+s.pausedFraction > 0.3 || s.saveCount < 1 {
		return fmt.Errorf("killed=%v and paused=%v must total from 0 to 0.3, and saves=%d must be positive", s.killedFraction, s.pausedFraction, s.saveCount)
	}
	network, err := testnet.Open(s.directory)
	if err != nil {
		return err
	}
	state := network.State()
	key, err := client.LoadKey(state.PublisherKey)
	if err != nil {
		return err
	}
	archive, err := client.Open(state.ArchiveFile, client.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, archive.Close()) }()
	publisher, prefix := archive.NewPublisher(key), fmt.Sprintf("saving/%d", time.Now().UnixNano())
	if err := saveFile(ctx, publisher, prefix+"/warm-up"); err != nil {
		return err
	}

	killed, paused := selectFaultyServers(state, s)
	defer func() { err = errors.Join(err, network.Start(killed...), network.Resume(paused...)) }()
	if err := errors.Join(network.Kill(killed...), network.Pause(paused...)); err != nil {
		return err
	}
	requests := make([]load.Request, s.saveCount)
	for index := range requests {
		requests[index] = load.Request{Offset: time.Duration(index) * s.interval, Reference: fmt.Sprintf("%s/%d", prefix, index)}
	}
	save := func(ctx context.Context, request load.Request, _ io.Writer) (string, error) {
		if s.isOneShot {
			return "", saveWithNewClient(ctx, state, key, int(request.Offset/max(1, s.interval)), request.Reference)
		}
		return "", saveFile(ctx, publisher, request.Reference)
	}
	firstEpoch, cpuBefore := archive.Epoch().Number, sumCPUTime(network.State())
	records := load.Replay(ctx, requests, load.Options{Readers: []load.Reader{save}, Timeout: saveTimeout})
	if _, err := archive.Refresh(ctx); err != nil {
		return err
	}
	epochCount, cpuTime := max(1, archive.Epoch().Number-firstEpoch), sumCPUTime(network.State())-cpuBefore
	if s.isVerbose {
		if err := load.WriteHistory(os.Stdout, records); err != nil {
			return err
		}
	}
	runningCount := len(state.Servers) - len(killed) - len(paused)
	fmt.Printf("%d servers, %d killed, %d paused: %s\n", len(state.Servers), len(killed), len(paused), load.Summarize(records, saveTimeout.Microseconds()))
	fmt.Printf("%d epochs, %.1f ms of CPU per epoch per running server, all of its work included\n",
		epochCount, cpuTime.Seconds()*1000/float64(epochCount)/float64(runningCount))
	return nil
}

func saveWithNewClient(ctx context.Context, state testnet.State, key client.Key, index int, path string) error {
	regions := [...]int{0, 1, 2, 0, 1, 3, 0, 1, 2, 0} // In the proportions of testnet.ReaderPercents.
	archive, err := client.Open(state.ArchiveFile, client.Options{DialContext: state.NewReaderDialer(regions[index%len(regions)], index)})
	if err != nil {
		return err
	}
	return errors.Join(saveFile(ctx, archive.NewPublisher(key), path), archive.Close())
}

func saveFile(ctx context.Context, publisher *client.Publisher, path string) error {
	data := append([]byte(path), make([]byte, fileBytes-len(path))...)
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
	_, err := publisher.Publish(ctx, []client.SourceFile{{Path: path, Size: fileBytes, Open: open}}, client.PublishOptions{})
	return err
}

// selectFaultyServers draws the given fractions from the voters and from the other servers separately.
func selectFaultyServers(state testnet.State, s settings) (killed, paused []string) {
	random := rand.New(rand.NewPCG(s.seed, 0))
	for _, isVoter := range []bool{true, false} {
		names := testnet.Names(state.Select(func(server testnet.Server) bool { return server.Voter == isVoter }))
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		killedCount, pausedCount := int(s.killedFraction*float64(len(names))), int(s.pausedFraction*float64(len(names)))
		killed, paused = append(killed, names[:killedCount]...), append(paused, names[killedCount:][:pausedCount]...)
	}
	return killed, paused
}

func sumCPUTime(state testnet.State) (total time.Duration) {
	for _, server := range state.Servers {
		if usage, err := testnet.ReadUsage(server.PID); server.PID != 0 && err == nil {
			total += usage.CPUTime
		}
	}
	return total
}
