//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// This file checks retries. A life that has forgotten a send may make a second message of it. Both are then one post,
// which each app is shown once.

// commitTime is how long an undisturbed node may take to answer a send that it has accepted.
const commitTime = time.Second

// retrier returns a later life that has repeated a send, or nil.
func (h *history) retrier(s *send) *life {
	for l := s.life.next; l != nil; l = l.next {
		if l.retriedAt(s.try.Key) != 0 {
			return l
		}
	}
	return nil
}

// retriedAt returns when a life first repeated a key, or 0.
func (l *life) retriedAt(key string) int64 {
	for _, e := range only(l.events, retried) {
		if e.Key == key {
			return e.At
		}
	}
	return 0
}

// addTry notes a second message for a send. It faults a life that had the first in its log when it began to retry, or
// so long before the answer that no commit explains it. savedAt is 0 if there was no answer.
func (h *history) addTry(l *life, first *send, id string, savedAt int64) {
	again := &send{try: first.try, life: l, id: id, post: first.post, savedAt: savedAt}
	again.try.At = l.retriedAt(first.try.Key)
	if place, read := l.place[first.id]; read && !l.trims {
		had := l.log[place].At
		if had < again.try.At || savedAt-had > commitTime.Microseconds() && !h.stalled(l.member, had, savedAt) {
			h.find(idempotent, "%v made %s for key %s, though its log had %s", l, id, first.try.Key, first.id)
		}
	}
	h.byID[id] = again
}

// stalled is disturbed for faults of the process or its disk alone.
func (h *history) stalled(member int, from, to int64) bool {
	return slices.ContainsFunc(h.faults, func(f event) bool {
		return !f.Network && !f.Cut && f.At <= to && f.Until >= from && slices.Contains(f.Members, member)
	})
}

// checkPosts requires one post for all the messages of a key, and another for each other key. An older release shows none.
func (h *history) checkPosts(l *life) {
	for _, e := range l.log {
		if h.byID[e.ID] == nil || e.Post == "" {
			continue
		}
		s := h.byKey[h.byID[e.ID].try.Key]
		s.post, h.byPost[e.Post] = cmp.Or(s.post, e.Post), cmp.Or(h.byPost[e.Post], s)
		if s.post != e.Post {
			h.find(idempotent, "%v got %s as post %s, but key %s is post %s", l, e.ID, e.Post, s.try.Key, s.post)
		} else if other := h.byPost[e.Post]; other != s {
			h.find(idempotent, "keys %s and %s are both post %s", other.try.Key, s.try.Key, e.Post)
		}
	}
}

// checkRepeats requires the payload at the first of a key's messages in a log, and a mark and no payload at the others.
func (h *history) checkRepeats(l *life) {
	first := map[string]event{} // by key
	for place, e := range l.log {
		s := h.byID[e.ID]
		if s == nil || l.place[e.ID] != place {
			continue
		}
		earlier, had := first[s.try.Key]
		forgotten := l.trims && heightOf(e.Position) >= heightOf(earlier.Position)+rememberedIDs/2
		switch {
		case e.Repeat && e.Sum != sum(nil):
			h.find(atMostOnce, "%v got the repeat %s with a payload", l, e.ID)
		case e.Repeat && !had && (l.unreadBefore(place) == 0 || !h.hasOtherTry(s)):
			h.find(keepsSaved, "%v got %s as a repeat, without an earlier try", l, e.ID)
		case !e.Repeat && had && !forgotten:
			h.find(atMostOnce, "%v was shown key %s as %s and as %s", l, s.try.Key, earlier.ID, e.ID)
		case !had:
			first[s.try.Key] = e
		}
	}
}

func (h *history) hasOtherTry(s *send) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h.byID)), func(other *send) bool { return other != s && other.try.Key == s.try.Key })
}
