// Manyphones looks and deposits in many channels of a fleet, and prints every answer, for keepers_run.py to check.
//
//	usage: manyphones PASS CHANNELS
//
// Each channel has one author, so a height names a message. An author tries a message once, and again when its channel is next drawn.
// A line holds the times of the call and the answer, the channel, the call's number, "look" or "deposit", the keeper, its view and the height.
package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/dialin"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

const (
	phones = 32
	// patience is for how long a phone waits for the three answers, and pause its rest between calls.
	patience, pause = 300 * time.Millisecond, 10 * time.Millisecond
)

type phone struct {
	*dialin.Client
	key  ed25519.PrivateKey
	pass fleet.Pass
}

type channel struct {
	link wire.Secret
	// next is the first message that is not known to be kept.
	next *wire.Bundle
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: manyphones PASS CHANNELS")
	}
	pass, count := must(fleet.ParsePass(os.Args[1])), must(strconv.Atoi(os.Args[2]))
	var all sync.WaitGroup
	for range phones {
		_, key, _ := ed25519.GenerateKey(nil) // the system's generator never fails
		p := &phone{must(dialin.Open(key)), key, pass}
		all.Go(func() { p.live(count / phones) })
	}
	all.Wait()
}

func (p *phone) live(count int) {
	var channels []*channel
	for range count {
		channels = append(channels, p.attach())
	}
	for call := 0; ; call++ {
		c := channels[rand.IntN(1+rand.IntN(count))] //nolint:gosec // it is only load
		p.visit(c, call, call%2 == 0)
		p.await(pause, func() bool { return false })
	}
}

func (p *phone) await(most time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(context.Background(), most)
	defer cancel()
	_ = p.Await(ctx, done) // the timeout is no fault
}

func (p *phone) attach() *channel {
	link := invite.New("").Secret.Link()
	config := rpc.Config{Secret: link, Self: wire.KeyOf(p.key), Sessions: p.Endpoint, Touch: func() {}}
	attacher := rpc.Attach(p.Now(), config, p.pass.List, fleet.Ticket{Secret: link, Token: p.pass.Token}, nil)
	p.await(time.Hour, func() bool { return must(attacher.Tick(p.Now())) != nil })
	return &channel{link, p.write(link, nil)}
}

func (p *phone) write(link wire.Secret, deps []wire.ID) *wire.Bundle {
	return wire.NewSolo(link.Channel(), p.key, wire.Nonce{1}, deps, make([]byte, 200))
}

// visit asks all three keepers once.
func (p *phone) visit(c *channel, number int, deposits bool) {
	began, open, b, receipts := time.Now(), fleet.Seats, c.next, map[fleet.View]int{}
	for i, k := range p.pass.List.Keepers {
		note := func(kind string, view fleet.View, height uint64) {
			if view != (fleet.View{}) {
				fmt.Printf("%d %d %v %d %s %d %x %d\n", began.UnixMicro(), time.Now().UnixMicro(), c.link.Channel(), number, kind, i, view[:4], height)
			}
		}
		var call *session.Call
		if deposits {
			call = rpc.DepositCall(c.link, wire.KeyOf(p.key), k, b, func(view fleet.View, had bool, _ fleet.Refusal) {
				if open--; had {
					note("deposit", view, b.ID.Height)
					receipts[view]++
				}
			})
		} else {
			call = rpc.LookCall(c.link, wire.KeyOf(p.key), k, func(view fleet.View, heads []wire.ID, _ fleet.Refusal) {
				open--
				note("look", view, append([]wire.ID{{}}, heads...)[len(heads)].Height)
			})
		}
		p.Call(p.Now(), call)
		defer p.Cancel(call)
	}
	p.await(patience, func() bool { return open == 0 })
	for view, count := range receipts {
		if view != (fleet.View{}) && count >= fleet.Quorum {
			c.next = p.write(c.link, []wire.ID{b.ID})
		}
	}
}
