// Command serving compares one mirrormesh server with nginx, Caddy and Kubo in
// reads per server CPU-second, and one large download with curl and sha256sum.
//
// It needs Linux, the programs in bin/, and wrk, nginx, caddy, ipfs, curl and
// taskset on PATH. All traffic stays on loopback.
//
//	make build && go run ./benchmarks/serving -congestion reno
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
	"time"
)

// namespaceVariable is set in the copy of this process that runs in its own network namespace.
const namespaceVariable = "SERVING_BENCHMARK_NAMESPACE"

type settings struct {
	binaryDirectory string
	workDirectory   string
	filter          *regexp.Regexp
	duration        time.Duration
	repeatCount     int
	serverCPUs      string
	clientCPUs      string
	largeFileBytes  int64
}

func main() {
	var s settings
	flag.StringVar(&s.binaryDirectory, "bin", "bin", "directory of mirrormesh and mirrormesh-testnet")
	parentDirectory := flag.String("dir", os.TempDir(), "directory for about 3 GB of temporary files")
	filter := flag.String("filter", "", "regular expression that selects rows by name")
	congestion := flag.String("congestion", "", "TCP congestion control, set in a new network namespace; default: the system's")
	flag.DurationVar(&s.duration, "duration", 2*time.Second, "length of one measurement, in whole seconds")
	flag.IntVar(&s.repeatCount, "repeats", 3, "measurements of each cell; the servers alternate")
	flag.StringVar(&s.serverCPUs, "server-cpus", "0,1", "the two CPUs of the measured server")
	flag.StringVar(&s.clientCPUs, "client-cpus", fmt.Sprintf("%d-%d", min(2, runtime.NumCPU()-1), runtime.NumCPU()-1), "the CPUs of wrk")
	flag.Int64Var(&s.largeFileBytes, "large-file-bytes", 1<<30, "size of the file for range reads and the large download")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if *congestion != "" && os.Getenv(namespaceVariable) == "" {
		err = runInNamespace(*congestion)
	} else {
		s.filter, err = regexp.Compile(*filter)
		if err == nil {
			err = runBenchmarks(ctx, &s, *parentDirectory)
		}
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "serving:", err)
		os.Exit(1)
	}
}

// runInNamespace runs this program again with a private loopback interface, so
// that the system's congestion control stays as it is.
func runInNamespace(congestion string) error {
	const script = `ip link set lo up && echo "$0" >/proc/sys/net/ipv4/tcp_congestion_control && exec "$@"`
	arguments := []string{"--net", "sh", "-c", script, congestion}
	if os.Geteuid() != 0 {
		arguments = append([]string{"--map-root-user"}, arguments...)
	}
	command := exec.Command("unshare", append(arguments, os.Args...)...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

func runBenchmarks(ctx context.Context, s *settings, parentDirectory string) (err error) {
	s.workDirectory, err = os.MkdirTemp(parentDirectory, "serving-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(s.workDirectory) }()
	congestion, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	if err != nil {
		return err
	}
	fmt.Printf("%d CPUs, %s, congestion control %s\n", runtime.NumCPU(), runtime.Version(), congestion)
	data, err := generateDataset(s)
	if err != nil {
		return err
	}
	if err := compareServers(ctx, s, data); err != nil {
		return err
	}
	if s.filter.MatchString("large download") {
		return compareLargeDownloads(ctx, s, data)
	}
	return nil
}
