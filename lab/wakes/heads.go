package wakes

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// SetHeads leaves each channel with so many heads, as if that many members had written at the same time. It returns the mean
// number that the first keeper then shows. That differs if the keepers have packed some of those messages.
func (p *Phones) SetHeads(ctx context.Context, count int) (mean float64, _ error) {
	if count < 1 || count > mostDeps {
		return 0, fmt.Errorf("a channel can have 1 to %d heads", mostDeps)
	}
	if err := p.eachChannel(func(i int) error { return p.readHeads(ctx, &p.channels[i]) }); err != nil {
		return 0, err
	}
	deps := map[int][]wire.ID{}
	for i := range p.channels {
		if heads := p.channels[i].newestHeads(); len(heads) != count {
			deps[i] = heads
		}
	}
	// The channels take turns, so that none counts as busy.
	for range count {
		err := p.eachChannel(func(i int) error {
			if cited, differs := deps[i]; differs {
				return p.sendIn(ctx, &p.channels[i], cited)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	err := p.eachChannel(func(i int) error { return p.readHeads(ctx, &p.channels[i]) })
	for i := range p.channels {
		mean += float64(len(p.channels[i].allHeads())) / float64(len(p.channels))
	}
	return mean, err
}

// eachChannel calls a function with the number of each channel, for as many at once as there are authors.
func (p *Phones) eachChannel(use func(channel int) error) error {
	var all errgroup.Group
	all.SetLimit(Authors)
	for i := range p.channels {
		all.Go(func() error { return use(i) })
	}
	return all.Wait()
}

// readHeads replaces a channel's heads by the first keeper's.
func (p *Phones) readHeads(ctx context.Context, c *channel) (err error) {
	a := <-p.authors
	defer func() { go p.linger(ctx, a) }()
	answered := false
	a.Call(a.Now(), rpc.LookCall(c.link, wire.KeyOf(a.key), p.list.Keepers[0], func(view fleet.View, heads []wire.ID, refusal fleet.Refusal) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if answered = true; view == (fleet.View{}) {
			err = fmt.Errorf("a look at an idle keeper gave no view, and the refusal %d", uint8(refusal))
		}
		c.heads = heads
	}))
	waited := a.Await(ctx, func() bool { return answered })
	return errors.Join(err, waited)
}
