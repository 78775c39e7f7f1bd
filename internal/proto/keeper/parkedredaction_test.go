package keeper_test

import (
	"testing"
	"time"
)

// A reader that names a bundle gets it even while that is parked, and a mirror keeps what it has read.
func TestAKeeperServesNoRedactedTextThatIsParked(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	spammer := w.enter(w.newNode())
	spammer.phone.cutOff = true
	spammer.send("this one never arrives")
	foul := spammer.send("foul")
	w.run(time.Second)
	whole, kept := spammer.Bundle(foul), w.keepers[0].Channel(spammer.ID())
	kept.TakeFromSibling(w.keepers[1].Key(), [][]byte{whole.Raw})
	if w.run(time.Second); kept.Had(foul) || kept.Bundle(foul) == nil || kept.Bundle(foul).HasErased {
		t.Fatal("it is not parked whole")
	}
	w.redact(whole)
	if w.run(2 * time.Second); !kept.Bundle(foul).HasErased {
		t.Error("the keeper serves the text")
	}
}
