package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/plan"
)

// This file has what every story checks of each entry that an app reads.

// checkMark fails if an entry is marked late at a member that neither gave anything up nor joined from now and was not overtaken, or is
// not marked although the app has read something that follows it.
func (p *person) checkMark(e store.Entry) {
	switch {
	case e.Late && !p.invite.FromNow && len(p.gaps) == 0 && p.status().Skipped == 0 && !p.hasOvertaker(e.Message):
		panic(fmt.Sprintf("the app got %q marked late, though it had given nothing up", e.Message.Payload))
	case !e.Late && p.passed[e.Message.ID]:
		panic(fmt.Sprintf("the app got %q unmarked, after something whose author had sent or read it", e.Message.Payload))
	}
}

// hasOvertaker reports whether the app has read a later message whose author did not know of m: under m's key, or from a phone that was restored since m.
// Another copy of the same folder looks the same to a reader, if the two of them did not know of each other.
func (p *person) hasOvertaker(m *wire.Message) bool {
	earlier := p.story.said[m.ID]
	return earlier != nil && slices.ContainsFunc(p.log, func(id wire.ID) bool {
		u := p.story.said[id]
		if u == nil || slices.Contains(u.after, m.ID) {
			return false
		}
		looksLater := u.key == m.Author && u.author.restoredAt+earlier.author.restoredAt != 0 && !slices.Contains(earlier.after, id)
		return looksLater || (u.key == m.Author || u.author.restoredAt >= earlier.sentAt) && u.sentAt >= earlier.sentAt
	})
}

// checkRepeat fails unless an entry is marked as a repeat exactly if the log has had its post before.
func (p *person) checkRepeat(e store.Entry) {
	post, readAll := e.Message.Post(), int(e.Position.Index) == len(p.log)+1
	switch {
	case p.posts[post] && !e.Repeat:
		panic(fmt.Sprintf("the app was shown the post %q twice", e.Message.Payload))
	case e.Repeat && !p.posts[post] && readAll:
		panic(fmt.Sprintf("the app got the first try of %q as a repeat", e.Message.Payload))
	case e.Repeat:
		p.repeats = append(p.repeats, e.Message.ID)
	}
	p.posts[post] = true
}

// check fails if the app gets a message changed, or without one that its author had sent or read and that the app is owed.
func (p *person) check(e store.Entry, u *utterance) {
	if !bytes.Equal(e.Message.Payload, u.text) {
		panic(fmt.Sprintf("the app got %q for %q", e.Message.Payload, u.text))
	}
	done := p.checked[u.author]
	if done >= len(u.after) {
		return
	}
	for _, earlier := range u.after[done:] {
		// A history that was put on disks before the story began is in nobody's memory.
		if p.story.said[earlier] == nil || p.has(earlier) || p.passed[earlier] {
			continue
		}
		if !p.isHistory(earlier) && !p.reported(earlier) && !p.inUnreadEntries(e, earlier) {
			panic(fmt.Sprintf("the app got %q without %q, which its author had sent or read, and which no gap in %v covers",
				e.Message.Payload, p.story.said[earlier].text, p.gaps))
		}
		p.passed[earlier] = true
	}
	p.checked[u.author] = len(u.after)
}

// watchStart notes when a member from now has found its start.
func (p *person) watchStart() {
	if !p.invite.FromNow || p.begunAt != 0 {
		return
	}
	if len(p.status().Neighbours) > 0 && hasStarted(p.channel) {
		p.begunAt = p.clock
	}
}

// isHistory reports whether the app joined from now, and the message was written elsewhere before it had found its start.
func (p *person) isHistory(id wire.ID) bool {
	p.watchStart()
	u := p.story.said[id]
	return p.begunAt != 0 && u.sentAt <= p.begunAt && u.author != p.memory
}

// inUnreadEntries reports whether a message can be one of the entries before e that the app has not read, because
// they were trimmed first. Each such entry accounts for one message.
func (p *person) inUnreadEntries(e store.Entry, id wire.ID) bool {
	if unread := int(e.Position.Index) - 1 - len(p.log); len(p.unread) >= unread {
		return false
	}
	p.unread = append(p.unread, id)
	return true
}

// coverage is the IDs that some gaps stand for: themselves, and all that they follow.
type coverage map[wire.ID]bool

// reported reports whether the node has given up a message, or something that follows it.
func (p *person) reported(id wire.ID) bool {
	if p.covered[id] {
		return true
	}
	for _, gap := range p.status().Gaps { // the entry may be read before the event
		if !slices.Contains(p.gaps, gap) {
			p.gaps = append(p.gaps, gap)
		}
	}
	p.covered = coverage{}
	for stack := slices.Clone(p.gaps); len(stack) > 0; {
		next := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !p.covered[next] {
			p.covered[next] = true
			stack = append(stack, p.story.follows(next, p.covered)...)
		}
	}
	return p.covered[id]
}

// follows returns what a message or bundle follows at first hand, but for the IDs that are known already.
func (s *story) follows(id wire.ID, known coverage) []wire.ID {
	earlier := storyLineage.follows(id)
	if u := s.said[id]; u != nil && earlier == nil { // it never left its author
		earlier = slices.Clone(u.after)
	}
	return slices.DeleteFunc(earlier, func(id wire.ID) bool { return known[id] })
}

// sharedLineage knows the cites of all that any story's phones have parsed.
type sharedLineage struct {
	mu sync.Mutex
	*lineage
}

var storyLineage = sharedLineage{lineage: &lineage{
	identify: func(*wire.Message) plan.Seq { return plan.Corrupt },
	parsed:   func() []*wire.Bundle { return storyCodec.Parsed(storySecret.Channel()) },
	kin:      map[wire.ID]*kin{},
}}

func (l *sharedLineage) follows(id wire.ID) []wire.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refresh()
	if k := l.kin[id]; k != nil {
		return slices.Clone(k.follows)
	}
	return nil
}
