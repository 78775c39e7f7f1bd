package store

// Awaited reports whether the next commit has work that somebody may be waiting for: new records, a skip marker, a repair, an erasure or
// the probe of a failed disk. Any other work, such as trimming and sealing, can be put off.
func (s *Store) Awaited() bool {
	return s.active().log.Unsynced || s.outbox.Log.Unsynced || len(s.skipMarkers.Queued) > 0 || len(s.mended) > 0 || s.Redacting() || s.probeDue
}
