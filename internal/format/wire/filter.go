package wire

// Filter is a Bloom filter of IDs that sets three bits of one word. It can only spare a search.
type Filter []uint64

// idsPerWord gives a filter 16 bits an ID, so that about 1 miss in 100 costs a search.
const idsPerWord = 4

// NewFilter returns an empty filter with room for count IDs.
func NewFilter(count int) Filter { return make(Filter, count/idsPerWord+1) }

func (f Filter) probe(id ID) (word, bits uint64) {
	p := id.Prefix()
	return p >> 32 * uint64(len(f)) >> 32, 1<<(p&63) | 1<<(p>>6&63) | 1<<(p>>12&63)
}

// Add puts id in the filter.
func (f Filter) Add(id ID) {
	word, bits := f.probe(id)
	f[word] |= bits
}

// MayHold is true if id was added, and seldom otherwise.
func (f Filter) MayHold(id ID) bool {
	word, bits := f.probe(id)
	return f[word]&bits == bits
}
