package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	rate = 300 // messages a second
	// A bundle names each author's key once. With few authors, a payload of this size makes up a usual message's bytes.
	payloadSize = 122
	warmUp      = 6 * time.Second
)

// stream is a channel at its peak in which, as in a large one, most members only read.
type stream struct {
	members, writers int
	duration         time.Duration
}

// measure gives the median reader's figures for each delivery, since a few of the readers are the crew.
func (s stream) measure(ctx context.Context, g *group) (figures, error) {
	channel, err := s.gather(ctx, g)
	if err != nil {
		return nil, err
	}
	var sent []uint64
	var writing errgroup.Group
	writing.Go(func() (err error) {
		sent, err = s.write(ctx, g.members[:s.writers], channel)
		return err
	})
	readers := g.members[s.writers:]
	spent := make([]usage, len(readers))
	for _, wait := range []time.Duration{warmUp, s.duration} {
		_ = sleep(ctx, wait) // the writers say so too
		for i, m := range readers {
			spent[i] = m.spentSince(spent[i])
		}
	}
	if err := writing.Wait(); err != nil {
		return nil, err
	}
	var waits []float64
	memory := 0.0
	for _, m := range readers {
		if err := await(ctx, time.Minute, "all is read", func() bool { return m.read() == len(sent) }); err != nil {
			return nil, err
		}
		for _, at := range sent[rate*warmUp/time.Second:] {
			waits = append(waits, float64(m.readAt[at].UnixNano()-int64(at))/1e6)
		}
		memory = max(memory, m.mostMemoryMB())
	}
	median := func(of func(usage) float64) float64 {
		var all []float64
		for _, u := range spent {
			all = append(all, of(u))
		}
		return quantile(all, 0.5)
	}
	return figures{
		"cpu_us": median(func(u usage) float64 { return u.cpu / u.read }), "bytes": median(func(u usage) float64 { return u.bytes / u.read }),
		"flash_bytes":    median(func(u usage) float64 { return u.flash / u.read }),
		"switches_per_s": median(func(u usage) float64 { return u.switches / s.duration.Seconds() }),
		"packets_per_s":  median(func(u usage) float64 { return u.packets / s.duration.Seconds() }),
		"p50_ms":         quantile(waits, 0.5), "p99_ms": quantile(waits, 0.99), "memory_mb": memory,
	}, nil
}

func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[int(q*float64(len(values)))]
}

// gather starts the members, each of which follows the channel that it returns.
func (s stream) gather(ctx context.Context, g *group) (string, error) {
	first, err := g.start(ctx)
	if err != nil {
		return "", err
	}
	created, err := first.call(ctx, http.MethodPost, "channels", "", []byte(`{"name": "cost"}`))
	if err != nil {
		return "", err
	}
	invited, err := first.call(ctx, http.MethodGet, "channels/"+created.ID+"/invite", "", nil)
	for err == nil && len(g.members) < s.members {
		var m *member
		if m, err = g.start(ctx); err == nil {
			_, err = m.join(ctx, invited.Invite)
		}
	}
	for i := 0; err == nil && i < s.members; i++ {
		err = g.members[i].follow(ctx, created.ID)
	}
	if err != nil {
		return "", err
	}
	return created.ID, sleep(ctx, warmUp)
}

// write sends keyed messages at random times, and returns those times. Each payload begins with its own.
func (s stream) write(ctx context.Context, writers []*member, channel string) (sent []uint64, err error) {
	calls, ctx := errgroup.WithContext(ctx)
	next := time.Now()
	for end := next.Add(warmUp + s.duration); next.Before(end) && sleep(ctx, time.Until(next)) == nil; {
		at, payload := uint64(time.Now().UnixNano()), make([]byte, payloadSize)
		binary.BigEndian.PutUint64(payload, at)
		sent, next = append(sent, at), next.Add(time.Duration(rand.ExpFloat64()*float64(time.Second)/rate))
		calls.Go(func() error {
			_, err := writers[rand.IntN(len(writers))].call(ctx, http.MethodPost, "channels/"+channel+"/messages", strconv.FormatUint(at, 36), payload)
			return err
		})
	}
	return sent, calls.Wait()
}
