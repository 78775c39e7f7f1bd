package judge

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/scenario"
)

// span is a time, without its end, spent on one side of the partitions. Phones are within each
// other's reach while they are on the same side. Side zero is that of the phones in no partition.
type span struct {
	From, To int64
	Side     uint64
}

// sideAt returns the side that a phone is on, or false if it is within nobody's reach.
func (x *Examiner) sideAt(phone int, at mono.Time) (side uint64, ok bool) {
	if !x.history.Running(phone, at) || x.history.Under(phone, scenario.Offline, at) {
		return 0, false
	}
	for hit := range x.history.Of(phone) {
		if hit.Kind == scenario.Partition && hit.Covers(at) {
			hash := fnv.New64a()
			hash.Write(binary.AppendVarint(binary.AppendUvarint(nil, side), int64(hit.Round)))
			side = hash.Sum64()
		}
	}
	return side, true
}

// presence returns where a phone was whenever it was within anyone's reach.
func (x *Examiner) presence(phone int) []span {
	changes := []mono.Time{0}
	for hit := range x.history.Of(phone) {
		changes = append(changes, hit.At, hit.End)
	}
	slices.Sort(changes)
	var spans []span
	for i, at := range changes {
		if side, ok := x.sideAt(phone, at); ok && at != mono.Never {
			until := int64(never)
			if i+1 < len(changes) && changes[i+1] != mono.Never {
				until = micros(changes[i+1])
			}
			spans = unite(spans, span{micros(at), until, side})
		}
	}
	return spans
}

// unite adds s to spans, joining it with those of its side that it touches.
func unite(spans []span, s span) []span {
	if s.From >= s.To {
		return spans
	}
	spans = slices.DeleteFunc(spans, func(old span) bool {
		touches := old.Side == s.Side && old.From <= s.To && s.From <= old.To
		if touches {
			s.From, s.To = min(s.From, old.From), max(s.To, old.To)
		}
		return touches
	})
	at, _ := slices.BinarySearchFunc(spans, s, func(a, b span) int { return cmp.Compare(a.From, b.From) })
	return slices.Insert(spans, at, s)
}

// holding says who had a message when, without naming anyone.
type holding struct {
	// first is when a member other than its author first had it.
	first int64
	// always is the time from which some app on side zero had it for good.
	always int64
	// anyone is when any app first had it, and steady when one did that keeps everything and is never hit.
	anyone, steady int64
	// survives says that a member that remains has it at the end, and shared that one other than its author does.
	survives, shared bool
}

// holdings is indexed by Seq. One more entry, at the end, stands for the backlog as it was handed out.
type holdings []holding

const survivesFlag, sharedFlag = 1, 2

// GobEncode writes differences, which are small, since these lists are most of what machines exchange.
func (all holdings) GobEncode() ([]byte, error) {
	var data []byte
	var last int64
	for _, h := range all {
		var flags byte
		if h.survives {
			flags |= survivesFlag
		}
		if h.shared {
			flags |= sharedFlag
		}
		data = append(data, flags)
		for _, step := range [...]int64{h.first - last, h.always - h.first, h.anyone - h.first, h.steady - h.first} {
			data = binary.AppendVarint(data, step)
		}
		last = h.first
	}
	return data, nil
}

// GobDecode is the inverse of GobEncode.
func (all *holdings) GobDecode(data []byte) error {
	var last int64
	for len(data) > 0 {
		flags, steps, n := data[0], [4]int64{}, 1
		for i := range steps {
			data = data[n:]
			if steps[i], n = binary.Varint(data); n <= 0 {
				return errors.New("damaged list of holdings")
			}
		}
		data, last = data[n:], last+steps[0]
		*all = append(*all, holding{last, last + steps[1], last + steps[2], last + steps[3], flags&survivesFlag != 0, flags&sharedFlag != 0})
	}
	return nil
}
