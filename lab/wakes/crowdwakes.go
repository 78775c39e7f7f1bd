package wakes

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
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
	// has holds the heads that the phone has in that channel.
	has     []wire.ID
	call    *session.Call
	backoff backoff
}

// Forget replaces the phones that wake by new ones, which have no resumption tickets.
func (c *Crowd) Forget() { c.sleepers = nil }

// Ticketless returns how many of the phones that have woken hold no resumption ticket.
func (c *Crowd) Ticketless() int {
	var count atomic.Int64
	c.eachSocket(len(c.sleepers), func(i int) {
		if p := c.sleepers[i]; len(p.ExportTickets(p.now(), time.Now())) == 0 {
			count.Add(1)
		}
	})
	return int(count.Load())
}

// PrepareWakes makes the hellos of wakes at the first keeper, each of another phone, and returns what runs them. A phone that has
// woken before has a ticket, if its keeper issues any. Every answer is checked against the receipts that the keeper has given.
// The phones have all that their channels hold by now, except that each is behind in so many of them.
func (c *Crowd) PrepareWakes(rate int, duration time.Duration, behind int) func() Outcome {
	s := newSchedule(rate, duration)
	wakes := make([]wake, len(s.took))
	c.sleepers = append(c.sleepers, make([]*crowdPhone, max(0, len(wakes)-len(c.sleepers)))...)
	c.eachSocket(len(wakes), func(i int) {
		if c.sleepers[i] == nil {
			c.sleepers[i] = c.newPhone(i)
		}
		wakes[i] = wake{crowdPhone: c.sleepers[i], schedule: s, number: i}
		wakes[i].prepare(c.Phones, behind)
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

func (w *wake) prepare(p *Phones, behind int) {
	w.preparing, w.preparedAt, w.waiting = true, time.Now(), len(w.looks)
	for i := range w.looks {
		l := &w.looks[i]
		l.channel = &p.channels[Pick(len(p.channels))]
		if l.has = l.channel.allHeads(); i < behind {
			l.has = otherHeads(len(l.has))
		}
		w.ask(l, p.list.Keepers[0])
	}
	w.Flush(w.now())
	w.preparing = false
}

// otherHeads returns so many that no keeper has.
func otherHeads(count int) []wire.ID {
	heads := make([]wire.ID, count)
	for i := range heads {
		heads[i].Height = uint64(i + 1)
		rand.Read(heads[i].Hash[:])
	}
	return heads
}

func (w *wake) ask(l *look, keeper fleet.Keeper) {
	l.call = rpc.WakeCall(l.channel.link, w.public(), keeper, l.has, func(view fleet.View, heads []wire.ID, known bool, refusal fleet.Refusal) {
		if !known {
			l.has = nil
			w.ask(l, keeper)
			return
		}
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
