package aclsync_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/aclsync"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

const (
	oneWay = 40 * time.Millisecond
	loss   = 0.15
)

func keyOf(number int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(number)))
}

var (
	channel          wire.ChannelID
	owner, inviteKey = keyOf(-1), keyOf(-2)
	invite           = record.Draft{Kind: record.Invite, Subject: wire.KeyOf(inviteKey), Role: record.Writer}.Sign(channel, owner)
)

func join(number int) *record.Record {
	return record.Draft{Kind: record.Join, Under: invite.ID, Subject: wire.KeyOf(keyOf(number))}.Sign(channel, inviteKey, keyOf(number))
}

type member struct {
	*acllog.Log
	exchange  *aclsync.Exchange
	out       pacetest.Sender
	queued    []pacetest.Frame
	links     map[int]*mesh.Peer
	shunned   int
	storing   bool
	unfounded []policy.Seat
}

func (m *member) Links(_ wire.Key, roles bool) bool { return roles }

func (m *member) Principal(key wire.Key) wire.Key { return key }
func (m *member) Changing() bool                  { return m.storing }
func (m *member) Admit(*mesh.Peer, [][]byte)      {}
func (m *member) Expel(*mesh.Peer)                {}
func (m *member) Shun(*mesh.Peer)                 { m.shunned++ }
func (m *member) Unfounded(seat policy.Seat)      { m.unfounded = append(m.unfounded, seat) }

// world is members that each know only their own join at first, and links that lose frames.
type world struct {
	t       *testing.T
	rng     *rand.Rand
	now     mono.Time
	members []*member
	bytes   int
	// rate, unless 0, is how many of a member's frames leave in a step.
	rate int
}

func newWorld(t *testing.T, count int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(1, 1))}
	for i := range count {
		m := &member{Log: acllog.Open(channel, wire.Direct{}, policy.New(wire.KeyOf(owner)), []*record.Record{invite, join(i)}, folder.Records{}), links: map[int]*mesh.Peer{}}
		m.exchange = aclsync.New(aclsync.Config{Self: wire.KeyOf(keyOf(i)), State: m.State, Codec: wire.Direct{}, Rand: w.rng, Out: &m.out, Member: m, StoreAwaited: func([]record.ID) {}})
		w.members = append(w.members, m)
	}
	return w
}

func (w *world) link(a, b int) {
	for _, ends := range [][2]int{{a, b}, {b, a}} {
		p := mesh.NewPeer(ends[1], 2*oneWay)
		p.Key, w.members[ends[0]].links[ends[1]] = wire.KeyOf(keyOf(ends[1])), p
		w.members[ends[0]].exchange.Up(w.now, p)
	}
}

func (w *world) give(to int, records ...*record.Record) {
	for _, r := range records {
		w.members[to].Add(r)
	}
	w.members[to].exchange.Added(w.now, records)
}

func (w *world) step() {
	var flying [][]pacetest.Frame
	for _, m := range w.members {
		m.exchange.Tick(w.now)
		m.queued = append(m.queued, m.out.Take()...)
		leaving := min(cmp.Or(w.rate, len(m.queued)), len(m.queued))
		flying, m.queued = append(flying, m.queued[:leaving]), m.queued[leaving:]
	}
	w.now = w.now.Add(oneWay)
	for from, frames := range flying {
		for _, f := range frames {
			if w.bytes += len(f.Data); w.rng.Float64() < loss {
				continue
			}
			to := w.members[f.To.Slot]
			for r := wire.NewReader(f.Data); r.Len() > 0; {
				to.exchange.Receive(w.now, to.links[from], frame.Kind(r.Byte()), r.Sized())
			}
		}
	}
}

func (w *world) within(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	began, bytes := w.now, w.bytes
	for ; !done(); w.step() {
		if w.now.Sub(began) > limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
	}
	w.t.Logf("%v and %d bytes: %s", w.now.Sub(began), w.bytes-bytes, what)
}

func (w *world) agree() bool {
	return !slices.ContainsFunc(w.members, func(m *member) bool {
		return !m.exchange.Synced(record.Tiers) || !slices.Equal(m.Members(), w.members[0].Members())
	})
}

func (w *world) silent() bool {
	return !slices.ContainsFunc(w.members, func(m *member) bool { return m.exchange.Deadline() != mono.Never })
}

func TestMembersComeToAgreeAndFallSilent(t *testing.T) {
	w := newWorld(t, 4)
	revocation := record.Draft{Kind: record.Lower, Subject: invite.Subject}
	for number := range 3000 {
		r := join(number)
		w.give(number%2*3, r)
		revocation.List = append(revocation.List, r.ID)
	}
	w.give(0, revocation.Sign(channel, owner))
	for i := range 3 {
		w.link(i, i+1)
	}
	w.within(2*time.Minute, "all have every join, and the long revocation", w.agree)
	w.within(time.Minute, "silence", w.silent)
	if got := len(w.members[1].Members()); got != 3000 || len(w.members[3].Invites()) > 0 {
		t.Errorf("there are %d members, or the invite is still open", got)
	}
}

func TestABannedKeyLearnsOnlyOfItselfAndComesBack(t *testing.T) {
	w := newWorld(t, 2)
	member, banned := w.members[0], w.members[1]
	ban := record.Draft{Kind: record.Lower, Subject: banned.exchange.Self}.Sign(channel, owner)
	w.give(0, ban, join(7))
	w.link(0, 1)
	w.within(time.Minute, "silence", w.silent)
	if member.shunned != 1 || len(member.exchange.Admitted())+len(banned.exchange.Admitted()) > 0 || banned.Record(ban.ID) == nil || banned.Record(join(7).ID) != nil {
		t.Fatal("the link is admitted, or the banned key has the wrong records")
	}
	w.give(0, record.Draft{Kind: record.Grant, Subject: ban.Subject, Role: record.Reader, List: []record.ID{ban.ID}}.Sign(channel, owner))
	w.within(10*time.Second, "the ban's end", w.agree)
}

func TestAVoidPassComesOnlyIfAMessageNeedsIt(t *testing.T) {
	w := newWorld(t, 2)
	void, m := join(7), w.members[1]
	w.give(0, void, record.Draft{Kind: record.Lower, Subject: invite.Subject, List: []record.ID{join(0).ID, join(1).ID}}.Sign(channel, owner))
	w.link(0, 1)
	w.within(10*time.Second, "agreement", w.agree)
	seat, nobody := policy.Seat{Author: void.Subject, Under: invite.ID.Ref()}, policy.Seat{Author: wire.Key{9}}
	if m.HasPass(seat) {
		t.Fatal("a void join has spread")
	}
	m.exchange.NeedPass(w.now, seat, nil)
	m.exchange.NeedPass(w.now, nobody, nil)
	w.within(2*time.Second, "the pass", func() bool { return m.HasPass(seat) })
	w.within(2*time.Minute, "silence", w.silent)
	if !slices.Equal(m.unfounded, []policy.Seat{nobody}) {
		t.Errorf("gave up on %v", m.unfounded)
	}
}

func FuzzAnyFrameIsSafe(f *testing.F) {
	for _, data := range [][]byte{
		(&frame.Tally{Serial: 9, Admits: true, News: []record.ID{{1}}}).Append(frame.Listing{Tag: 1, Digests: make([]uint64, frame.Subranges)}.Append(nil)),
		frame.AskParts{{ID: invite.ID, Index: 1}}.Append(frame.AskRange{Depth: frame.MaxDepth, Prefix: 1<<64 - 1}.Append(nil)),
		frame.Part{PartName: frame.PartName{ID: record.ID{1}}, Size: 1, Data: []byte{1}}.Append(frame.Listing{Tag: 1, IDs: []record.ID{{1}}}.Append(nil)),
	} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w := newWorld(t, 2)
		w.give(0, join(1))
		w.link(0, 1)
		m := w.members[0]
		m.exchange.NeedPass(w.now, policy.Seat{}, nil)
		for r := wire.NewReader(data); r.Len() > 0; {
			m.exchange.Tick(w.now)
			m.exchange.Receive(w.now, m.links[1], frame.Kind(r.Byte()), r.Sized())
		}
		if w.step(); len(m.Members()) != 2 {
			t.Error("unsigned bytes have changed the members")
		}
	})
}

func TestATextMayBeLackingOnlyForAReason(t *testing.T) {
	w, rogue := newWorld(t, 1), keyOf(9)
	accepts := func(b *wire.Bundle) bool {
		return w.members[0].exchange.Accepts(w.now, b, nil)
	}
	whole := wire.Draft{Under: invite.ID.Ref(), Payload: []byte("text")}.Sign(channel, keyOf(0))
	erased := whole.Erase(channel, func(*wire.Message) bool { return true })
	if !accepts(whole) || accepts(erased) {
		t.Error("with no Redact, the whole message is refused or the erased one taken")
	}
	grant := record.Draft{Kind: record.Grant, Subject: wire.KeyOf(rogue), Role: record.Moderator}.Sign(channel, owner)
	w.give(0, grant, record.Draft{Kind: record.Redact, Under: grant.ID, List: []record.ID{whole.ID.Hash}}.Sign(channel, rogue))
	if !accepts(erased) {
		t.Error("it is refused although a Redact stands")
	}
	w.give(0, record.Draft{Kind: record.Lower, Subject: grant.Subject, Role: record.Writer}.Sign(channel, owner))
	atOnce := accepts(erased)
	if w.now = w.now.Add(time.Minute); atOnce || !accepts(erased) {
		t.Error("a void Redact must count only after a wait")
	}
}
