package keeper_test

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/keeper"
	"kestrel.example/skein/internal/proto/keeper/replica"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

const step = 5 * time.Millisecond

var operator = ed25519.NewKeyFromSeed(make([]byte, 32))

// world has three keepers and any phones. A packet and a commit each take one step.
type world struct {
	t       *testing.T
	now     mono.Time
	list    *fleet.List
	nodes   []*node
	keepers []*node
	flying  []packet
	gateway push.Gateway
	// Packets wait in held for as long as hold says so.
	hold func(packet) bool
	held []packet
}

type packet struct {
	from, to netip.AddrPort
	data     []byte
}

type node struct {
	*engine.Node // nil while it is down
	w            *world
	addr         netip.AddrPort
	key          ed25519.PrivateKey
	disk         *memdisk.Disk
	keeper       *keeper.Keeper
	boots        byte
	cutOff       bool
	onEvent      func(engine.Event)
	skew         time.Duration
	bytes        int64
	// configure, unless nil, changes the engine's configuration at each start.
	configure func(*engine.Config)
	// sheds, unless nil, chooses the calls that a keeper postpones.
	sheds func(request []byte) bool
	// ownCommits is true while the test runs the node's commits.
	ownCommits bool
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newWorld(t *testing.T) *world {
	w := &world{t: t}
	var listed []fleet.Keeper
	for range fleet.Seats {
		listed = append(listed, w.newKeeper().listed())
	}
	w.list = fleet.Found(listed)
	must(0, w.list.Sign(operator))
	for _, k := range w.keepers {
		k.start()
	}
	w.run(time.Second)
	return w
}

func (w *world) newNode() *node {
	number := byte(len(w.nodes) + 1)
	n := &node{w: w, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, number}), 7500), disk: memdisk.New()}
	n.key, w.nodes = ed25519.NewKeyFromSeed(slices.Repeat([]byte{number}, 32)), append(w.nodes, n)
	return n
}

func (w *world) newKeeper() *node {
	k := w.newNode()
	must(0, keeper.Found(k.disk))
	w.keepers = append(w.keepers, k)
	return k
}

func (n *node) listed() fleet.Keeper { return fleet.Keeper{Key: wire.KeyOf(n.key), Addr: n.addr} }

func (w *world) wall() time.Time { return time.Unix(2e9, int64(w.now)) }

func (n *node) wall() time.Time { return n.w.wall().Add(n.skew) }

func (n *node) start() {
	w := n.w
	n.boots++
	keeps := slices.Contains(w.keepers, n)
	config := engine.Config{
		FS: n.disk, Rand: rand.NewChaCha8([32]byte{n.key[0], n.boots}), Codec: wire.Direct{}, Out: n, Wall: n.wall, Key: n.key, Server: keeps, Gateway: w.gateway,
		AuditLooks: func(err error) { w.t.Error(err) },
		Sheds:      func(request []byte) bool { return n.sheds != nil && n.sheds(request) },
	}
	if n.configure != nil {
		n.configure(&config)
	}
	n.Node = must(engine.Open(w.now, config))
	if keeps {
		n.keeper = must(keeper.Start(w.now, n.Node, keeper.Config{FS: n.disk, Wall: w.wall, List: w.list, Bytes: n.bytes}))
	}
}

func (n *node) wipe() {
	n.disk = memdisk.New()
	n.start()
}

func (n *node) Packet(to netip.AddrPort, data []byte, _ []engine.Cargo) {
	if !n.cutOff {
		n.w.flying = append(n.w.flying, packet{n.addr, to, slices.Clone(data)})
	}
}

func (n *node) Event(e engine.Event) {
	if n.onEvent != nil {
		n.onEvent(e)
	}
}

// auditBoards fails the test if a keeper's board would give a node an answer that the channel's handler would not. The nodes take turns.
// It does so only every few steps, but each look that the board answers is audited too.
func (w *world) auditBoards() {
	const auditEvery = 7 * mono.Time(step)
	if w.now%auditEvery != 0 {
		return
	}
	client := wire.KeyOf(w.nodes[int(w.now/auditEvery)%len(w.nodes)].key)
	for _, k := range w.keepers {
		if k.Node == nil {
			continue
		}
		if err := k.AuditBoard(client); err != nil {
			w.t.Fatalf("at %v, keeper %v: %v", w.now, k.addr, err)
		}
	}
}

func (w *world) run(d time.Duration) {
	for range d / step {
		flying := slices.Concat(w.held, w.flying)
		w.now, w.flying, w.held = w.now.Add(step), nil, nil
		for _, p := range flying {
			if w.hold != nil && w.hold(p) {
				w.held = append(w.held, p)
			} else if to := w.nodes[p.to.Addr().As4()[3]-1]; to.Node != nil && !to.cutOff {
				to.Receive(w.now, p.from, p.data)
			}
		}
		for _, n := range w.nodes {
			if n.Node == nil {
				continue
			}
			if n.Deadline() <= w.now {
				n.Tick(w.now)
			}
			if n.ownCommits {
				continue
			}
			if commit := n.BeginCommit(w.now); commit != nil {
				_ = commit.Run()
				n.FinishCommit(w.now, commit)
			}
		}
		w.auditBoards()
	}
}

func (w *world) within(d time.Duration, what string, done func() bool) {
	w.t.Helper()
	for end := w.now.Add(d); !done(); w.run(step) {
		if w.now >= end {
			w.t.Fatalf("not within %v: %s", d, what)
		}
	}
}

func (w *world) pass(a fleet.Admission) fleet.Pass {
	return fleet.Pass{List: w.list, Token: must(a.Sign(operator))}
}

// change tells only the first keeper.
func (w *world) change(edit func(*fleet.List)) {
	w.list = w.list.Next()
	edit(w.list)
	must(0, w.list.Sign(operator))
	w.keepers[0].keeper.Serve(w.now, w.list.Fleet, replica.PublishRequest(w.list))
	w.run(time.Second)
}

// member is a phone in one channel.
type member struct {
	*engine.Channel
	phone *node
}

func secret(room byte) wire.Secret { return wire.Secret{room}.With(wire.Sealed) }

func (w *world) join(room byte) member {
	phone := w.newNode()
	phone.start()
	return phone.join(room)
}

func (n *node) join(room byte) member {
	m, w := member{phone: n}, n.w
	m.phone.Join(w.now, engine.Settings{Secret: secret(room), Name: "a private name"}, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.within(time.Second, "the join", func() bool { return m.Channel != nil })
	return m
}

func (m member) attach(pass fleet.Pass) error {
	m.phone.w.t.Helper()
	result := errors.ErrUnsupported
	m.AttachFleet(m.phone.w.now, pass, func(err error) { result = err })
	m.phone.w.within(10*time.Second, "the attachment", func() bool { return !errors.Is(result, errors.ErrUnsupported) })
	return result
}

// attached is a member with a pass that has no limits.
func (w *world) attached(room byte) member {
	m := w.join(room)
	must(0, m.attach(w.pass(fleet.Admission{Account: "app"})))
	return m
}

func (m member) send(text string) wire.ID {
	id, _, err := m.Send(m.phone.w.now, "", []byte(text))
	return must(id, err)
}

func (m member) keep(text string) wire.ID {
	m.phone.w.t.Helper()
	id := m.send(text)
	m.phone.w.within(5*time.Second, "the keeping", func() bool { return m.Kept(id) })
	return id
}

// holders counts the keepers that have a message.
func (w *world) holders(room byte, id wire.ID) (count int) {
	for _, k := range w.keepers {
		if k.Node != nil && k.Channel(secret(room).Channel()) != nil && k.Channel(secret(room).Channel()).Holds(id) {
			count++
		}
	}
	return count
}

func (n *node) ready() bool {
	status := n.keeper.Status(n.w.now)
	return status.Ready == status.Seats && status.Seats > 0
}
