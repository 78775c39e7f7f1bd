package wakes

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/dialin"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

const (
	// mostDeps is fewer than a message has room for.
	mostDeps = 100
	// lingerFor is longer than a session delays an acknowledgement.
	lingerFor = 15 * time.Millisecond
)

// Phones is the load on a fleet.
type Phones struct {
	// OnlyFirst has wakes ask one keeper, so that a small machine can load it fully.
	OnlyFirst bool
	network   Network
	list      *fleet.List
	channels  []channel
	authors   chan *author
}

type channel struct {
	link wire.Secret
	id   wire.ChannelID
	// receipted has a height for which each keeper has given a receipt.
	receipted [fleet.Seats]atomic.Uint64
	// looking is true while an author asks for the heads.
	looking atomic.Bool

	mu sync.Mutex
	// heads are those of the kept messages, in ascending order. The slice is only replaced.
	heads []wire.ID
}

// newestHeads returns what a new message cites.
func (c *channel) newestHeads() []wire.ID {
	heads := c.allHeads()
	return heads[max(0, len(heads)-mostDeps):]
}

func (c *channel) allHeads() []wire.ID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heads
}

// advance takes a message that has been kept.
func (c *channel) advance(deps []wire.ID, kept wire.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heads = slices.DeleteFunc(append(slices.Clone(c.heads), kept), func(id wire.ID) bool {
		_, cited := slices.BinarySearchFunc(deps, id, wire.ID.Compare)
		return cited
	})
	slices.SortFunc(c.heads, wire.ID.Compare)
}

type author struct {
	*dialin.Client
	key ed25519.PrivateKey
}

// Attach gives the fleet that many new channels.
func (f *Fleet) Attach(ctx context.Context, count int) (*Phones, error) {
	p := &Phones{network: f.Network, list: f.pass.List, channels: make([]channel, count), authors: make(chan *author, Authors)}
	for range Authors {
		phone, err := p.newPhone()
		if err != nil {
			return nil, err
		}
		p.authors <- phone
	}
	errs := make([]error, count)
	var all sync.WaitGroup
	for i := range p.channels {
		c, a := &p.channels[i], <-p.authors
		c.link = invite.New("").Secret.Link()
		c.id = c.link.Channel()
		all.Go(func() {
			errs[i] = a.attach(ctx, f.pass.List, fleet.Ticket{Secret: c.link, Token: f.pass.Token, Introducers: f.Introducers})
			p.authors <- a
		})
	}
	if all.Wait(); errors.Join(errs...) != nil {
		return nil, errs[slices.IndexFunc(errs, func(err error) bool { return err != nil })]
	}
	return p, f.AwaitReady(ctx, count)
}

func (a *author) attach(ctx context.Context, list *fleet.List, ticket fleet.Ticket) (refusal error) {
	config := rpc.Config{Secret: ticket.Secret, Self: wire.KeyOf(a.key), Sessions: a.Endpoint, Touch: func() {}}
	attacher := rpc.Attach(a.Now(), config, list, ticket, nil)
	err := a.Await(ctx, func() bool {
		list, refusal = attacher.Tick(a.Now())
		return list != nil || refusal != nil
	})
	return errors.Join(err, refusal)
}

// Wake shakes hands from a new socket, and asks for the heads of some channels. It ends once two keepers have answered
// for each under one view, or the first keeper if only that is asked.
func (p *Phones) Wake(ctx context.Context) error {
	phone, err := p.newPhone()
	if err != nil {
		return err
	}
	defer phone.Close()
	asked, waiting := p.list.Keepers, ChannelsOfAPhone
	if p.OnlyFirst {
		asked = asked[:1]
	}
	for range waiting {
		c, answers := &p.channels[Pick(len(p.channels))], map[fleet.View]int{}
		for i, k := range asked {
			least := c.receipted[i].Load()
			phone.Call(phone.Now(), rpc.LookCall(c.link, wire.KeyOf(phone.key), k, func(view fleet.View, heads []wire.ID, refusal fleet.Refusal) {
				if answers[view]++; answers[view] == min(len(asked), fleet.Quorum) {
					waiting--
				}
				if view == (fleet.View{}) || least > 0 && (len(heads) == 0 || heads[len(heads)-1].Height < least) {
					err = fmt.Errorf("a look gave the refusal %d, the view %x and the heads %v, after a receipt for height %d", uint8(refusal), view, heads, least)
				}
			}))
		}
	}
	waited := phone.Await(ctx, func() bool { return waiting == 0 })
	return errors.Join(err, waited)
}

// awaitService returns once a keeper has vouched for the heads of as many channels as a phone has. They are drawn evenly.
func (p *Phones) awaitService(ctx context.Context, keeper int) error {
	phone, err := p.newPhone()
	if err != nil {
		return err
	}
	defer phone.Close()
	var waiting []*channel
	for range ChannelsOfAPhone {
		waiting = append(waiting, &p.channels[rand.IntN(len(p.channels))]) //nolint:gosec // it is only load
	}
	for ; len(waiting) > 0 && err == nil; time.Sleep(lingerFor) {
		asked, open := waiting, len(waiting)
		waiting = nil
		for _, c := range asked {
			phone.Call(phone.Now(), rpc.LookCall(c.link, wire.KeyOf(phone.key), p.list.Keepers[keeper], func(view fleet.View, heads []wire.ID, _ fleet.Refusal) {
				if open--; view == (fleet.View{}) {
					waiting = append(waiting, c)
				} else if least := c.receipted[keeper].Load(); least > 0 && (len(heads) == 0 || heads[len(heads)-1].Height < least) {
					err = fmt.Errorf("after its restart a keeper gave the heads %v, though it had given a receipt for height %d", heads, least)
				}
			}))
		}
		waited := phone.Await(ctx, func() bool { return open == 0 })
		err = errors.Join(err, waited)
	}
	return err
}

func (p *Phones) newPhone() (*author, error) {
	phone := &author{key: newKey()}
	return phone, p.network.AsPhone(func() (err error) {
		phone.Client, err = dialin.Open(phone.key)
		return err
	})
}

// linger has an author acknowledge its receipts, as a phone does, before it may write again.
func (p *Phones) linger(ctx context.Context, a *author) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lingerFor)
	defer cancel()
	_ = a.Await(ctx, func() bool { return false }) // it ends by the timeout
	p.authors <- a
}

// Send gives a message to all three keepers, and waits until it is kept.
func (p *Phones) Send(ctx context.Context) error {
	c := &p.channels[Pick(len(p.channels))]
	return p.sendIn(ctx, c, c.newestHeads())
}

// WriteToAll gives each channel a message.
func (p *Phones) WriteToAll(ctx context.Context) error {
	return p.eachChannel(func(i int) error { return p.sendIn(ctx, &p.channels[i], p.channels[i].newestHeads()) })
}

func (p *Phones) sendIn(ctx context.Context, c *channel, deps []wire.ID) error {
	a := <-p.authors
	defer func() { go p.linger(ctx, a) }()
	b := wire.NewSolo(c.id, a.key, wire.Nonce{1}, deps, Payload())
	var views [fleet.Seats]fleet.View // of the receipts
	var latest fleet.View
	kept, asking := false, [fleet.Seats]bool{}
	var cancels []func()
	err := a.Await(ctx, func() bool {
		for i := 0; i < fleet.Seats && !kept; i++ {
			if asking[i] || views[i].Agrees(latest) {
				continue
			}
			call := rpc.DepositCall(c.link, wire.KeyOf(a.key), p.list.Keepers[i], b, func(view fleet.View, had bool, _ fleet.Refusal) {
				if asking[i] = false; had && view != (fleet.View{}) {
					kept = kept || view != views[i] && slices.Contains(views[:], view)
					views[i], latest = view, view
				}
				if had {
					c.receipted[i].Store(b.ID.Height)
				}
			})
			a.Call(a.Now(), call)
			asking[i], cancels = true, append(cancels, func() { a.Cancel(call) })
		}
		return kept
	})
	for _, cancel := range cancels {
		cancel()
	}
	if kept {
		c.advance(deps, b.ID)
	}
	return err
}
