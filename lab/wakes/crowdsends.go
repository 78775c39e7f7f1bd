package wakes

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// crowdAuthors is how many phones of a crowd write. It exceeds a keeper's cache of unpacked keys.
const crowdAuthors = 1024

// PrepareSends connects authors to the first so many keepers, and returns what has them send. A message ends once two keepers
// have it on disk under one view, or the first if only that is asked.
//
// Each message cites all kept messages that no other has cited, up to 100. If the authors read, it cites the heads that a keeper
// has last shown, as a phone's does. In a busy channel those are a few packed bundles.
func (c *Crowd) PrepareSends(rate int, duration time.Duration, keepers int, reading bool) func() Outcome {
	s, asked := newSchedule(rate, duration), c.list.Keepers[:keepers]
	authors := make([]*crowdPhone, min(crowdAuthors, len(s.took)))
	var connected sync.WaitGroup
	c.eachSocket(len(authors), func(i int) {
		a := c.newPhone(i)
		authors[i], a.socket.awake[a] = a, true
		for _, k := range asked {
			connected.Add(1)
			call := rpc.LookCall(c.channels[0].link, a.public(), k, func(fleet.View, []wire.ID, fleet.Refusal) { connected.Done() })
			call.Early = 0 // so that its address is proved
			a.Call(a.now(), call)
		}
	})
	connected.Wait()
	return func() Outcome {
		outcome := s.run(func(i int) {
			m := &message{author: authors[i%len(authors)], channel: &c.channels[pickWithinPeak(len(c.channels), rate)], keepers: asked, reading: reading, kept: func() { s.end(i) }}
			m.send()
		})
		c.eachSocket(len(authors), func(i int) { authors[i].sleep() })
		for i := range c.channels {
			c.channels[i].looking.Store(false)
		}
		return outcome
	}
}

// pickWithinPeak is Pick, except that at a total rate no channel gets much over the 300 messages a second that Skein is built for.
// What the busiest would get beyond that is drawn again, which raises the others' shares by up to a fifth.
func pickWithinPeak(channels, rate int) int {
	const peak = 250
	for {
		channel := Pick(channels)
		share := math.Log(float64(channel+2)/float64(channel+1)) / math.Log(float64(channels+1))
		if rand.Float64()*share*float64(rate) < peak { //nolint:gosec // it is only load
			return channel
		}
	}
}

type message struct {
	author  *crowdPhone
	channel *channel
	keepers []fleet.Keeper
	reading bool
	deps    []wire.ID
	bundle  *wire.Bundle
	// views holds those of the receipts. Kept is nil once it has been called.
	views    [fleet.Seats]fleet.View
	kept     func()
	backoffs [fleet.Seats]backoff
}

func (m *message) send() {
	a := m.author
	m.deps = m.channel.newestHeads()
	m.bundle = wire.NewSolo(m.channel.id, a.key, wire.Nonce{1}, m.deps, Payload())
	a.socket.with(func() {
		for seat := range m.keepers {
			m.deposit(seat)
		}
	})
}

// read follows the message's keeping. An author that reads asks a keeper for the channel's heads, unless another is doing so.
func (m *message) read(seat int) {
	a, c := m.author, m.channel
	if !m.reading {
		c.advance(m.deps, m.bundle.ID)
		return
	}
	if busy := c.looking.Swap(true); busy {
		return
	}
	call := rpc.LookCall(c.link, a.public(), m.keepers[seat], func(view fleet.View, heads []wire.ID, _ fleet.Refusal) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.looking.Store(false); view != (fleet.View{}) {
			c.heads = heads
		}
	})
	call.Prompt = true
	a.Call(a.now(), call)
}

func (m *message) deposit(seat int) {
	a := m.author
	call := rpc.DepositCall(m.channel.link, a.public(), m.keepers[seat], m.bundle, func(view fleet.View, had bool, _ fleet.Refusal) {
		if receipted := &m.channel.receipted[seat]; had && receipted.Load() < m.bundle.ID.Height {
			receipted.Store(m.bundle.ID.Height)
		}
		switch counts := had && view != (fleet.View{}); {
		case m.kept == nil:
		case counts && (len(m.keepers) == 1 || slices.Contains(m.views[:], view)):
			m.kept()
			m.read(seat)
			m.kept = nil
		case counts:
			m.views[seat] = view
		default:
			m.backoffs[seat].retry(a.socket, func() {
				if m.kept != nil && a.socket.awake[a] {
					m.deposit(seat)
				}
			})
		}
	})
	call.Prompt = true
	a.Call(a.now(), call)
	a.Flush(a.now())
}
