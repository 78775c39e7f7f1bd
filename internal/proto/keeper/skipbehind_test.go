package keeper_test

import (
	"strconv"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// write sends so many messages at once.
func (m member) write(count int) (ids []wire.ID) {
	for i := range count {
		ids = append(ids, m.send(strconv.Itoa(i)))
	}
	return ids
}

// say keeps so many messages, which may travel in packed bundles.
func (m member) say(count int) []wire.ID {
	ids := m.write(count)
	m.phone.w.within(time.Minute, "the keeping", func() bool { return m.Kept(ids[count-1]) })
	return ids
}

// catchUp has a paused member get all that is kept.
func (m member) catchUp() {
	w := m.phone.w
	m.pause(false)
	ticket := m.Sync(w.now)
	w.within(time.Minute, "the Sync", func() bool { return m.SyncedByKeepers(ticket) })
	w.run(time.Second)
	m.pause(true)
}

// trio is a channel in which Ann is awake, and Bob and Cy are paused. All have its first message.
type trio struct {
	*world
	ann, bob, cy member
}

func newTrio(t *testing.T) trio {
	w := newWorld(t)
	c := trio{w, w.attached(1), w.attached(1), w.attached(1)}
	w.reaches(5*time.Second, c.ann.keep("hello"), c.bob, c.cy)
	c.bob.pause(true)
	c.cy.pause(true)
	return c
}

// withoutKeepers runs a step while the keepers hear no phone.
func (c trio) withoutKeepers(step func()) {
	for _, k := range c.keepers {
		k.cutOff = true
	}
	step()
	for _, k := range c.keepers {
		k.cutOff = false
	}
}

// hardLogs each leave Bob paused, with all that is kept, and with a log whose newest messages say little about the rest of it.
var hardLogs = map[string]func(c trio){
	"he has written the last messages": func(c trio) {
		c.bob.pause(false)
		for range 250 {
			c.bob.keep("news")
			c.run(time.Second / 4) // so that none is packed
		}
		c.bob.catchUp()
	},
	"he has answered a message that was written offline": func(c trio) {
		c.ann.say(400)
		c.bob.catchUp()
		c.run(20 * time.Second)
		c.cy.write(1)
		c.cy.catchUp()
		c.bob.catchUp()
		c.bob.write(1)
		c.bob.catchUp()
	},
	"the keepers lack his newest message": func(c trio) {
		c.ann.say(400)
		c.bob.pause(false)
		c.cy.pause(false)
		c.run(20 * time.Second)
		c.ann.pause(true)
		c.withoutKeepers(func() {
			c.reaches(time.Minute, c.cy.send("for Bob alone"), c.bob)
			c.run(time.Second)
			c.bob.SetPaused(c.now, true)
			c.cy.SetPaused(c.now, true)
		})
		c.ann.pause(false)
	},
}

// wakeWithSkipBehind gives the option a few seconds, in which the keepers are too busy to let the member catch up.
func (c trio) wakeWithSkipBehind(m member, limit int) {
	const fetch, read = 2, 40
	c.ann.pause(true)
	c.onlyCallKeepers()
	for _, k := range c.keepers {
		k.sheds = func(request []byte) bool { return request[0] == fetch || request[0] == read }
	}
	m.Amend(func(s *engine.Settings) { s.SkipBehind = limit }, func(err error) { must(0, err) })
	m.pause(false)
	c.run(2 * time.Second)
	m.pause(true)
	c.ann.pause(false)
}

func TestSkipBehindGoesByWhatTheLogLacks(t *testing.T) {
	t.Parallel()
	const backlog = 120
	for name, prepare := range hardLogs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrio(t)
			prepare(c)
			c.ann.say(backlog)
			if c.wakeWithSkipBehind(c.bob, backlog); c.bob.Status().Skipped > 0 {
				t.Fatal("he has skipped a backlog that is not over his limit")
			}
			c.ann.say(60)
			c.run(5 * time.Second)
			if c.wakeWithSkipBehind(c.bob, backlog); c.bob.Status().Skipped == 0 {
				t.Errorf("he has not skipped a backlog that is over his limit, and has %d messages", c.bob.End().Index)
			}
		})
	}
}
