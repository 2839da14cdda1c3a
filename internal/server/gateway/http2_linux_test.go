package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// startDelayLine creates the TUN device of 10.9.INDEX.0/24, with an MTU of 1,500. It returns each packet
// with its addresses exchanged, through a link of 200 Mbit/s with a queue of 50 ms.
func startDelayLine(b *testing.B, index int, roundTrip time.Duration, lossFraction float64) (peerAddress string) {
	name := fmt.Sprintf("delay%d", index)
	request, _ := unix.NewIfreq(name)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	if err == nil {
		err = exec.Command("sh", "-c", fmt.Sprintf("ip address add 10.9.%d.1/24 dev %s && ip link set %[2]s mtu 1500 txqueuelen 10000 up", index, name)).Run()
	}
	if err != nil {
		b.Fatal(err)
	}
	device := os.NewFile(uintptr(descriptor), name)
	b.Cleanup(func() { _ = device.Close() })
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	packets := make(chan packet, 1<<16)
	go func() {
		defer close(packets)
		for freeAt := time.Now(); ; {
			data := make([]byte, 1500)
			length, err := device.Read(data)
			if err != nil {
				return
			}
			now := time.Now()
			if data[0]>>4 != 4 || rand.Float64() < lossFraction || freeAt.Sub(now) > 50*time.Millisecond {
				continue
			}
			data[15], data[19] = data[19], data[15]
			freeAt = now.Add(max(freeAt.Sub(now), 0) + time.Duration(length)*40*time.Nanosecond)
			packets <- packet{data[:length], freeAt.Add(roundTrip / 2)}
		}
	}()
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueAt))
			_, _ = device.Write(next.data)
		}
	}()
	return fmt.Sprintf("10.9.%d.2", index)
}

func measureProcessCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHTTPVersions needs a network namespace of its own: run it under `unshare --net`.
func BenchmarkHTTPVersions(b *testing.B) {
	if interfaces, _ := net.Interfaces(); slices.ContainsFunc(interfaces, func(item net.Interface) bool { return item.Flags&net.FlagUp != 0 }) {
		b.Skip("the network namespace is not new")
	}
	if err := exec.Command("ip", "link", "set", "lo", "up").Run(); err != nil {
		b.Fatal(err)
	}
	authority, roots := httptest.NewTLSServer(nil), x509.NewCertPool()
	authority.Close()
	roots.AddCert(authority.Certificate())
	listener, err := net.Listen("tcp4", ":4443")
	if err != nil {
		b.Fatal(err)
	}
	catalog := newFakeCatalog()
	server := startServerOn(b, listener, catalog, func(config *Config) {
		config.TLS = &tls.Config{Certificates: authority.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	})
	hosts := map[string]string{
		"loopback": "127.0.0.1", "20ms": startDelayLine(b, 1, 20*time.Millisecond, 0),
		"90ms": startDelayLine(b, 2, 90*time.Millisecond, 0), "lossy": startDelayLine(b, 3, 20*time.Millisecond, 0.005),
	}
	for _, load := range []struct{ size, readCount int }{{100 << 10, 1}, {100<<10 + 1, 16}, {1 << 20, 1}, {8 << 20, 1}} {
		object := publish(catalog, fmt.Sprint(load.size), generateData(load.size), server)
		for network, host := range hosts {
			request := download.Request{Object: object, Mirrors: []download.Mirror{{URL: "https://" + host + ":4443", Verified: true}}}
			for variant := range 4 {
				options := download.Options{UsesHTTP2: variant%2 == 1, TLS: &tls.Config{RootCAs: roots, ServerName: "example.com"}}
				name := fmt.Sprintf("%s/%dx%dKiB/warm=%t/http2=%t", network, load.readCount, load.size>>10, variant >= 2, options.UsesHTTP2)
				b.Run(name, func(b *testing.B) { measureReads(b, options, request, load.readCount, variant >= 2) })
			}
		}
	}
}

func measureReads(b *testing.B, options download.Options, request download.Request, readCount int, isWarm bool) {
	downloader := download.New(options)
	defer func() { downloader.Close() }()
	readAll := func() time.Duration {
		startedAt := time.Now()
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				if _, err := downloader.Read(b.Context(), request, io.Discard); err != nil {
					b.Error(err)
				}
			})
		}
		reads.Wait()
		return time.Since(startedAt)
	}
	if isWarm {
		readAll()
		readAll()
	}
	var durations []time.Duration
	initialCPU := measureProcessCPU()
	for b.Loop() {
		if !isWarm {
			downloader.Close()
			downloader = download.New(options)
		}
		durations = append(durations, readAll())
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(float64(measureProcessCPU()-initialCPU)/float64(int64(len(durations)*readCount)*request.Object.Size), "cpu-ns/B")
}
