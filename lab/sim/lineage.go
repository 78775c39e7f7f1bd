package sim

import (
	"math/big"
	"slices"
	"sync"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/plan"
)

// lineage knows what each message and bundle of a channel follows. A report to an app names one ID and
// stands for all that it follows, so the simulator needs this to tell which messages were reported.
// Any host may add to it, but it is only asked between windows.
type lineage struct {
	identify func(*wire.Message) plan.Seq
	// parsed returns every bundle that a phone has parsed. Those before taken have been added.
	parsed func() []*wire.Bundle
	taken  int

	// retries maps the ID of each message that repeats another's payload to its own Seq.
	retries sync.Map

	mu    sync.Mutex
	kin   map[wire.ID]*kin
	bySeq []wire.ID
	// writtenAt holds, by Seq, when send was first called. Only the author's host sets it.
	writtenAt []mono.Time
}

// kin is a message or a packed bundle.
type kin struct {
	number  int      // from zero, in the order of adding
	seq     plan.Seq // plan.Corrupt for a packed bundle
	follows []wire.ID
	// message is nil for a packed bundle, and until some node has parsed the message.
	message *wire.Message
}

func newLineage(p *plan.Plan, channel int, parsed func() []*wire.Bundle) *lineage {
	box := seal.New(p.Secret(channel))
	return &lineage{
		identify: func(m *wire.Message) plan.Seq { return plan.Identify(p.Scenario.Seed, channel, textOf(box, m)) },
		parsed:   parsed,
		kin:      map[wire.ID]*kin{}, bySeq: make([]wire.ID, p.Channels[channel].Messages()),
		writtenAt: make([]mono.Time, p.Channels[channel].Messages()),
	}
}

// refresh adds what has reached any phone since the last call. It must come before each question.
func (l *lineage) refresh() {
	for _, b := range l.parsed()[l.taken:] {
		l.addBundle(b)
		l.taken++
	}
}

func (l *lineage) addBundle(b *wire.Bundle) {
	follows := slices.Clone(b.Cites)
	for i := range b.Messages {
		l.addMessage(&b.Messages[i])
		follows = append(follows, b.Messages[i].ID)
	}
	l.add(b.ID, plan.Corrupt, follows)
}

// number returns the Seq of a message, given the one in its payload. It may be called on nil.
func (l *lineage) number(id wire.ID, inPayload plan.Seq) plan.Seq {
	if l != nil {
		if seq, found := l.retries.Load(id); found {
			return seq.(plan.Seq)
		}
	}
	return inPayload
}

func (l *lineage) addMessage(m *wire.Message) {
	seq := l.number(m.ID, l.identify(m))
	if int(seq) >= len(l.bySeq) { // a damaged record may parse, and is refused only afterwards
		seq = plan.Corrupt
	}
	l.add(m.ID, seq, m.Deps)
	l.mu.Lock()
	defer l.mu.Unlock()
	if k := l.kin[m.ID]; k.message == nil || k.message.Erased() {
		k.message = m
	}
}

// add notes that id follows some IDs, beside any that it is known to follow.
func (l *lineage) add(id wire.ID, seq plan.Seq, follows []wire.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.kin[id]
	if k == nil {
		k = &kin{number: len(l.kin), seq: seq}
		if l.kin[id] = k; seq != plan.Corrupt {
			l.bySeq[seq] = id
		}
	}
	for _, earlier := range follows {
		if earlier != id && !slices.Contains(k.follows, earlier) {
			k.follows = append(k.follows, earlier)
		}
	}
}

// ancestors returns, in order, the messages that id is or follows. It leaves out those that an earlier
// call with the same walked has returned.
func (l *lineage) ancestors(id wire.ID, walked *bitset) (seqs []plan.Seq) {
	for stack := []wire.ID{id}; len(stack) > 0; {
		k := l.kin[stack[len(stack)-1]]
		if stack = stack[:len(stack)-1]; k == nil || walked.has(k.number) {
			continue
		}
		walked.add(k.number)
		if stack = append(stack, k.follows...); k.seq != plan.Corrupt {
			seqs = append(seqs, k.seq)
		}
	}
	slices.Sort(seqs)
	return seqs
}

// seqOf returns the number of the message id, or plan.Corrupt if there is no such message.
func (l *lineage) seqOf(id wire.ID) plan.Seq {
	if k := l.kin[id]; k != nil {
		return k.seq
	}
	return plan.Corrupt
}

// waitingFor returns, in order, the messages that a member cannot deliver while some IDs are missing. A message
// may cite one that lies inside or behind a missing bundle, so those count as missing too if they are gone.
func (l *lineage) waitingFor(missing []wire.ID, gone func(plan.Seq) bool) []plan.Seq {
	ids, walked := slices.Clone(missing), new(bitset)
	for _, id := range missing {
		for _, seq := range l.ancestors(id, walked) {
			if gone(seq) {
				ids = append(ids, l.bySeq[seq])
			}
		}
	}
	return l.descendants(ids)
}

// descendants returns, in order, the messages that are or follow one of ids.
func (l *lineage) descendants(ids []wire.ID) (seqs []plan.Seq) {
	known := map[wire.ID]bool{}
	for _, id := range ids {
		known[id] = true
	}
	var descends func(id wire.ID) bool
	descends = func(id wire.ID) bool {
		answer, ok := known[id]
		if k := l.kin[id]; !ok && k != nil {
			answer = slices.ContainsFunc(k.follows, descends)
			known[id] = answer
		}
		return answer
	}
	for seq, id := range l.bySeq {
		if descends(id) {
			seqs = append(seqs, plan.Seq(seq))
		}
	}
	return seqs
}

// bitset is a set of small numbers. Its zero value is empty, and it must not be copied.
type bitset struct{ bits big.Int }

func (s *bitset) has(n int) bool { return s.bits.Bit(n) == 1 }

func (s *bitset) add(n int) { s.bits.SetBit(&s.bits, n, 1) }

func (s *bitset) addAll(other *bitset) { s.bits.Or(&s.bits, &other.bits) }

func (s *bitset) addBelow(n int) {
	var below big.Int
	below.SetBit(&below, n, 1).Sub(&below, big.NewInt(1))
	s.bits.Or(&s.bits, &below)
}

func (s *bitset) clone() *bitset {
	c := new(bitset)
	c.addAll(s)
	return c
}

func (s *bitset) equal(other *bitset) bool { return s.bits.Cmp(&other.bits) == 0 }

// without returns, in order, the numbers of s that other lacks.
func (s *bitset) without(other *bitset) (seqs []plan.Seq) {
	rest := new(big.Int).AndNot(&s.bits, &other.bits)
	for n := int(rest.TrailingZeroBits()); n < rest.BitLen(); n++ {
		if rest.Bit(n) == 1 {
			seqs = append(seqs, plan.Seq(n))
		}
	}
	return seqs
}
