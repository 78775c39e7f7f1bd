package parkedcache_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/parkedcache"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// member has a log of IDs, and notes what it is told to seek.
type member struct {
	log    []wire.ID
	visits bool
	sought []wire.ID
}

func (m *member) Has(id wire.ID) bool                    { return slices.Contains(m.log, id) }
func (m *member) Satisfied(id wire.ID) bool              { return m.Has(id) }
func (*member) IgnoresCites(*wire.Bundle) bool           { return false }
func (*member) Take(wire.Key, [][]byte, func(mono.Time)) {}
func (*member) RecordSync() rpc.RecordSync               { return nil }
func (*member) DiskLimit() int64                         { return 0 }
func (m *member) Visits() bool                           { return m.visits }
func (m *member) Seek(_ mono.Time, gaps []wire.ID)       { m.sought = gaps }

func (m *member) Append(b *wire.Bundle) error {
	m.log = append(m.log, b.ID)
	return nil
}

func TestAMemberWithNoClientSeeksTheGapsThatOutlastASleep(t *testing.T) {
	var channel wire.ChannelID
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	first := wire.NewSolo(channel, key, wire.Nonce{1}, nil, nil)
	second := wire.NewSolo(channel, key, wire.Nonce{2}, []wire.ID{first.ID}, nil)
	for visits, want := range map[bool][]wire.ID{false: {first.ID}, true: nil} {
		m, now := &member{visits: visits}, mono.Time(time.Second)
		graph := causal.New(m, wire.Direct{}, channel)
		note := parkedcache.New(memdisk.New(), channel, graph, m)
		review := func(awake bool) {
			now = now.Add(time.Second)
			note.Review(now, awake)
		}
		add := func(b *wire.Bundle) {
			if err := graph.Add(b, causal.Origin{At: now}); err != nil {
				t.Fatal(err)
			}
		}
		review(true)
		add(second)
		if review(true); m.sought != nil {
			t.Error("a new gap is sought at once")
		}
		review(false)
		if review(true); !slices.Equal(m.sought, want) {
			t.Errorf("after a sleep it seeks %v, want %v", m.sought, want)
		}
		add(first)
		if review(true); m.sought != nil {
			t.Error("it still seeks what has come")
		}
	}
}
