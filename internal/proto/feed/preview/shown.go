package preview

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// MaxShown is how many of the last previewed messages a member remembers by their IDs. A restart leaves only those that a skip has spared.
const MaxShown = 1000

// shownMessages are the previewed messages that a skip must not leave out.
type shownMessages struct {
	// shown holds as much of each message as a cut asks for. Order holds its keys, oldest first.
	shown map[wire.ID]*wire.Message
	order []wire.ID
	// spared is the Spared of the settings, less some that the log has since.
	spared []wire.ID
}

func (s *Seen) remember(entries []store.Entry) {
	if s.shown == nil {
		s.shown = map[wire.ID]*wire.Message{}
	}
	for _, e := range entries {
		if m := e.Message; !s.Shown(m.ID) {
			s.shown[m.ID] = &wire.Message{ID: m.ID, Author: m.Author, Nonce: m.Nonce, Format1: m.Format1, Date: m.Date}
			s.order = append(s.order, m.ID)
		}
	}
	for ; len(s.order) > MaxShown; s.order = s.order[1:] {
		delete(s.shown, s.order[0])
	}
}

// dropSpared forgets the spared messages once the log has them all.
func (s *Seen) dropSpared() {
	for len(s.spared) > 0 && (s.log.Had(s.spared[0]) || s.log.Lookup(s.spared[0]) == store.Forgotten) {
		if s.spared = s.spared[1:]; len(s.spared) == 0 {
			s.amend(func(settings *folder.Settings) { settings.Spared = nil })
		}
	}
}

// Shown reports whether id is among the last MaxShown messages that were previewed.
func (s *Seen) Shown(id wire.ID) bool { return s.shown[id] != nil }

// Wanted returns, latest first, the previewed messages that the log lacks and a skip must not leave out. Those are all but the ones
// that the member has trimmed, or that precede its join from now. No height is a bound, since a new message may be low.
func (s *Seen) Wanted() (ids []wire.ID) {
	add := func(m *wire.Message) {
		if !s.log.Recalls(m) && (!s.settings.FromNow || !s.log.StartCovers(m)) {
			ids = append(ids, m.ID)
		}
	}
	for _, id := range s.order {
		add(s.shown[id])
	}
	for _, page := range s.storing { // the app gets these before a skip that begins now has ended
		for _, e := range page.entries {
			add(e.Message)
		}
	}
	slices.Reverse(ids)
	ids = append(ids, slices.DeleteFunc(slices.Clone(s.spared), s.Shown)...)
	return slices.DeleteFunc(ids, s.log.Has)
}

// Spare has the Wanted messages stored with a skip. That may leave some to the newer part, and the member may restart and skip again before it has read so far.
func (s *Seen) Spare() {
	wanted := s.Wanted()
	if wanted = wanted[:min(len(wanted), MaxIDs)]; !slices.Equal(wanted, s.settings.Spared) {
		s.spared = wanted
		s.amend(func(settings *folder.Settings) { settings.Spared = wanted })
	}
}

// Lacking returns up to MaxIDs IDs that the log lacks: the heads that the member's messages cite or will cite, and then the
// Wanted messages.
func (s *Seen) Lacking() []wire.ID {
	ids := slices.DeleteFunc(slices.Concat(s.cited, s.heads, s.Wanted()), s.log.Has)
	return ids[:min(len(ids), MaxIDs)]
}
