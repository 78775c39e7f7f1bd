package judge

import (
	"fmt"
	"slices"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// story is one node's log, unpacked. Its times, like all in the judge, are in microseconds.
// A worker reuses one story, and its buffers, for all its nodes.
type story struct {
	*Examiner
	node    int
	threads []thread
	// garbled counts the deliveries that can be no message of the node's channels.
	garbled   int64
	missing   []declaration
	traffic   []second
	repairs   []int64 // by fault, in repairUnits
	cpu, rss  int64
	naps      []nap
	sleptAt   []int64
	lookCosts []lookCost
	pushes    []push
	pushWakes int64
	mentions  []mention
	// discarded counts the bundle bytes that its sessions threw away.
	discarded int64
}

// thread is the part of a story that lies in one channel.
type thread struct {
	listening listening
	// subscribedAt is when a call of Subscribe first succeeded, or 0.
	subscribedAt       int64
	channel, messages  int
	events             []event
	stored, kept       []event
	sends              map[uint32]*send
	looks, keeperSyncs []look
	sizes              []encodedSize
	bundleBytes        bundleBytes
	// lives has one entry, and one more for each time that the app was set back.
	lives []life
}

// encodedSize is how many bytes a message takes when it is encoded by itself.
type encodedSize struct {
	seq   uint32
	bytes int32
}

type event struct {
	at    int64
	seq   uint32
	kind  eventKind
	marks Marks
}

func (e event) is(mark Marks) bool { return e.marks&mark != 0 }

type eventKind uint8

const (
	got eventKind = iota
	calling
	returned
)

// life is a stretch of time over which an app forgets nothing.
type life struct {
	from, to int64
	// backlog says that the app starts with the channel's backlog, and kept what else it remembers.
	backlog bool
	kept    []event
	// skipMarkers are those that it remembers, and those of this life.
	skipMarkers []skipMarker
	// gaps are the reports of IDs given up, likewise. The Seq of one may be plan.Corrupt.
	gaps []event
	// previews are the messages that it was shown outside its log, likewise.
	previews []event
	// keeps lists, in order of time, what a log with a retention limit was seen to hold.
	keeps []keeping
	// first is the index of the thread's first event in this life, and firstStored that among its stored.
	first, firstStored int
}

// keeping says that at some time the log held the last so many entries that the app had read.
type keeping struct{ at, entries int64 }

type second struct{ up, down, packets int64 }

// read replaces s with the story of a node.
func (s *story) read(node int, log []byte) error {
	s.node, s.garbled, s.missing, s.cpu, s.rss = node, 0, nil, 0, 0
	s.mentions = nil
	s.naps, s.sleptAt, s.lookCosts, s.pushes, s.pushWakes, s.discarded = nil, nil, nil, nil, 0, 0
	s.traffic = append(s.traffic[:0], make([]second, s.seconds)...)
	s.repairs = append(s.repairs[:0], make([]int64, len(s.plan.Scenario.Faults))...)
	channels := s.plan.ChannelsOf(node)
	s.threads = slices.Grow(s.threads[:0], len(channels))[:len(channels)]
	for i, channel := range channels {
		t := &s.threads[i]
		*t = thread{
			channel: int(channel), messages: s.plan.Channels[channel].Messages(), events: t.events[:0],
			lives: append(t.lives[:0], life{to: never, backlog: !s.history.Joiner(node) && !s.plan.Keeper(node)}), // a keeper notes what it holds
		}
	}
	if err := s.parse(log); err != nil {
		return fmt.Errorf("the log of node %d: %w", node, err)
	}
	return nil
}

// thread returns nil for a channel that the node is not in.
func (s *story) thread(channel int64) *thread {
	if i, ok := slices.BinarySearch(s.plan.ChannelsOf(s.node), int32(channel)); ok {
		return &s.threads[i]
	}
	return nil
}

func (t *thread) knows(seq int64) bool { return t != nil && uint64(seq) < uint64(t.messages) }

// apply takes in a record, and reports whether it makes sense. t is the thread under the cursor.
func (s *story) apply(code op, args [4]int64, at int64, t *thread) bool {
	switch code {
	case opSetBack:
		for i := range s.threads {
			s.threads[i].setBack(s.diskLostAt(&s.threads[i], at), args[1])
		}
	case opMissing:
		if t == nil {
			return false
		}
		s.missing = append(s.missing, declaration{Phone: s.node, Channel: t.channel, At: at, ID: args[1], Looked: args[0] != 0})
	case opSkipped:
		ended := args[2]&int64(inEndedLife) != 0
		args[2] &^= int64(inEndedLife)
		record := skipMarker{at, uint32(args[0]), uint32(args[1]), Grounds(args[2]), 0}
		if record.grounds == gap {
			record.ref = args[0]
		}
		if t == nil || uint64(args[2]) > uint64(trimmed) || args[1] < 0 || record.grounds < began && (!t.knows(args[0]) || !t.knows(args[0]+args[1]-1)) {
			return false
		}
		l := &t.lives[len(t.lives)-1]
		if ended {
			l = &t.lives[max(0, min(t.lifeAt(at), len(t.lives)-2))]
		}
		l.skipMarkers = append(l.skipMarkers, record)
	case opGaveUp:
		if t == nil || !t.knows(args[0]) && args[0] != int64(plan.Corrupt) {
			return false
		}
		l := &t.lives[len(t.lives)-1]
		l.gaps = append(l.gaps, event{at: at, seq: uint32(args[0])})
	case opPreviewed:
		if !t.knows(args[0]) {
			return false
		}
		l := &t.lives[len(t.lives)-1]
		l.previews = append(l.previews, event{at: at, seq: uint32(args[0])})
	case opKeeps:
		if t == nil {
			return false
		}
		l := &t.lives[len(t.lives)-1]
		l.keeps = append(l.keeps, keeping{at, args[0]})
	case opHolder:
		if len(s.missing) == 0 || uint64(args[0]) >= uint64(s.plan.FirstIntroducer()) {
			return false
		}
		d := &s.missing[len(s.missing)-1]
		d.Wrong = d.Wrong || s.shouldServe(int(args[0]), d)
	case opStored:
		if t = s.thread(args[0]); !t.knows(args[1]) {
			return false
		}
		t.stored = append(t.stored, event{at: args[2], seq: uint32(args[1])})
	case opNap, opLook, opLookCost:
		return s.applySleep(code, args, at, t)
	case opKept, opKeeperSync, opPushed, opPushWoke, opSubscribed:
		return s.applyKeeping(code, args, at, t)
	case opMentions, opListens:
		return s.applyMentioning(code, args, at, t)
	case opEncoded:
		if t.knows(args[0]) { // a damaged payload may name any Seq, and is counted where it is read
			t.sizes = append(t.sizes, encodedSize{uint32(args[0]), int32(args[1])})
		}
	case opBundleBytes:
		if t == nil {
			return false
		}
		t.bundleBytes.add(bundleBytes{args[0], args[1]})
	case opDiscarded:
		s.discarded += args[0]
	case opRepair:
		if uint64(args[0]) < uint64(len(s.repairs)) {
			s.repairs[args[0]] += args[2]
		}
	case opUsage:
		s.cpu, s.rss = s.cpu+args[1], max(s.rss, args[2])
	case opTraffic:
		if uint64(args[0]) >= uint64(len(s.traffic)) {
			return false
		}
		total := &s.traffic[args[0]]
		total.up, total.down, total.packets = total.up+args[1], total.down+args[2], total.packets+args[3]
	default:
		return t.knows(args[0]) && t.applySend(code, s.node, uint32(args[0]), at, args[1])
	}
	return true
}

func (t *thread) applySend(code op, author int, seq uint32, at, detail int64) bool {
	s := t.sends[seq]
	switch {
	case s == nil && code == opSending:
		if t.sends == nil {
			t.sends = make(map[uint32]*send)
		}
		t.sends[seq] = &send{Seq: seq, Post: seq, Author: author, Due: at - detail, Confirmed: never}
		t.events = append(t.events, event{at: at, seq: seq, kind: calling})
	case s == nil:
		return false
	case code == opSent:
		s.Returned, s.ID = true, detail
		t.events = append(t.events, event{at: at, seq: seq, kind: returned})
	case code == opRetry:
		s.Post = uint32(detail)
		return t.knows(detail)
	case code == opRefused:
		s.Refused = true
	case code == opConfirmed && s.Confirmed == never:
		s.Confirmed, s.Evidence = at, Evidence(detail)
	}
	return true
}

// diskLostAt returns when the hit began that a set-back belongs to, since a driver may note it only at the restart.
// If no hit has destroyed the disk in the thread's present life, the app was set back when that was noted.
func (s *story) diskLostAt(t *thread, noted int64) int64 {
	lost, since := noted, t.lives[len(t.lives)-1].from
	for hit := range s.history.Of(s.node) {
		if at := micros(hit.At); (hit.Kind == scenario.Wipe || hit.Kind == scenario.Rollback) && since < at && at <= noted {
			lost = at
		}
	}
	return lost
}

// setBack begins a life that remembers what the app knew at the time to, even if it forgot that since.
func (t *thread) setBack(at, to int64) {
	next := life{from: at, to: never, first: len(t.events), firstStored: len(t.stored)}
	if to != micros(Wiped) {
		then := t.lifeAt(to)
		next.backlog, next.kept = t.lives[then].backlog, slices.Clone(t.lives[then].kept)
		next.skipMarkers = slices.DeleteFunc(slices.Clone(t.lives[then].skipMarkers), func(w skipMarker) bool { return w.at > to })
		next.gaps = slices.DeleteFunc(slices.Clone(t.lives[then].gaps), func(e event) bool { return e.at > to })
		next.previews = slices.DeleteFunc(slices.Clone(t.lives[then].previews), func(e event) bool { return e.at > to })
		for _, e := range t.fresh(then) {
			if e.at <= to && e.kind != calling {
				next.kept = append(next.kept, e)
			}
		}
	}
	t.lives[len(t.lives)-1].to = at
	t.lives = append(t.lives, next)
}

func (t *thread) lifeAt(at int64) int {
	return slices.IndexFunc(t.lives, func(l life) bool { return at < l.to })
}

// fresh returns the events that happened during a life.
func (t *thread) fresh(life int) []event {
	if life+1 < len(t.lives) {
		return t.events[t.lives[life].first:t.lives[life+1].first]
	}
	return t.events[t.lives[life].first:]
}

// hadSince returns, by Seq, from when the app had each message during a life. It reuses times.
func (s *story) hadSince(t *thread, index int, times []int64) []int64 {
	l := &t.lives[index]
	times = slices.Grow(times[:0], t.messages)[:t.messages]
	for seq := range times {
		times[seq] = never
	}
	if l.backlog {
		for seq := range s.plan.Channels[t.channel].Backlog {
			times[seq] = l.from
		}
	}
	for _, events := range [][]event{l.kept, t.fresh(index)} {
		for _, e := range events {
			if e.kind != calling {
				times[e.seq] = min(times[e.seq], max(e.at, l.from))
			}
		}
	}
	return times
}
