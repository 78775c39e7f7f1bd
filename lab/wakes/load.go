package wakes

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/dialin"
	"kestrel.example/skein/internal/proto/visit"
)

const (
	// channelsOfAPhone is how many a wake asks about.
	channelsOfAPhone = 15
	// authors is how many phones write, each in sessions that last.
	authors = 256
	// payloadBytes is a sealed text of 60 bytes.
	payloadBytes = 76
	// mostDeps is fewer than a message has room for.
	mostDeps = 100
	// patience is after how long a wake or a message counts as failed.
	patience = 10 * time.Second
)

// Phones is the load on a fleet.
type Phones struct {
	list     *fleet.List
	channels []channel
	authors  chan *author
}

type channel struct {
	link wire.Secret
	id   wire.ChannelID
	// receipted is a height for which the first keeper has given a receipt.
	receipted atomic.Uint64

	mu sync.Mutex
	// heads are those of the kept messages, in ascending order. The slice is only replaced.
	heads []wire.ID
}

type author struct {
	*dialin.Client
	key ed25519.PrivateKey
}

// Attach gives the fleet that many new channels.
func (f *Fleet) Attach(ctx context.Context, count int) (*Phones, error) {
	p := &Phones{list: f.pass.List, channels: make([]channel, count), authors: make(chan *author, authors)}
	for range authors {
		key := newKey()
		client, err := dialin.Open(key)
		if err != nil {
			return nil, err
		}
		p.authors <- &author{client, key}
	}
	errs := make([]error, count)
	var all sync.WaitGroup
	for i := range p.channels {
		c, a := &p.channels[i], <-p.authors
		c.link = invite.New("").Secret.Link()
		c.id = c.link.Channel()
		all.Go(func() {
			errs[i] = a.attach(ctx, f.pass.List, fleet.Ticket{Secret: c.link, Token: f.pass.Token, Introducers: []string{f.introducer}})
			p.authors <- a
		})
	}
	if all.Wait(); errors.Join(errs...) != nil {
		return nil, errs[slices.IndexFunc(errs, func(err error) bool { return err != nil })]
	}
	return p, f.AwaitReady(ctx, count)
}

func (a *author) attach(ctx context.Context, list *fleet.List, ticket fleet.Ticket) (refusal error) {
	config := visit.Config{Secret: ticket.Secret, Self: wire.KeyOf(a.key), Sessions: a.Endpoint, Touch: func() {}}
	attacher := visit.Attach(a.Now(), config, list, ticket)
	err := a.Await(ctx, func() bool {
		list, refusal = attacher.Tick(a.Now())
		return list != nil || refusal != nil
	})
	return errors.Join(err, refusal)
}

// pick draws a channel by Zipf's law.
func (p *Phones) pick() *channel {
	return &p.channels[int(math.Pow(float64(len(p.channels)+1), rand.Float64()))-1] //nolint:gosec // it is only load
}

// Wake shakes hands with the first keeper, from a new socket, and asks for the heads of some channels.
func (p *Phones) Wake(ctx context.Context) error {
	key := newKey()
	client, err := dialin.Open(key)
	if err != nil {
		return err
	}
	defer client.Close()
	waiting := channelsOfAPhone
	for range waiting {
		c := p.pick()
		least := c.receipted.Load()
		client.Call(client.Now(), visit.LookCall(c.link, wire.KeyOf(key), p.list.Keepers[0], func(view fleet.View, heads []wire.ID, refusal fleet.Refusal) {
			if waiting--; view == (fleet.View{}) || least > 0 && (len(heads) == 0 || heads[len(heads)-1].Height < least) {
				err = fmt.Errorf("a look gave the refusal %d, the view %x and the heads %v, after a receipt for height %d", uint8(refusal), view, heads, least)
			}
		}))
	}
	return errors.Join(client.Await(ctx, func() bool { return waiting == 0 }), err)
}

// Send gives a message to all three keepers, and waits until it is kept.
func (p *Phones) Send(ctx context.Context) error {
	c, a := p.pick(), <-p.authors
	defer func() { p.authors <- a }()
	c.mu.Lock()
	deps := c.heads[max(0, len(c.heads)-mostDeps):]
	c.mu.Unlock()
	b := wire.NewSolo(c.id, a.key, wire.Nonce{1}, deps, fmt.Appendf(nil, "%*d", payloadBytes, rand.Uint64())) //nolint:gosec // it is only load
	var views [fleet.Seats]fleet.View // of the receipts
	var latest fleet.View
	kept, asking := false, [fleet.Seats]bool{}
	var cancels []func()
	err := a.Await(ctx, func() bool {
		for i := 0; i < fleet.Seats && !kept; i++ {
			if asking[i] || views[i].Agrees(latest) {
				continue
			}
			call := visit.DepositCall(c.link, wire.KeyOf(a.key), p.list.Keepers[i], b, func(view fleet.View, had bool, _ fleet.Refusal) {
				if asking[i] = false; had && view != (fleet.View{}) {
					kept = kept || view != views[i] && slices.Contains(views[:], view)
					views[i], latest = view, view
				}
				if had && i == 0 {
					c.receipted.Store(b.ID.Height)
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
		c.mu.Lock()
		defer c.mu.Unlock()
		c.heads = slices.DeleteFunc(append(slices.Clone(c.heads), b.ID), func(id wire.ID) bool { return slices.Contains(deps, id) })
		slices.SortFunc(c.heads, wire.ID.Compare)
	}
	return err
}

// Outcome describes the calls of one run.
type Outcome struct {
	Calls, Failed int
	// The times are from when a call was due. One that failed counts with the time that it took.
	P50, P99, Max time.Duration
	// Err is that of some call that failed.
	Err error
}

// Run starts calls at an even rate, whether or not the earlier ones have ended.
func Run(ctx context.Context, perSecond int, duration time.Duration, call func(context.Context) error) Outcome {
	count := int(duration.Seconds() * float64(perSecond))
	took, errs, began := make([]time.Duration, count), make([]error, count), time.Now()
	var all sync.WaitGroup
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			errs[i] = call(ctx)
			took[i] = time.Since(due)
		})
	}
	if all.Wait(); count == 0 {
		return Outcome{}
	}
	slices.Sort(took)
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	return Outcome{Calls: count, Failed: len(errs), P50: took[count/2], P99: took[count*99/100], Max: took[count-1], Err: errors.Join(errs[:min(1, len(errs))]...)}
}
