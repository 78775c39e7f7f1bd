package aclsync_test

import (
	"runtime"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// redaction returns one that names so many posts.
func redaction(number byte, posts int) *record.Record {
	d := record.Draft{Kind: record.Redact}
	for i := range posts {
		d.List = append(d.List, record.ID{number, byte(i), byte(i >> 8)})
	}
	return d.Sign(channel, owner)
}

// fetch has one member ask another until the answer is whole, and returns the bytes of the answers.
func (w *world) fetch(asker, keeper *member) (bytes int) {
	var sequel []byte
	for range 50 {
		question := append(asker.exchange.Question(true), sequel...)
		answer := keeper.exchange.Answer(question)
		if bytes += len(answer); len(answer)+len(question) > session.MaxMessage {
			w.t.Fatalf("an answer has %d bytes", len(answer))
		}
		if _, whole, _ := asker.exchange.TakeAnswer(w.now, answer); whole {
			return bytes
		}
		sequel = asker.exchange.Sequel(answer)
	}
	w.t.Fatal("no answer is whole")
	return 0
}

func TestAnswersBringEachLongRecordOnce(t *testing.T) {
	w, size := newWorld(t, 2), 0
	keeper, asker := w.members[0], w.members[1]
	for i, posts := range []int{record.MaxList, 1, 7000, 6000, record.MaxList, 200, 3} {
		r := redaction(byte(i), posts)
		size += len(r.Raw)
		w.give(0, r)
	}
	if bytes := w.fetch(asker, keeper); bytes > size+10_000 || asker.exchange.Digest() != keeper.exchange.Digest() {
		t.Fatalf("%d bytes of records took %d, or have not all come", size, bytes)
	}
	for i := range byte(20) {
		r := redaction(100+i, 1)
		if w.give(0, r); w.fetch(asker, keeper) > 10_000 || !asker.Has(r.ID) {
			t.Fatal("a short record is lost behind the long ones, or brings them again")
		}
	}
}

func TestAnAskerThatKnowsNoSequelsGetsTheShortRecordsAndALongOne(t *testing.T) {
	w := newWorld(t, 2)
	keeper, asker := w.members[0].exchange, w.members[1].exchange
	w.give(0, redaction(0, 7000), redaction(1, 1), redaction(2, 1), redaction(3, 1))
	question := asker.Question(true)
	if _, whole, digest := asker.TakeAnswer(w.now, keeper.Answer(question[:len(question)-1])); !whole || digest != asker.Digest() {
		t.Error("the answer lacks records")
	}
}

func TestErasedMessagesShareOneDownloadOfTheirRedact(t *testing.T) {
	w, purge := newWorld(t, 4), record.Draft{Kind: record.Redact, List: redaction(0, 20_000).List}
	var erased []*wire.Bundle
	for i := range 300 {
		b := wire.Draft{Under: invite.ID.Ref(), Payload: []byte{byte(i), byte(i >> 8)}}.Sign(channel, keyOf(0))
		purge.List = append(purge.List, record.ID(b.Messages[0].Post()))
		erased = append(erased, b.Erase(channel, func(*wire.Message) bool { return true }))
	}
	r, newcomer := purge.Sign(channel, owner), w.members[0]
	for i := 1; i < 4; i++ {
		w.link(0, i)
	}
	w.within(time.Minute, "agreement", w.agree)
	for i := 1; i < 4; i++ {
		w.give(i, r)
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i, b := range erased {
		newcomer.exchange.Accepts(w.now, b, newcomer.links[1+i%3])
	}
	for range 8 {
		w.step()
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	w.within(time.Minute, "the record", func() bool { return newcomer.Has(r.ID) })
	w.within(time.Minute, "silence", w.silent)
	if held := int(after.HeapAlloc) - int(before.HeapAlloc); held > 10*len(r.Raw) || w.bytes > 4*len(r.Raw) {
		t.Errorf("a record of %d bytes took %d of memory, and %d of frames", len(r.Raw), held, w.bytes)
	}
}

func TestQueuedPartsAreNotAskedForAgain(t *testing.T) {
	w, r := newWorld(t, 2), redaction(0, 20_000)
	w.link(0, 1)
	w.within(time.Minute, "agreement", w.agree)
	w.rate = 6
	w.give(0, r)
	if w.within(time.Minute, "the record", func() bool { return w.members[1].Has(r.ID) }); w.bytes > 2*len(r.Raw) {
		t.Errorf("a record of %d bytes took %d", len(r.Raw), w.bytes)
	}
}
