package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
)

func hash(x uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, x))
	return binary.BigEndian.Uint64(sum[:])
}

// filter is a Bloom filter of the best size and number of hashes for its capacity and error rate.
type filter struct {
	bits   []bool
	hashes int
	salt   uint64
}

func newFilter(capacity int, errorRate float64, salt uint64) *filter {
	bits := -float64(capacity) * math.Log(errorRate) / (math.Ln2 * math.Ln2)
	return &filter{make([]bool, int(math.Ceil(bits))), int(math.Round(-math.Log2(errorRate))), salt}
}

// visit reports whether all of an ID's bits were set, and sets them if add is true.
func (f *filter) visit(id uint64, add bool) bool {
	all, places := true, rand.NewPCG(id, f.salt)
	for range f.hashes {
		bit := &f.bits[places.Uint64()%uint64(len(f.bits))]
		all, *bit = all && *bit, *bit || add
	}
	return all
}

// compareFilters has an author whose messages reach nobody hear filters from members that each hold the
// latest messages of the channel, but for a 1% that they have yet to get. Two hits are an acknowledgement.
func compareFilters() {
	fmt.Println("capacity error held salted | bytes | falsely acknowledged % after 2, 30, 300 filters")
	for _, c := range []struct {
		capacity  int
		errorRate float64
		held      int
	}{{1000, 1e-2, 1000}, {1000, 1e-3, 1000}, {10_000, 1e-3, 10_000}, {10_000, 1e-6, 10_000}, {10_000, 1e-3, 30_000}} {
		for _, salted := range []bool{false, true} {
			hits := make([]int, 100_000)
			fmt.Print(c.capacity, c.errorRate, c.held, salted, " | ", (len(newFilter(c.capacity, c.errorRate, 0).bits)+7)/8, " |")
			for heard := 1; heard <= 300; heard++ {
				f := newFilter(c.capacity, c.errorRate, 0)
				if salted {
					f.salt = hash(uint64(heard))
				}
				for id := heard; id < heard+c.held; id++ { // the channel moves on by one message for each filter
					if hash(uint64(heard)<<32|uint64(id))%100 != 0 {
						f.visit(hash(uint64(id)), true)
					}
				}
				acknowledged := 0
				for own := range hits {
					if f.visit(hash(1<<62|uint64(own)), false) {
						hits[own]++
					}
					acknowledged += min(hits[own]/2, 1)
				}
				if heard == 2 || heard == 30 || heard == 300 {
					fmt.Printf(" %.3f", 100*float64(acknowledged)/float64(len(hits)))
				}
			}
			fmt.Println()
		}
	}
}
