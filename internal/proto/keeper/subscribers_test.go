package keeper_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// tablet returns another device with Bob's key.
func (w pushWorld) tablet() member {
	n := w.newNode()
	n.key, n.boots = w.bob.phone.key, byte(10*len(w.nodes))
	n.start()
	m := n.join(1)
	must(0, m.attach(w.pass(fleet.Admission{Account: "app"})))
	w.run(15 * time.Second)
	return m
}

// tellKeepers is the end of the app's calls that start or stop pushes.
func (m member) tellKeepers() {
	w := m.phone.w
	stop := m.phone.TellKeepers(w.now, m.ID(), func() {})
	w.run(2 * time.Second)
	stop(w.now)
}

func (m member) quit() {
	w := m.phone.w
	m.Depart(w.now)
	w.within(2*time.Minute, "the departure", func() bool { return len(m.phone.Channels()) == 0 })
	w.run(time.Second)
}

func (m member) throwAway() {
	done := false
	m.phone.Leave(m.phone.w.now, m.ID(), func(err error) { done = must(true, err) })
	m.phone.w.within(time.Second, "the deletion", func() bool { return done })
}

func (m member) pause(paused bool) {
	m.SetPaused(m.phone.w.now, paused)
	m.tellKeepers()
}

func (m member) reopened() member {
	m.phone.start()
	return member{m.phone.Channel(m.ID()), m.phone}
}

func TestEachDeviceOfAKeyHasItsOwnPushes(t *testing.T) {
	t.Parallel()
	subscribed := func(w pushWorld) member {
		tablet := w.tablet()
		must(0, tablet.subscribe("tablet"))
		return tablet
	}
	for name, act := range map[string]func(pushWorld){
		"it subscribes":              func(w pushWorld) { subscribed(w) },
		"it leaves":                  func(w pushWorld) { subscribed(w).quit() },
		"it pauses":                  func(w pushWorld) { subscribed(w).pause(true) },
		"it ends its own, and again": func(w pushWorld) { m := subscribed(w); must(0, errors.Join(m.subscribe(""), m.subscribe(""))) },
		"it begins with an end":      func(w pushWorld) { must(0, w.tablet().subscribe("")) },
		"it leaves with none":        func(w pushWorld) { w.tablet().quit() },
		"it is on a visit": func(w pushWorld) {
			tablet := w.tablet()
			tablet.phone.Sleep(w.now)
			tablet.phone.Wake(w.now)
			w.run(time.Second)
		},
		"it is a copy, and leaves": func(w pushWorld) {
			n := w.newNode()
			n.key, n.boots, n.disk = w.bob.phone.key, 100, w.bob.phone.disk.Clone()
			must(0, folder.NewDevice(n.disk, rand.New(rand.NewPCG(1, 1))))
			laptop := member{w.bob.Channel, n}.reopened()
			must(0, laptop.subscribe(""))
			laptop.quit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPushWorld(t)
			act(w)
			w.pushedWithin(2*time.Second, w.ann.keep("news"))
		})
	}
}

func TestAKeyHasSixteenDevicesAndANewFolderCanEndThem(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	for i := range 15 {
		tablet := w.tablet()
		must(0, tablet.subscribe(strconv.Itoa(i)))
		tablet.phone.Sleep(w.now)
	}
	last := w.tablet()
	last.phone.skew = -time.Hour
	if err := last.subscribe("last"); !errors.Is(err, fleet.TooManyDevices) {
		t.Fatal(err)
	}
	must(0, errors.Join(w.bob.subscribe("renewed"), last.unsubscribeAll(), last.subscribe("bob")))
	if w.expect(w.ann.keep("news")); len(w.taken) != 1 {
		t.Errorf("the pushes are %v", w.taken)
	}
}

func TestANewFolderWithTheSameEndpointIsPushedOnce(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	must(0, w.tablet().subscribe("bob"))
	w.expect(w.ann.keep("news"))
}

func TestAClientIsPushedWhatItsAppHasNotRead(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.Wake(w.now)
	w.run(15 * time.Second)
	w.bob.phone.Sleep(w.now)
	w.bob.phone.Wake(w.now)
	w.run(time.Second)
	id := w.ann.keep("call me")
	w.run(300 * time.Millisecond)
	w.bob.phone.Sleep(w.now)
	w.pushedWithin(time.Second, id)
}

func TestAVisitThatFetchesNothingEndsNoReminder(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.Wake(w.now)
	w.run(15 * time.Second)
	w.bob.phone.Sleep(w.now)
	w.pushedWithin(time.Second, w.ann.keep("news"))
	w.hold = func(p packet) bool { return p.to == w.bob.phone.addr }
	w.bob.phone.Wake(w.now)
	w.run(time.Second)
	w.bob.phone.Node = nil
	w.within(30*time.Second, "the reminder", func() bool { return len(w.reminders) > 0 })
}

func TestPushesEndWithTheMembershipOrAPause(t *testing.T) {
	t.Parallel()
	offline := func(act func(member)) func(pushWorld) {
		return func(w pushWorld) {
			w.bob.phone.cutOff = true
			act(w.bob)
			w.bob.phone.start()
			w.run(2 * time.Minute)
			w.bob.phone.cutOff = false
			w.run(time.Minute)
		}
	}
	for name, act := range map[string]func(pushWorld){
		"it discards asleep":                 func(w pushWorld) { w.bob.throwAway(); w.bob.tellKeepers() },
		"it leaves asleep":                   func(w pushWorld) { w.bob.Depart(w.now); w.bob.tellKeepers() },
		"it pauses asleep":                   func(w pushWorld) { w.bob.pause(true) },
		"it pauses, and subscribes again":    func(w pushWorld) { w.bob.pause(true); must(0, w.bob.subscribe("bob")) },
		"it is refused, and pauses":          func(w pushWorld) { _ = w.bob.subscribe("elsewhere"); w.bob.pause(true) },
		"it discards offline, and is killed": offline(member.throwAway),
		"it pauses offline, and is killed":   offline(func(m member) { m.pause(true) }),
		"it has forgotten the subscription": func(w pushWorld) {
			settings := must(folder.PeekSettings(w.bob.phone.disk, w.bob.ID()))
			settings.Fleet.Subscription, settings.Fleet.Told = nil, folder.Told{}
			must(0, folder.SaveSettings(w.bob.phone.disk, settings))
			w.bob.reopened().quit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPushWorld(t)
			act(w)
			w.ann.keep("news")
			if w.expect(); slices.ContainsFunc(must(w.bob.phone.disk.List("channels")), func(name string) bool { return strings.HasSuffix(name, "farewell") }) {
				t.Error("the folder still names the channel")
			}
		})
	}
}

func TestPushesComeAgain(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(pushWorld){
		"it resumes": func(w pushWorld) { w.bob.pause(true); w.ann.keep("muted"); w.run(time.Second); w.bob.pause(false) },
		"it resumes offline and asleep": func(w pushWorld) {
			w.bob.pause(true)
			w.bob.phone.cutOff = true
			w.bob.pause(false)
			w.run(5 * time.Minute)
			w.bob.phone.cutOff = false
		},
		"it is refused while paused": func(w pushWorld) { w.bob.pause(true); _ = w.bob.subscribe("elsewhere"); w.bob.pause(false) },
		"its departure is taken back": func(w pushWorld) {
			w.bob.send("unconfirmed")
			stay := w.bob.Depart(w.now)
			w.bob.tellKeepers()
			stay(w.now)
			w.bob.tellKeepers()
		},
		"it discards offline, and joins again": func(w pushWorld) {
			w.bob.throwAway()
			again := w.bob.phone.join(1)
			must(0, errors.Join(again.attach(w.pass(fleet.Admission{Account: "app"})), again.subscribe("bob")))
			w.bob.phone.start()
			w.run(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPushWorld(t)
			act(w)
			w.expect(w.ann.keep("news"))
		})
	}
}

func TestASleeperThatOwesAnEndIsSilent(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.bob.phone.cutOff = true
	w.bob.throwAway()
	w.bob.tellKeepers()
	w.bob.phone.cutOff, w.hold = false, func(p packet) bool { return p.from == w.bob.phone.addr }
	if w.run(time.Minute); len(w.held) > 0 {
		t.Errorf("it has sent %d packets", len(w.held))
	}
}

func TestABannedMemberCanEndItsPushes(t *testing.T) {
	t.Parallel()
	for _, act := range []func(member){
		func(m member) { m.Depart(m.phone.w.now) }, func(m member) { m.pause(true) }, func(m member) { must(0, m.subscribe("")) },
	} {
		w := newOwnedWorld(t)
		bob := w.sleeper()
		bob.phone.Wake(w.now)
		w.setRole(bob.phone.Key(), record.None)
		act(bob)
		w.run(10 * time.Second)
		bob.phone.Node = nil
		w.setRole(wire.KeyOf(bob.phone.key), record.Writer)
		w.mod.keep("news")
		if w.run(10 * time.Second); w.posts > 0 {
			t.Errorf("the pushes are %v", w.taken)
		}
	}
}

func TestAKeeperThatIsCutOffDoesNotPushToTheOldEndpoint(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.pushedWithin(time.Second, w.ann.send("news"))
	w.run(17500 * time.Millisecond)
	w.seats[0].cutOff = true
	must(0, w.bob.subscribe(""))
	before := w.posts
	if w.run(time.Minute); w.posts != before {
		t.Error("a reminder went out after the subscription had ended")
	}
}

func TestSubscriptionsCountAgainstTheQuota(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 80_000 })
	for i := 0; ; i++ {
		m := w.attached(1)
		err := m.subscribe(strings.Repeat("x", 1024))
		if m.phone.Node = nil; errors.Is(err, fleet.Full) {
			break
		} else if err != nil || i == 80 {
			t.Fatalf("subscriber %d gets %v", i, err)
		}
	}
	must(0, errors.Join(w.bob.subscribe("renewed"), w.bob.subscribe("")))
}
