package judge

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
)

// This file judges subscriptions to mentions: each kept message that mentions a subscriber is pushed to it, whatever has happened to
// the keepers and however many messages follow, and no other message is.

// mention is a message's naming of one phone.
type mention struct {
	Phone, Channel int
	Seq            uint32
}

// listening is a phone's subscription to its mentions in one channel.
type listening struct {
	// asked is true if it has ever had one. If stands is true, it has had one without a break from since on.
	asked, stands bool
	since         int64
}

// Mentions notes that a message which the app is sending mentions a phone.
func (r *Recorder) Mentions(now mono.Time, channel int, seq plan.Seq, phone int) {
	r.note(now, opMentions, channel, int64(seq), int64(phone))
}

// Listens notes that the app's subscription to its mentions has succeeded, or with false that it is promised no pushes for now.
func (r *Recorder) Listens(now mono.Time, channel int, promised bool) {
	if promised {
		r.note(now, opListens, channel, 1, 0)
	} else {
		r.note(now, opListens, channel, 0, 0)
	}
}

// applyMentioning takes in one of those records, and reports whether it makes sense.
func (s *story) applyMentioning(code op, args [4]int64, at int64, t *thread) bool {
	switch {
	case code == opMentions && t.knows(args[0]):
		s.mentions = append(s.mentions, mention{int(args[1]), t.channel, uint32(args[0])})
	case code != opListens || t == nil:
		return false
	case args[0] == 0 || !t.listening.stands:
		t.listening = listening{asked: true, stands: args[0] == 1, since: at}
	}
	return true
}

// checkMentions judges the pushes to one phone for one channel. Any try of a post stands for the others.
func (w *worker) checkMentions(t *thread) {
	if !t.listening.asked {
		return
	}
	c := w.ledgers[t.channel]
	postOf := map[uint32]uint32{}
	for i := range c.Sends {
		postOf[c.Sends[i].Seq] = c.Sends[i].Post
	}
	mentioned, pushed := map[uint32]bool{}, map[uint32]bool{}
	for _, m := range w.facts.Mentions {
		if m.Phone == w.node && m.Channel == t.channel {
			mentioned[m.Seq] = true
		}
	}
	for _, p := range w.facts.Pushes[w.node] {
		if p.Channel != t.channel {
			continue
		}
		if pushed[postOf[p.Seq]] = true; !mentioned[p.Seq] {
			w.sheet.Tally.Keeping.Mispushed++
			w.cite("asked only for mentions, and was pushed message %d of channel %d at %v", p.Seq, t.channel, asDuration(p.At))
		}
	}
	for i := range c.Sends {
		s := &c.Sends[i]
		keptAt, kept := c.Kept[s.Seq]
		if !kept || !mentioned[s.Seq] || pushed[s.Post] || !t.listening.stands {
			continue
		}
		if !slices.ContainsFunc(c.Sends, func(try send) bool { return try.Post == s.Post && try.Due <= t.listening.since }) {
			w.sheet.Tally.Keeping.Unpushed++
			w.cite("was never pushed message %d of channel %d, which mentions it and was kept at %v", s.Seq, t.channel, asDuration(keptAt))
		}
	}
}
