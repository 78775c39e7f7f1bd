package judge

import (
	"slices"
)

// facts are the first round's findings: what was sent after what, and where it was when.
type facts struct {
	Channels map[int]*channelFacts
	Missing  []declaration
	Naps     []nap
	// Pushes are by phone, in no order.
	Pushes   map[int][]push
	Mentions []mention
}

type channelFacts struct {
	// Sends holds each author's sends together and in order.
	Sends    []send
	Holdings holdings
	// Spans lists, by Seq, when and where apps had a message, apart from what Holdings says.
	Spans map[uint32][]span
	// FirstGap is when an app was first told that something is given up, or never.
	FirstGap int64
	// Sizes holds, by Seq, the encoded size of each message, or zero if no phone has noted it.
	Sizes []int32
	// Kept says, by Seq, when each message that is known to be kept was so at the latest.
	Kept map[uint32]int64
}

// send is one call of send, and what its author saw of it.
type send struct {
	// Post is the Seq of the first try, which is its own unless it is a retry.
	Seq, Post         uint32
	Author            int
	Due, Confirmed    int64
	Returned, Refused bool
	ID                int64
	Evidence          Evidence
	// Learnt is what the author sent or got since its last send, as the words of a set from word
	// LearntFrom on. If Afresh is set, it is all that the author knew.
	Learnt     set
	LearntFrom int
	Afresh     bool
}

// declaration is an app being told that something is missing.
type declaration struct {
	Phone, Channel int
	At, ID         int64
	// Looked says that the driver looked at the disks, and Wrong that it found a holder within reach.
	Looked, Wrong bool
}

func (f *facts) channel(index, messages int) *channelFacts {
	c := f.Channels[index]
	if c == nil {
		c = &channelFacts{FirstGap: never, Sizes: make([]int32, messages), Holdings: slices.Repeat(holdings{{first: never, always: never, anyone: never, steady: never}}, messages+1)}
		if f.Channels == nil {
			f.Channels = make(map[int]*channelFacts)
		}
		f.Channels[index] = c
	}
	return c
}

func (f *facts) merge(other *facts) {
	f.Missing, f.Naps = append(f.Missing, other.Missing...), append(f.Naps, other.Naps...)
	f.Mentions = append(f.Mentions, other.Mentions...)
	for _, pushes := range other.Pushes {
		f.addPushes(pushes)
	}
	for index, theirs := range other.Channels {
		ours := f.channel(index, len(theirs.Holdings)-1)
		ours.Sends, ours.FirstGap = append(ours.Sends, theirs.Sends...), min(ours.FirstGap, theirs.FirstGap)
		for seq, h := range theirs.Holdings {
			our := &ours.Holdings[seq]
			*our = holding{
				min(our.first, h.first), min(our.always, h.always), min(our.anyone, h.anyone), min(our.steady, h.steady),
				our.survives || h.survives, our.shared || h.shared,
			}
		}
		for seq, bytes := range theirs.Sizes {
			ours.Sizes[seq] = max(ours.Sizes[seq], bytes)
		}
		for seq, at := range theirs.Kept {
			ours.keep(seq, at)
		}
		for seq, spans := range theirs.Spans {
			for _, s := range spans {
				ours.cover(seq, s)
			}
		}
	}
}

// cover notes that an app had a message throughout s.
func (c *channelFacts) cover(seq uint32, s span) {
	h := &c.Holdings[seq]
	switch {
	case s.Side == 0 && s.To >= h.always:
		h.always = min(h.always, s.From)
	case s.From < s.To:
		if c.Spans == nil {
			c.Spans = make(map[uint32][]span)
		}
		c.Spans[seq] = unite(c.Spans[seq], s)
	}
}

// within reports whether an app on the given side had a message at a time.
func (c *channelFacts) within(seq uint32, side uint64, at int64) bool {
	return (side == 0 && c.Holdings[seq].always <= at) ||
		slices.ContainsFunc(c.Spans[seq], func(s span) bool { return s.Side == side && s.From <= at && at < s.To })
}

// gather does the first round for the worker's story.
func (w *worker) gather() {
	f := &w.sheet.Facts
	f.Missing, f.Naps = append(f.Missing, w.missing...), append(f.Naps, w.naps...)
	f.addPushes(w.pushes)
	f.Mentions = append(f.Mentions, w.mentions...)
	presence, remains := w.awake(w.presence(w.node)), w.history.Remains(w.node)
	for i := range w.threads {
		t := &w.threads[i]
		c := f.channel(t.channel, t.messages)
		w.markOwn(t)
		for _, size := range t.sizes {
			c.Sizes[size.seq] = max(c.Sizes[size.seq], size.bytes)
		}
		for life := range t.lives {
			w.gatherHoldings(c, t, life, presence, remains && life == len(t.lives)-1)
			if gaps := t.lives[life].gaps; len(gaps) > 0 {
				c.FirstGap = min(c.FirstGap, gaps[0].at)
			}
			if len(t.sends) > 0 {
				w.gatherSends(c, t, life)
			}
		}
		for _, e := range t.kept {
			c.keep(e.seq, e.at)
		}
		last := &t.lives[len(t.lives)-1]
		for j, e := range t.stored {
			h := &c.Holdings[e.seq]
			if !w.own.has(e.seq) {
				h.first = min(h.first, e.at)
			}
			h.survives = h.survives || (remains && j >= last.firstStored && e.at >= last.from)
		}
	}
}

func (w *worker) markOwn(t *thread) {
	w.own = w.own.empty(t.messages)
	for seq := range t.sends {
		w.own.add(seq)
	}
}

func (w *worker) gatherHoldings(c *channelFacts, t *thread, index int, presence []span, survives bool) {
	l := &t.lives[index]
	steady := w.history.Spared(w.node) && len(w.naps) == 0 && w.plan.KeepsAll(t.channel, w.node, w.history)
	var handedOut []event
	if l.backlog {
		handedOut = []event{{seq: uint32(t.messages), kind: returned}}
	}
	for _, events := range [][]event{handedOut, l.kept, t.fresh(index)} {
		for _, e := range events {
			if e.kind == calling {
				continue
			}
			h := &c.Holdings[e.seq]
			h.survives, h.anyone = h.survives || survives, min(h.anyone, e.at)
			if steady {
				h.steady = min(h.steady, e.at)
			}
			if e.kind == got && !w.own.has(e.seq) {
				h.first, h.shared = min(h.first, e.at), h.shared || survives
			}
			for _, s := range presence {
				if s.From, s.To = max(s.From, l.from, e.at), min(s.To, l.to); s.Side != 0 || s.From < h.always {
					c.cover(e.seq, s)
				}
			}
		}
	}
}

func (w *worker) gatherSends(c *channelFacts, t *thread, index int) {
	l, afresh, previews := &t.lives[index], true, t.lives[index].previews
	w.learnt.reset(t.messages)
	if l.backlog {
		w.learnt.addBelow(w.plan.Channels[t.channel].Backlog)
	}
	for _, events := range [][]event{l.kept, t.fresh(index)} {
		for _, e := range events {
			if e.kind != calling {
				w.learnt.add(e.seq)
				continue
			}
			previews = w.learnPreviews(previews, e.at)
			s := *t.sends[e.seq]
			s.LearntFrom, s.Learnt = w.learnt.take()
			s.Afresh, afresh = afresh, false
			c.Sends = append(c.Sends, s)
		}
	}
}
