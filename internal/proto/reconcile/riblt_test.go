package reconcile_test

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// A rateless invertible Bloom lookup table (arXiv 2402.02668), to compare with ranges. An ID is in cell i
// with odds 1/(1+i/2). The asker subtracts its own cells from the server's, and peels those that hold one ID.

const (
	// cellBytes is a cell on the wire: a height of three bytes, a hash, a checksum of four and a count of one.
	cellBytes, cellsPerPacket = 3 + wire.HashSize + 4 + 1, 36
	mostPackets, mostCells    = 48, 1 << 16
)

type cell struct {
	sum      wire.ID
	checksum uint32
	count    int
}

func checksumOf(id wire.ID) uint32 {
	sum := sha256.Sum256(wire.AppendID(nil, id))
	return binary.BigEndian.Uint32(sum[:])
}

// toggle adds id to the cells that it is in, or takes it out, and calls changed for each.
func toggle(cells []cell, id wire.ID, sign int, changed func(int)) {
	rng, checksum := rand.New(rand.NewPCG(id.Prefix(), id.Height)), checksumOf(id)
	for i := 0.0; i < float64(len(cells)); i += math.Ceil((i + 1.5) * (1/math.Sqrt(1-rng.Float64()) - 1)) {
		c := &cells[int(i)]
		subtle.XORBytes(c.sum.Hash[:], c.sum.Hash[:], id.Hash[:])
		c.sum.Height, c.checksum, c.count = c.sum.Height^id.Height, c.checksum^checksum, c.count+sign
		changed(int(i))
	}
}

// compareByCells asks for packets of cells in rounds that double, lost ones first. The sizes of the two sets give
// it a head start.
func compareByCells(rng *rand.Rand, loss float64, asker, server *log) cost {
	cells, c := make([]cell, mostCells), cost{found: map[wire.ID]bool{}}
	for sign, l := range map[int]*log{1: server, -1: asker} {
		for _, id := range l.ids {
			toggle(cells, id, sign, func(int) {})
		}
		l.read += len(l.ids)
	}
	have := make([]bool, mostCells/cellsPerPacket+1)
	lowest, packets := wire.ID{Height: 1 << 60}, 1+max(0, len(server.ids)-len(asker.ids))/cellsPerPacket
	for ; !have[0] || cells[0] != (cell{}); packets *= 2 {
		packets = min(packets, mostPackets)
		if c.bytes += 8 + packets; rng.Float64() < loss {
			c.took, packets = c.took+roundTrip*9/4, (packets+1)/2
			continue
		}
		var fresh []int
		lastLost := false
		for p, sent := 0, 0; sent < packets; p++ {
			if have[p] {
				continue
			}
			sent, lastLost = sent+1, rng.Float64() < loss
			c.bytes, have[p] = c.bytes+4+cellsPerPacket*cellBytes, !lastLost
			for i := range cellsPerPacket {
				fresh = append(fresh, p*cellsPerPacket+i)
			}
		}
		if c.took += roundTrip; lastLost {
			c.took += roundTrip
		}
		for ; len(fresh) > 0; fresh = fresh[1:] {
			pure := cells[fresh[0]]
			if !have[fresh[0]/cellsPerPacket] || pure.count*pure.count != 1 || checksumOf(pure.sum) != pure.checksum {
				continue
			}
			toggle(cells, pure.sum, -pure.count, func(i int) { fresh = append(fresh, i) })
			if pure.count > 0 {
				if c.found[pure.sum] = true; pure.sum.Compare(lowest) < 0 {
					lowest, c.first = pure.sum, c.took
				}
			}
		}
	}
	return c
}

// BenchmarkDesigns reports what each design takes to find a difference at 15% loss, over 20 seeds.
func BenchmarkDesigns(b *testing.B) {
	rng := seeded(1)
	shared := chain(rng, 0, 2, 12_000)
	for _, c := range []struct {
		name         string
		theirs, ours []wire.ID
	}{
		{"last", chain(rng, 24_000, 1, 1), nil},
		{"outage", chain(rng, 24_000, 2, 12), nil},
		{"branch", chain(rng, 22_000, 1, 200), nil},
		{"sparse", chain(rng, 16_000, 200, 40), nil},
		{"split", chain(rng, 24_000, 2, 4200), chain(rng, 24_000, 2, 4200)},
		{"behind", chain(rng, 24_000, 16, 12_000), nil},
	} {
		for _, design := range []string{"listing", "ranges", "cells"} {
			b.Run(fmt.Sprint(c.name, "/", design), func(b *testing.B) {
				var bytes, read, runs float64
				var first, took time.Duration
				for seed := uint64(0); runs < 20; seed++ {
					asker, server := logOf(shared, c.ours), logOf(shared, c.theirs)
					var got cost
					if asker.blind = design == "listing"; design == "cells" {
						got = compareByCells(seeded(seed), 0.15, asker, server)
					} else {
						got = compare(seeded(seed), 0.15, asker, server, c.theirs[len(c.theirs)-1])
					}
					if len(got.found) == len(c.theirs) {
						bytes, read, first, took, runs = bytes+float64(got.bytes), read+float64(server.read), first+got.first, took+got.took, runs+1
					}
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(bytes/runs, "bytes")
				b.ReportMetric(read/runs, "read")
				b.ReportMetric(float64(first)/float64(roundTrip)/runs, "trips-to-lowest")
				b.ReportMetric(float64(took)/float64(roundTrip)/runs, "trips")
			})
		}
	}
}
