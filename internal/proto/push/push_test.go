package push

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// refusing is a channel with one message, in which no device is served.
type refusing struct {
	Channel
	knows bool
}

func (refusing) ID() wire.ChannelID       { return wire.ChannelID{} }
func (refusing) Wall() time.Time          { return time.UnixMilli(1) }
func (refusing) End() uint64              { return 1 }
func (refusing) Seat() (int, bool)        { return 0, true }
func (refusing) Serves(wire.Key) bool     { return false }
func (refusing) Shows(*wire.Message) bool { return true }
func (r refusing) Knows(wire.Key) bool    { return r.knows }

func (r refusing) Newest(_, _ uint64) []Entry {
	b := wire.NewSolo(r.ID(), ed25519.NewKeyFromSeed(make([]byte, 32)), wire.Nonce{}, nil, nil)
	return []Entry{{1, &b.Messages[0], r.Wall()}}
}

func TestAKeeperThatLacksASubscribersJoinLeavesThePushToItsSiblings(t *testing.T) {
	for knows, want := range map[bool]stage{true: pushed, false: holding} {
		p := New(1, refusing{knows: knows}, NewSender(nil, nil), [][]byte{Subscription{Target: Target{Endpoint: "bob"}}.Append(nil)})
		p.sweep(1, 0, 1)
		p.covered = 1
		p.tickSweep(1)
		if got := stage(p.Confer(1, 1, wire.AppendIDs(binary.BigEndian.AppendUint64([]byte{askStage}, p.table.digest()), nil))[0]); got != want {
			t.Errorf("knowing the key: %v, it answers %d, and not %d", knows, got, want)
		}
	}
}
