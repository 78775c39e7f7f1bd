package keeper_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/keeper"
)

// replaceLast has a new keeper take the place of the third, which must be down.
func (w ownedWorld) replaceLast() {
	fourth := w.newKeeper()
	fourth.start()
	w.run(10 * time.Second)
	w.change(func(l *fleet.List) { must(0, l.Replace(w.keepers[2].listed().Key, fourth.listed())) })
	w.within(time.Minute, "the refill", fourth.ready)
}

func (w ownedWorld) ownedHolders(id wire.ID) (count int) {
	for _, k := range w.keepers {
		if k.Node != nil && k.Channel(w.mod.ID()) != nil && k.Channel(w.mod.ID()).Had(id) {
			count++
		}
	}
	return count
}

func TestAReplacedKeeperHandsOnAnOwnedChannel(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"it starts with the new list", "it starts with the old list", "it restarts halfway", "a sibling is down"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			w := newOwnedWorld(t)
			former, first := w.keepers[2], w.list
			bob, spammer := w.enter(w.newNode()), w.enter(w.newNode())
			spam := spammer.keep("spam")
			w.run(2 * time.Second)
			bob.phone.Node, spammer.phone.Node = nil, nil

			// Only the third keeper gets a ban, and more messages than one call carries.
			w.keepers[0].cutOff, w.keepers[1].cutOff = true, true
			w.mod.phone.cutOff, former.cutOff = true, true
			var last wire.ID
			var raws [][]byte
			for range 300 {
				last = w.mod.send(strings.Repeat("a", 3000))
				w.run(step * 2)
			}
			w.run(5 * time.Second)
			w.setRole(wire.KeyOf(spammer.phone.key), record.None)
			for _, id := range w.mod.StoredHeads() {
				raws = append(raws, ancestry(w.mod, id, spam)...)
			}
			held := former.Channel(w.mod.ID())
			for _, r := range must(w.mod.Policy()).Credentials(wire.KeyOf(spammer.phone.key)) {
				held.Hosted().Parts()[r.Tier()].Take([][]byte{r.Raw})
			}
			held.TakeFromSibling(wire.Key{}, raws)
			w.run(5 * time.Second)
			if w.ownedHolders(last) != 1 {
				t.Fatal("the message is not at just one keeper")
			}
			w.mod.phone.Node, former.Node = nil, nil
			w.keepers[0].cutOff, w.keepers[1].cutOff, former.cutOff = false, false, false
			w.replaceLast()
			bob = bob.restart()
			w.run(5 * time.Second)
			news := bob.keep("news after the replacement")

			switch latest := w.list; when {
			case "it starts with the old list":
				w.list = first
				former.start()
				w.list = latest
			case "it restarts halfway":
				former.start()
				w.within(time.Minute, "the departure", func() bool { return former.Channel(w.mod.ID()).Settings().Departing })
				w.run(50 * time.Millisecond)
				former.start()
			case "a sibling is down":
				former.start()
				w.within(time.Minute, "the departure", func() bool { return former.Channel(w.mod.ID()).Settings().Departing })
				w.keepers[0].Node = nil
			default:
				former.start()
			}
			w.within(2*time.Minute, "the handing on", func() bool {
				c := former.Channel(w.mod.ID())
				if c != nil && c.Holds(news) {
					t.Fatal("the former keeper has been given a new message")
				}
				return c == nil
			})
			if count := w.ownedHolders(last); count < fleet.Quorum {
				t.Errorf("at its deletion, %d keepers have what only the former one had", count)
			}
			if !must(w.keepers[1].Channel(w.mod.ID()).Policy()).Bars(wire.KeyOf(spammer.phone.key)) {
				t.Error("the ban that only it had is lost")
			}
		})
	}
}

// Only the third keeper hears of a newcomer and its message. The others learn only that its invite is revoked.
func TestAReplacedKeeperHandsOnAMessageWhosePassIsVoid(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	former, phone := w.keepers[2], w.newNode()
	phone.cutOff = true
	cat := w.enter(phone)
	id := cat.send("before the revocation")
	w.run(time.Second)
	former.cutOff = true
	held, b := former.Channel(cat.ID()), cat.Bundle(id)
	held.Guard().TakeRecords(cat.Guard().Passes(phone.Key()), nil)
	held.TakeFromSibling(wire.Key{}, [][]byte{b.Raw})
	if w.run(2 * time.Second); w.ownedHolders(id) != 1 {
		t.Fatal("the message is not at just one keeper")
	}
	phone.Node, former.Node, former.cutOff = nil, nil, false
	revoke := func(s policy.Signer) ([]record.Draft, error) { return s.Revoke(w.ownership.Key(), nil) }
	w.mod.Moderate(w.now, nil, revoke, func(err error) { must(0, err) })
	w.replaceLast()
	former.start()
	w.within(2*time.Minute, "the handing on", func() bool { return len(former.Channels()) == 0 })
	if count := w.ownedHolders(id); count < fleet.Quorum {
		t.Errorf("at its deletion, %d keepers have the message", count)
	}
	if !w.keepers[0].Channel(cat.ID()).Judge(policy.HeaderOf(&b.Messages[0])).Void {
		t.Error("the message is not void")
	}
}

// ancestry returns a member's bundles from above one ID up to another.
func ancestry(m member, head, above wire.ID) (raws [][]byte) {
	seen := map[wire.ID]bool{}
	for queue := []wire.ID{head}; len(queue) > 0; queue = queue[1:] {
		if b := m.Bundle(queue[0]); b != nil && !seen[b.ID] && b.ID.Height > above.Height {
			seen[b.ID], raws, queue = true, append(raws, b.Raw), append(queue, b.Parents...)
		}
	}
	return raws
}

func TestOnlyAFormerKeeperMayHandOn(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	former, first, stranger := w.keepers[2], w.list, w.newNode()
	former.Node = nil
	w.replaceLast()
	stranger.start()
	former.disk = w.newNode().disk
	w.keepers[2] = w.keepers[3] // so that it starts as a plain node, with its key
	former.start()
	forged := fleet.Found([]fleet.Keeper{stranger.listed(), w.keepers[0].listed(), w.keepers[1].listed()})
	must(0, forged.Sign(stranger.key))
	for _, c := range []struct {
		name   string
		caller *node
		list   *fleet.List
		want   bool
	}{{"a former keeper", former, first, true}, {"a stranger with the old list", stranger, first, false}, {"a stranger with its own list", stranger, forged, false}} {
		request := keeper.EmptyOffer(c.list, w.mod.ID())
		var got []byte
		answered := false
		c.caller.Call(&session.Call{To: session.Server(w.keepers[0].listed()), Request: request, Done: func(_ mono.Time, answer []byte) { got, answered = bytes.Clone(answer), true }})
		c.caller.Tick(w.now)
		w.within(5*time.Second, "the answer", func() bool { return answered })
		if len(got) > 0 != c.want {
			t.Errorf("%s gets the answer %x", c.name, got)
		}
	}
}
