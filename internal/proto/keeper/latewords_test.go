package keeper_test

import (
	"errors"
	"io"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/push"
)

// subscribeOffline leaves the member cut off, and owing those subscriptions.
func (m member) subscribeOffline(endpoints ...string) {
	m.phone.cutOff = true
	for _, endpoint := range endpoints {
		stop := m.Subscribe(m.phone.w.now, push.Target{Endpoint: endpoint}, func(error) {})
		m.phone.w.run(time.Second)
		stop()
	}
}

// unsubscribeAllOffline leaves the member cut off, and owing that call.
func (m member) unsubscribeAllOffline() {
	m.phone.cutOff = true
	stop := m.UnsubscribeAll(m.phone.w.now, func(error) {})
	m.phone.w.run(time.Second)
	stop()
}

func TestAFolderThatHasSubscribedElsewhereEndsOnlyItsOwnPushes(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	tablet := w.tablet()
	elsewhere := tablet.phone.join(2)
	must(0, errors.Join(elsewhere.attach(w.pass(fleet.Admission{Account: "app"})), elsewhere.subscribe("tablet"), tablet.subscribe("")))
	w.expect(w.ann.keep("news"))
}

func TestALateEndForTheKeySparesLaterSubscriptions(t *testing.T) {
	t.Parallel()
	for _, end := range []func(member){func(m member) { m.subscribeOffline("") }, member.unsubscribeAllOffline} {
		w := newPushWorld(t)
		tablet := w.tablet()
		end(tablet)
		must(0, w.bob.subscribe("bob"))
		tablet.phone.cutOff = false
		tablet.reopened()
		w.run(5 * time.Second)
		w.expect(w.ann.keep("news"))
	}
}

func TestAnEndForTheKeyOutlastsTheNextSubscription(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	tablet := w.tablet()
	tablet.unsubscribeAllOffline()
	tablet.subscribeOffline("tablet")
	tablet.phone.cutOff = false
	w.run(time.Minute)
	w.ann.keep("news")
	if w.expect(); len(w.taken["tablet"]) == 0 {
		t.Error("the tablet gets no push")
	}
}

func TestAnEndForTheKeyNeedsNoClockWhileItsCallWaits(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	tablet := w.tablet()
	tablet.phone.skew = -time.Hour
	must(0, tablet.unsubscribeAll())
	w.ann.keep("news")
	w.expect()
}

func TestAnEndForTheKeyIsOwedUntilTheKeepersHaveIt(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(member){
		"a restart": func(m member) { m.reopened() },
		"a refusal": func(m member) { m.subscribeOffline("elsewhere") },
		"a discard": func(m member) { m.throwAway(); m.phone.start() },
		"a rejoin":  func(m member) { m.throwAway(); m.phone.join(1).subscribeOffline("tablet") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPushWorld(t)
			tablet := w.tablet()
			tablet.unsubscribeAllOffline()
			then(tablet)
			tablet.phone.cutOff = false
			w.run(time.Minute)
			w.ann.keep("news")
			w.expect()
		})
	}
}

func TestAResumeCountsFromItsCallAcrossARestart(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.pause(true)
	w.bob.phone.cutOff = true
	w.bob.pause(false)
	id := w.ann.keep("news")
	w.run(5 * time.Minute)
	bob := w.bob.reopened()
	bob.phone.Sleep(w.now)
	bob.phone.cutOff = false
	bob.Wake(w.now)
	w.run(200 * time.Millisecond)
	bob.phone.Sleep(w.now)
	w.expect(id)
}

func TestAnOldFolderTellsOfItsPauseAndKeepsALaterEndpoint(t *testing.T) {
	t.Parallel()
	for name, since := range map[string]func(member){
		"paused": func(m member) { m.pause(true) },
		"copied": func(m member) { m.pause(true) },
		"moved":  func(m member) { must(0, m.subscribe("bob")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPushWorld(t)
			if name == "moved" {
				must(0, w.bob.subscribe("old"))
				w.run(time.Second)
			}
			old := must(folder.PeekSettings(w.bob.phone.disk, w.bob.ID()))
			since(w.bob)
			old.Restored = name != "copied"
			must(0, folder.SaveSettings(w.bob.phone.disk, old))
			if bob := w.bob.reopened(); name != "paused" {
				bob.pause(false)
			}
			w.run(5 * time.Second)
			w.expect(w.ann.keep("news"))
		})
	}
}

func TestAFarewellOutlastsASubscriptionThatNoKeeperGot(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.cutOff = true
	w.bob.throwAway()
	again := w.bob.phone.join(1)
	again.subscribeOffline("bob")
	again.phone.Wake(w.now)
	again.throwAway()
	again.phone.cutOff = false
	w.run(time.Minute)
	w.ann.keep("news")
	w.expect()
}

func TestAPauseMutesOnlyOnceItIsStored(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{true, false} {
		w := newPushWorld(t)
		w.bob.phone.disk.SetFull(true)
		w.bob.phone.Wake(w.now)
		w.bob.pause(true)
		if w.bob.phone.disk.SetFull(false); killed {
			w.bob.phone.start()
		}
		w.run(time.Minute)
		w.bob.phone.Sleep(w.now)
		w.ann.keep("news")
		if w.run(5 * time.Second); w.posts > 0 != killed {
			t.Errorf("killed: %v, and there are %d posts", killed, w.posts)
		}
	}
}

func TestKeepersWithNoGatewayStillTakeAnEndOrAResume(t *testing.T) {
	t.Parallel()
	for _, resumes := range []bool{true, false} {
		w := newPushWorld(t)
		restartWith := func(g push.Gateway) {
			w.world.gateway = g
			for seat := range fleet.Seats {
				w.restart(seat)
			}
		}
		w.bob.pause(resumes)
		if restartWith(nil); resumes {
			w.bob.pause(false)
		} else {
			must(0, w.bob.subscribe(""))
		}
		restartWith(w.gateway)
		w.ann.keep("news")
		if w.run(5 * time.Second); w.posts > 0 != resumes {
			t.Errorf("resumed: %v, and there are %d posts", resumes, w.posts)
		}
	}
}

func TestABackupHasTheFarewells(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.throwAway()
	found, snapshot := false, must(w.bob.phone.Snapshot())
	must(0, snapshot.Each(func(name string, _ int64, _ io.Reader) error {
		found = found || strings.HasSuffix(name, ".farewell")
		return nil
	}))
	if !found {
		t.Error("it has none")
	}
}

func TestARejoinKeepsWhatAFarewellKnewOfAnOlderSubscription(t *testing.T) {
	t.Parallel()
	for _, subscribes := range []bool{true, false} {
		w := newPushWorld(t)
		settings := must(folder.PeekSettings(w.bob.phone.disk, w.bob.ID()))
		settings.Fleet.Told = folder.Told{}
		must(0, folder.SaveSettings(w.bob.phone.disk, settings))
		bob := w.bob.reopened()
		bob.phone.Sleep(w.now)
		bob.throwAway()
		bob = bob.phone.join(1)
		must(0, bob.attach(w.pass(fleet.Admission{Account: "app"})))
		if subscribes {
			must(0, bob.subscribe("new"))
		}
		bob.throwAway()
		if owed := folder.LoadFarewells(bob.phone.disk, time.Time{}); len(owed) != 1 || owed[0].Successor != fleet.SumOf("bob") || !owed[0].Known {
			t.Errorf("subscribed: %v, and %d farewells do not name it", subscribes, len(owed))
		}
	}
}

func TestARefusedEndpointLeavesAPendingOneOwed(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.bob.subscribe("old"))
	w.bob.subscribeOffline("bob", "elsewhere", "elsewhere")
	w.bob.phone.cutOff = false
	w.bob.phone.Wake(w.now)
	w.run(10 * time.Second)
	w.bob.phone.Sleep(w.now)
	w.expect(w.ann.keep("news"))
}

func TestAnyNumberOfRefusalsLeavesAPendingEndpointOwed(t *testing.T) {
	t.Parallel()
	for _, refusals := range []int{2, 30} {
		w := newPushWorld(t)
		must(0, w.bob.subscribe("old"))
		w.bob.subscribeOffline("bob")
		for i := range refusals {
			w.bob.subscribeOffline("elsewhere " + strconv.Itoa(i))
		}
		w.bob.reopened().phone.cutOff = false
		w.run(10 * time.Second)
		w.bob.phone.Sleep(w.now)
		w.expect(w.ann.keep("news"))
	}
}

func TestAFarewellWaitsForNoSubscriptionThatCannotBeOffered(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.throwAway()
	again := w.bob.phone.join(1)
	again.subscribeOffline("new")
	again.pause(true)
	again.phone.cutOff = false
	again.phone.Wake(w.now)
	w.run(30 * time.Second)
	w.ann.keep("news")
	w.expect()
}

func TestAResumeCountsOnlyOnceItIsStored(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{true, false} {
		w := newPushWorld(t)
		w.bob.pause(true)
		w.bob.phone.disk.SetFull(true)
		w.bob.pause(false)
		if w.bob.phone.disk.SetFull(false); killed {
			w.bob.phone.start()
		}
		w.run(time.Minute)
		w.ann.keep("news")
		if w.run(5 * time.Second); w.posts > 0 == killed {
			t.Errorf("killed: %v, and there are %d posts", killed, w.posts)
		}
	}
}

func TestANodeThatIsOpenedAsleepSendsNoResume(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.pause(true)
	w.bob.phone.cutOff = true
	w.bob.pause(false)
	w.bob.reopened().phone.Sleep(w.now)
	w.bob.phone.cutOff, w.hold = false, func(p packet) bool { return p.from == w.bob.phone.addr }
	if w.run(time.Minute); len(w.held) > 0 {
		t.Errorf("it has sent %d packets", len(w.held))
	}
}

func TestANewcomerOwesItsSubscriptionBeforeItHasMetTheKeepers(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	cat := member{phone: w.newNode()}
	cat.phone.start()
	cat.phone.Sleep(w.now)
	invite := engine.Settings{Secret: secret(1), Keepers: w.list.Keepers, Members: []netip.AddrPort{w.ann.phone.addr}}
	cat.phone.Join(w.now, invite, func(c *engine.Channel, err error) { cat.Channel = must(c, err) })
	w.run(time.Second)
	if err := cat.subscribe("cat"); !errors.Is(err, engine.ErrNoFleet) || cat.OwedBesideOutbox() != 1 {
		t.Fatalf("it gets %v, and owes %d", err, cat.OwedBesideOutbox())
	}
	cat.phone.Wake(w.now)
	w.within(time.Minute, "the subscription", func() bool { return cat.OwedBesideOutbox() == 0 })
	cat.phone.Sleep(w.now)
	w.ann.keep("news")
	w.within(5*time.Second, "the push", func() bool { return len(w.taken["cat"]) > 0 })
}

func TestANewcomerOwesItsSubscriptionWhileItMayYetHearOfAFleet(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	cat, dan := w.join(2), member{phone: w.newNode()}
	dan.phone.start()
	dan.phone.Join(w.now, engine.Settings{Secret: secret(2), Invited: true, Members: []netip.AddrPort{cat.phone.addr}}, func(c *engine.Channel, err error) { dan.Channel = must(c, err) })
	w.within(time.Minute, "the first sync", func() bool { return dan.Channel != nil && !dan.Settings().Joining })
	if _ = dan.subscribe("dan"); dan.OwedBesideOutbox() != 1 {
		t.Error("it owes nothing just after its first sync")
	}
	if w.run(5 * time.Second); dan.OwedBesideOutbox() != 0 {
		t.Error("it owes something where there are no keepers")
	}
}

func TestARestoredFolderPausesAndResumesALaterSubscription(t *testing.T) {
	t.Parallel()
	for _, remembered := range []string{"", "old"} {
		for _, third := range []string{"sound", "stale", "dead"} {
			t.Run(remembered+" "+third, func(t *testing.T) {
				t.Parallel()
				w := newPushWorld(t)
				must(0, w.bob.subscribe(remembered))
				w.run(time.Second)
				old := must(folder.PeekSettings(w.bob.phone.disk, w.bob.ID()))
				must(0, w.bob.subscribe("replaced"))
				w.seats[2].cutOff = third != "sound"
				must(0, w.bob.subscribe("bob"))
				old.Restored, w.seats[2].cutOff = true, third == "dead"
				must(0, folder.SaveSettings(w.bob.phone.disk, old))
				bob := w.bob.reopened()
				bob.pause(true)
				w.ann.keep("while it is paused")
				if w.expect(); w.posts > 0 {
					t.Fatalf("the pushes are %v", w.taken)
				}
				bob.pause(false)
				bob.phone.Sleep(w.now)
				w.pushedWithin(2*time.Second, w.ann.keep("news"))
			})
		}
	}
}

func TestARestoredFolderEndsALaterPauseAndRevivesNoEndedSubscription(t *testing.T) {
	t.Parallel()
	for _, ended := range []bool{false, true} {
		w := newPushWorld(t)
		must(0, w.bob.subscribe(""))
		w.run(time.Second)
		old := must(folder.PeekSettings(w.bob.phone.disk, w.bob.ID()))
		must(0, w.bob.subscribe("bob"))
		if w.bob.pause(true); ended {
			w.seats[2].cutOff = true
			must(0, w.bob.subscribe(""))
		}
		old.Restored, w.seats[2].cutOff = true, false
		must(0, folder.SaveSettings(w.bob.phone.disk, old))
		bob := w.bob.reopened()
		w.run(5 * time.Second)
		bob.phone.Sleep(w.now)
		w.ann.keep("news")
		if w.run(5 * time.Second); w.posts > 0 == ended {
			t.Errorf("ended: %v, and there are %d posts", ended, w.posts)
		}
	}
}
