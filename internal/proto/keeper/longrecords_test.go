package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// redactMany has the moderator redact so many posts that nobody has written.
func (w ownedWorld) redactMany(number byte, count int) {
	var posts []wire.PostID
	for i := range count {
		posts = append(posts, wire.PostID{number, byte(i), byte(i >> 8)})
	}
	signed := false
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.Redact(posts, nil) }, func(err error) { signed = must(true, err) })
	w.within(time.Second, "the signing", func() bool { return signed })
}

// callIn wakes the phone for one Sync by keepers, and reports whether it has linked.
func (m member) callIn() (linked bool) {
	w := m.phone.w
	w.t.Helper()
	m.phone.Wake(w.now)
	ticket := m.Sync(w.now)
	w.within(15*time.Second, "the Sync", func() bool { return m.SyncedByKeepers(ticket) })
	linked = len(m.Status().Neighbours) > 0
	m.phone.Sleep(w.now)
	return linked
}

func TestRecordsBehindLongOnesGetThroughAVisit(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	w.mod.phone.Sleep(w.now)
	for i, count := range []int{7000, record.MaxList + 7000, 1, 1, 1, 1, 1, 1} {
		w.redactMany(byte(i+1), count)
		if w.mod.callIn() || bob.callIn() || len(must(bob.Policy()).Redactions(wire.PostID{byte(i + 1)})) == 0 {
			t.Fatalf("redaction %d took links, or Bob lacks it", i)
		}
	}
}
