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
//
// The next message may come weeks later, when nobody holds those heads any more, and its readers would wait for them. So a head
// gives way to any later heads that cover it: those of a further page, or of a look.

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
	// superseded holds the earlier heads that those cover.
	superseded []wire.ID
}

// NewSeen takes up what the settings hold.
func NewSeen(log *store.Store, settings *folder.Settings, amend func(func(*folder.Settings))) *Seen {
	s := &Seen{log: log, settings: settings, amend: amend, heads: settings.PreviewedHeads()}
	s.spared = settings.Spared
	for _, b := range log.Outbox() {
		s.Saved(b)
	}
	return s
}

// Note has the heads of a page stored, unless the log covers it. The caller must call done with the outcome of the next commit,
// and may show the page if that is nil. Wait is false if nothing needs storing.
func (s *Seen) Note(page *Reply) (done func(error), wait bool) {
	covers := func(id wire.ID) bool {
		return slices.Contains(page.Covered, id) || slices.ContainsFunc(page.Entries, func(e store.Entry) bool { return e.Message.ID == id })
	}
	// Only with an entry has a second keeper confirmed the heads.
	takesHeads := slices.ContainsFunc(page.Entries, func(e store.Entry) bool { return !s.log.Had(e.Message.ID) }) ||
		len(page.Entries) > 0 && slices.ContainsFunc(s.pushed(), covers)
	var heads, superseded []wire.ID
	if takesHeads {
		heads = slices.DeleteFunc(slices.Clone(page.Heads), s.log.Had)
		superseded = slices.DeleteFunc(s.Heads(), func(id wire.ID) bool { return !covers(id) || slices.Contains(heads, id) })
	}
	wait = slices.ContainsFunc(heads, func(id wire.ID) bool { return !slices.Contains(s.heads, id) && !slices.Contains(s.cited, id) })
	noted := &notedPage{heads, page.Entries, superseded}
	if s.storing = append(s.storing, noted); wait || len(superseded) > 0 {
		s.store()
	}
	return func(err error) {
		s.storing = slices.DeleteFunc(s.storing, func(other *notedPage) bool { return other == noted })
		if err != nil {
			return
		}
		s.remember(page.Entries)
		if !takesHeads {
			return
		}
		uncited := slices.DeleteFunc(heads, func(id wire.ID) bool { return slices.Contains(s.cited, id) })
		s.heads = ascending(append(slices.DeleteFunc(s.heads, covers), uncited...))
		s.dropPushed(covers)
	}, wait
}

// pushed returns the messages that the app has had in pushes, and for which its next one waits. A page that covers them ends that wait.
func (s *Seen) pushed() []wire.ID {
	return slices.DeleteFunc(slices.Clone(s.settings.Pushed), func(id wire.ID) bool { return !s.lacks(id) })
}

// TakeSkipped has the next message cite the pushed ones that a skip has given up, as if they were previewed heads. The keeper that
// has split its log has had them, and until the next look nothing in this log follows them.
func (s *Seen) TakeSkipped() {
	skipped := func(id wire.ID) bool { return s.log.Reason(id).OfSkip() }
	if ids := slices.DeleteFunc(slices.Clone(s.settings.Pushed), func(id wire.ID) bool { return !skipped(id) }); len(ids) > 0 {
		s.heads = ascending(append(ids, s.heads...))
		s.store()
		s.dropPushed(skipped)
	}
}

func (s *Seen) dropPushed(followed func(wire.ID) bool) {
	if slices.ContainsFunc(s.settings.Pushed, followed) {
		rest := slices.DeleteFunc(slices.Clone(s.settings.Pushed), followed)
		s.amend(func(settings *folder.Settings) { settings.Pushed = rest })
	}
}

func (s *Seen) lacks(id wire.ID) bool { return !s.log.Has(id) && !s.log.GivenUp(id) }

// Looked implements rpc.Previewed. A head that the log still lacks after a later look lies in what the member has given up, and the
// log's own heads follow it across that gap. Where the member has given up a keeper's head too, that one takes its place.
//
// If the log is whole from such a head's height on, it would have the head if the keepers' heads followed it. So they have lost it, and it stays.
// So does one that a skip has found to be lost.
func (s *Seen) Looked(before, keepers []wire.ID) {
	inGap := func(id wire.ID) bool {
		return id.Height < s.log.WholeFrom() && slices.Contains(before, id) && !s.log.Unspread(id)
	}
	heads := s.Heads()
	lowest := slices.IndexFunc(heads, inGap)
	if lowest < 0 {
		return
	}
	later := slices.DeleteFunc(slices.Clone(keepers), func(id wire.ID) bool { return id.Height < heads[lowest].Height || s.log.Had(id) })
	if later = ascending(append(later, slices.DeleteFunc(slices.Clone(heads), inGap)...)); !slices.Equal(later, heads) {
		s.heads = later
		s.store()
	}
}

// store keeps the heads that a message in the outbox cites, even if that is not saved yet.
func (s *Seen) store() {
	all := slices.Concat(s.Heads(), s.cited)
	var superseded []wire.ID
	for _, page := range s.storing {
		all, superseded = append(all, page.heads...), append(superseded, page.superseded...)
	}
	for _, b := range s.log.Outbox() {
		for _, id := range b.Cites {
			if s.Stored(id) {
				all = append(all, id)
			}
		}
	}
	all = slices.DeleteFunc(ascending(all), s.log.Had)
	s.amend(func(settings *folder.Settings) { settings.Previewed, settings.Superseded = all, superseded })
}

// Heads returns what the member's next message must cite beside the heads of its log, in ascending order.
func (s *Seen) Heads() []wire.ID { return slices.DeleteFunc(slices.Clone(s.heads), s.log.Had) }

// Noted returns the Noted of a request. A keeper takes IDs that it does not remember for old if all of them are low, so the list has a high
// one to show how old they are. The top of an earlier page is among the heads, or a saved message cites it, or the log has got that far.
// Nothing shows the age of a push.
func (s *Seen) Noted() []wire.ID {
	ids, others := s.Heads(), ascending(slices.Concat(s.log.DurableHeads(), s.cited))
	if pushed := s.pushed(); len(pushed) > 0 {
		ids = slices.Concat([]wire.ID{{Height: wire.MaxHeight}}, pushed, ids)
	} else if len(ids) > 0 && len(others) > 0 && others[len(others)-1].Height > ids[len(ids)-1].Height {
		ids = slices.Concat(others[len(others)-1:], ids)
	}
	return ids[:min(len(ids), MaxIDs)]
}

// Saved takes each of the member's messages once it is on disk. Later ones follow it, so they need not cite the same heads.
func (s *Seen) Saved(b *wire.Bundle) {
	s.heads = slices.DeleteFunc(s.heads, b.Covers)
	for _, id := range b.Cites { // later heads may have replaced some since it was written
		if s.Stored(id) {
			s.cited = append(s.cited, id)
		}
	}
}

// Committed drops the heads and the pushed messages that have served their purpose. Once retention had made the log forget one, it would
// seem to be lacking again.
func (s *Seen) Committed() {
	s.dropPushed(s.log.Had)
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
func (s *Seen) Ahead() bool { return slices.ContainsFunc(s.cited, s.lacks) }

// Awaits reports whether a saved message itself cites such a preview.
func (s *Seen) Awaits(b *wire.Bundle) bool {
	return slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return slices.Contains(s.cited, id) && s.lacks(id) })
}

// Stored reports whether id is a head of a preview that the log may never have had.
func (s *Seen) Stored(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(s.settings.Previewed, id, wire.ID.Compare)
	return found
}
