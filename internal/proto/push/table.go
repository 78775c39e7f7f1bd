package push

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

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

func (t Target) equal(other Target) bool {
	return t.Endpoint == other.Endpoint && bytes.Equal(t.PublicKey, other.PublicKey) && bytes.Equal(t.Auth, other.Auth)
}

// Subscription is a device's latest word on a channel's pushes.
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
	s.Target = Target{string(r.Bytes(r.Count(MaxEndpoint))), bytes.Clone(r.Bytes(r.Count(65))), bytes.Clone(r.Bytes(r.Count(16)))}
	return s
}

func (s Subscription) expired(wall time.Time) bool {
	return int64(s.Serial) < wall.Add(-Life).UnixMilli()
}

// subscriber is a subscription, and what this keeper knows of its device since it started.
type subscriber struct {
	Subscription
	hash uint64
	// present, unless nil, reports whether the session of its last watch still stands.
	present func() bool
	debt
}

// table holds a channel's subscribers.
type table struct {
	byDevice map[wire.Key]*subscriber
	rows     []*subscriber
	sums     *[buckets]uint64
}

func bucketOf(device wire.Key) int { return int(device[0]) % buckets }

func (t *table) digests() (sums [buckets]uint64) {
	if t.sums != nil {
		sums = *t.sums
	}
	return sums
}

func (t *table) digest() (sum uint64) {
	for _, part := range t.digests() {
		sum ^= part
	}
	return sum
}

// merge takes a subscription unless the table has a later one, and reports whether it did.
func (t *table) merge(s Subscription) bool {
	sum := sha256.Sum256(s.Append(nil))
	hash, row := binary.BigEndian.Uint64(sum[:]), t.byDevice[s.Device]
	if t.sums == nil {
		t.byDevice, t.sums = map[wire.Key]*subscriber{}, new([buckets]uint64)
	}
	if row == nil {
		row = &subscriber{}
		t.byDevice[s.Device], t.rows = row, append(t.rows, row)
	} else if cmp.Or(cmp.Compare(s.Serial, row.Serial), cmp.Compare(hash, row.hash)) <= 0 {
		return false
	}
	t.sums[bucketOf(s.Device)] ^= row.hash ^ hash
	row.Subscription, row.hash = s, hash
	return true
}

func (t *table) expire(wall time.Time) {
	t.rows = slices.DeleteFunc(t.rows, func(row *subscriber) bool {
		if row.expired(wall) {
			t.sums[bucketOf(row.Device)] ^= row.hash
			delete(t.byDevice, row.Device)
		}
		return row.expired(wall)
	})
}
