package moderate_test

import (
	"errors"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/moderate"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// club returns a channel of a moderator and two writers, who are all up to date.
func club() (w *world, ann, bob, sam *member) {
	w = newWorld(1)
	ann, bob, sam = w.members[0], w.join(w.newMember(), w.invites()[0]), w.join(w.newMember(), w.invites()[0])
	w.sync(w.members...)
	return w, ann, bob, sam
}

func run(t *testing.T, c *caller, change moderate.RoleChange, want error) {
	t.Helper()
	if err := change.Run(c); !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestASpammerIsPurgedFromANodeThatIsBehind(t *testing.T) {
	for _, who := range []string{"a moderator", "the owner at a moderator", "the owner at a writer"} {
		w, ann, bob, sam := club()
		c := map[string]*caller{"a moderator": w.caller(ann, ann.key), "the owner at a moderator": w.caller(ann, owner), "the owner at a writer": w.caller(bob, owner)}[who]
		seen := w.write(sam)
		w.sync(c.member)
		unseen := w.write(sam)
		c.offline = true
		run(t, c, moderate.RoleChange{Key: sam.key, Erase: true}, moderate.ErrPartial)
		if c.Admits(sam.key) || !c.Redacted(seen) || c.Stands(unseen) || len(c.Members()) != 2 || len(c.Banned()) != 1 {
			t.Errorf("%s has left the spammer or its posts, or made a member", who)
		}
	}
}

func TestAPurgeBansBeforeItCatchesUp(t *testing.T) {
	w, ann, _, sam := club()
	c, banned := w.caller(ann, owner), false
	c.meanwhile = func() { banned = banned || !c.caughtUp && !ann.Admits(sam.key) }
	if run(t, c, moderate.RoleChange{Key: sam.key, Erase: true}, nil); !banned {
		t.Error("the spammer could write while the node caught up")
	}
}

func TestAnOwnerWithNobodyToAskCanBanAndLiftTheBan(t *testing.T) {
	w := newWorld(1)
	ann, sam := w.members[0], w.join(w.newMember(), w.invites()[0])
	ann.offline = true
	run(t, w.caller(ann, owner), moderate.RoleChange{Key: sam.key, Partial: true}, nil)
	run(t, w.caller(ann, owner), moderate.RoleChange{Key: sam.key, Role: record.Writer}, nil)
}

func TestAModeratorIsToldThatItCannotKeepWhatTheOwnerHasDropped(t *testing.T) {
	w, ann, _, sam := club()
	posts := []wire.PostID{w.write(sam).Post}
	run(t, w.caller(ann, owner), moderate.RoleChange{Key: sam.key, Drop: posts}, nil)
	run(t, w.caller(ann, ann.key), moderate.RoleChange{Key: sam.key, Keep: posts, Partial: true}, policy.ErrForbidden)
	run(t, w.caller(ann, owner), moderate.RoleChange{Key: sam.key, Keep: posts, Partial: true}, nil)
}

func TestAnInviteCannotBePurged(t *testing.T) {
	w, ann, _, _ := club()
	run(t, w.caller(ann, ann.key), moderate.RoleChange{Key: w.invites()[0].Subject, Erase: true}, policy.ErrForbidden)
}

func TestACallSaysThatAnotherHasOvertakenIt(t *testing.T) {
	w, ann, bob, sam := club()
	c := w.caller(ann, ann.key)
	c.meanwhile = func() {
		if !ann.Admits(sam.key) {
			run(t, w.caller(bob, owner), moderate.RoleChange{Key: sam.key, Role: record.Writer}, nil)
			w.sync(ann)
		}
	}
	run(t, c, moderate.RoleChange{Key: sam.key}, moderate.ErrPartial)
}

func TestABanFromANodeThatIsBehindIsNotTheOneThatWasLifted(t *testing.T) {
	w, ann, bob, sam := club()
	ban := moderate.RoleChange{Key: sam.key, Partial: true}
	run(t, w.caller(ann, owner), ban, nil)
	run(t, w.caller(ann, owner), moderate.RoleChange{Key: sam.key, Role: record.Writer}, nil)
	if run(t, w.caller(bob, owner), ban, nil); w.confirmed.Admits(sam.key) {
		t.Error("the second ban has no effect")
	}
}

func TestAPurgeThatMeetsAModeratorLeavesItsPostsStanding(t *testing.T) {
	for skips := range 2 {
		w, ann, bob, sam := club()
		post := w.write(sam)
		ann.skips = skips
		run(t, w.caller(bob, owner), moderate.RoleChange{Key: sam.key, Role: record.Moderator}, nil)
		run(t, w.caller(ann, ann.key), moderate.RoleChange{Key: sam.key, Erase: true}, policy.ErrForbidden)
		if !w.confirmed.Stands(post) || w.confirmed.Redacted(post) || w.confirmed.role(sam.key) != record.Moderator {
			t.Errorf("a purge that was refused has had an effect, on a node that lacks %d posts", skips)
		}
	}
}

func TestARedactionFindsOutWhoWroteAPostThatItLacks(t *testing.T) {
	for role, want := range map[record.Role]error{record.Writer: nil, record.Moderator: policy.ErrForbidden} {
		w, ann, bob, sam := club()
		run(t, w.caller(sam, owner), moderate.RoleChange{Key: sam.key, Role: record.Moderator}, nil)
		post := w.write(sam)
		run(t, w.caller(bob, owner), moderate.RoleChange{Key: sam.key, Role: role}, nil)
		if err := (moderate.Redaction{post.Post}).Run(w.caller(ann, ann.key)); !errors.Is(err, want) || w.confirmed.Redacted(post) != (want == nil) {
			t.Errorf("with an author of role %d: got %v, and erased is %t", role, err, w.confirmed.Redacted(post))
		}
	}
}

func TestADropOfAnotherKeysPostIsRefused(t *testing.T) {
	w, ann, bob, sam := club()
	post := w.write(bob)
	w.sync(w.members...)
	run(t, w.caller(ann, ann.key), moderate.RoleChange{Key: sam.key, Drop: []wire.PostID{post.Post}}, policy.ErrForbidden)
	if !ann.Admits(sam.key) {
		t.Error("the refused call has banned the key")
	}
}

// A purge must not be held up, so it takes effect and then reports the post that stays.
func TestADropOfAnotherKeysPostBesideAPurgeIsReported(t *testing.T) {
	w, ann, bob, sam := club()
	post, spam := w.write(bob), w.write(sam)
	w.sync(w.members...)
	run(t, w.caller(ann, ann.key), moderate.RoleChange{Key: sam.key, Erase: true, Drop: []wire.PostID{post.Post}}, policy.ErrForbidden)
	if ann.Admits(sam.key) || !ann.Redacted(spam) || !ann.Stands(post) || ann.Redacted(post) {
		t.Error("the purge has not taken effect, or has touched the other key's post")
	}
}

func TestOnlyTheOwnerCanLiftABanOfAKeyThatItOnceMuted(t *testing.T) {
	w, ann, _, sam := club()
	moderator, asOwner := w.caller(ann, ann.key), w.caller(ann, owner)
	run(t, asOwner, moderate.RoleChange{Key: sam.key, Role: record.Reader}, nil)
	run(t, asOwner, moderate.RoleChange{Key: sam.key, Role: record.Writer}, nil)
	run(t, w.caller(ann, ann.key), moderate.RoleChange{Key: sam.key}, nil)
	lift := moderate.RoleChange{Key: sam.key, Role: record.Writer}
	if err := lift.Run(moderator); !errors.Is(err, policy.ErrForbidden) || !strings.Contains(err.Error(), "ask the owner") || ann.Admits(sam.key) {
		t.Fatalf("the moderator gets %v, and the key is admitted: %t", err, ann.Admits(sam.key))
	}
	if run(t, w.caller(ann, owner), moderate.RoleChange{Key: sam.key, Role: record.Writer}, nil); w.confirmed.role(sam.key) != record.Writer {
		t.Error("the owner has not lifted the ban")
	}
}
