// Package parkedcache stores a member's parked bundles from one short wake to the next, even if its process is ended
// between them. A phone runs it in a kept channel.
//
// A branch that is fetched from its head down enters the log only once all of it has come, which may take many wakes.
// The stored [Note] is a cache: it is never synced, and what it brings back is verified like any arrival.
package parkedcache

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// A wake is short until it has lasted shortWake. A longer one has the time to fetch again.
	shortWake = 20 * time.Second
	// noteEvery is how long a bundle waits before it is noted during a wake, and the least time between two such notes.
	noteEvery = 500 * time.Millisecond
	// maxBytes bounds the bundles in a note, and leastBytes is the room that any limit on the disk leaves them.
	maxBytes, leastBytes = 512 << 10, 64 << 10
	// maxLeftOver bounds the gaps that a member is to seek.
	maxLeftOver = 64
)

// Member is what a Note needs of its channel.
type Member interface {
	// Take verifies bundles that have come from a key, delivers or parks them, and then calls done.
	Take(from wire.Key, raws [][]byte, done func(mono.Time))
	// RecordSync returns nil in an open channel.
	RecordSync() rpc.RecordSync
	// DiskLimit returns the most that the channel is to take, or 0.
	DiskLimit() int64
	// Visits is false if the member knows its keepers only by name, and so cannot have them deny a gap.
	Visits() bool
	// Seek has such a member search at once for the gaps that have outlasted a sleep, in ascending order.
	// Any other gap opens only after 3 s, which may be longer than each of its wakes.
	Seek(now mono.Time, gaps []wire.ID)
}

// Note is one channel's.
type Note struct {
	fs      disk.FS
	channel wire.ChannelID
	graph   *causal.Graph
	member  Member

	// read is true once the last run's note has been, and taken once its bundles are back.
	read, taken bool
	// exists is true if there may be a file. Digest is that of its IDs, or 0 if they are unknown.
	exists bool
	digest uint64
	// records is the digest of those that the file was last checked against.
	records uint64
	// Until nextAt, an awake member leaves it as it is.
	nextAt mono.Time
	// wokeAt is when the present wake began, if awake.
	wokeAt mono.Time
	awake  bool
	// listed is true once this wake's gaps have been looked at, and seeks while the member has a list of them.
	listed, seeks bool
}

// New returns a note that has not touched the disk yet.
func New(fs disk.FS, channel wire.ChannelID, graph *causal.Graph, member Member) *Note {
	return &Note{fs: fs, channel: channel, graph: graph, member: member}
}

// Review is called at each tick, and as the member wakes or falls asleep.
func (n *Note) Review(now mono.Time, awake bool) {
	if !n.awake { // a sleeper's note stays wanted
		n.wokeAt = now
	}
	due := awake && now >= n.nextAt || n.awake && !awake || n.outdated()
	if n.awake = awake; awake && !n.read {
		n.bringBack(now)
	} else if due && n.taken {
		n.nextAt = now.Add(noteEvery)
		n.write(now.Sub(n.wokeAt) < shortWake && (n.exists || !awake || n.graph.HoldsBack(now.Add(-noteEvery))))
	}
	n.reviewLeftOver(now)
}

// reviewLeftOver lists the gaps as soon as a wake has its parked bundles, and takes that back once none are left.
func (n *Note) reviewLeftOver(now mono.Time) {
	ready, parked := n.awake && n.taken, n.graph.Copies() > 0
	switch {
	case ready && !n.listed && parked && !n.member.Visits():
		gaps := n.graph.Needed()
		n.member.Seek(now, gaps[:min(len(gaps), maxLeftOver)])
		n.seeks = true
	case n.seeks && !parked && !n.member.Visits():
		n.member.Seek(now, nil)
		n.seeks = false
	}
	n.listed = ready
}

// Deadline returns when Review is next due. A note must not outlast its bundles, which may be redacted.
func (n *Note) Deadline() mono.Time {
	if n.outdated() {
		return 0
	}
	if n.awake && n.taken && n.exists {
		return n.nextAt
	}
	return mono.Never
}

// outdated reports whether a record may have redacted something in the file.
func (n *Note) outdated() bool { return n.taken && n.exists && n.records != n.recordsNow() }

func (n *Note) recordsNow() uint64 {
	if recordSync := n.member.RecordSync(); recordSync != nil {
		return recordSync.Digest()
	}
	return 0
}

// Remove is for a member that will not call Review for now.
func (n *Note) Remove() { n.write(false) }

func (n *Note) bringBack(now mono.Time) {
	raws, exists := folder.LoadParked(n.fs, n.channel)
	if n.read, n.exists, n.taken, n.nextAt = true, exists, len(raws) == 0, now.Add(noteEvery); !n.taken {
		n.member.Take(wire.Key{}, raws, func(mono.Time) { n.taken = true })
	}
}

// write notes the lowest bundles if any are wanted, and otherwise removes the note.
func (n *Note) write(wanted bool) {
	var raws [][]byte
	var digest uint64
	if room := n.room(); wanted {
		for id, raw := range n.graph.Standing {
			if room -= int64(len(raw)); room < 0 {
				break
			}
			raws, digest = append(raws, raw), digest+id.Prefix()
		}
	}
	if n.records = n.recordsNow(); digest == n.digest && n.exists == (len(raws) > 0) {
		return
	}
	if n.exists, n.digest = len(raws) > 0, digest; folder.SaveParked(n.fs, n.channel, raws) != nil {
		n.exists, n.digest = true, 0
	}
}

func (n *Note) room() int64 {
	if limit := n.member.DiskLimit(); limit > 0 {
		return min(max(limit/8, leastBytes), maxBytes)
	}
	return maxBytes
}
