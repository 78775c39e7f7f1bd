package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestKeyOfAChannelOutlastsLeavingAndJoiningIt(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"still leaving", "deleted", "discarded"} {
		node := OpenInMemory(t)
		first := Must(node.CreateOnce("key", "lunch"))
		invite := first.Invite()
		if way == "still leaving" {
			Must(first.Send(Context(t), "", []byte("nobody confirms this")))
		}
		if way == "discarded" {
			Check(node.Discard(first.ID()))
		} else {
			Check(first.Leave())
		}
		Eventually(t, way, func() bool { return (len(node.Status().Leaving) > 0) == (way == "still leaving") })
		Must(node.Join(invite))
		if Must(node.CreateOnce("key", "lunch")).ID() != first.ID() {
			t.Errorf("%s: the key made a second channel", way)
		}
		_, err := node.CreateOnce("key", "dinner")
		wantError(t, err, skein.ErrKeyReused)

		Check(node.Discard(first.ID()))
		second := Must(node.CreateOnce("key", "lunch"))
		Must(node.Join(invite))
		if second.ID() == first.ID() || Must(node.CreateOnce("key", "lunch")).ID() != second.ID() {
			t.Errorf("%s: the key does not stand for the channel that it created last", way)
		}
	}
}
