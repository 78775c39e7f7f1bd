package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/unmet"
)

func TestRedactionByAModeratorThatHasNotHeardOfItsDemotion(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	bob := Join(t, mod.Invite())
	bob.Say("hello")
	post := mod.Hear(1)[0].Post
	mod.Node.Sleep()
	Check(bob.AsOwner(OwnerKey).SetRole(ctx, mod.Node.Key(), skein.Writer, skein.Keep()))
	unmet.Bound(t, mod.Admin().Redact(ctx, post) != nil, "the call succeeds, and will be void")
}
