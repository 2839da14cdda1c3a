package download

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// piece is the part of a read that lies in one piece of the object. Its bytes may come from several
// responses, each of which starts where the verified bytes of the earlier ones ended.
type piece struct {
	read *read
	span content.Span
	// output, if set, receives the bytes, on the goroutine of fetch, in parts of at least outputBytes.
	output      func(source *spanResponse, offset int64, groups []byte) error
	outputBytes int64
	// needsWholeProof means that output uses the first response's proof for all of span.
	needsWholeProof bool
	// writtenEnd is the offset in the object up to which the bytes have been passed on.
	writtenEnd int64
	// reportedEnd is the offset up to which Request.OnProgress has been called.
	reportedEnd int64
	count       countClaim

	// The Downloader's mutex guards these while fetch runs.
	responses       []*spanResponse
	isCalledRetired bool
}

func (r *read) newPiece(offset int64) *piece {
	end := min(r.Offset+r.Length, (offset/PieceSize+1)*PieceSize)
	span := content.AlignSpan(r.Object.Size, offset, end-offset)
	p := &piece{read: r, span: span, writtenEnd: span.Offset}
	// A server reads only for itself, and a relay has been counted with its lookup.
	if r.isUncounted || r.Relay != nil && span.Length == r.Object.Size {
		p.count.holder.Store(unavailableClaim)
	}
	return p
}

// fetch returns nil once all bytes are verified. The caller releases p, after an error too.
func (p *piece) fetch(ctx context.Context) error { return p.read.downloader.runJob(ctx, p.newPlan()) }

func (p *piece) newPlan() jobPlan {
	r := p.read
	plan := jobPlan{
		task:    schedule.Task{Object: r.Object.ID, PieceIndex: p.span.Offset / PieceSize, ByteCount: p.span.Length, Read: &r.shared, Waits: true},
		mirrors: r.listMirrors(), send: p.sendRequest, onStep: p.handleStep,
		mayRunInline: p.output == nil || p.span.Length < p.outputBytes, // handleStep then never calls the output.
	}
	plan.task.MaySplit = !p.needsWholeProof && !r.IsRepair && r.PublisherKey == nil // A token is valid for one offset.
	if r.Relay != nil && p.span.Length == r.Object.Size && !r.Relay.isClaimed.Load() {
		plan.task.PreferredURL, plan.mirrors = r.Relay.Mirror.URL, append([]Mirror{r.Relay.Mirror}, r.Mirrors...)
	}
	if r.Locator != nil {
		plan.locate = r.locate
		plan.remoteLocator, _ = r.Locator.(RemoteLocator)
	}
	return plan
}

func (p *piece) release() {
	for _, response := range p.responses {
		response.release()
	}
	p.responses = nil
}

func (p *piece) buildQuery(attempt *schedule.Attempt) ObjectQuery {
	r := p.read
	query := ObjectQuery{
		Object: r.Object, Span: content.Span{Offset: p.span.Offset + attempt.Offset, Length: p.span.Length - attempt.Offset},
		MaxWait: attempt.MaxWait, SpreadWidth: attempt.CopyCount, Region: attempt.Region, ReadBytes: attempt.ReadBytes,
	}
	if options := &r.downloader.options; r.IsRepair && options.AuditKey != nil {
		query.MaxWait = 0
		query.Token = query.SignToken(PurposeRepair, *options.AuditKey, options.ArchiveID, attempt.Mirror.ID)
	} else if r.PublisherKey != nil {
		query.Token = query.SignToken(PurposeRepair, *r.PublisherKey, options.ArchiveID, attempt.Mirror.ID)
	}
	return query
}

func (p *piece) sendRequest(ctx context.Context, call *Call) schedule.Result {
	d := p.read.downloader
	response := &spanResponse{call: call, query: p.buildQuery(call.attempt), wakeBytes: p.outputBytes, isForwarded: p.needsWholeProof}
	if p.read.OnProgress != nil {
		response.wakeBytes = content.GroupSize
	}
	send := sendWholeRequest
	if call.attempt.PartCount > 1 {
		send = sendSplitRequest
	}
	err := send(ctx, p, response)
	if err == nil {
		return schedule.Result{}
	}
	p.reportWrongBytes(call.Mirror, err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	p.isCalledRetired = p.isCalledRetired || errors.Is(err, ErrRetired)
	return classifyError(err)
}

func sendWholeRequest(ctx context.Context, p *piece, response *spanResponse) error {
	p.read.downloader.mutex.Lock()
	p.responses = append(p.responses, response)
	p.read.downloader.mutex.Unlock()
	call := response.call
	if relay := p.read.Relay; relay.claimFor(call.Mirror, &response.query) {
		return relay.readResponse(ctx, call, response.readResponse)
	}
	request := &claimingRequest{&response.query, []*countClaim{&p.count}}
	err := call.get(ctx, request, response.readResponse)
	request.releaseIfUnserved(err)
	return err
}

// reportWrongBytes calls Options.OnWrongBytes if err, the result of a request to mirror, is a failed verification.
func (p *piece) reportWrongBytes(mirror *Mirror, err error) {
	report := p.read.downloader.options.OnWrongBytes
	if wrongBytes, ok := errors.AsType[*wrongBytesError](err); ok && report != nil {
		report(*mirror, p.read.Object, wrongBytes.offset)
	}
}

// handleStep passes new bytes on, and ends the job at a claim that the caller has to check.
func (p *piece) handleStep(state schedule.State) error {
	d := p.read.downloader
	d.mutex.Lock()
	isCalledRetired, verifiedEnd := p.isCalledRetired, p.span.Offset
	for _, response := range p.responses {
		if response.verifiedBytes > 0 {
			verifiedEnd = max(verifiedEnd, response.query.Span.Offset+response.verifiedBytes)
		}
	}
	d.mutex.Unlock()
	if p.read.OnProgress != nil && verifiedEnd > max(p.reportedEnd, p.span.Offset) {
		p.reportedEnd = verifiedEnd
		p.read.OnProgress()
	}
	switch {
	case isCalledRetired && p.read.StopsAtRetirement && state == schedule.Waiting:
		return errStopped
	case p.output != nil && verifiedEnd-p.writtenEnd >= p.outputBytes:
		return p.writeVerified(p.output)
	}
	return nil
}

// writeVerified passes the verified bytes that it has not passed before to output, in order.
func (p *piece) writeVerified(output func(source *spanResponse, offset int64, groups []byte) error) error {
	for {
		source, groups := p.findUnwritten()
		if source == nil {
			return nil
		}
		if err := output(source, p.writtenEnd, groups); err != nil {
			return err
		}
		p.writtenEnd += int64(len(groups))
	}
}

// findUnwritten returns verified bytes that start at writtenEnd, or nil.
func (p *piece) findUnwritten() (source *spanResponse, groups []byte) {
	d := p.read.downloader
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, response := range p.responses {
		if start := p.writtenEnd - response.query.Span.Offset; start >= 0 && start < response.verifiedBytes {
			return response, response.buffer.data[start:response.verifiedBytes]
		}
	}
	return nil, nil
}
