package store

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// An answer to a preview cites what the log lacks. Its commit does not sync the outbox's mark.
func TestSavedMessageOutlastsAPowerLossThoughTheLogLacksItsCite(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	answer := a.solo(20, a.solo(20).ID)
	must(t, errors.Join(s.Append(a.solo(20)), s.Save(answer, ""), s.Flush()))
	for start := range uint64(2) {
		d.PowerLoss(nil)
		same(t, "outbox", idsOf(open(t, d, 2+start).Outbox()), []wire.ID{answer.ID})
	}
}

// This is TestAgainstTwin where half of the saved messages answer previews, and a copy of the disk loses power after each commit.
func TestAnswersToPreviewsAgainstTwin(t *testing.T) {
	for seed := range long.Seeds(*modelSeeds) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: seeded(uint64(seed)), disk: memdisk.New(), keys: map[string]*wire.Bundle{}, previewed: map[wire.ID]bool{}}
			m.trims, m.rots, m.failOneIn = seed%3 == 0, seed%3 == 1, []int{0, 200, 20, 8}[seed%4]
			m.run()
		})
	}
}

// withPreviewed may add an ID that the log will never have.
func (m *model) withPreviewed(deps []wire.ID) []wire.ID {
	if m.previewed == nil || m.rng.IntN(2) == 0 {
		return deps
	}
	head := m.author.solo(1, deps...).ID
	m.previewed[head] = true
	return append(deps, head)
}

// checkPowerLoss follows a commit, after which a copy of the disk must have every message that the app was told is saved.
func (m *model) checkPowerLoss() {
	if m.previewed == nil {
		return
	}
	wreck := m.disk.Clone()
	wreck.SetHook(nil)
	wreck.PowerLoss(nil)
	found := idsOf(open(m.t, wreck, 1).Outbox())
	for _, b := range m.saved[:m.accepted] {
		if !slices.Contains(found, b.ID) {
			m.t.Fatalf("a power loss just after the commit takes %v", b.ID)
		}
	}
}

// A retry would be told that such a message is saved.
func TestStrayThatTheLogDidNotKeepHasNoKey(t *testing.T) {
	for _, fault := range []string{"failed commit", "power loss"} {
		d := memdisk.New()
		s := openAsAuthor(t, d)
		kept, gone := tagged(0, 1, "kept"), tagged(0, 2, "gone")
		must(t, errors.Join(s.Append(kept), s.Flush(), s.Append(gone)))
		if fault == "power loss" {
			must(t, s.outbox.Log.File.Sync())
			d.PowerLoss(nil)
			openAsAuthor(t, d)
			d.PowerLoss(nil)
			s = openAsAuthor(t, d)
		} else if d.SetHook(failOn(memdisk.OpSync)); s.Flush() == nil {
			t.Fatal("the commit did not fail")
		}
		d.SetHook(nil)
		if _, found, err := s.FindKey(formsOf(gone), gone.Messages[0].Payload); found || err != nil {
			t.Errorf("after a %s the key is known: %v, %v", fault, found, err)
		}
		must(t, s.Append(gone))
		wantStrays(t, s, kept, gone)
	}
}
