package wakes

import (
	"fmt"
	"sync"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// wake is one phone's, at the first keeper.
type wake struct {
	*crowdPhone
	schedule *schedule
	number   int
	// preparedAt is when the phone made its hello.
	preparedAt time.Time
	looks      [ChannelsOfAPhone]look
	waiting    int
}

type look struct {
	channel *channel
	// receipted is a height for which the keeper had given a receipt when the wake began.
	receipted uint64
	call      *session.Call
	backoff   backoff
}

// Forget replaces the phones that wake by new ones, which have no resumption tickets.
func (c *Crowd) Forget() { c.sleepers = nil }

// PrepareWakes makes the hellos of wakes at the first keeper, each of another phone, and returns what runs them. A phone that has
// woken before has a ticket, if its keeper issues any. Every answer is checked against the receipts that the keeper has given.
func (c *Crowd) PrepareWakes(rate int, duration time.Duration) func() Outcome {
	s := newSchedule(rate, duration)
	wakes := make([]wake, len(s.took))
	c.sleepers = append(c.sleepers, make([]*crowdPhone, max(0, len(wakes)-len(c.sleepers)))...)
	c.eachSocket(len(wakes), func(i int) {
		if c.sleepers[i] == nil {
			c.sleepers[i] = c.newPhone(i)
		}
		wakes[i] = wake{crowdPhone: c.sleepers[i], schedule: s, number: i}
		wakes[i].prepare(c.Phones)
	})
	return func() Outcome {
		outcome := s.run(func(i int) { wakes[i].socket.with(wakes[i].begin) })
		c.eachSocket(len(wakes), func(i int) { wakes[i].giveUp() })
		return outcome
	}
}

// eachSocket calls a function for the phones with the numbers under count, on a goroutine for each socket.
func (c *Crowd) eachSocket(count int, use func(number int)) {
	var all sync.WaitGroup
	for first, s := range c.sockets {
		all.Go(func() {
			for i := first; i < count; i += len(c.sockets) {
				s.with(func() { use(i) })
			}
		})
	}
	all.Wait()
}

func (w *wake) prepare(p *Phones) {
	w.preparing, w.preparedAt, w.waiting = true, time.Now(), len(w.looks)
	for i := range w.looks {
		w.looks[i].channel = &p.channels[Pick(len(p.channels))]
		w.ask(&w.looks[i], p.list.Keepers[0])
	}
	w.Flush(w.now())
	w.preparing = false
}

func (w *wake) ask(l *look, keeper fleet.Keeper) {
	l.call = rpc.LookCall(l.channel.link, w.public(), keeper, func(view fleet.View, heads []wire.ID, refusal fleet.Refusal) {
		if refusal == fleet.Opening { // the keeper is overloaded
			l.backoff.retry(w.socket, func() {
				if w.waiting > 0 {
					w.ask(l, keeper)
					w.Flush(w.now())
				}
			})
			return
		}
		if view == (fleet.View{}) || l.receipted > 0 && (len(heads) == 0 || heads[len(heads)-1].Height < l.receipted) {
			w.schedule.fail(fmt.Errorf("a look gave the refusal %d, the view %x and the heads %v, after a receipt for height %d", uint8(refusal), view, heads, l.receipted))
		}
		if w.waiting--; w.waiting == 0 {
			w.schedule.end(w.number)
			delete(w.socket.awake, w.crowdPhone)
		}
	})
	l.call.Prompt = true
	w.Call(w.now(), l.call)
}

func (w *wake) begin() {
	for i := range w.looks {
		w.looks[i].receipted = w.looks[i].channel.receipted[0].Load()
	}
	w.offset += time.Since(w.preparedAt)
	w.socket.awake[w.crowdPhone] = true
	for _, d := range w.prepared {
		w.send(d.Addr, d.Data)
	}
	w.prepared = nil
}

// giveUp puts the phone to sleep, whether or not its wake has ended.
func (w *wake) giveUp() {
	for _, l := range w.looks {
		w.Cancel(l.call)
	}
	w.waiting = 0
	w.sleep()
}
