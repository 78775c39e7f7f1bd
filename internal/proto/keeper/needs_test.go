package keeper_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// These phones wake, call Sync, and sleep as soon as that returns or briefWake is over.

const briefWake = 2 * time.Second

// warmAndCold runs a test with phones that keep their process while they sleep, and with phones that lose it.
func warmAndCold(t *testing.T, test func(t *testing.T, w *world, cold bool)) {
	t.Helper()
	t.Run("warm", func(t *testing.T) { test(t, newWorld(t), false) })
	t.Run("cold", func(t *testing.T) { test(t, newWorld(t), true) })
}

// fleetClientOf returns a member that has joined by another's invite, and synced.
func fleetClientOf(host member, settings engine.Settings) member {
	w := host.phone.w
	w.t.Helper()
	m := member{phone: w.newNode()}
	m.phone.start()
	settings.Secret, settings.Invited, settings.Members = host.Settings().Secret, true, []netip.AddrPort{host.phone.addr}
	m.phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.run(15 * time.Second)
	return m
}

// wakeUp ends a sleep. If cold is true, the process was killed meanwhile.
func (m *member) wakeUp(cold bool) {
	p := m.phone
	if cold {
		p.cutOff = true
		p.start()
		p.Sleep(p.w.now)
		m.Channel, p.cutOff = p.Channel(m.ID()), false
	}
	p.Wake(p.w.now)
}

type briefly struct {
	synced, linked bool
	missing        int
	took           time.Duration
}

func (m *member) wakeBriefly(cold bool) (b briefly) {
	w := m.phone.w
	m.wakeUp(cold)
	for ticket := m.Sync(w.now); !b.synced && b.took < briefWake; b.synced = m.Synced(ticket) {
		w.run(step)
		b.took += step
	}
	b.linked, b.missing = len(m.Status().Neighbours) > 0, len(m.Status().Missing)
	m.phone.Sleep(w.now)
	w.run(2 * time.Second)
	return b
}

func (w *world) sleep(members ...member) {
	for _, m := range members {
		m.phone.Sleep(w.now)
	}
	w.run(time.Second)
}

// hide lets no keeper's packet reach a phone that has not written to it, as a NAT does.
func (w *world) hide(phone *node) {
	opened := map[netip.AddrPort]bool{}
	w.hold = func(p packet) bool {
		opened[p.to] = opened[p.to] || p.from == phone.addr
		w.held = nil
		return p.to == phone.addr && !opened[p.from] && int(p.from.Addr().As4()[3]) <= len(w.keepers)
	}
}

func TestAKeeperIsNoSuccessorWhileAMemberHasNotHeardOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.join(1)
	bob := fleetClientOf(ann, engine.Settings{})
	w.sleep(bob)
	w.hide(bob.phone)
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	id := ann.keep("the keepers take over")
	ann.Depart(w.now)
	w.run(time.Minute)
	bob.wakeUp(false)
	w.within(5*time.Second, "the message", func() bool { return bob.Holds(id) })
	w.within(5*time.Second, "the departure", func() bool { return len(ann.phone.Channels()) == 0 })
}

// Bob and Cat never meet, so each has only the keepers' word that the other knows them.
func TestAKeeperIsASuccessorOnceAllHaveHeardOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	w.sleep(bob)
	cat := fleetClientOf(ann, engine.Settings{})
	w.sleep(ann)
	cat.keep("goodbye")
	cat.Depart(w.now)
	w.within(time.Second, "the departure", func() bool { return len(cat.phone.Channels()) == 0 })
}

func TestAClientTellsAnAbsentMemberOfTheFleet(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.join(1)
		bob := fleetClientOf(ann, engine.Settings{})
		w.sleep(ann, bob)
		must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
		hers, his := ann.send("from Ann"), bob.send("from Bob")
		w.run(time.Second)
		ann.wakeBriefly(cold)
		bob.wakeUp(false)
		w.run(time.Minute)
		ann.wakeBriefly(cold)
		if ann.wakeBriefly(cold); !bob.Holds(hers) || !ann.Holds(his) {
			t.Fatal("the channel is split")
		}
		if b := ann.wakeBriefly(cold); b.linked || b.took > 100*time.Millisecond {
			t.Errorf("with all told, a wake is %+v", b)
		}
	})
}

func TestAVanishedMemberCostsEverFewerLinks(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.join(1)
		fleetClientOf(ann, engine.Settings{}).phone.Node = nil
		w.sleep(ann)
		must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
		var links [2]int
		for i := range 2 * 144 { // two days
			b := ann.wakeBriefly(cold)
			if ann.phone.skew += 10 * time.Minute; !b.synced {
				t.Fatal("a Sync fails")
			} else if b.linked {
				links[i/144]++
			}
		}
		if t.Log(links); links[0] < 20 || links[0] > 40 || links[1] < 4 || links[1] > 8 {
			t.Errorf("of 144 wakes a day, %v link", links)
		}
	})
}

func TestTheKeepersOfACrowdEndTheNeedToTellOfThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.join(1)
	w.sleep(fleetClientOf(ann, engine.Settings{}), ann)
	for range 50 {
		m := w.attached(1)
		w.run(4 * time.Second)
		m.phone.Sleep(w.now)
	}
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	ann.wakeBriefly(false)
	if b := ann.wakeBriefly(true); b.linked {
		t.Errorf("the second wake is %+v", b)
	}
}

func TestAClientGetsWhatTheKeepersRefuse(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]func(*world){
		"quota":   func(w *world) { w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 }) },
		"revoked": func(w *world) { w.change(func(l *fleet.List) { l.Policy.Revoked = []string{"app"} }) },
		"disks": func(w *world) {
			for _, k := range w.keepers {
				k.disk.SetFull(true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			warmAndCold(t, func(t *testing.T, w *world, cold bool) {
				ann := w.attached(1)
				bob, cat := fleetClientOf(ann, engine.Settings{}), fleetClientOf(ann, engine.Settings{})
				ann.keep("welcome")
				w.sleep(bob)
				refuse(w)
				var id wire.ID
				for range 30 { // more than the room that a keeper holds in reserve
					id = ann.send(strings.Repeat("x", 60_000))
					w.run(time.Second)
				}
				if w.run(20 * time.Second); !cat.Had(id) || ann.Kept(id) {
					t.Fatal("the message is kept, or has not spread")
				}
				ann.phone.Node = nil
				w.run(2 * time.Minute)
				for range 10 {
					bob.wakeBriefly(cold)
				}
				if !bob.Had(id) {
					t.Fatal("Bob lacks it")
				}
			})
		})
	}
}

// expire has the keepers trim all that they have, and nothing after that.
func (w *world) expire() {
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 5 * time.Second })
	w.run(20 * time.Second)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = time.Hour })
}

// pastRetention returns two sleepers. Bob has missed a message that only Ann still has, and a later one.
func (w *world) pastRetention(his engine.Settings) (ann, bob member, old, news wire.ID) {
	ann = w.attached(1)
	ann.keep("welcome")
	bob = fleetClientOf(ann, his)
	w.sleep(bob)
	old = ann.keep("old news")
	w.expire()
	news = ann.keep("news")
	w.sleep(ann)
	return ann, bob, old, news
}

func TestAHolderThatOnlySyncsServesASearch(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{10 * time.Second, 12 * time.Minute} {
		warmAndCold(t, func(t *testing.T, w *world, cold bool) {
			ann, bob, old, _ := w.pastRetention(engine.Settings{})
			bob.wakeUp(false)
			w.run(after)
			if b := ann.wakeBriefly(cold); !bob.Had(old) || !b.synced {
				t.Errorf("after %v, the holder's wake is %+v, and Bob has the message: %v", after, b, bob.Had(old))
			}
		})
	}
}

func TestBriefWakesAddUpToASearch(t *testing.T) {
	t.Parallel()
	for name, his := range map[string]engine.Settings{"report": {}, "lapse": {GiveUpAfter: time.Second}, "retention": {RetainAge: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			warmAndCold(t, func(t *testing.T, w *world, cold bool) {
				_, bob, _, news := w.pastRetention(his)
				wakes := 1
				for ; (bob.wakeBriefly(cold).missing == 0 || name != "report") && !bob.Had(news); wakes++ {
					if wakes == 40 {
						t.Fatal("Bob is stuck")
					}
				}
				if t.Log(wakes); time.Duration(wakes)*briefWake < 30*time.Second {
					t.Errorf("the search has ended after %d wakes", wakes)
				}
			})
		})
	}
}

func TestAReportOutlastsAStartAndCostsEverFewerLinks(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann, bob, _, news := w.pastRetention(engine.Settings{})
		links := 0
		for i := range 100 {
			b := bob.wakeBriefly(cold)
			if bob.phone.skew += 10 * time.Minute; i >= 30 && b.missing != 1 {
				t.Fatalf("wake %d has no report", i)
			} else if i >= 70 && b.linked {
				links++
			}
		}
		ann.wakeUp(false)
		w.run(time.Minute)
		bob.phone.skew += 3 * time.Hour
		if b := bob.wakeBriefly(cold); links > 8 || b.missing > 0 || !bob.Had(news) {
			t.Errorf("%d of the last 30 wakes link, and one beside the holder is %+v", links, b)
		}
	})
}

func TestAClientGetsALateMessageThatIsNoHead(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.attached(1)
		ann.keep("welcome")
		lapses := engine.Settings{GiveUpAfter: time.Second}
		bob, cy := fleetClientOf(ann, lapses), fleetClientOf(ann, lapses)
		w.hold = func(p packet) bool { return p.from == ann.phone.addr && len(p.data) > 600 }
		var ids []wire.ID
		for _, size := range []int{3000, 3001, 1} {
			ids = append(ids, ann.send(strings.Repeat("x", size)))
			w.run(time.Second)
		}
		ann.phone.Node = nil
		w.run(time.Second)
		w.hold, w.held = nil, nil
		w.within(2*time.Minute, "the give-up", func() bool { return bob.Had(ids[2]) && cy.Had(ids[2]) })
		var last wire.ID
		for range 10 {
			last = bob.send("talk")
			w.run(time.Second)
		}
		w.within(2*time.Minute, "the talk", func() bool { return bob.Kept(last) && cy.Had(last) })
		w.sleep(cy)
		ann.wakeUp(true)
		w.within(time.Minute, "the late messages", func() bool { return bob.Holds(ids[0]) && bob.Holds(ids[1]) && w.holders(1, ids[1]) == 3 })
		w.run(time.Second)
		bob.keep("sorry")
		w.sleep(ann, bob)
		if b := cy.wakeBriefly(cold); !cy.Holds(ids[0]) || !cy.Holds(ids[1]) || cy.Status().Parked > 0 || b.linked {
			t.Errorf("after %+v, Cy has them: %v and %v", b, cy.Holds(ids[0]), cy.Holds(ids[1]))
		}
	})
}

func TestAClientFetchesALowBranchInFewRoundTrips(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("welcome")
	cat := fleetClientOf(ann, engine.Settings{})
	w.sleep(ann)
	const notes = 400
	var last wire.ID
	for i := range 2 * notes {
		if cat.keep("chat"); i < notes {
			last = ann.send("note")
		}
		w.run(200 * time.Millisecond)
	}
	bob := fleetClientOf(cat, engine.Settings{FromNow: true})
	w.sleep(bob, cat)
	for _, k := range w.keepers { // so that they pack nothing
		k.start()
		w.run(5 * time.Second)
	}
	ann.wakeUp(false)
	w.within(time.Minute, "the notes", func() bool { return ann.Kept(last) })
	id, before := ann.keep("I am back"), bob.End().Index
	w.sleep(ann)
	if b := bob.wakeBriefly(true); !bob.Had(id) || b.took > 30*2*step || bob.End().Index > before+notes+2 {
		t.Errorf("%+v has brought %d messages", b, bob.End().Index-before)
	}
}

func TestKeepersSummonASuccessor(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		w.change(func(l *fleet.List) { l.Policy.RetainAge = time.Hour })
		ann := w.attached(1)
		ann.keep("hello")
		bob := fleetClientOf(ann, engine.Settings{})
		w.sleep(bob)
		ann.Depart(w.now)
		w.run(5 * time.Minute)
		if bob.wakeBriefly(cold); len(ann.phone.Channels()) > 0 {
			t.Error("Ann still waits")
		}
	})
}

func TestALeaverThatOnlySyncsHandsOver(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.attached(1)
		w.sleep(fleetClientOf(ann, engine.Settings{}), ann)
		id := ann.send("goodbye")
		ann.Depart(w.now)
		w.run(time.Second)
		ann.wakeUp(cold)
		waits := ann.SyncLeaver()
		w.within(briefWake, "the Sync", func() bool { return !waits(w.now) })
		if w.holders(1, id) < fleet.Quorum || len(ann.phone.Channels()) > 0 {
			t.Error("it has ended first")
		}
	})
}

func TestAClientTrimsWhatItHasPacked(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		bob := w.attached(1)
		ann := fleetClientOf(bob, engine.Settings{RetainAge: 20 * time.Second})
		w.sleep(ann, bob)
		ann.phone.cutOff = true
		ann.wakeUp(false)
		w.run(5 * time.Second)
		for range 4 {
			ann.send("photo")
		}
		w.run(time.Second)
		w.sleep(ann)
		ann.phone.cutOff = false
		for range 30 {
			ann.wakeBriefly(cold)
		}
		if ann.First() != ann.End() {
			t.Errorf("the log goes from %v to %v", ann.First(), ann.End())
		}
	})
}
