package history

// checkPieces checks that a server that cached a piece of f serves it no longer once f is retired.
// The allowance is that of [checker.checkStaleRead] for old bytes.
func (c *checker) checkPieces(pieces []*Event, f *file) {
	retirement := f.writes[len(f.writes)-1]
	if !retirement.Write.IsRetirement || retirement.Write.Epoch == 0 {
		return
	}
	wasAbsent, wasCached := map[int]bool{}, map[int]bool{}
	for _, event := range pieces {
		piece := event.Piece
		if event.Start <= retirement.End {
			if !piece.MayFetch {
				wasCached[piece.Server] = wasCached[piece.Server] || (wasAbsent[piece.Server] && piece.ByteCount > 0)
				wasAbsent[piece.Server] = wasAbsent[piece.Server] || piece.ByteCount == 0
			}
			continue
		}
		age := event.Start - retirement.End
		isOverdue := age > c.scaleInterval(maxStaleTime) && !c.mayBePartitioned(piece.Server, event.Start-reconnectTime, event.End)
		if !isOverdue && c.findShownEpoch(piece.Server, event) < retirement.Write.Epoch {
			continue
		}
		if piece.ByteCount > 0 {
			c.reportViolation(PromiseCaches, event, "%s sent %d bytes of %s %d ms after epoch %d retired it",
				c.getName(piece.Server), piece.ByteCount, piece.Path, age, retirement.Write.Epoch)
		} else if wasCached[piece.Server] {
			c.report.addCase(PromiseCaches)
		}
	}
}
