package keeper_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

// A mirror drops a text that its source has erased, and that seat then falls silent. The other two have slow disks. So the
// next source begins its stream with the text, and has erased it by the time that it first vouches for the mirror.
func TestAMirrorTakesNoRedactedTextFromASeatThatWasStillErasingIt(t *testing.T) {
	t.Parallel()
	w, mirrors, _ := ownedCrowd(t)
	first := w.list.Seats(w.mod.ID())[0]
	spam, later := w.mod.Bundle(w.mod.keep("spam")), w.mod.Bundle(w.mod.keep("later"))
	lacksText := func(k *node) bool { return !bytes.Contains(k.mirrored(w.mod.ID()), spam.Messages[0].Payload) }
	w.run(time.Second)

	seats := w.keepers[:fleet.Seats]
	for _, k := range seats {
		k.ownCommits = k.listed() != first
	}
	w.redact(spam)
	w.within(time.Second, "a mirror's dropping the text", func() bool { return slices.ContainsFunc(mirrors, lacksText) })
	for _, k := range seats {
		k.cutOff = k.listed() == first
	}
	w.run(500 * time.Millisecond)
	for _, k := range seats {
		k.ownCommits = false
	}
	w.run(2 * time.Second)
	for i, k := range mirrors {
		if hasLater := bytes.Contains(k.mirrored(w.mod.ID()), later.Messages[0].Payload); !lacksText(k) || !hasLater {
			t.Errorf("mirror %d has the redacted text: %v, and the later one: %v", i, !lacksText(k), hasLater)
		}
	}
}
