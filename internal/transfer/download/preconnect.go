package download

import "context"

// Preconnect opens an idle connection to mirror unless there is one, so that a request that is
// expected soon saves the set-up. That request reports a failure.
func (d *Downloader) Preconnect(ctx context.Context, mirror Mirror) {
	if idle := d.pool.takeIdle(mirror.URL); idle != nil {
		d.pool.putIdle(idle)
		return
	}
	target, err := d.pool.findEndpoint(mirror.URL)
	if err != nil {
		return
	}
	fresh, err := d.pool.dial(ctx, target)
	if err == nil {
		d.pool.putIdle(fresh)
	}
}
