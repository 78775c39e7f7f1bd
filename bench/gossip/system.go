// Package gossip runs go-libp2p-pubsub's gossipsub in the lab, over TCP, set up as go-waku's relay
// sets it or with a [Tuning].
//
// It is the relay without the rest of go-waku: no envelope round the payload, no validator, no discovery
// and no metrics. Each of those would only cost it bytes, CPU or memory.
package gossip

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm"
	"kestrel.example/skein/lab/swarm/record"
)

var errNoHistory = errors.New("gossipsub keeps no history")

// System is gossipsub as a [swarm.System]. It opens its own sockets, so it needs a [swarm.Network].
type System struct{ Tuning Tuning }

// Open implements swarm.System.
func (s System) Open(p *swarm.Phone) (swarm.Node, error) {
	key, self, err := identity(p.Addr(p.Index))
	if err != nil {
		return nil, err
	}
	h, err := libp2p.New(libp2p.Identity(key), libp2p.ListenAddrs(self.Addrs...),
		libp2p.Transport(tcp.NewTCPTransport), libp2p.DisableRelay(), libp2p.DisableMetrics())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n := &node{host: h, stop: cancel, channels: map[int]*channel{}}
	if err := n.join(ctx, p, s.Tuning); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Introduce implements swarm.System. Phones are given each other's addresses, so it has nothing to do.
func (System) Introduce(ctx context.Context, _ *swarm.Phone) error {
	<-ctx.Done()
	return nil
}

// Preload implements swarm.System.
func (System) Preload(*plan.Plan, int, string) (record.Position, error) {
	return record.Position{}, errNoHistory
}

type node struct {
	host     host.Host
	stop     context.CancelFunc
	channels map[int]*channel
}

type channel struct {
	topic   *pubsub.Topic
	inbox   *pubsub.Subscription
	reading sync.Mutex // a message can be read only once
}

func (n *node) join(ctx context.Context, p *swarm.Phone, t Tuning) error {
	h := n.host
	if t.Batch > 0 {
		h = batchingHost{h, t.Batch}
	}
	router, err := pubsub.NewGossipSub(ctx, h, t.routerOptions()...)
	if err != nil {
		return err
	}
	for _, c := range p.Channels {
		topic, err := router.Join(strconv.Itoa(c.Index))
		if err != nil {
			return err
		}
		inbox, err := topic.Subscribe(pubsub.WithBufferSize(queueLength))
		if err == nil && t.Score {
			err = topic.SetScoreParams(topicScore())
		}
		if err != nil {
			return err
		}
		n.channels[c.Index] = &channel{topic: topic, inbox: inbox}
		for _, candidates := range candidateLists(p, c, t.Dials) {
			go keepOnePeer(ctx, n.host, candidates)
		}
	}
	return nil
}

// candidateLists deals a channel's other members into one list for each dial, in an order that the
// scenario's seed decides.
func candidateLists(p *swarm.Phone, c swarm.Channel, dials int) [][]netip.AddrPort {
	others := slices.DeleteFunc(slices.Clone(c.Members), func(m int32) bool { return int(m) == p.Index })
	rand.New(rand.NewChaCha8(p.KeySeed)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lists := make([][]netip.AddrPort, min(dials, len(others)))
	for i, member := range others {
		lists[i%len(lists)] = append(lists[i%len(lists)], p.Addr(int(member)))
	}
	return lists
}

func (n *node) Send(ctx context.Context, send plan.Send) (wire.ID, error) {
	return wire.ID{}, n.channels[send.Channel].topic.Publish(ctx, send.Payload)
}

func (n *node) Follow(ctx context.Context, index int, _ record.Position, got func(swarm.Delivery)) error {
	c := n.channels[index]
	if !c.reading.TryLock() {
		return errNoHistory
	}
	defer c.reading.Unlock()
	for {
		m, err := c.inbox.Next(ctx)
		if err != nil {
			return err
		}
		got(swarm.Delivery{Payload: m.GetData()})
	}
}

func (*node) Confirmed(int, wire.ID) bool { return false }

func (n *node) Close() error {
	n.stop()
	return n.host.Close()
}
