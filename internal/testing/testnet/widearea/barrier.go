package widearea

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	barrierPort     = "9001"
	maxArrivalBytes = 256 << 20
	// releaseTimeout is how much longer than the coordinator the other machines wait.
	releaseTimeout = 2 * time.Minute
)

// arrival is what one machine brings to a barrier.
type arrival struct {
	// Barrier is the barrier's name.
	Barrier      string
	MachineIndex int
	// Error is the failure of the step before the barrier, or empty.
	Error  string
	Result *Result
}

// release is the coordinator's answer to every arrival.
type release struct {
	Time  time.Time
	Error string
}

// waitAtBarrier returns once all machines have called it with one name, or after timeout with those that
// came. If one brings stepErr, it fails on all. Otherwise it returns the same time on each, and on
// the coordinator the results that they brought.
func (m *Mesh) waitAtBarrier(ctx context.Context, name string, timeout time.Duration, result *Result, stepErr error) (time.Time, []Result, error) {
	own := arrival{Barrier: name, MachineIndex: m.MachineIndex, Result: result}
	if stepErr != nil {
		own.Error = fmt.Sprintf("on %s: %v", m.Machines[m.MachineIndex].Host, stepErr)
	}
	var answer release
	var results []Result
	var err error
	if m.IsCoordinator() {
		answer, results, err = m.collectArrivals(ctx, own, timeout)
	} else {
		answer, err = m.sendArrival(ctx, own, timeout+releaseTimeout)
	}
	if err != nil {
		return time.Time{}, nil, errors.Join(stepErr, fmt.Errorf("barrier %q: %w", name, err))
	}
	if answer.Error != "" {
		return time.Time{}, nil, errors.New(answer.Error)
	}
	return answer.Time, results, nil
}

func (m *Mesh) sendArrival(ctx context.Context, own arrival, timeout time.Duration) (answer release, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(own); err != nil {
		return answer, err
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{Timeout: 10 * time.Second}).DialContext}
	url := "http://" + net.JoinHostPort(m.Machines[0].Host, barrierPort)
	err = testnet.WaitUntil(ctx, func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body.Bytes()))
		if err != nil {
			return testnet.Fatal(err)
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("status=%d: the coordinator is at another barrier; check that every machine has the same flags", response.StatusCode)
		}
		return gob.NewDecoder(response.Body).Decode(&answer)
	})
	return answer, err
}

func (m *Mesh) collectArrivals(ctx context.Context, own arrival, timeout time.Duration) (release, []Result, error) {
	waiting, endWait := context.WithTimeout(ctx, timeout)
	defer endWait()
	var mutex sync.Mutex
	var failure string
	arrived, isExpected := map[int]*Result{}, map[int]bool{}
	for index, isAbsent := range m.isAbsent {
		if !isAbsent {
			isExpected[index] = true
		}
	}
	addArrival := func(next arrival) {
		mutex.Lock()
		defer mutex.Unlock()
		arrived[next.MachineIndex] = next.Result
		if failure == "" {
			failure = next.Error
		}
		delete(isExpected, next.MachineIndex)
		if len(isExpected) == 0 {
			endWait()
		}
	}
	waitForRelease := sync.OnceValues(func() (answer release, results []Result) {
		<-waiting.Done()
		mutex.Lock()
		defer mutex.Unlock()
		for index, machine := range m.Machines {
			if isExpected[index] {
				m.isAbsent[index] = true
				m.logProgress("host=%s missed barrier %.10q", machine.Host, own.Barrier)
			}
			if result := arrived[index]; result != nil {
				results = append(results, *result)
			}
		}
		return release{time.Now(), failure}, results
	})
	if !m.isEmulated() {
		listener, err := net.Listen("tcp", net.JoinHostPort(selectListenHost(m.Machines[0].Host), barrierPort))
		if err != nil {
			return release{}, nil, err
		}
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var next arrival
			err := gob.NewDecoder(http.MaxBytesReader(writer, request.Body, maxArrivalBytes)).Decode(&next)
			if err != nil || next.Barrier != own.Barrier {
				writer.WriteHeader(http.StatusConflict)
				return
			}
			addArrival(next)
			answer, _ := waitForRelease()
			_ = gob.NewEncoder(writer).Encode(answer) // That machine reports its own timeout.
		})}
		go func() { _ = server.Serve(listener) }() // Shutdown ends it.
		defer shutDownServer(ctx, server)
	}
	addArrival(own)
	answer, results := waitForRelease()
	return answer, results, ctx.Err()
}

func shutDownServer(ctx context.Context, server *http.Server) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close() // Only late arrivals remain.
	}
}

// selectListenHost returns host if it is a loopback address, of which one machine has many, and otherwise the wildcard.
func selectListenHost(host string) string {
	if net.ParseIP(host).IsLoopback() {
		return host
	}
	return "0.0.0.0"
}
