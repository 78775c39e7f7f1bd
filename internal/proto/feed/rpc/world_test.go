package rpc

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/store"
)

const trip = 100 * time.Millisecond

var (
	secret  = wire.Secret{1}
	channel = secret.Channel()
)

func privateKey(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, 32))
}

// world is three keepers and some phones, a round trip apart. The keepers pass nothing to each other, and disks take no time.
type world struct {
	*testing.T
	now     mono.Time
	rand    *rand.Rand
	loss    float64
	list    *fleet.List
	nodes   []*node
	keepers []*node
	air     []packet
	jobs    offload.Queue
}

type packet struct {
	at       mono.Time
	from, to *node
	data     []byte
}

// node is a keeper or a phone.
type node struct {
	nudged int
	*causal.Graph
	w        *world
	private  ed25519.PrivateKey
	addr     netip.AddrPort
	endpoint *session.Endpoint
	dead     bool
	// sent counts its packets and their bytes.
	sent, bytes int
	// parsed counts the bundles that were read from its log in their parsed form.
	parsed int

	log map[wire.ID]*wire.Bundle
	// ids holds those of the log in ascending order, and order in the order of their delivery.
	ids, order, heads []wire.ID
	intake            feed.Intake
	// callsBack holds what the endpoint's streams have asked for.
	callsBack []func(mono.Time)

	// hands is true for a keeper whose carrier never publishes what it is handed.
	hands bool
	// slow, if set, gets the storing of each deposit, to do when it likes.
	slow func(store func())
	// bars is true for one that serves nobody.
	bars      bool
	handler   *Handler
	view      fleet.View
	full      fleet.Refusal
	summons   Summons
	allowance Allowance

	// drops is true for a phone that loses what it takes.
	drops  bool
	client *Client
	unkept []*wire.Bundle
	kept   int
	logged int64
	spare  Spare
	thin   folder.Thin
	floor  uint64
	// downlink is in bytes a second, or 0 for no limit. The line is free at freeAt.
	downlink int
	freeAt   mono.Time
	// So are uplink and sentAt, the other way.
	uplink int
	sentAt mono.Time
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, now: 1, rand: rand.New(rand.NewPCG(seed, 0))}
	var listed []fleet.Keeper
	for range fleet.Seats {
		k := w.add()
		k.handler, k.view = NewHandler(reception{k}, k, secret), fleet.View{1}
		k.endpoint.Handler = func(now mono.Time, r session.Request) { Serve(now, reception{k}, r) }
		w.keepers, listed = append(w.keepers, k), append(listed, fleet.Keeper{Key: wire.KeyOf(k.private), Addr: k.addr})
	}
	w.list = fleet.Found(listed)
	return w
}

func (w *world) add() *node {
	i := len(w.nodes)
	n := &node{w: w, private: privateKey(i), addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)), log: map[wire.ID]*wire.Bundle{}}
	n.Graph = causal.New(n, wire.Direct{}, channel)
	n.endpoint = session.New(session.Config{
		Key: n.private, Suite: linktest.Unsigned{}, Entropy: rand.NewChaCha8([32]byte{byte(i)}), Jobs: &w.jobs, Send: n.send,
		Room: n.intake.Room, Back: func(_ session.Effort, call func(mono.Time)) { n.callsBack = append(n.callsBack, call) },
	})
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) phone() *node {
	p := w.add()
	p.client = New(Config{Secret: secret, Self: wire.KeyOf(p.private), Sessions: p.endpoint, Intake: &p.intake, Touch: func() {}}, p, w.list)
	p.client.Wake(w.now)
	return p
}

func (n *node) send(to netip.AddrPort, data []byte) {
	if n.sent, n.bytes = n.sent+1, n.bytes+len(data); !n.dead && n.w.rand.Float64() >= n.w.loss {
		n.w.launch(packet{n.w.now.Add(trip / 2), n, n.w.nodes[to.Port()], slices.Clone(data)})
	}
}

// launch queues a packet at its sender's uplink and its receiver's downlink, for up to two round trips at each.
func (w *world) launch(p packet) {
	if p.from.uplink > 0 {
		if p.from.sentAt.Sub(p.at) > 2*trip {
			return
		}
		p.at = max(p.at, p.from.sentAt).Add(time.Duration(len(p.data)) * time.Second / time.Duration(p.from.uplink))
		p.from.sentAt = p.at
	}
	if p.to.downlink > 0 {
		if p.to.freeAt.Sub(p.at) > 2*trip {
			return
		}
		p.at = max(p.at, p.to.freeAt).Add(time.Duration(len(p.data)) * time.Second / time.Duration(p.to.downlink))
		p.to.freeAt = p.at
	}
	at := len(w.air)
	for at > 0 && w.air[at-1].at > p.at {
		at--
	}
	w.air = slices.Insert(w.air, at, p)
}

func (w *world) step() (next mono.Time) {
	for _, job := range w.jobs.Take() {
		job.Run()
		job.Done(w.now)
	}
	next = mono.Never
	for _, n := range w.nodes {
		var part interface {
			Deadline() mono.Time
			Tick(mono.Time)
		} = n.handler
		if n.handler == nil {
			part = n.client
		}
		if part.Deadline() <= w.now {
			part.Tick(w.now)
		}
		for n.endpoint.Flush(w.now); len(n.callsBack) > 0; n.endpoint.Flush(w.now) {
			calls := n.callsBack
			n.callsBack = nil
			for _, call := range calls {
				call(w.now)
			}
		}
		next = min(next, part.Deadline(), n.endpoint.Deadline())
	}
	return next
}

// run plays for a time, or until done is true, and reports that.
func (w *world) run(limit time.Duration, done func() bool) bool {
	for end := w.now.Add(limit); ; {
		next := w.step()
		if done != nil && done() {
			return true
		}
		if len(w.air) > 0 {
			next = min(next, w.air[0].at)
		}
		if w.now = min(max(w.now, next), end); next > end {
			return false
		}
		if len(w.air) > 0 && w.air[0].at <= w.now {
			p := w.air[0]
			if w.air = w.air[1:]; !p.to.dead {
				p.to.endpoint.Receive(w.now, p.from.addr, p.data)
			}
		}
	}
}

// within fails unless done becomes true in so many round trips.
func (w *world) within(trips int, what string, done func() bool) {
	w.Helper()
	began := w.now
	if ok := w.run(10*time.Minute, done); !ok || w.now.Sub(began) > time.Duration(trips)*trip+trip/4 {
		w.Fatalf("%s: done is %v after %v, and %d round trips were allowed", what, ok, w.now.Sub(began), trips)
	}
}

func (n *node) look() func() bool {
	round := n.client.Look(n.w.now)
	return func() bool { return n.client.Ended(round) }
}

// chain signs messages of which the first follows the node's log, and each other the one before.
func (n *node) chain(count, size int) (chain []*wire.Bundle) {
	deps := slices.Clone(n.heads)
	for range count {
		r := n.w.rand.Uint32()
		b := wire.NewSolo(channel, n.private, wire.Nonce{byte(r), byte(r >> 8), byte(r >> 16)}, deps, make([]byte, size))
		chain, deps = append(chain, b), []wire.ID{b.ID}
	}
	return chain
}

func (n *node) write(count, size int) []*wire.Bundle {
	chain := n.chain(count, size)
	give(chain, n)
	n.unkept = append(n.unkept, chain...)
	n.client.Changed(n.w.now)
	return chain
}

func (n *node) allKept() bool { return len(n.unkept) == 0 }

func give(bundles []*wire.Bundle, to ...*node) {
	for _, n := range to {
		for _, b := range bundles {
			if !n.Holds(b.ID) {
				_ = n.Add(b, causal.Origin{})
			}
		}
		if n.handler != nil {
			n.handler.Tick(n.w.now)
		}
	}
}

func (n *node) Has(id wire.ID) bool            { return n.log[id] != nil }
func (n *node) Satisfied(id wire.ID) bool      { return n.Has(id) }
func (n *node) Settled(id wire.ID) bool        { return n.Has(id) }
func (n *node) Had(id wire.ID) bool            { return n.Has(id) }
func (n *node) Holds(id wire.ID) bool          { return n.Has(id) || n.Graph.Holds(id) }
func (n *node) IgnoresCites(*wire.Bundle) bool { return false }
func (n *node) Heads() []wire.ID               { return n.heads }
func (n *node) Top() uint64                    { return topOf(n.heads) }
func (n *node) FetchFrom() uint64              { return n.floor }
func (n *node) WholeFrom() uint64              { return 0 }
func (n *node) Fetches() bool                  { return true }
func (n *node) Syncing(wire.ID) bool           { return false }
func (n *node) NewerList(fleet.Keeper)         {}
func (n *node) Crowd() bool                    { return false }
func (n *node) Subscribed() bool               { return false }
func (n *node) Touch()                         {}
func (n *node) RefusesDeposit() fleet.Refusal  { return n.full }

func (n *node) Standing(wire.Key) (fleet.View, fleet.Refusal) {
	if n.bars {
		return fleet.View{}, fleet.Barred
	}
	return n.view, 0
}

func (n *node) Subscribe(_ wire.Key, _ []byte, done func(push.Answer)) { done(push.Answer{}) }

func (n *node) Summons() Summons               { return n.summons }
func (n *node) Watches(wire.Key, func() bool)  {}
func (n *node) Confer(wire.Key, []byte) []byte { return nil }

func (n *node) Void(wire.ID) bool      { return false }
func (n *node) RecordSync() RecordSync { return nil }
func (n *node) StoresRecords() bool    { return false }
func (n *node) Bytes() int64           { return n.logged }
func (n *node) Spare() Spare           { return n.spare }
func (n *node) Serves(wire.Key) bool   { return true }

func (n *node) Invite(client netip.AddrPort, rate float64) {
	n.endpoint.Handler = func(now mono.Time, r session.Request) {
		Help(now, func(wire.ChannelID) *Client { return n.client }, r)
	}
	n.endpoint.Invite(n.w.now, client, rate)
}

func (n *node) Append(b *wire.Bundle) error {
	n.logged += int64(len(b.Raw))
	at, _ := slices.BinarySearchFunc(n.ids, b.ID, wire.ID.Compare)
	n.log[b.ID], n.ids, n.order = b, slices.Insert(n.ids, at, b.ID), append(n.order, b.ID)
	n.heads = slices.SortedFunc(slices.Values(append(slices.DeleteFunc(slices.Clone(n.heads), b.Covers), b.ID)), wire.ID.Compare)
	return nil
}

func (n *node) List(from wire.ID, below uint64, into []wire.ID) []wire.ID {
	for at, _ := slices.BinarySearchFunc(n.ids, from, wire.ID.Compare); at < len(n.ids) && n.ids[at].Height < below && len(into) < cap(into); at++ {
		into = append(into, n.ids[at])
	}
	return into
}

func (n *node) Locate(id wire.ID) (store.Cursor, bool) {
	at := slices.Index(n.order, id)
	return store.Cursor(max(at, 0)), at >= 0
}

func (n *node) IDAt(at store.Cursor) wire.ID {
	if int(at) >= len(n.order) {
		return wire.ID{}
	}
	return n.order[at]
}

func (n *node) BundleAt(at store.Cursor) *wire.Bundle { return n.Bundle(n.IDAt(at)) }

func (n *node) Bundle(id wire.ID) *wire.Bundle {
	if n.Has(id) {
		n.parsed++
	}
	return n.log[id]
}

func (n *node) FirstAbove(height uint64) store.Cursor {
	if at := slices.IndexFunc(n.order, func(id wire.ID) bool { return id.Height > height }); at >= 0 {
		return store.Cursor(at)
	}
	return store.Cursor(len(n.order))
}

func (n *node) BytesFrom(from store.Cursor) (bytes int64) {
	for _, id := range n.order[from:] {
		bytes += int64(len(n.log[id].Raw))
	}
	return bytes
}

func (n *node) Scan(from store.Cursor, bytes int, wanted func(wire.ID) bool) (records []store.Stored, _ store.Cursor, ended bool) {
	for ; int(from) < len(n.order) && bytes > 0; from++ {
		if b := n.log[n.order[from]]; wanted(b.ID) {
			records, bytes = append(records, store.Stored{ID: b.ID, Raw: b.Raw}), bytes-len(b.Raw)
		}
	}
	return records, from, int(from) >= len(n.order)
}

func (n *node) Latest(yield func(wire.ID) bool) {
	for _, id := range slices.Backward(n.order) {
		if !yield(id) {
			return
		}
	}
}

func (n *node) Parks(id wire.ID) bool               { return n.Graph.Holds(id) }
func (n *node) Parked(from, below uint64) []wire.ID { return n.Between(from, below) }
func (n *node) Partial() (wire.ID, []byte)          { return n.thin.Part.ID, n.thin.Part.Start() }
func (n *node) SetPartial(id wire.ID, start []byte) { n.thin.Part = folder.PartOf(id, start) }

func (n *node) Take(_ wire.Key, raws [][]byte, done func(mono.Time)) {
	for _, raw := range raws {
		if b, err := wire.Parse(channel, raw); err == nil && !n.drops {
			give([]*wire.Bundle{b}, n)
		}
	}
	done(n.w.now)
}

func (n *node) TakeBranch(from wire.Key, raws [][]byte, _ []wire.ID, done func(mono.Time)) {
	n.Take(from, raws, done)
}

func (n *node) Thin() folder.Thin               { return n.thin }
func (n *node) SetThin(thin folder.Thin)        { n.thin = thin }
func (n *node) OnDisk(id wire.ID) bool          { return n.Has(id) }
func (n *node) Passed() []wire.ID               { return nil }
func (n *node) Offered(wire.ID)                 {}
func (n *node) Nudge()                          { n.nudged++ }
func (n *node) Register(wire.Key, Registration) {}

func (n *node) WithFleet([]link.MemberID) []link.MemberID { return nil }

func (n *node) TakeDeposit(from wire.Key, raws [][]byte, patient bool, done func(mono.Time, bool)) {
	if patient && n.hands {
		done(n.w.now, true)
		return
	}
	store := func() { n.Take(from, raws, func(now mono.Time) { done(now, false) }) }
	if n.slow != nil {
		n.slow(store)
		return
	}
	store()
}

func (n *node) TakeGenuine(from wire.Key, messages []*wire.Bundle) (handed bool) {
	var raws [][]byte
	for _, b := range messages {
		raws = append(raws, b.Raw)
	}
	n.TakeDeposit(from, raws, false, func(mono.Time, bool) {})
	return false
}

func (n *node) Unkept(bytes int) (messages []*wire.Bundle, _ bool) {
	for i := 0; i < len(n.unkept) && bytes > 0; i++ {
		messages, bytes = append(messages, n.unkept[i]), bytes-len(n.unkept[i].Raw)
	}
	return messages, false
}

func (n *node) Kept(message *wire.Bundle, _ uint64) {
	if holders := slices.DeleteFunc(slices.Clone(n.w.keepers), func(k *node) bool { return !k.Has(message.ID) }); len(holders) < fleet.Quorum {
		n.w.Errorf("%v is called kept with %d holders", message.ID, len(holders))
	}
	n.unkept, n.kept = n.unkept[slices.Index(n.unkept, message)+1:], n.kept+1
}

type reception struct{ n *node }

func (r reception) Key() wire.Key                                    { return wire.KeyOf(r.n.private) }
func (r reception) Allowance() *Allowance                            { return &r.n.allowance }
func (r reception) List() *fleet.List                                { return r.n.w.list }
func (r reception) Handler(wire.ChannelID) (*Handler, fleet.Refusal) { return r.n.handler, 0 }
func (r reception) Admit(fleet.Ticket) fleet.Refusal                 { return r.n.full }
