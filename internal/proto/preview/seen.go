package preview

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A message must follow all that its author has read, and that includes previews. So the member notes the heads of the keeper's
// log with each page, and its next message cites them. That is the one case in which a member cites what it does not hold. Two
// keepers hold it instead.
//
// The heads are on disk before the app gets the page, and stay there while an unlogged message cites them. A start could
// otherwise not tell such a message from one whose ancestors were lost to damage.

// MaxShown is how many of the last previewed messages a member remembers by their IDs. It forgets them at a restart.
const MaxShown = 1000

// Seen is what one member has previewed.
type Seen struct {
	log      *store.Store
	settings *folder.Settings
	amend    func(func(*folder.Settings))

	// heads are stored, and cover all the previews that no saved message follows. Cited holds those that saved messages cite.
	heads, cited []wire.ID
	// storing holds the heads of each page that waits for a commit.
	storing []*[]wire.ID
	// order holds the keys of shown, oldest first.
	shown map[wire.ID]bool
	order []wire.ID
}

// NewSeen takes up what the settings hold.
func NewSeen(log *store.Store, settings *folder.Settings, amend func(func(*folder.Settings))) *Seen {
	s := &Seen{log: log, settings: settings, amend: amend, heads: slices.Clone(settings.Previewed)}
	for _, b := range log.Outbox() {
		s.Saved(b)
	}
	return s
}

// Note has the heads of a page stored, unless the log covers it. The caller must call done with the outcome of the next commit,
// and may show the page if that is nil. Wait is false if nothing needs storing.
func (s *Seen) Note(page *Reply) (done func(error), wait bool) {
	var heads []wire.ID
	if slices.ContainsFunc(page.Entries, func(e store.Entry) bool { return !s.log.Had(e.Message.ID) }) {
		heads = slices.DeleteFunc(slices.Clone(page.Heads), s.log.Had)
	}
	wait = slices.ContainsFunc(heads, func(id wire.ID) bool { return !slices.Contains(s.heads, id) && !slices.Contains(s.cited, id) })
	if s.storing = append(s.storing, &heads); wait {
		s.store()
	}
	return func(err error) {
		s.storing = slices.DeleteFunc(s.storing, func(other *[]wire.ID) bool { return other == &heads })
		if err != nil {
			return
		}
		if wait {
			s.heads = ascending(append(slices.DeleteFunc(s.heads, func(id wire.ID) bool { return slices.Contains(page.Covered, id) }), heads...))
		}
		s.remember(page.Entries)
	}, wait
}

// store keeps the heads that a message in the outbox cites, even if that is not saved yet.
func (s *Seen) store() {
	all := slices.Concat(s.Heads(), s.cited)
	for _, heads := range s.storing {
		all = append(all, *heads...)
	}
	for _, b := range s.log.Outbox() {
		for _, id := range b.Cites {
			if s.Stored(id) {
				all = append(all, id)
			}
		}
	}
	all = slices.DeleteFunc(ascending(all), s.log.Had)
	s.amend(func(settings *folder.Settings) { settings.Previewed = all })
}

func (s *Seen) remember(entries []store.Entry) {
	if s.shown == nil {
		s.shown = map[wire.ID]bool{}
	}
	for _, e := range entries {
		if id := e.Message.ID; !s.shown[id] {
			s.shown[id], s.order = true, append(s.order, id)
		}
	}
	for ; len(s.order) > MaxShown; s.order = s.order[1:] {
		delete(s.shown, s.order[0])
	}
}

// Heads returns what the member's next message must cite beside the heads of its log, in ascending order.
func (s *Seen) Heads() []wire.ID { return slices.DeleteFunc(slices.Clone(s.heads), s.log.Had) }

// Noted returns the Noted of a request.
func (s *Seen) Noted() []wire.ID {
	heads := s.Heads()
	return heads[:min(len(heads), MaxIDs)]
}

// Saved takes each of the member's messages once it is on disk. Later ones follow it, so they need not cite the same heads.
func (s *Seen) Saved(b *wire.Bundle) {
	s.heads = slices.DeleteFunc(s.heads, func(id wire.ID) bool {
		if b.Covers(id) {
			s.cited = append(s.cited, id)
		}
		return b.Covers(id)
	})
}

// Committed drops the heads that have served their purpose. Once retention had made the log forget one, it would seem to be lacking again.
func (s *Seen) Committed() {
	sent := len(s.cited) > 0 && len(s.log.Outbox()) == 0
	if sent {
		s.cited = nil
	}
	if sent || slices.ContainsFunc(s.settings.Previewed, s.log.Had) {
		s.heads, s.cited = s.Heads(), slices.DeleteFunc(s.cited, s.log.Had)
		s.store()
	}
}

// Ahead reports whether a saved message follows a preview that the log has yet to reach.
func (s *Seen) Ahead() bool {
	return slices.ContainsFunc(s.cited, func(id wire.ID) bool { return !s.log.Has(id) && !s.log.GivenUp(id) })
}

// Stored reports whether id is a head of a preview that the log may never have had.
func (s *Seen) Stored(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(s.settings.Previewed, id, wire.ID.Compare)
	return found
}

// Shown reports whether id is among the last MaxShown messages that were previewed.
func (s *Seen) Shown(id wire.ID) bool { return s.shown[id] }

// Wanted reports whether id is one of those that a skip must not leave out. That goes for all above what the member has trimmed, and
// above its start. An earlier skip's height is no bound: it may lie above a side branch that was not skipped.
func (s *Seen) Wanted(id wire.ID) bool {
	return s.shown[id] && id.Height >= max(s.log.Horizon(), s.log.Waived().Start)
}

// Lacking returns up to MaxIDs IDs that the log lacks: the heads that the member's messages cite or will cite, and then the
// messages of which Wanted is true, latest first.
func (s *Seen) Lacking() []wire.ID {
	shown := slices.DeleteFunc(slices.Clone(s.order), func(id wire.ID) bool { return !s.Wanted(id) })
	slices.Reverse(shown)
	ids := slices.DeleteFunc(slices.Concat(s.cited, s.heads, shown), s.log.Has)
	return ids[:min(len(ids), MaxIDs)]
}
