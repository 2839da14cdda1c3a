package gateway

// sendDamagedSpan sends the verified prefix of the span from a quarantined copy, and then leaves the
// body short. Every holder's copy may be damaged, each in another group.
func (g *Gateway) sendDamagedSpan(r *request, response spanResponse) error {
	if g.config.Local == nil {
		return errNotHeld
	}
	damaged, err := g.config.Local.OpenDamaged(response.file.Object)
	if err != nil {
		return errNotHeld
	}
	defer damaged.Close()
	span := response.span
	proof, err := damaged.ReadProof(span)
	if err != nil || damaged.MeasureDamage(span.Offset, span.Offset+1) > 0 {
		return errNotHeld
	}
	if g.beginSpan(r, response) {
		r.bufferBody(proof)
		_, _ = damaged.CopyIntact(r, span.Offset, span.End()) // The client sees a short body.
	}
	return nil
}
