package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestASyncWaitsUntilANeighbourHasTheRecords(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	member := Join(t, mod.Invite())
	Check(member.WaitConfirmed(ctx, member.Say("hello")))
	Check(mod.Pause())
	posts := make([]skein.PostID, 10_000)
	for i := range posts {
		posts[i] = skein.PostID{1, byte(i), byte(i >> 8)}
	}
	wantRefusal(t, "a redaction by a node that cannot check that it is still a moderator", mod.Admin().Redact(ctx, posts...), skein.ErrPartial) // it is signed all the same
	if s := mod.Status(); s.Owed != 1 || s.Outbox != 0 {
		t.Fatalf("offline it owes %d, with %d in the outbox", s.Owed, s.Outbox)
	}
	Check(mod.Resume())
	Check(mod.Sync(ctx))
	if owed := mod.Status().Owed; owed != 0 {
		t.Errorf("after a Sync it owes %d", owed)
	}
}
