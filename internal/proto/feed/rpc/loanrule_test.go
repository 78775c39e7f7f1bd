package rpc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/long"
)

// sleeper returns a phone that holds some bundles.
func (w *world) sleeper(bundles []*wire.Bundle) *node {
	p := w.phone()
	give(bundles, p)
	p.client.Sleep(w.now)
	return p
}

// expired returns the holder of a chain that the keepers name and no longer have.
func (w *world) expired(count, size int) (*node, []*wire.Bundle) {
	ann := w.sleeper(nil)
	chain := ann.chain(count, size)
	give(chain, ann)
	w.name(ann.heads)
	return ann, chain
}

func (w *world) name(heads []wire.ID) {
	for _, k := range w.keepers {
		k.heads = heads
	}
}

func (n *node) hasAllOf(other *node) bool {
	return !slices.ContainsFunc(other.heads, func(id wire.ID) bool { return !n.Has(id) })
}

// takeTurns wakes the readers and then the holder, until the readers have all. It returns how often the holder has woken.
func (w *world) takeTurns(limit int, length time.Duration, holder *node, readers ...*node) int {
	w.Helper()
	for turn := 0; ; turn++ {
		for _, r := range readers {
			r.wakeCold(length)
		}
		behind := slices.IndexFunc(readers, func(r *node) bool { return !r.hasAllOf(holder) })
		if behind < 0 {
			return turn
		}
		if turn == limit {
			w.Fatalf("after %d turns, reader %d has %d bundles of %d", turn, behind, len(readers[behind].log), len(holder.log))
		}
		holder.wakeCold(length)
	}
}

func checkPool(t *testing.T, o *pool) {
	t.Helper()
	held, bytes := map[*loan]bool{}, 0
	for _, l := range o.all {
		held[l], bytes = true, bytes+l.size()
	}
	if bytes != o.bytes || bytes > handlerLoans || len(o.loanQueues) > maxWishes {
		t.Fatalf("a desk holds %d bytes, counts %d, and has %d wishes", bytes, o.bytes, len(o.loanQueues))
	}
	for _, p := range o.loanQueues {
		if slices.ContainsFunc(p.loans, func(l *loan) bool { return !held[l] }) {
			t.Fatal("a tray has a loan that is not counted")
		}
	}
}

func TestDrawnLoansArriveWithBoundedUploadsAndMemory(t *testing.T) { drawLoans(t, 0, 12) }

func TestMoreDrawnLoans(t *testing.T) {
	long.Skip(t)
	drawLoans(t, 12, 200)
}

func drawLoans(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playDrawnLoans(newWorld(t, seed), rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

// drawHistory gives a phone about so many bytes of messages, with side branches, and returns them in an order of delivery.
func drawHistory(p *node, r *rand.Rand, bytes int64) (history []*wire.Bundle) {
	sizes := [][]int{{20}, {20, 300, 3000}, {60_000}, {20, 7000, wire.MaxText}}[r.IntN(4)]
	for p.logged < bytes && len(history) < 20_000 {
		author, size := p, sizes[r.IntN(len(sizes))]
		if len(history) > 0 && r.IntN(5) == 0 {
			author = &node{w: p.w, private: p.private, heads: []wire.ID{history[r.IntN(len(history))].ID}}
		}
		chain := author.chain(1+r.IntN(1+int(bytes)/8/(size+400)), size)
		if size <= 300 && r.IntN(3) == 0 {
			var messages []*wire.Message
			for _, b := range chain[:min(len(chain), 100)] {
				messages = append(messages, &b.Messages[0])
			}
			chain = []*wire.Bundle{wire.NewPacked(channel, p.private, author.heads, messages)}
		}
		give(chain, p)
		history = append(history, chain...)
	}
	return history
}

func playDrawnLoans(w *world, r *rand.Rand) {
	ann, bytes, line := w.sleeper(nil), []int64{3000, 300_000, 3 << 20, 9 << 20}[r.IntN(4)], 0
	if bytes <= 300_000 && r.IntN(2) == 0 {
		line = 16_000 << r.IntN(3)
	}
	history := drawHistory(ann, r, bytes)
	w.name(ann.heads)
	w.loss, ann.uplink = []float64{0, 0, 0.05}[r.IntN(3)], line
	count := 1 + r.IntN(6)
	if bytes <= 300_000 && r.IntN(4) == 0 {
		count = maxWishes + 8
	}
	var readers []*node
	lacked := 0
	for range count {
		p := w.sleeper(history[:r.IntN(len(history))])
		lacked += int(ann.logged - p.logged)
		if p.downlink = line * r.IntN(2); r.IntN(4) == 0 { // its heads are then unknown to Ann
			give(p.chain(1+r.IntN(3), 20), p)
		}
		readers = append(readers, p)
	}
	for _, k := range w.keepers {
		k.full = fleet.Full
	}
	behind := func() bool {
		return slices.ContainsFunc(readers, func(p *node) bool { return !p.hasAllOf(w.keepers[0]) })
	}
	wake := func(p *node) {
		p.wakeCold(3 * time.Second)
		for _, k := range w.keepers {
			checkPool(w.T, &k.handler.loans.pool)
		}
	}
	perTurn := 200_000
	if line > 0 {
		perTurn = line / 2
	} else if w.loss > 0 {
		perTurn = 50_000
	}
	turns, restarts := 0, r.IntN(3)
	for ; behind(); turns++ {
		if turns > 8+min(lacked, 2*int(ann.logged))/perTurn {
			w.Fatalf("%d readers lacked %d bytes, and some are behind after %d turns", count, lacked, turns)
		}
		phones := append(slices.Clone(readers), ann)
		r.Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
		for _, p := range phones {
			wake(p)
		}
		if k := w.keepers[r.IntN(fleet.Seats)]; turns < restarts {
			k.handler, k.allowance = NewHandler(reception{k}, k, secret), Allowance{}
		}
	}
	w.Logf("%d readers, %d bundles, %d bytes lacked, line %d, loss %v: %d turns, %d uploaded", count, len(history), lacked, line, w.loss, turns, ann.bytes)
	if ann.bytes > fleet.Seats*lacked+(turns+count)*20_000 {
		w.Errorf("Ann has uploaded %d bytes for a lack of %d", ann.bytes, lacked)
	}
	ann.uplink, w.loss = 0, 0
	for range fleet.Seats {
		ann.wakeCold(15 * time.Second)
	}
	before := ann.bytes
	if ann.wakeCold(15 * time.Second); ann.bytes-before > 30_000 {
		w.Errorf("Ann still uploads %d bytes in a wake", ann.bytes-before)
	}
}

func TestABranchOfAnyLengthIsLentOnce(t *testing.T) {
	w := newWorld(t, 1)
	ann, _ := w.expired(22_000, 20)
	bob := w.sleeper(nil)
	if w.takeTurns(8, 3*time.Second, ann, bob); int64(ann.bytes) > ann.logged*3/2 {
		t.Errorf("Ann has uploaded %d bytes of %d", ann.bytes, ann.logged)
	}
	give(ann.chain(6, 60_000), ann)
	w.name(ann.heads)
	w.takeTurns(1, 3*time.Second, ann, bob)
}

func TestLendingEndsWhileTheBorrowerStaysAway(t *testing.T) {
	w := newWorld(t, 1)
	ann, _ := w.expired(17_000, 20)
	w.sleeper(nil).wakeCold(2 * time.Second)
	if ann.wakeCold(40 * time.Second); ann.bytes > handlerLoans {
		t.Errorf("Ann has uploaded %d bytes", ann.bytes)
	}
}

func TestPhotosAreLentAndBorrowedInPartsOnThinLines(t *testing.T) {
	w := newWorld(t, 1)
	ann, _ := w.expired(2, 60_000)
	bob := w.sleeper(nil)
	ann.uplink, bob.downlink = 16_000, 16_000
	w.takeTurns(20, 2*time.Second, ann, bob)
}

func TestSixSleepersAtDifferentDepthsAllGetOn(t *testing.T) {
	w := newWorld(t, 1)
	ann, chain := w.expired(168, 60_000)
	var readers []*node
	for i := range 6 {
		readers = append(readers, w.sleeper(chain[:28*i]))
	}
	for turn := range 12 {
		for i, r := range readers {
			before := len(r.log)
			if r.wakeCold(15 * time.Second); turn > 0 && len(r.log) < min(before+10, len(chain)) {
				t.Fatalf("in turn %d, reader %d gets from %d photos to %d", turn, i, before, len(r.log))
			}
		}
		ann.wakeCold(15 * time.Second)
	}
	w.takeTurns(0, 15*time.Second, ann, readers...)
}

func TestLoansDoNotCrowdOutThePartsOfADeposit(t *testing.T) {
	w := newWorld(t, 1)
	ann, _ := w.expired(22_000, 20)
	w.sleeper(nil).wakeCold(2 * time.Second)
	ann.wakeCold(15 * time.Second)
	cy := w.sleeper(nil)
	cy.uplink = 16_000
	cy.write(1, 60_000)
	for i := 0; i < 20 && !cy.allKept(); i++ {
		cy.wakeCold(2 * time.Second)
	}
	if !cy.allKept() {
		t.Error("the photo is not kept")
	}
}

func TestLoansPassADeadKeeper(t *testing.T) {
	for dead := range fleet.Seats {
		w := newWorld(t, 1)
		ann, _ := w.expired(6, 60_000)
		w.keepers[dead].dead = true
		w.takeTurns(1, 3*time.Second, ann, w.sleeper(nil))
	}
}

// At first Cy knows none of the heads that Bob names.
func TestTwoHoldersLendTheirBranchesOfOneTrunk(t *testing.T) {
	w := newWorld(t, 1)
	ann, trunk := w.expired(500, 200)
	bob, cy := w.sleeper(nil), w.sleeper(trunk)
	give(ann.chain(300, 200), ann)
	give(cy.chain(3, 200), cy)
	w.name(highest(ann.heads, cy.heads))
	w.keepers[2].dead, cy.uplink = true, 32_000
	for range fleet.Seats {
		bob.wakeCold(3 * time.Second)
		ann.wakeCold(5 * time.Second)
		ann.wakeCold(5 * time.Second)
	}
	w.takeTurns(10, 3*time.Second, cy, bob)
}

func TestAWishDoesNotWaitForAPass(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := refusedAuthor(w, fleet.Full, 1, 100)
	ann.wakeCold(3 * time.Second)
	give(bob.chain(5000, 2000), w.keepers...)
	if bob.wakeCold(4 * trip); len(w.keepers[1].handler.loans.wanted()) == 0 {
		t.Error("the keeper has not heard what Bob lacks")
	}
}

// However many channels borrow, each keeps the start of its loan queue.
func TestDrawnChannelsShareAKeepersRoom(t *testing.T) {
	raw := make([]byte, wire.MaxBundle)
	for seed := range uint64(5) {
		var a Allowance
		r := rand.New(rand.NewPCG(seed, 0))
		pools := make([]pool, 50+r.IntN(200))
		for i := range pools {
			o, below := &pools[i], []wire.ID(nil)
			p := o.open(1)
			p.named, p.limit = []wire.ID{{Height: 1000}}, handlerLoans
			for o.pack(p, func(wire.ID) bool { return false }); len(p.wants) > 0; {
				id := wire.ID{Height: topOf(below) + 1}
				p.loans = append(p.loans, o.add(1, &wire.Bundle{ID: id, Cites: below, Raw: raw[r.IntN(30_000):], Contents: &wire.Contents{}}, 1))
				o.pack(p, func(wire.ID) bool { return false })
				a.charge(1, o)
				below = []wire.ID{id}
			}
		}
		total := 0
		for i := range pools {
			checkPool(t, &pools[i])
			if total += pools[i].bytes; pools[i].bytes < min(handlerLoans/2, keeperLoans/len(pools))/2 || pools[i].loanQueues[0].loans[0].id.Height != 1 {
				t.Fatalf("desk %d of %d has %d bytes", i, len(pools), pools[i].bytes)
			}
		}
		if total > keeperLoans {
			t.Errorf("%d desks hold %d bytes", len(pools), total)
		}
	}
}

func TestOneChannelsPartsDoNotCrowdOutAnothers(t *testing.T) {
	var h halves
	first := part{wire.ID{Height: 1}, 60_000, 0, make([]byte, 50_000)}
	h.take(1, wire.ChannelID{1}, wire.Key{}, first)
	for i := range 1000 {
		h.take(1, wire.ChannelID{2}, wire.Key{byte(i), byte(i >> 8)}, first)
	}
	if h.latest(wire.ChannelID{1}, wire.Key{}).had != 50_000 || len(h) > 1+handlerHalves/50_000 {
		t.Errorf("there are %d, and the first is %v", len(h), h.latest(wire.ChannelID{1}, wire.Key{}))
	}
	for i := range 1000 {
		h.take(1, wire.ChannelID{byte(i), byte(i >> 8)}, wire.Key{}, first)
	}
	if len(h) > keeperHalves/50_000 {
		t.Errorf("there are %d", len(h))
	}
}

func FuzzLoanCall(f *testing.F) {
	ids := []wire.ID{{Height: 1}}
	f.Add(loanSlip{wish: wish{ids, ids, 1}, bytes: longBundle, holds: ids, seeks: true, to: 1, load: load{part: part{ids[0], 9, 0, []byte{1}}}}.append(nil))
	f.Fuzz(func(t *testing.T, fields []byte) {
		w := newWorld(t, 1)
		ann, _ := w.expired(3, 7000)
		bob, answered := w.sleeper(nil), false
		bob.wakeCold(time.Second)
		ann.wakeCold(7 * trip)
		bob.client.call(w.now, 0, kindLoan, fields, func(mono.Time, standing, *wire.Reader) { answered = true })
		w.within(700, "the answer", func() bool { return answered })
		r := wire.NewReader(fields)
		readLoanAnswer(&r)
	})
}
