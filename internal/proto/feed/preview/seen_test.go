package preview

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/store"
)

// Without the high one, a keeper that never had the low head would take it for forgotten.
func TestARequestNamesAHighHeadThatASavedMessageCites(t *testing.T) {
	m := holdingstest.New(t)
	seen := NewSeen(m.Store, &m.Settings, func(change func(*folder.Settings)) { change(&m.Settings) })
	show := func(b *wire.Bundle, heads ...wire.ID) {
		done, _ := seen.Note(&Reply{State: State{Heads: heads}, Entries: []store.Entry{{Message: &b.Messages[0]}}})
		done(nil)
	}
	low, high := m.Write(), m.Write(wire.ID{Height: 20_000})
	show(high, high.ID)
	seen.Saved(m.Save(high.ID))
	show(low, low.ID, high.ID)
	if noted := seen.Noted(); !slices.Contains(noted, low.ID) || !slices.Contains(noted, high.ID) {
		t.Errorf("it names %v", noted)
	}
}
