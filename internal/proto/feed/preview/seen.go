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

// Seen is what one member has previewed.
type Seen struct {
	log      *store.Store
	settings *folder.Settings
	amend    func(func(*folder.Settings))

	// heads are stored, and cover all the previews that no saved message follows. Cited holds those that saved messages cite.
	heads, cited []wire.ID
	// storing holds the pages that wait for a commit.
	storing []*notedPage
	shownMessages
}

type notedPage struct {
	heads   []wire.ID
	entries []store.Entry
}

// NewSeen takes up what the settings hold.
func NewSeen(log *store.Store, settings *folder.Settings, amend func(func(*folder.Settings))) *Seen {
	s := &Seen{log: log, settings: settings, amend: amend, heads: slices.Clone(settings.Previewed)}
	s.spared = settings.Spared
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
	noted := &notedPage{heads, page.Entries}
	if s.storing = append(s.storing, noted); wait {
		s.store()
	}
	return func(err error) {
		s.storing = slices.DeleteFunc(s.storing, func(other *notedPage) bool { return other == noted })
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
	for _, page := range s.storing {
		all = append(all, page.heads...)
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
	s.dropSpared()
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
