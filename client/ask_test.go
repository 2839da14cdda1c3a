package client

import (
	"context"
	"testing"
	"time"
)

func TestSlowAnswerOfTheOnlyServerIsNoOutage(t *testing.T) {
	pool, _ := newServerPool("http://127.0.0.1:1", nil) // Never dialed.
	_, err := askFirst(t.Context(), &Client{servers: pool}, askPlan{isSmall: true}, func(context.Context, *server) (int, error) {
		time.Sleep(pool.computeHedgeDelay(askPlan{isSmall: true}) + 50*time.Millisecond)
		return 1, nil
	})
	if err != nil || pool.isInOutage() {
		t.Errorf("err=%v isInOutage=%t after a valid answer", err, pool.isInOutage())
	}
}
