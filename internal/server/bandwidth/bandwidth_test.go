package bandwidth

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func describeFile(class pacing.Class, sizeBytes int64) Response {
	return Response{Class: class, SizeBytes: sizeBytes, IsFile: true}
}

func sendResponse(ctx context.Context, limiter *Limiter, response Response) error {
	flow := limiter.NewFlow(response)
	for remaining := response.SizeBytes; remaining > 0; {
		byteCount, err := flow.Acquire(ctx, remaining, func() {})
		if err != nil {
			return err
		}
		remaining -= byteCount
	}
	return nil
}

func TestRateIsSharedAndABacklogIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start, response := New(Config{BytesPerSecond: 1_000_000}), time.Now(), describeFile(pacing.Verifying, 20_000)
		var readers sync.WaitGroup
		for range 250 {
			readers.Go(func() {
				if err := sendResponse(t.Context(), limiter, response); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if _, wait, err := limiter.Admit(response); !errors.Is(err, ErrBusy) || wait.Round(100*time.Millisecond) != 5*time.Second {
			t.Errorf("Admit = %v, %v; expected 5s and ErrBusy", wait, err)
		}
		readers.Wait()
		if actual := time.Since(start).Round(time.Millisecond); actual != 4980*time.Millisecond {
			t.Errorf("the last 20 kB of 5 MB were granted after %v, expected 4.98s", actual)
		}
		if _, _, err := limiter.Admit(response); err != nil {
			t.Errorf("Admit after the backlog: %v", err)
		}
	})
}

func TestCanceledResponseLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, response := New(Config{BytesPerSecond: 100_000}), describeFile(pacing.Verifying, 1<<20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := sendResponse(ctx, limiter, response); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error = %v, expected the context's", err)
		}
		time.Sleep(100 * time.Millisecond)
		if _, wait, err := limiter.Admit(response); wait != 0 || err != nil {
			t.Errorf("Admit = %v, %v after the cancellation", wait, err)
		}
	})
}

func TestRateIsTheLowerOfTheCapAndTheCurrentCertifiedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var linkMbit atomic.Int64
		limiter := New(Config{BytesPerSecond: 10_000_000, LinkMbit: func() int { return int(linkMbit.Load()) }})
		go limiter.Run(t.Context())
		for certified, expected := range map[int64]int64{0: 10_000_000, 50: 5_750_000, 2000: 10_000_000} {
			linkMbit.Store(certified)
			limiter.NewSocket(nil).PrepareWrite()
			time.Sleep(time.Minute)
			if actual := limiter.Rate(); actual != expected {
				t.Errorf("linkMbit=%d: Rate = %d, expected %d", certified, actual, expected)
			}
		}
	})
}

func TestMonthlyCapSurvivesACrashKeepsAReserveAndEndsWithTheMonth(t *testing.T) {
	config := Config{BytesPerMonth: 1000, UsageFile: filepath.Join(t.TempDir(), "usage")}
	require.NoError(t, os.WriteFile(config.UsageFile, []byte("damaged"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, sendResponse(t.Context(), New(config), describeFile(pacing.Plain, 900)))
		time.Sleep(saveInterval)
		synctest.Wait()
		restarted := New(config)
		for _, response := range []Response{describeFile(pacing.Plain, 1), describeFile(pacing.Verifying, 1), describeFile(pacing.Reserved, 101)} {
			_, _, err := restarted.Admit(response)
			expected := RefusalError{Cause: ErrMonthlyCap, RetryAfter: 31*24*time.Hour - saveInterval}
			if refusal, ok := errors.AsType[*RefusalError](err); !ok || *refusal != expected {
				t.Errorf("Admit(%+v) = %#v, expected %#v", response, err, expected)
			}
			if err := sendResponse(t.Context(), restarted, response); !errors.Is(err, ErrMonthlyCap) {
				t.Errorf("sending %+v: %v, expected ErrMonthlyCap", response, err)
			}
		}
		for _, response := range []Response{describeFile(pacing.Reserved, 100), describeFile(pacing.Audit, 5000), {SizeBytes: 5000}} {
			_, _, err := restarted.Admit(response)
			if err := errors.Join(err, sendResponse(t.Context(), restarted, response)); err != nil {
				t.Errorf("sending %+v: %v", response, err)
			}
		}
		time.Sleep(31 * 24 * time.Hour)
		if _, _, err := restarted.Admit(describeFile(pacing.Plain, 900)); err != nil {
			t.Errorf("Admit in the next month: %v", err)
		}
	})
}

func TestPostponedReadKeepsTheMonthlyCount(t *testing.T) {
	config := Config{BytesPerMonth: 1000, UsageFile: filepath.Join(t.TempDir(), "usage"), Logger: slog.New(slog.DiscardHandler)}
	synctest.Test(t, func(t *testing.T) {
		var readError error
		chargeAndSave := func(byteCount int64) *monthlyCap {
			month := newMonthlyCap(config, func(name string) ([]byte, error) {
				data, err := os.ReadFile(name)
				return data, cmp.Or(readError, err)
			})
			require.NoError(t, month.charge(pacing.Plain, byteCount))
			month.save()
			return month
		}
		chargeAndSave(800)
		readError = syscall.EMFILE
		month := chargeAndSave(50)
		readError = nil
		if actual := month.readUsedBytes(); actual != 850 {
			t.Errorf("usedBytes=%d after the read succeeded, expected 850", actual)
		}
		if actual := chargeAndSave(0).readUsedBytes(); actual != 800 {
			t.Errorf("saved usedBytes=%d, expected the 800 from before the failed read", actual)
		}
	})
}
