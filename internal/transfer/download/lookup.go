package download

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	maxErrorTextBytes = 1 << 10
	// maxPreallocatedBytes bounds the memory that a Content-Length alone can reserve.
	maxPreallocatedBytes = 2 << 20
)

// Lookup is a request that any server can answer.
type Lookup struct {
	// Mirrors are asked before those of ListOthers, which may be nil. It must return when its context ends.
	Mirrors    []Mirror
	ListOthers func(context.Context) []Mirror
	// These are the fields of [schedule.Task] with the same names.
	PreferredURL string
	AnswerCount  int
	ServiceTime  time.Duration
	Waits        bool
	MayRelay     bool
}

// Ask runs send on the servers that the scheduler chooses, concurrently if one is late. It passes
// each result without an error to accept, one at a time, which returns how many more it needs. An
// invalid answer is an error that wraps [ErrVerification]. If too few servers answer, the error is an [*Error].
func Ask[T any](ctx context.Context, d *Downloader, lookup Lookup, send func(context.Context, *Call) (T, error), accept func(T) int) error {
	var acceptMutex sync.Mutex
	var neededCount atomic.Int64
	neededCount.Store(int64(max(lookup.AnswerCount, 1)))
	plan := jobPlan{
		task:    schedule.Task{AnswerCount: lookup.AnswerCount, ServiceTime: lookup.ServiceTime, Waits: lookup.Waits, MayRelay: lookup.MayRelay, PreferredURL: lookup.PreferredURL},
		mirrors: lookup.Mirrors, mayRunInline: true,
		onFinish: func(job *schedule.Job) { job.SetNeededCount(int(neededCount.Load())) },
		send: func(ctx context.Context, call *Call) schedule.Result {
			value, err := send(ctx, call)
			if err != nil {
				return classifyLookupError(err)
			}
			acceptMutex.Lock()
			defer acceptMutex.Unlock()
			if neededCount.Load() > 0 {
				neededCount.Store(int64(accept(value)))
			}
			return schedule.Result{IsUnconfirmed: call.IsUnconfirmed}
		},
	}
	if lookup.ListOthers != nil {
		plan.locate = func(ctx context.Context, _ locationKey) []Mirror { return lookup.ListOthers(ctx) }
	}
	return d.runJob(ctx, plan)
}

// classifyLookupError counts a server as down only after a failure of the transport. The caller
// may reject an answer for reasons of its own.
func classifyLookupError(err error) schedule.Result {
	result := classifyError(err)
	_, isNetworkError := errors.AsType[net.Error](err)
	isTransportError := isNetworkError || errors.Is(err, errNoResponse) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	refusal, isRefusal := errors.AsType[*StatusError](err)
	if result.Outcome == schedule.Failed && !isTransportError && !isRefusal {
		result.Outcome = schedule.Absent
	}
	result.IsBehind = result.Outcome == schedule.NotReady && refusal.hasEpoch
	return result
}

// TraceHTTP returns a context in which a request of net/http reports its progress as that of c.
func (c *Call) TraceHTTP(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if !info.Reused && !c.recordConnection(0) {
				c.cancel()
			}
		},
		GotFirstResponseByte: func() { c.recordHeader(schedule.Header{}) },
	})
}

// ReadResponse returns the body of a response of net/http, as [Call.Get] does.
func ReadResponse(response *http.Response, maxBytes int64) ([]byte, error) {
	if response.StatusCode != http.StatusOK {
		header := responseHeader{status: response.StatusCode}
		header.parseFields(response.Header.Get)
		refusal := header.describeRefusal()
		refusal.Text = readErrorText(response.Body)
		return nil, refusal
	}
	return readBody(response.Body, response.ContentLength, maxBytes)
}

func readErrorText(body io.Reader) string {
	text, _ := io.ReadAll(io.LimitReader(body, maxErrorTextBytes)) // The status is the error.
	return string(bytes.TrimSpace(text))
}

func readBody(body io.Reader, contentLength, maxBytes int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(contentLength, maxPreallocatedBytes)+bytes.MinRead+1))
	if _, err := buffer.ReadFrom(io.LimitReader(body, maxBytes+1)); err != nil {
		return nil, err
	}
	if int64(buffer.Len()) > maxBytes {
		return nil, fmt.Errorf("the answer exceeds maxBytes=%d", maxBytes)
	}
	return buffer.Bytes(), nil
}
