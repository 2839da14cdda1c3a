package read

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// sharedProgress lets the reads of one call wait for the end of an outage once any of them has received bytes. A nil one records nothing.
type sharedProgress struct {
	deliveredAt atomic.Pointer[time.Time]
	// outageError is the first failure during which no source has answered, and that was not repeated.
	outageError atomic.Pointer[error]
}

func (p *sharedProgress) recordDelivery() {
	if p != nil {
		p.deliveredAt.Store(new(time.Now()))
	}
}

func (p *sharedProgress) recordOutage(err error) {
	if p != nil {
		p.outageError.CompareAndSwap(nil, new(err))
	}
}

func (p *sharedProgress) hasDeliveredWithin(duration time.Duration) bool {
	if p == nil {
		return false
	}
	deliveredAt := p.deliveredAt.Load()
	return deliveredAt != nil && time.Since(*deliveredAt) < duration
}

// rangeRead downloads one range. Each attempt asks the site cache and then the mirrors, so the read continues with whichever returns first.
type rangeRead struct {
	client *session.Client
	// transfer is the part that has not arrived.
	transfer      download.Request
	output        io.Writer
	outageTimeout time.Duration
	shared        *sharedProgress

	result      model.ReadResult
	deliveredAt time.Time
	hasMirrors  bool
	// isRefused means that the site cache has refused the last attempt.
	isRefused bool
}

// readRest repeats attempts while an outage may explain their failure, up to outageTimeout after the last byte.
func (r *rangeRead) readRest(ctx context.Context) error {
	mayRepeat := func(err error) bool {
		isRecent := time.Since(r.deliveredAt) < r.outageTimeout || r.shared.hasDeliveredWithin(r.outageTimeout)
		return download.MayBeOutage(err) && !r.isRefused && isRecent
	}
	for {
		startCount := r.result.ByteCount
		isOutage, err := r.client.Downloader.RepeatDuringOutage(ctx, func() error { return r.runAttempt(ctx) }, mayRepeat)
		if r.result.ByteCount > startCount && mayRepeat(err) { // Progress resets the limit on attempts.
			continue
		}
		if isOutage && download.MayBeOutage(err) && !r.isRefused {
			r.shared.recordOutage(err)
		}
		return err
	}
}

func (r *rangeRead) runAttempt(ctx context.Context) (err error) {
	c := r.client
	if r.isRefused = false; r.transfer.Relay == nil && c.Site.IsUsable() {
		var byteCount int64
		byteCount, r.isRefused, err = c.Site.Read(ctx, newSiteSpan(r.result.File, r.transfer), r.output)
		if r.recordBytes(byteCount, c.Site.URL()); err != nil || r.transfer.Length == 0 {
			return err
		}
	}
	if !r.hasMirrors && len(r.transfer.Mirrors) == 0 {
		c.ScheduleRefresh()
		if r.transfer.Mirrors = c.FindCachedMirrors(r.transfer.Object.ID); len(r.transfer.Mirrors) == 0 {
			r.transfer.Mirrors = c.Locator.FindCandidates(ctx, r.transfer.Object) // Once, not for each segment.
		}
	}
	r.hasMirrors = true
	part, err := c.Downloader.Read(ctx, r.transfer, r.output)
	r.recordBytes(part.ByteCount, part.Mirror.URL)
	return err
}

func (r *rangeRead) recordBytes(byteCount int64, sourceURL string) {
	if byteCount > 0 {
		r.result.ByteCount, r.result.MirrorURL = r.result.ByteCount+byteCount, cmp.Or(r.result.MirrorURL, sourceURL)
		r.transfer.Offset, r.transfer.Length, r.deliveredAt = r.transfer.Offset+byteCount, r.transfer.Length-byteCount, time.Now()
		r.shared.recordDelivery()
	}
}

// describeFailure returns the error of the last attempt. Unreachable mirrors are no outage if the site cache has asked them.
func (r *rangeRead) describeFailure(err error) error {
	if r.isRefused && download.MayBeOutage(err) {
		return fmt.Errorf("%w: no mirror has delivered it to the site cache; directly: %s", model.ErrUnavailable, err.Error())
	}
	return err
}
