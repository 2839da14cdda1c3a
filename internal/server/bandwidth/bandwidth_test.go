package bandwidth

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestRateIsSharedAndABacklogIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := New(Config{BytesPerSecond: 1_000_000}), time.Now()
		var readers sync.WaitGroup
		for range 255 {
			readers.Go(func() {
				if err := limiter.Wait(t.Context(), limiter.ChunkSize()); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if retryAfter, err := limiter.Admit(1, time.Second); !errors.Is(err, ErrRateCap) || retryAfter.Round(time.Second) != 5*time.Second {
			t.Errorf("Admit = %v, %v; expected 5s and ErrRateCap", retryAfter, err)
		}
		readers.Wait()
		if actual := time.Since(start).Round(time.Millisecond); actual != 5*time.Second {
			t.Errorf("5.1 MB with a burst of 0.1 MB took %v, expected 5s", actual)
		}
		if _, err := limiter.Admit(1, time.Second); err != nil {
			t.Errorf("Admit after the backlog: %v", err)
		}
	})
}

func TestMonthlyCapSurvivesACrashAndEndsWithTheMonth(t *testing.T) {
	config := Config{BytesPerMonth: 1000, UsageFile: filepath.Join(t.TempDir(), "usage")}
	if err := os.WriteFile(config.UsageFile, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		if err := New(config).Wait(t.Context(), 900); err != nil {
			t.Fatal(err)
		}
		time.Sleep(saveInterval)
		synctest.Wait()
		restarted := New(config)
		retryAfter, err := restarted.Admit(101, 0)
		if expected := 31*24*time.Hour - saveInterval; !errors.Is(err, ErrMonthlyCap) || retryAfter != expected {
			t.Errorf("Admit = %v, %v; expected %v and ErrMonthlyCap", retryAfter, err, expected)
		}
		if err := restarted.Wait(t.Context(), 101); !errors.Is(err, ErrMonthlyCap) {
			t.Errorf("Wait = %v, expected ErrMonthlyCap", err)
		}
		time.Sleep(retryAfter)
		if _, err := restarted.Admit(1000, 0); err != nil {
			t.Errorf("Admit in the next month: %v", err)
		}
	})
}
