package feed

import "kestrel.example/skein/internal/base/mono"

// WaitsSince returns when the present read last brought bytes, if more are due, and otherwise now. Bytes in the middle of
// a bundle cause no Tick, so this may be up to a second before the owner first finds the reader Behind.
func (r *Reader) WaitsSince(now mono.Time) mono.Time {
	if d := r.read; d != nil && !d.atEnd {
		return d.heardAt
	}
	return now
}
