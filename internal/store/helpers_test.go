package store

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	testDir = "channel"
	// testGarbage makes rewrites of the outbox frequent.
	testGarbage = 128 << 10
)

var (
	testChannel = wire.Secret{1}.Channel()
	testKey     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fsys disk.FS, salt uint64) *Store {
	t.Helper()
	s, err := Open(fsys, testDir, Options{Channel: testChannel, Salt: salt, Wall: ticking(salt)})
	must(t, err)
	s.minGarbage = testGarbage
	return s
}

// cutBack cuts the log back, before a damaged record if giveUp names one.
func cutBack(s *Store, giveUp wire.ID) error {
	c := s.BeginCutBack(giveUp)
	err := c.Run()
	s.FinishCutBack(c, err)
	return err
}

// ticking returns a clock that moves on each time it is read.
func ticking(start uint64) func() time.Time {
	milli := int64(1<<40 + start%(1<<30))
	return func() time.Time { milli += 37; return time.UnixMilli(milli) }
}

// author makes distinct bundles, the same ones in every run.
type author struct{ count uint32 }

func (a *author) solo(size int, deps ...wire.ID) *wire.Bundle {
	a.count++
	return wire.NewSolo(testChannel, testKey, wire.Nonce(binary.BigEndian.AppendUint32(make([]byte, 2), a.count)), deps, make([]byte, size))
}

func pack(heads []wire.ID, solos ...*wire.Bundle) *wire.Bundle {
	var messages []*wire.Message
	for _, b := range solos {
		messages = append(messages, &b.Messages[0])
	}
	return wire.NewPacked(testChannel, testKey, heads, messages)
}

// chain appends count bundles that alternate between solo and packed, each after all before it, and
// commits them. Every second packed one repeats the solo before it.
func (a *author) chain(t testing.TB, s *Store, count int) (bundles []*wire.Bundle) {
	t.Helper()
	for i := range count {
		b := a.solo(20, s.Heads()...)
		switch i % 4 {
		case 1:
			b = pack(s.Heads(), b, a.solo(20, b.ID))
		case 3:
			b = pack(s.Heads(), bundles[i-1], b)
		}
		must(t, s.Append(b))
		bundles = append(bundles, b)
	}
	must(t, s.Flush())
	return bundles
}

// line is an entry that can be compared.
type line struct {
	position Position
	id       wire.ID
	arrived  time.Time
}

func lines(entries []Entry) (all []line) {
	for _, e := range entries {
		all = append(all, line{e.Position, e.Message.ID, e.Arrived})
	}
	return all
}

// readFrom reads in pages of a size that splits bundles, until the end or an error.
func readFrom(s *Store, after Position) (all []line, err error) {
	for {
		entries, err := s.Read(after, make([]Entry, 0, 7))
		if len(entries) == 0 {
			return all, err
		}
		all, after = append(all, lines(entries)...), entries[len(entries)-1].Position
	}
}

func readAll(t testing.TB, s *Store) []line {
	t.Helper()
	all, err := readFrom(s, s.First())
	must(t, err)
	return all
}

func same[T comparable](t testing.TB, what string, got, want []T) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

func idsOf(bundles []*wire.Bundle) (ids []wire.ID) {
	for _, b := range bundles {
		ids = append(ids, b.ID)
	}
	return ids
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }
