package push

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// refusing is a channel with one message, in which no device is served.
type refusing struct {
	Channel
	knows bool
}

func (refusing) Informed() bool           { return true }
func (refusing) ID() wire.ChannelID       { return wire.ChannelID{} }
func (refusing) Wall() time.Time          { return time.UnixMilli(1) }
func (refusing) End() uint64              { return 1 }
func (refusing) Seat() (int, bool)        { return 0, true }
func (refusing) Serves(wire.Key) bool     { return false }
func (refusing) Shows(policy.Header) bool { return true }
func (r refusing) Knows(wire.Key) bool    { return r.knows }

func (r refusing) Newest(_, _ uint64) []Entry {
	b := wire.NewSolo(r.ID(), ed25519.NewKeyFromSeed(make([]byte, 32)), wire.Nonce{}, nil, nil)
	return []Entry{{Index: 1, Message: &b.Messages[0], Arrived: r.Wall()}}
}

func TestAKeeperThatLacksASubscribersJoinLeavesThePushToItsSiblings(t *testing.T) {
	for knows, want := range map[bool]stage{true: pushed, false: holding} {
		p := New(1, refusing{knows: knows}, NewSender(nil, nil), [][]byte{Subscription{Target: Target{Endpoint: "bob"}}.Append(nil)})
		p.sweep(1, 0, 1)
		p.covered = 1
		p.tickSweep(1)
		if got := stage(p.Confer(1, 1, wire.AppendIDs(binary.BigEndian.AppendUint64([]byte{askStage}, p.table.digest(latestRows)), nil))[0]); got != want {
			t.Errorf("knowing the key: %v, it answers %d, and not %d", knows, got, want)
		}
	}
}

// conferee is a keeper in the first seat, whose questions to the second wait until the test answers them.
type conferee struct {
	refusing
	question []byte
	answer   func(mono.Time, []byte)
	posted   []string
}

func (*conferee) Seat() (int, bool)                           { return 0, true }
func (*conferee) Heads() []wire.ID                            { return nil }
func (*conferee) Index(wire.ID) uint64                        { return 0 }
func (*conferee) Serves(wire.Key) bool                        { return true }
func (*conferee) Save([][]byte, bool, func(mono.Time, error)) {}
func (*conferee) Touch()                                      {}
func (*conferee) Accepts(Target) bool                         { return true }

func (c *conferee) Ask(_ mono.Time, seat int, question []byte, done func(mono.Time, []byte)) func() {
	if seat == 1 {
		c.question, c.answer = question, done
	}
	return func() {}
}

func (c *conferee) Post(p Push) Result {
	c.posted = append(c.posted, p.Endpoint)
	return Result{Outcome: Sent}
}

func TestAKeeperCopiesItsSiblingsTableBeforeItPushes(t *testing.T) {
	row := func(serial uint64, endpoint string) [][]byte {
		return [][]byte{Subscription{Serial: SerialAt(refusing{}.Wall()) + serial, Target: Target{Endpoint: endpoint}}.Append(nil)}
	}
	var jobs offload.Queue
	c := new(conferee)
	acting, sibling := New(1, c, NewSender(c, &jobs), row(0, "old")), New(1, new(conferee), nil, row(1, "new"))
	acting.informed = true
	now := mono.Time(time.Second)
	acting.Tick(now)
	now = now.Add(keptWait / 2)
	for range 2 { // the stage, and the rows
		c.answer(now, sibling.Confer(now, 0, c.question))
		acting.Tick(now)
	}
	for _, job := range jobs.Take() {
		job.Run()
	}
	if !slices.Equal(c.posted, []string{"new"}) {
		t.Errorf("it has pushed to %v", c.posted)
	}
}
