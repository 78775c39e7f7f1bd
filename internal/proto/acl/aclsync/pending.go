package aclsync

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// A long Lower comes in several parts, and any one of them alone voids posts that the others keep. So a part stays pending,
// in memory, until the rest have come, from whatever source. A pending part does not count and is not passed on.
//
// An earlier release takes each part by itself, and may be the last to hold one. Members must agree in the end, so a part is
// also released once a source offers it a second time and has nothing further to give.

// maxPendingBytes bounds the pending parts. It holds those of a mute that keeps 1.6 million posts. Further parts count at once.
const maxPendingBytes = 32 << 20

func (e *Exchange) isPending(id record.ID) bool {
	return slices.ContainsFunc(e.pending, func(r *record.Record) bool { return r.ID == id })
}

// has reports whether a record need not be fetched.
func (e *Exchange) has(id record.ID) bool { return e.State.Has(id) || e.isPending(id) }

// take offers the member a record, and returns those that have begun to count.
func (e *Exchange) take(r *record.Record, needed bool) []*record.Record {
	switch {
	case e.isPending(r.ID):
		return nil
	case !policy.IsPart(r) || !e.mayPend(r):
		if e.Member.Take(r, needed) {
			return []*record.Record{r}
		}
		return nil
	}
	e.pending = append(e.pending, r)
	if !e.State.HasAllParts(r, e.pending) {
		return nil
	}
	return e.release([]record.ID{r.ID})
}

// mayPend reports whether a part is genuine and would stand, and there is room for it.
func (e *Exchange) mayPend(r *record.Record) bool {
	bytes := len(r.Raw)
	for _, other := range e.pending {
		bytes += len(other.Raw)
	}
	prospect, isNew := e.State.Consider(r)
	return isNew && prospect.Stands && bytes <= maxPendingBytes && r.Verify(e.Codec, e.Channel, prospect.Signer)
}

// release hands the member all the pending parts of the Lowers that some IDs belong to, and returns those that it has taken.
func (e *Exchange) release(ids []record.ID) (taken []*record.Record) {
	named := slices.DeleteFunc(slices.Clone(e.pending), func(r *record.Record) bool { return !slices.Contains(ids, r.ID) })
	var waiting []*record.Record
	for _, r := range e.pending {
		if !slices.ContainsFunc(named, func(part *record.Record) bool { return policy.SameLower(part, r) }) {
			waiting = append(waiting, r)
		} else if e.Member.Take(r, false) {
			taken = append(taken, r)
		}
	}
	e.pending = waiting
	return taken
}

// pendingAmong returns those of some IDs that are pending.
func (e *Exchange) pendingAmong(ids []record.ID) []record.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id record.ID) bool { return !e.isPending(id) })
}
