package push

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxEndpoint is the longest endpoint, in bytes.
	MaxEndpoint = 1024
	// Life is how long a subscription lasts unless it is made again.
	Life = 90 * 24 * time.Hour
	// maxSubscribers bounds a channel's table.
	maxSubscribers = 100_000
	// buckets is into how many parts siblings cut a table to compare it.
	buckets = 64
)

// Target is where a device wants its pushes, in the terms of Web Push. With no endpoint it wants none.
type Target struct {
	Endpoint        string
	PublicKey, Auth []byte
}

// address returns the endpoint, whichever messages it is subscribed to.
func (t Target) address() string { return strings.TrimSuffix(t.Endpoint, mentionsSuffix) }

func (t Target) equal(other Target) bool {
	return t.Endpoint == other.Endpoint && bytes.Equal(t.PublicKey, other.PublicKey) && bytes.Equal(t.Auth, other.Auth)
}

// Subscription is a device's latest word on a channel's pushes. Its target may have a [Mark].
//
//	device[32] | serial | length, endpoint | length, public key | length, authentication secret
type Subscription struct {
	Device wire.Key
	// Serial is when it was made, in Unix milliseconds. The later one holds.
	Serial uint64
	Target
}

// SerialAt returns that of a subscription which is made at some time.
func SerialAt(wall time.Time) uint64 { return uint64(max(1, wall.UnixMilli())) }

// Append appends the encoding.
func (s Subscription) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, s.Device[:]...), s.Serial)
	for _, field := range [][]byte{[]byte(s.Endpoint), s.PublicKey, s.Auth} {
		b = appendSized(b, field)
	}
	return b
}

func readSubscription(r *wire.Reader) (s Subscription) {
	r.Fill(s.Device[:])
	s.Serial = r.Uvarint()
	s.Target = Target{string(r.Bytes(r.Count(MaxEndpoint + markText))), bytes.Clone(r.Bytes(r.Count(65))), bytes.Clone(r.Bytes(r.Count(16)))}
	return s
}

func (s Subscription) expired(wall time.Time) bool {
	return int64(s.Serial) < wall.Add(-Life).UnixMilli()
}

// word is a subscription, taken apart.
type word struct {
	Subscription
	hash   uint64
	target Target
	Mark
}

func wordOf(s Subscription) word {
	sum := sha256.Sum256(s.Append(nil))
	target, mark := s.Unmarked()
	return word{s, binary.BigEndian.Uint64(sum[:]), target, mark}
}

func (w *word) later(other word) bool {
	return cmp.Or(cmp.Compare(w.Serial, other.Serial), cmp.Compare(w.hash, other.hash)) > 0
}

func (w *word) wantsPushes() bool { return w.Endpoint != "" && !w.Muted }

// loud reports whether it wants the channel's newest message, and listens whether it wants its mentions instead.
func (w *word) loud() bool { return w.wantsPushes() && !w.listens() }
func (w *word) listens() bool {
	return w.wantsPushes() && strings.HasSuffix(w.target.Endpoint, mentionsSuffix)
}

// subscriber is a device's word, and what this keeper knows of that device since it started.
type subscriber struct {
	word
	// present, unless nil, reports whether the session of its key's last watch still stands.
	present func() bool
	// spokenFor is true for a row with no mark if its key's last client had a unit.
	spokenFor bool
	known     known
	// waited is that of the Rider, in a row that a call has just brought.
	waited time.Duration
	// read holds the heads up to which its app has read, until this keeper has compared them with its log.
	read []wire.ID
	debt
	alerting
}

func (row *subscriber) live() bool { return row != nil && row.Endpoint != "" }

// scope is which rows two siblings compare. A keeper that knows no marks has only each key's latest.
type scope byte

const (
	latestRows scope = iota
	allRows
	scopes
)

// table holds a channel's subscribers.
type table struct {
	byKey map[wire.Key][]*subscriber
	rows  []*subscriber
	sums  *[scopes][buckets]uint64
	// text is the length of all endpoints.
	text int
}

func (t *table) find(device wire.Key, unit fleet.Unit) *subscriber {
	for _, row := range t.byKey[device] {
		if row.Unit == unit {
			return row
		}
	}
	return nil
}

// latest returns the hash of the row that such a keeper has of a key, or 0.
func (t *table) latest(device wire.Key) uint64 {
	var last word
	for _, row := range t.byKey[device] {
		if row.later(last) && !row.Overlong() {
			last = row.word
		}
	}
	return last.hash
}

func bucketOf(device wire.Key) int { return int(device[0]) % buckets }

func (t *table) digests(of scope) (sums [buckets]uint64) {
	if t.sums != nil {
		sums = t.sums[of]
	}
	return sums
}

func (t *table) digest(of scope) (sum uint64) {
	for _, part := range t.digests(of) {
		sum ^= part
	}
	return sum
}

// set changes a row's word, and the sums with it.
func (t *table) set(device wire.Key, row *subscriber, w word) {
	bucket, latest := bucketOf(device), t.latest(device)
	t.sums[allRows][bucket] ^= row.hash ^ w.hash
	t.text += len(w.Endpoint) - len(row.Endpoint)
	row.word = w
	t.sums[latestRows][bucket] ^= latest ^ t.latest(device)
}

// merge takes a subscription, and returns its row and what that held before. It returns nil if the table has a later one.
func (t *table) merge(s Subscription) (row *subscriber, before word) {
	w := wordOf(s)
	if t.sums == nil {
		t.byKey, t.sums = map[wire.Key][]*subscriber{}, new([scopes][buckets]uint64)
	}
	if row = t.find(s.Device, w.Unit); row == nil {
		row = &subscriber{}
		t.byKey[s.Device], t.rows = append(t.byKey[s.Device], row), append(t.rows, row)
	} else if !w.later(row.word) {
		return nil, word{}
	}
	before = row.word
	t.set(s.Device, row, w)
	return row, before
}

func (t *table) expire(wall time.Time) {
	t.rows = slices.DeleteFunc(t.rows, func(row *subscriber) bool {
		if !row.expired(wall) {
			return false
		}
		key := row.Device
		t.set(key, row, word{})
		if t.byKey[key] = slices.DeleteFunc(t.byKey[key], func(other *subscriber) bool { return other == row }); len(t.byKey[key]) == 0 {
			delete(t.byKey, key)
		}
		return true
	})
}
