package replica

import (
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

var operator = ed25519.NewKeyFromSeed(make([]byte, 32))

// world is a fleet whose calls, answers, fetches and writes each wait until the test lets them happen.
type world struct {
	// stalled keeps all bundles from being copied.
	stalled bool

	t       *testing.T
	now     mono.Time
	rand    *rand.Rand
	list    *fleet.List
	keepers []*keeper
	pending []step
	cut     map[[2]*keeper]bool
	// retainFrom is the height under which logs are trimmed, to keep them short.
	retainFrom int
	// long makes every debt too long for a poll.
	long bool
}

// step is dropped if its run has ended, and waits while it cannot pass between two keepers.
type step struct {
	run      *Seats
	from, to *keeper
	do       func()
}

// keeper is a Host. Each message is a head of its own.
type keeper struct {
	fleet.Keeper
	w     *world
	seats *Seats // nil while it is down
	disk
	released []wire.ChannelID
	saveErr  error
	// source is the address that its calls come from, if that is known.
	source netip.AddrPort
}

type disk struct {
	record Record
	logs   map[wire.ChannelID][]wire.ID
}

func (d disk) clone() disk { return disk{d.record, maps.Clone(d.logs)} }

func emptyDisk() disk { return disk{logs: map[wire.ChannelID][]wire.ID{}} }

func newWorld(t *testing.T, seed uint64, size int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]*keeper]bool{}}
	var listed []fleet.Keeper
	for range size {
		listed = append(listed, w.newKeeper().Keeper)
	}
	w.sign(fleet.Found(listed))
	for _, k := range w.keepers {
		k.start()
	}
	return w
}

func (w *world) sign(list *fleet.List) {
	if err := list.Sign(operator); err != nil {
		w.t.Fatal(err)
	}
	w.list = list
}

func (w *world) newKeeper() *keeper {
	n := len(w.keepers) + 1
	k := &keeper{Keeper: fleet.Keeper{Key: wire.Key{byte(n)}, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(n))}, w: w, disk: emptyDisk()}
	k.record, w.keepers = Founder(), append(w.keepers, k)
	return k
}

// replace tells only the successor. The old keeper runs on.
func (w *world) replace(old *keeper) *keeper {
	k, next := w.newKeeper(), w.list.Next()
	if err := next.Replace(old.Key, k.Keeper); err != nil {
		w.t.Fatal(err)
	}
	w.sign(next)
	k.start()
	return k
}

func (k *keeper) start() {
	if k.record.List == nil {
		k.record.List = k.w.list.Raw
	}
	list, _ := fleet.ParseList(k.record.List)
	k.seats = New(k.w.now, k, k.w.rand, k.Key, list, k.record)
	for _, channel := range slices.SortedFunc(maps.Keys(k.logs), func(a, b wire.ChannelID) int { return slices.Compare(a[:], b[:]) }) {
		k.seats.Changed(k.w.now, channel)
	}
}

func (k *keeper) store(channel wire.ChannelID, ids ...wire.ID) {
	log := slices.DeleteFunc(slices.Clone(k.logs[channel]), k.w.trimmed)
	for _, id := range ids {
		if !slices.Contains(log, id) && !k.w.trimmed(id) {
			log = append(log, id)
		}
	}
	slices.SortFunc(log, wire.ID.Compare)
	k.logs[channel] = log
	k.seats.Changed(k.w.now, channel)
}

func (w *world) trimmed(id wire.ID) bool { return int(id.Height) < w.retainFrom }

func (k *keeper) later(other *keeper, do func()) {
	k.w.pending = append(k.w.pending, step{k.seats, k, other, do})
}

func (k *keeper) Call(to fleet.Keeper, request []byte, done func(mono.Time, []byte)) func() {
	cancelled, other := false, k.w.keepers[to.Key[0]-1]
	k.later(other, func() {
		answer := other.seats.ServeFrom(k.w.now, fleet.Keeper{Key: k.Key, Addr: k.source}, request)
		k.later(k, func() {
			if !cancelled {
				done(k.w.now, answer)
			}
		})
	})
	return func() { cancelled = true }
}

func (*keeper) Redial(fleet.Keeper) {}

func (k *keeper) Save(r Record, done func(mono.Time, error)) {
	k.later(k, func() {
		if k.saveErr == nil {
			k.record = r
		}
		done(k.w.now, k.saveErr)
	})
}

func (k *keeper) Fetch(channel wire.ChannelID, from fleet.Keeper, heads []wire.ID) {
	other := k.w.keepers[from.Key[0]-1]
	k.later(other, func() {
		k.store(channel, slices.DeleteFunc(slices.Clone(heads), func(id wire.ID) bool { return k.w.stalled || !other.Has(channel, id) })...)
	})
}

func (k *keeper) Want(channel wire.ChannelID, heads []wire.ID) Want { return Want{channel, 0, heads} }

func (*keeper) ExpiredCut(wire.ChannelID, uint64) []byte   { return nil }
func (*keeper) SkipExpired(wire.ChannelID, uint64, []byte) {}

func (k *keeper) Supply(w Want, _ int) (bundles [][]byte, _ []wire.ID) {
	for _, id := range w.IDs {
		if k.Has(w.Channel, id) && !k.w.long && !k.w.stalled {
			bundles = append(bundles, append(wire.AppendID(nil, id), make([]byte, 64)...))
		}
	}
	return bundles, nil
}

func (k *keeper) Take(channel wire.ChannelID, _ wire.Key, bundles [][]byte, _ []wire.ID) {
	var ids []wire.ID
	for _, raw := range bundles {
		r := wire.NewReader(raw)
		ids = append(ids, r.ID())
	}
	k.later(k, func() { k.store(channel, ids...) })
}

func (k *keeper) Open(ticket []byte)               { k.later(k, func() { k.store(wire.ChannelID(ticket)) }) }
func (k *keeper) Wall() time.Time                  { return time.Unix(1e9, 0) }
func (k *keeper) Heads(c wire.ChannelID) []wire.ID { return k.logs[c] }
func (k *keeper) Ticket(c wire.ChannelID) []byte   { return c[:] }
func (k *keeper) Has(c wire.ChannelID, id wire.ID) bool {
	return k.w.trimmed(id) || slices.Contains(k.logs[c], id)
}
func (k *keeper) Listed()                  {}
func (k *keeper) Release(c wire.ChannelID) { k.released = append(k.released, c) }
func (k *keeper) Usage() Usage             { return Usage{} }

func (k *keeper) Damaged(wire.ChannelID) []wire.ID { return nil }
func (k *keeper) GiveUpDamaged() []wire.ChannelID  { return nil }

func (k *keeper) Metadata(wire.ChannelID) metadata.Metadata { return nil }

func (k *keeper) AskRecords(wire.ChannelID, fleet.Keeper, func(bool)) func() { return nil }

func (k *keeper) view(channel wire.ChannelID) fleet.View {
	if k.seats == nil {
		return fleet.View{}
	}
	return k.seats.View(channel)
}

func (k *keeper) counts(channel wire.ChannelID) bool { return k.view(channel) != fleet.View{} }

func (w *world) sever(a, b *keeper, cut bool) {
	w.cut[[2]*keeper{a, b}], w.cut[[2]*keeper{b, a}] = cut, cut
}

// turn lets time pass, and then that share of the steps happen that can.
func (w *world) turn(d time.Duration, share float64) {
	w.now = w.now.Add(d)
	for _, k := range w.keepers {
		if k.seats != nil && k.seats.Deadline() <= w.now {
			k.seats.Tick(w.now)
		}
	}
	steps := w.pending
	w.pending = nil
	w.rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, s := range steps {
		switch {
		case s.from.seats != s.run:
		case s.to.seats == nil || w.cut[[2]*keeper{s.from, s.to}] || w.rand.Float64() >= share:
			w.pending = append(w.pending, s)
		default:
			s.do()
		}
	}
}

func (w *world) run(d time.Duration) {
	for range d / (10 * time.Millisecond) {
		w.turn(10*time.Millisecond, 1)
	}
}
