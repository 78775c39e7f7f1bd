package policy

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// join is a Join that leads to the owner. A phone holds one for every member, so it has nothing that can be worked out.
type join struct {
	grant      *act
	id         record.ID
	subject    wire.Key
	signatures record.JoinSignatures
	stands     bool
}

func (j *join) record() *record.Record {
	return record.JoinOf(j.id, j.grant.ID, j.subject, &j.signatures)
}

func (j *join) compareID(id record.ID) int { return j.id.Compare(id) }

func (j *join) compareSubject(key wire.Key) int { return bytes.Compare(j.subject[:], key[:]) }

// joins indexes them in ascending lists, one for each first byte. That takes a tenth of a map's memory, and keeps inserts short.
type joins struct {
	byID, bySubject map[byte][]*join
	// standing holds the IDs of those that stand, or is nil until it is next needed. There are count of them.
	standing []record.ID
	count    int
}

func (t *joins) add(j *join) {
	at, _ := slices.BinarySearchFunc(t.byID[j.id[0]], j.id, (*join).compareID)
	t.byID[j.id[0]] = slices.Insert(t.byID[j.id[0]], at, j)
	at, _ = slices.BinarySearchFunc(t.bySubject[j.subject[0]], j.subject, (*join).compareSubject)
	t.bySubject[j.subject[0]] = slices.Insert(t.bySubject[j.subject[0]], at, j)
}

// find returns a join, or nil.
func (t *joins) find(id record.ID) *join {
	list := t.byID[id[0]]
	if at, found := slices.BinarySearchFunc(list, id, (*join).compareID); found {
		return list[at]
	}
	return nil
}

// of returns a key's joins.
func (t *joins) of(key wire.Key) []*join {
	list := t.bySubject[key[0]]
	from, _ := slices.BinarySearchFunc(list, key, (*join).compareSubject)
	to := from
	for to < len(list) && list[to].subject == key {
		to++
	}
	return list[from:to]
}

// all yields them in ascending order.
func (t *joins) all() iter.Seq[*join] {
	return func(yield func(*join) bool) {
		for _, first := range slices.Sorted(maps.Keys(t.byID)) {
			for _, j := range t.byID[first] {
				if !yield(j) {
					return
				}
			}
		}
	}
}

// setStands reports whether that is a change.
func (t *joins) setStands(j *join, stands bool) bool {
	if j.stands == stands {
		return false
	}
	if j.stands, t.standing = stands, nil; stands {
		t.count++
	} else {
		t.count--
	}
	return true
}

func (t *joins) standingIDs() []record.ID {
	if t.standing == nil {
		t.standing = make([]record.ID, 0, t.count)
		for j := range t.all() {
			if j.stands {
				t.standing = append(t.standing, j.id)
			}
		}
	}
	return t.standing
}

// Shared holds joins that many states read, so that a simulation of 20,000 members fits in memory.
type Shared struct{ joins joins }

// Shared returns the joins of a state that is used no more.
func (s *State) Shared() *Shared {
	s.joins.standingIDs()
	for _, index := range []map[byte][]*join{s.joins.byID, s.joins.bySubject} {
		for first, list := range index {
			index[first] = slices.Clip(list) // so an insert copies it
		}
	}
	return &Shared{s.joins}
}

// Share gives a new state those joins, if any. Nobody may revoke them, and All leaves them out.
func (s *State) Share(shared *Shared) {
	if s.shared = shared; shared != nil {
		s.joins = shared.joins
		s.joins.byID, s.joins.bySubject = maps.Clone(s.joins.byID), maps.Clone(s.joins.bySubject)
	}
}
