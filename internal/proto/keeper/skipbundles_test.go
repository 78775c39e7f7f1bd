package keeper_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// packOnKeepers gives all keepers a bundle of a packer, with one new message of another author.
func (w *world) packOnKeepers(packer *node, text string, parents ...wire.ID) *wire.Bundle {
	channel := secret(1).Channel()
	message := wire.NewSolo(channel, w.newNode().key, wire.Nonce{1}, nil, []byte(text))
	return w.giveKeepers(wire.NewPacked(channel, packer.key, parents, []*wire.Message{&message.Messages[0]}))
}

func (w *world) giveKeepers(packed *wire.Bundle) *wire.Bundle {
	channel := secret(1).Channel()
	for _, k := range w.keepers {
		k.Channel(channel).TakeFromSibling(wire.Key{}, [][]byte{packed.Raw})
		k.Tick(w.now)
	}
	w.within(time.Second, "the bundle", func() bool { return w.holders(1, packed.ID) == len(w.keepers) })
	return packed
}

// A seat that packs only now and then cites its own last bundle, however much has been logged since.
func TestASkippedBundleStaysOutWhenItsPackerCitesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, _ := w.sleeperWithBacklog()
	packer := w.newNode()
	old := w.packOnKeepers(packer, "skipped")
	w.reaches(5*time.Second, old.ID, ann)
	ann.backlog()
	bob.skip()
	next := w.packOnKeepers(packer, "new", old.ID)
	bob.pause(false)
	w.reaches(5*time.Second, next.Messages[0].ID, bob)
	if w.run(time.Minute); bob.Holds(old.Messages[0].ID) || !slices.Contains(bob.Status().Gaps, old.ID) {
		t.Errorf("the skipped message has come, or its bundle is not among the gaps %v", bob.Status().Gaps)
	}
}

func TestASkippedBundleStaysOutWhileItIsAHead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, _ := w.sleeperWithBacklog()
	ann.pause(true)
	var last wire.ID
	for i := range 70 {
		last = ann.send(strconv.Itoa(i))
		w.run(time.Second)
	}
	old := w.packOnKeepers(w.newNode(), "skipped")
	ann.pause(false)
	w.within(10*time.Second, "the keeping", func() bool { return ann.Kept(last) })
	ann.pause(true)
	if bob.skip(); !slices.Contains(bob.Status().Gaps, old.ID) {
		t.Fatal("the bundle is no head of the skipped part")
	}
	bob.pause(false)
	w.reaches(5*time.Second, last, bob)
	if w.run(time.Minute); bob.Holds(old.Messages[0].ID) {
		t.Error("the skipped message has come")
	}
}

// A seat that covers for a late packer packs the same messages again.
func TestSkippedMessagesStayOutWhenTheyArePackedAgain(t *testing.T) {
	t.Parallel()
	for _, afterSkip := range []bool{false, true} {
		w := newWorld(t)
		ann, bob, ids := w.sleeperWithBacklog()
		ann.backlog()
		if ann.pause(true); afterSkip {
			bob.skip()
		}
		news := w.packOnKeepers(w.newNode(), "new")
		again := w.giveKeepers(wire.NewPacked(ann.ID(), w.newNode().key, []wire.ID{news.ID}, []*wire.Message{ann.Bundle(ids[3]).Find(ids[3]), ann.Bundle(ids[4]).Find(ids[4])}))
		if !afterSkip {
			bob.skip()
			bob.TakeFromSibling(wire.Key{}, [][]byte{again.Raw}) // as its packer has it, whole
		}
		bob.pause(false)
		w.reaches(5*time.Second, again.ID, bob)
		if w.run(time.Minute); slices.ContainsFunc(ids, bob.Holds) || !bob.Holds(news.Messages[0].ID) {
			t.Errorf("packed after the skip: %v. Skipped messages have come, or the new one has not", afterSkip)
		}
	}
}

func TestASkippedMessageStaysOutWhenALaggingKeeperNamesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	ann.backlog()
	bob.skip()
	bob.TakeFromSibling(wire.Key{}, [][]byte{ann.Bundle(ids[3]).Raw})
	bob.pause(false)
	if w.run(time.Minute); bob.Holds(ids[3]) {
		t.Error("the skipped message has come")
	}
}
