package feed

// Discard is Stop for a member that has skipped ahead. It also drops the bundles that wait to be verified.
func (r *Reader) Discard() {
	for _, b := range r.queue {
		r.config.Intake.queued -= b.bytes
	}
	r.queue = nil
	r.Stop()
}
