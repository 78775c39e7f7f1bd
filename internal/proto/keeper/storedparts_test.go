package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
)

func TestAStoredPartGoesOnceItsMessageHasComeOrIsRedacted(t *testing.T) {
	t.Parallel()
	for _, comes := range []bool{true, false} {
		w := newOwnedWorld(t)
		bob := w.sleeper()
		w.run(time.Second)
		b := w.mod.Bundle(w.mod.keep("a long text"))
		part := folder.PartOf(b.ID, b.Raw[:len(b.Raw)-1])
		if !comes {
			part.ID.Height += 100 // as that of a packed bundle which holds it
			w.redact(b)
			w.run(3 * time.Second)
		}
		settings := must(folder.PeekSettings(bob.phone.disk, bob.ID()))
		settings.Fleet.Thin.Part, settings.Fleet.Thin.Loans[1] = part, part
		must(0, folder.SaveSettings(bob.phone.disk, settings))
		bob.wakeBriefly(true)
		if thin := must(folder.PeekSettings(bob.phone.disk, bob.ID())).Fleet.Thin; thin != (folder.Thin{}) {
			t.Errorf("it has come: %v, and Bob stores %+v", comes, thin)
		}
	}
}
