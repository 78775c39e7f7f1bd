package front_test

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/dialin"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/store/disk"
)

// These tests run real keepers. They are meant for the race detector too.

// phone makes bare calls about one channel.
type phone struct {
	*dialin.Client
	ctx     context.Context
	key     ed25519.PrivateKey
	secret  wire.Secret
	keepers []fleet.Keeper
}

func newClient(t *testing.T, f Fleet, member *Member, key ed25519.PrivateKey) *phone {
	t.Helper()
	v := &phone{Must(dialin.Open(key)), Context(t), key, Must(invite.Parse(member.Invite().String())).Secret.Link(), Must(fleet.ParsePass(f.Pass)).List.Keepers}
	t.Cleanup(func() { Check(v.Close()) })
	return v
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// look returns the height of a keeper's highest head.
func (v *phone) look(keeper int) (top uint64, refusal fleet.Refusal) {
	answered := false
	call := rpc.LookCall(v.secret, wire.KeyOf(v.key), v.keepers[keeper], func(_ fleet.View, heads []wire.ID, r fleet.Refusal) {
		if answered, refusal = true, r; len(heads) > 0 {
			top = heads[len(heads)-1].Height
		}
	})
	call.Prompt = true
	v.Call(v.Now(), call)
	Check(v.Await(v.ctx, func() bool { return answered }))
	return top, refusal
}

// deposit returns once a keeper has given a receipt.
func (v *phone) deposit(keeper int, b *wire.Bundle) {
	for had := false; !had; {
		answered := false
		v.Call(v.Now(), rpc.DepositCall(v.secret, wire.KeyOf(v.key), v.keepers[keeper], b, func(_ fleet.View, has bool, _ fleet.Refusal) { answered, had = true, has }))
		Check(v.Await(v.ctx, func() bool { return answered }))
	}
}

func TestNoLookIsBehindAReceipt(t *testing.T) {
	f, ann := StartFleet(t, ""), Found(t)
	Check(ann.AttachFleet(Context(t), f.Pass))
	author := newClient(t, f, ann, newKey())
	var receipted atomic.Uint64
	var over atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		reader := newClient(t, f, ann, newKey())
		readers.Go(func() {
			for count := 0; !over.Load(); count++ {
				least := receipted.Load()
				if top, refusal := reader.look(0); refusal == 0 && top < least {
					t.Errorf("a look showed the height %d after a receipt for %d", top, least)
				}
				if count%10 == 0 {
					reader.HangUp(reader.Now())
				}
			}
		})
	}
	var deps []wire.ID
	for range 20 { // under the rate from which a keeper packs
		b := wire.NewSolo(author.secret.Channel(), author.key, wire.Nonce{1}, deps, []byte("a line"))
		author.deposit(0, b)
		receipted.Store(b.ID.Height)
		if top, refusal := author.look(0); refusal == 0 && top < b.ID.Height {
			t.Errorf("the author's own look showed the height %d, not %d", top, b.ID.Height)
		}
		deps = []wire.ID{b.ID}
	}
	Eventually(t, "a resumed session, and an answer from the board", func() bool {
		status, _ := f.Keepers[0].Status()
		return status.Resumed > 0 && status.BoardAnswers > 0
	})
	over.Store(true)
	readers.Wait()
}

func TestAForgeryInABatchOfDepositsGetsNoReceiptAndCostsNoOtherItsOwn(t *testing.T) {
	f, ann := StartFleet(t, ""), Found(t)
	Check(ann.AttachFleet(Context(t), f.Pass))
	v := newClient(t, f, ann, newKey())
	channel := v.secret.Channel()
	v.deposit(0, wire.NewSolo(channel, v.key, wire.Nonce{1}, nil, []byte("the first"))) // from now on the channel's deposits are prechecked
	waiting := 0
	for i := range byte(21) {
		b, secret := wire.NewSolo(channel, v.key, wire.Nonce{1}, nil, []byte{i}), v.secret
		forged, stranger := i%3 == 1, i%3 == 2
		if forged {
			b.Raw[len(b.Raw)-len(wire.Signature{})]++
		}
		call := rpc.DepositCall(secret, wire.KeyOf(v.key), v.keepers[0], b, func(_ fleet.View, had bool, refusal fleet.Refusal) {
			if waiting--; had == (forged || stranger) || stranger != (refusal == fleet.Barred) {
				t.Errorf("deposit %d, forged %v and unproved %v, got the receipt %v and the refusal %d", i, forged, stranger, had, refusal)
			}
		})
		if waiting++; stranger {
			call.Request[1+len(channel)]++ // the proof follows the kind and the channel
		}
		v.Call(v.Now(), call)
	}
	Check(v.Await(v.ctx, func() bool { return waiting == 0 }))
}

func TestABanHoldsInASessionThatStandsAndInOneThatIsResumed(t *testing.T) {
	ctx, f, mod := Context(t), StartFleet(t, ""), FoundOwned(t)
	Check(mod.AttachFleet(ctx, f.Pass))
	member := Join(t, mod.Invite())
	Eventually(t, "the fleet's list", func() bool { return member.Status().Fleet.List > 0 })
	Check(member.WaitKept(ctx, member.Say("hello")))
	banned, stranger := newClient(t, f, mod, Must(folder.PeekKey(disk.Peek(member.Dir)))), newClient(t, f, mod, newKey())
	member.Stop()
	for i, k := range f.Keepers {
		Eventually(t, "the board to serve the member", func() bool {
			before, _ := k.Status()
			_, refusal := banned.look(i)
			after, _ := k.Status()
			return refusal == 0 && after.BoardAnswers > before.BoardAnswers
		})
		if _, refusal := stranger.look(i); refusal == 0 {
			t.Error("a key with no role is served")
		}
	}
	Check(mod.Admin().SetRole(ctx, skein.Key(wire.KeyOf(banned.key)), skein.None))
	Check(mod.WaitKept(ctx, mod.Say("secret")))
	for _, session := range []string{"standing", "resumed"} {
		refusals := 0
		for i := range f.Keepers {
			if _, refusal := banned.look(i); refusal != 0 {
				refusals++
			}
		}
		if banned.HangUp(banned.Now()); refusals < fleet.Quorum {
			t.Errorf("in a %s session only %d keepers refuse", session, refusals)
		}
	}
}
