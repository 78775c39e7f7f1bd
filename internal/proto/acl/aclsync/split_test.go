package aclsync_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
)

// longMute returns the records by which the owner mutes member 0 and keeps so many of its posts.
func longMute(t *testing.T, count int) (parts []*record.Record) {
	posts := make([]wire.PostID, count)
	for i := range posts {
		posts[i] = wire.PostID{byte(i), byte(i >> 8), byte(i >> 16), 1}
	}
	signer, _ := policy.New(wire.KeyOf(owner)).Signer(wire.KeyOf(owner))
	drafts, err := signer.Lower(wire.KeyOf(keyOf(0)), record.Reader, posts)
	if err != nil || len(drafts) < 2 {
		t.Fatalf("the mute takes %d records: %v", len(drafts), err)
	}
	for _, d := range drafts {
		parts = append(parts, d.Sign(channel, owner))
	}
	return parts
}

// hasAll reports whether all parts count in a state, and fails the test if only some do.
func hasAll(t *testing.T, s *policy.State, parts []*record.Record) bool {
	t.Helper()
	lacking := slices.DeleteFunc(slices.Clone(parts), func(r *record.Record) bool { return s.Has(r.ID) })
	if len(lacking) > 0 && len(lacking) < len(parts) {
		t.Fatalf("the mute counts while %d of its %d records are lacking, so kept posts are void", len(lacking), len(parts))
	}
	return len(lacking) == 0
}

func TestAVisitBringsALongMuteAllAtOnce(t *testing.T) {
	for _, posts := range []int{record.MaxList + 10, 60_000, 160_000} {
		w, parts := newWorld(t, 2), longMute(t, posts)
		keeper, asker := w.members[0], w.members[1]
		w.give(0, parts...)
		var sequel []byte
		for round := 0; !hasAll(t, asker.State, parts); round++ {
			answer := keeper.exchange.Answer(append(asker.exchange.Question(true), sequel...))
			_, whole, _ := asker.exchange.TakeAnswer(w.now, answer)
			if whole && !hasAll(t, asker.State, parts) || round > 2*len(parts)+1 {
				t.Fatalf("after %d answers the mute is lacking, and the last is whole: %t", round+1, whole)
			}
			if sequel = asker.exchange.Sequel(answer); round == 1 { // the phone sleeps, and its next wake asks afresh
				sequel = nil
			}
		}
	}
}

func TestALinkBringsALongMuteAllAtOnce(t *testing.T) {
	for _, linkedBefore := range []bool{false, true} {
		w, parts := newWorld(t, 2), longMute(t, 160_000)
		if linkedBefore {
			w.link(0, 1)
			w.within(time.Minute, "agreement", w.agree)
		}
		if w.give(0, parts...); !linkedBefore {
			w.link(0, 1)
		}
		w.within(5*time.Minute, "the mute", func() bool { return hasAll(t, w.members[1].State, parts) })
	}
}

// An earlier release takes each part by itself. If the others are lost, new nodes must reach that node's verdicts.
func TestHalfOfAMuteCountsIfItsSourceHasNoMore(t *testing.T) {
	w, half := newWorld(t, 3), longMute(t, 60_000)[0]
	w.give(0, half)
	if w.fetch(w.members[1], w.members[0]); !w.members[1].Has(half.ID) {
		t.Error("a visit ends without the record")
	}
	w.link(0, 2)
	w.within(time.Minute, "the record", func() bool { return w.members[2].Has(half.ID) })
}

func TestAForgedPartDoesNotCompleteAMute(t *testing.T) {
	w, parts := newWorld(t, 2), longMute(t, record.MaxList+10)
	w.give(0, parts[0].Sign(channel, keyOf(0)), parts[1])
	keeper, asker := w.members[0].exchange, w.members[1]
	var sequel []byte
	for range 2 { // the first answer brings the short part, and the second the forged one
		answer := keeper.Answer(append(asker.exchange.Question(true), sequel...))
		asker.exchange.TakeAnswer(w.now, answer)
		sequel = asker.exchange.Sequel(answer)
	}
	if asker.Has(parts[1].ID) {
		t.Error("the genuine part counts alone")
	}
}

func TestACrashDoesNotLeaveHalfOfAReceivedMute(t *testing.T) {
	aclLog, parts := newWorld(t, 1).members[0].Log, longMute(t, 60_000)
	first := aclLog.Begin(store.Position{}, 1, nil)
	aclLog.Finish(first, 1000, nil)
	for _, r := range parts {
		aclLog.Take(r, false)
	}
	entries := slices.Concat(first.Entries, aclLog.Begin(store.Position{}, 2, nil).Entries)
	for written := len(first.Entries); written <= len(entries); written++ {
		reopened := acllog.Open(channel, wire.Direct{}, policy.New(wire.KeyOf(owner)), nil, folder.Records{Entries: entries[:written], Size: 1000})
		if !hasAll(t, reopened.State, parts) && written == len(entries) {
			t.Error("the whole write lacks the mute")
		}
	}
}
