package skein_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestALaterMemberListsAnExceptedKeyWhichANewInviteStillAdmits(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	cat := Join(t, mod.Invite())
	Eventually(t, "the join", func() bool { return len(Must(mod.Members(skein.Key{}, 9))) == 2 })
	Check(mod.Admin().Revoke(ctx, mod.Invite().Key(), skein.Except(cat.Node.Key()), skein.Keep()))
	awaitRole(t, cat, skein.None)
	Check(cat.Pause())
	inv := Must(mod.Admin().Invite(ctx, skein.Writer))
	mia := Join(t, inv)
	Check(mia.Sync(ctx))
	if banned := Must(mia.Banned(skein.Key{}, 9)); len(banned) != 1 || banned[0].Key != cat.Node.Key() {
		t.Errorf("the later member lists %v", banned)
	}
	Check(Must(cat.Node.Join(inv)).Resume())
	awaitRole(t, cat, skein.Writer)
	cat.Say("back")
	awaitShown(t, []string{"back"}, mia)
}

func TestACallFailsIfItsModeratorHearsOfADemotionMeanwhile(t *testing.T) {
	t.Parallel()
	ctx, ann := Context(t), FoundOwned(t)
	Check(ann.AttachFleet(ctx, StartFleet(t, "").Pass))
	mia, owner := Join(t, ann.Invite()), ann.AsOwner(OwnerKey)
	Check(owner.SetRole(ctx, mia.Node.Key(), skein.Moderator))
	awaitRole(t, mia, skein.Moderator)
	sent := Must(mia.Submit(ctx, "", []byte("an address")))
	Check(mia.WaitKept(ctx, sent.ID))
	mia.Node.Sleep()
	Check(owner.SetRole(ctx, mia.Node.Key(), skein.Writer))
	wantRefusal(t, "her redaction", mia.Admin().Redact(waking{ctx, mia.Node}, sent.Post), skein.ErrForbidden)
}

// waking wakes a node once a call sets itself a time to wait.
type waking struct {
	context.Context //nolint:containedctx // it is one
	node            *skein.Node
}

func (w waking) Deadline() (time.Time, bool) {
	w.node.Wake()
	return w.Context.Deadline()
}

func TestCallsThatALeaveOvertakesFailWithErrLeft(t *testing.T) {
	t.Parallel()
	for range 3 {
		ann := FoundOwned(t)
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() {
				var err error
				for err == nil {
					_, err = ann.Admin().Invite(Context(t), skein.Writer)
				}
				if !errors.Is(err, skein.ErrLeft) {
					t.Errorf("a call failed with %v", err)
				}
			})
		}
		time.Sleep(5 * time.Millisecond)
		Check(ann.Node.Discard(ann.ID()))
		calls.Wait()
	}
}

func TestAPushThatComesAfterItsRedactionHasNoText(t *testing.T) {
	t.Parallel()
	ctx, key, ann := Context(t), skein.NewPushKey(), FoundOwned(t)
	gateway, next := StartGateway(t)
	Check(ann.AttachFleet(ctx, StartFleet(t, gateway).Pass))
	bob := Join(t, ann.Invite())
	Check(bob.Subscribe(ctx, Must(key.Subscription(gateway+"/bob"))))
	bob.Node.Sleep()
	sent := Must(ann.Submit(ctx, "", []byte("an address")))
	text := Must(key.Decrypt(next()))
	Check(ann.Admin().Redact(ctx, sent.Post))
	bob.Node.Wake()
	awaitShown(t, []string{"(erased)"}, bob)
	if m, _, err := bob.Node.OpenPush(text); err != nil || !m.Erased || m.Payload != nil {
		t.Errorf("the push opens as %+v, %v", m, err)
	}
}
