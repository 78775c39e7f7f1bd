package transfer

import (
	"math"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// A lost cell costs a round trip or more, which a live follower would feel. So when a run leaves the sender with nothing
// more to send, Reed-Solomon parity follows the run's last cells. Any k cells of a group of k and its parities give the group.

const (
	// A group has up to maxGroup cells, and up to maxParities parities.
	maxGroup, maxParities = 32, 20
	// groupFailure is the share of groups that may need a repeat in spite of their parity.
	groupFailure = 0.004
)

// paritiesFor returns how many parities a group needs. For example, at a loss of 15% one cell needs 2, and eight need 6.
func paritiesFor(group int, loss float64) int {
	if group == 0 {
		return 0
	}
	// The number of losses before the group's worth of cells has arrived has a negative binomial distribution.
	term := math.Pow(1-loss, float64(group))
	parities := 0
	for success := term; success < 1-groupFailure && parities < min(group+2, maxParities); success += term {
		parities++
		term *= loss * float64(group+parities-1) / float64(parities)
	}
	return parities
}

// coders makes and keeps a Reed-Solomon coder for each shape of group.
type coders struct {
	byShape map[[2]int]reedsolomon.Encoder
	buffer  []byte
}

// get returns a coder. With a Cauchy matrix, a parity depends on its index and not on how many others there are.
func (c *coders) get(group, parities int) reedsolomon.Encoder {
	shape := [2]int{group, parities}
	if c.byShape[shape] == nil {
		coder, err := reedsolomon.New(group, parities, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(err) // every shape within maxGroup and maxParities is valid
		}
		if c.byShape == nil {
			c.byShape = map[[2]int]reedsolomon.Encoder{}
		}
		c.byShape[shape] = coder
	}
	return c.byShape[shape]
}

// encode returns the parity cells for a group, with space for their headers. They are valid until the next call.
func (c *coders) encode(group [][]byte, parities int) [][]byte {
	size := len(group[0])
	c.buffer = append(c.buffer[:0], make([]byte, (parities+1)*size)...)
	cells := slices.Collect(slices.Chunk(c.buffer, size))
	copy(cells[0], group[len(group)-1]) // the last cell may be short, and counts as if zeros filled it
	var shards [][]byte
	for _, cell := range slices.Concat(group[:len(group)-1], cells) {
		shards = append(shards, cell[cellHeader:])
	}
	if err := c.get(len(group), parities).Encode(shards); err != nil {
		panic(err) // all shards have the same size
	}
	return cells[1:]
}

// decoder holds a flow's recent grouped cells and the parities of the latest group, and rebuilds lost cells from them.
type decoder struct {
	// cells is indexed by a cell's number, modulo its length.
	cells [2 * maxGroup]keptCell
	// The latest group has size cells from the number first. Its size is set to zero once it is whole.
	first    uint32
	size     int
	parities [maxParities][]byte
}

type keptCell struct {
	number uint32
	chunks []byte
}

func (d *decoder) addCell(number uint32, chunks []byte) {
	kept := &d.cells[number%uint32(len(d.cells))]
	kept.number, kept.chunks = number, append(kept.chunks[:0], chunks...)
}

// addParity takes the parity cell with a number, and reports whether its size and index are valid.
func (d *decoder) addParity(number uint32, size, index int, shard []byte) bool {
	if size == 0 || size > maxGroup || index >= maxParities || number <= uint32(size+index) || len(shard) == 0 {
		return false
	}
	first := number - uint32(size+index)
	if first > d.first {
		d.first, d.size, d.parities = first, size, [maxParities][]byte{}
	}
	if first == d.first && size == d.size {
		d.parities[index] = slices.Clone(shard)
	}
	return true
}

// rebuild returns the lost cells of the latest group, once enough of its cells and parities have arrived.
func (d *decoder) rebuild(coders *coders) (rebuilt []keptCell) {
	if d.size == 0 {
		return nil
	}
	shards := append(make([][]byte, d.size), d.parities[:]...)
	have, length := 0, 0
	for _, parity := range d.parities {
		if parity != nil {
			have, length = have+1, len(parity)
		}
	}
	for i := range d.size {
		number := d.first + uint32(i)
		kept := d.cells[number%uint32(len(d.cells))]
		if kept.number != number {
			rebuilt = append(rebuilt, keptCell{number: number})
			continue
		}
		have, shards[i] = have+1, make([]byte, length)
		copy(shards[i], kept.chunks)
	}
	if have < d.size {
		return nil
	}
	size := d.size
	d.size, d.parities = 0, [maxParities][]byte{}
	if len(rebuilt) == 0 || coders.get(size, maxParities).ReconstructData(shards) != nil {
		return nil
	}
	for i := range rebuilt {
		rebuilt[i].chunks = shards[rebuilt[i].number-d.first]
	}
	return rebuilt
}
