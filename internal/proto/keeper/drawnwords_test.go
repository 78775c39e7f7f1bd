package keeper_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

var wordSeeds = flag.Uint64("word-seeds", 60, "how many sequences of calls on pushes to draw")

// app makes drawn calls on Bob's phone, and knows from them alone where its pushes should go.
type app struct {
	pushWorld
	*node
	rng *rand.Rand
	// endpoints holds one, or more after calls that may or may not have taken effect. The empty one stands for no pushes.
	endpoints []string
	// wasOffline is true while the node may take the keepers for silent, so that no call waits for them.
	full, wasOffline bool
	story            []string
}

// membership returns one with no channel once that is left.
func (a *app) membership() member {
	if c := a.Channel(secret(1).Channel()); c != nil && !c.Settings().Departing {
		return member{c, a.node}
	}
	return member{phone: a.node}
}

func (a *app) did(what ...any) { a.story = append(a.story, fmt.Sprint(what...)) }

func (a *app) asked(endpoint string) {
	if !a.full {
		a.endpoints = nil
	}
	a.endpoints = append(a.endpoints, endpoint)
}

// call waits for an answer for up to 5 s, or now and then for just a few steps.
func (a *app) call(begin func(done func(error)) (stop func())) error {
	result, steps := errors.ErrUnsupported, 1000
	if a.rng.IntN(4) == 0 {
		steps = 2 + a.rng.IntN(10)
		a.did("for ", steps, " steps")
	}
	stop := begin(func(err error) { result = err })
	for ; steps > 0 && errors.Is(result, errors.ErrUnsupported); steps-- {
		a.run(step)
	}
	stop()
	return result
}

func (a *app) commit(m member) (result error) {
	m.AfterCommit(a.now, func(err error) { result = err })
	a.run(2 * step)
	return result
}

// tell ends a call that starts or stops pushes, and reports whether nothing has been in its way.
func (a *app) tell() bool {
	return a.call(func(done func(error)) func() {
		stop := a.TellKeepers(a.now, secret(1).Channel(), func() { done(nil) })
		return func() { stop(a.now) }
	}) == nil && !a.full && !a.wasOffline
}

func (a *app) subscribe(m member, endpoint string) bool {
	if a.did("subscribe ", endpoint); a.Accepts(push.Target{Endpoint: endpoint}) {
		a.asked(endpoint)
	}
	return a.call(func(done func(error)) func() { return m.Subscribe(a.now, push.Target{Endpoint: endpoint}, done) }) == nil
}

// act does one thing, and reports whether the keepers must now know all.
func (a *app) act() bool {
	m, leaving := a.membership(), a.Channel(secret(1).Channel())
	switch draw := a.rng.IntN(20); {
	case draw < 3:
		a.cutOff, a.wasOffline = !a.cutOff, true
		a.did("offline: ", a.cutOff)
	case draw < 4 || draw < 5 && a.full:
		a.full = !a.full
		a.disk.SetFull(a.full)
		a.did("full: ", a.full)
	case draw < 6:
		a.Wake(a.now)
		a.did("wake")
		a.run(time.Duration(a.rng.IntN(20)) * step)
	case draw < 7:
		a.Sleep(a.now)
		a.did("sleep")
	case draw < 9:
		a.openAsleep()
	case m.Channel == nil:
		if !a.full {
			a.did("join, still leaving: ", leaving != nil)
			a.join(1)
		}
	case !m.Visits() && !a.cutOff && !a.full && draw%2 == 0:
		a.did("attach")
		must(0, m.attach(a.pass(fleet.Admission{Account: "app"})))
	case draw < 14:
		return a.subscribe(m, []string{"", "a", "b", "c", "elsewhere", "elsewhere 2"}[a.rng.IntN(6)])
	case draw < 18:
		a.did("pause: ", draw < 16)
		m.SetPaused(a.now, draw < 16)
		err := a.commit(m)
		return a.tell() && err == nil && m.Visits()
	case draw < 19:
		a.did("leave")
		if stay := m.Depart(a.now); a.commit(m) != nil && a.Channel(m.ID()) != nil {
			stay(a.now)
		}
		a.asked("")
		a.tell()
	default:
		a.did("discard")
		if !a.full { // here a deletion makes no room
			m.throwAway()
			a.asked("")
			a.tell()
		}
	}
	return false
}

func (a *app) openAsleep() {
	a.did("kill")
	a.wasOffline = a.cutOff
	a.start()
	a.Sleep(a.now)
}

// settle ends the faults, and has the node awake for a while.
func (a *app) settle() {
	a.cutOff, a.full, a.wasOffline = false, false, false
	a.disk.SetFull(false)
	a.Wake(a.now)
	if m := a.membership(); m.Channel != nil && !m.Visits() && !m.Settings().Paused {
		must(0, m.attach(a.pass(fleet.Admission{Account: "app"})))
	}
	a.did("settle")
	a.run(20 * time.Second)
}

func (a *app) check() {
	a.Sleep(a.now)
	a.did("sleep, and check")
	id := a.ann.keep("news")
	a.run(3 * time.Second)
	maps.DeleteFunc(a.taken, func(_ string, ids []wire.ID) bool { return !slices.Contains(ids, id) })
	got, want := append(slices.Sorted(maps.Keys(a.taken)), ""), a.endpoints
	if m := a.membership(); m.Channel == nil || m.Settings().Paused {
		want = []string{""}
	}
	if len(got) > 2 || !slices.Contains(want, got[0]) {
		a.t.Fatalf("pushes go to %q, want one of %q, after %q", got[:len(got)-1], want, a.story)
	}
}

func TestKeepersPushAsTheAppHasLastAsked(t *testing.T) {
	t.Parallel()
	for seed := range *wordSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			w := newPushWorld(t)
			a := &app{pushWorld: w, node: w.bob.phone, rng: rand.New(rand.NewPCG(seed, 0)), endpoints: []string{"bob"}}
			for range 60 {
				if a.act() && a.rng.IntN(2) == 0 {
					a.check()
				} else if a.rng.IntN(15) == 0 {
					a.settle()
					a.check()
				}
			}
			a.settle()
			a.check()
		})
	}
}
