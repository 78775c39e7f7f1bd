package replica

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// saveRetry is how soon a record that could not be written is tried again.
const saveRetry = time.Second

// probeLife is how long a write that has worked shows the operator that the disk works.
const probeLife = 3 * time.Second

// Record is what a keeper stores about its seats. It is kept as JSON, so the names are a format.
type Record struct {
	List []byte `json:"list"`
	// FormerList is an earlier list that names this keeper, if List does not. It proves to the others that this was one of them.
	FormerList []byte `json:"former_list,omitempty"`
	// Whole has, for each shard, the Since of the seat in which this disk has been ready, or 0.
	Whole [fleet.Shards]uint64 `json:"whole"`
	// Vouched has the same for a seat that this disk has been filling while both siblings were ready and abreast.
	// What its predecessor had kept was on both of them then, so no later restart puts that in doubt.
	Vouched [fleet.Shards]uint64 `json:"vouched,omitzero"`
	// Birth tells the folder from a copy of it, or is 0.
	Birth int64 `json:"birth,omitempty"`
	// Losses are the latest that the operator has accepted.
	Losses []Loss `json:"losses,omitempty"`
	// Unused is true in a folder's first run, until it is ready in some seat.
	Unused bool `json:"-"`
}

// Founder returns the record of a folder that is made together with its key. No message was kept under that key before,
// so the folder is whole in any seat that the fleet's first list gives it.
func Founder() (r Record) {
	for i := range r.Whole {
		r.Whole[i] = 1
	}
	return r
}

// SetList replaces the list of the keeper with that key. Earlier holds other lists of the fleet that it has, and may hold nils.
func (r *Record) SetList(key wire.Key, list *fleet.List, earlier ...*fleet.List) {
	stored, _ := fleet.ParseList(r.List) // a new folder has none
	for _, old := range append(earlier, stored) {
		if old != nil && old.Index(key) >= 0 {
			r.FormerList = old.Raw
		}
	}
	if r.List = list.Raw; list.Index(key) >= 0 {
		r.FormerList = nil
	}
}

// FormerList returns that of the record, or nil.
func (s *Seats) FormerList() []byte { return s.record.FormerList }

// Forget notes that the disk may lack some of what it has had of a shard.
func (r *Record) Forget(shard fleet.Shard) { r.Whole[shard], r.Vouched[shard] = 0, 0 }

// saving is the state of the writing of the record.
type saving struct {
	record Record
	// offered is a later list that is not yet on disk, or nil.
	offered *fleet.List
	saveAt  mono.Time
	writing bool
	// stored is the Whole that is on disk, and saveErr the result of the last write, which ended at savedAt.
	stored  [fleet.Shards]uint64
	saveErr error
	savedAt mono.Time
}

// Offer takes a list if it is a later one of the fleet. It takes effect only once it is on disk. Otherwise two restarts
// could bring back a keeper that was replaced, beside its successor.
func (s *Seats) Offer(now mono.Time, list *fleet.List) {
	if list.Supersedes(cmp.Or(s.offered, s.list)) {
		s.offered, s.saveAt = list, now
	}
}

// probe has the record written, unless it has just been. An idle keeper would otherwise not know that its disk has failed.
func (s *Seats) probe(now mono.Time) {
	if !s.writing && (s.savedAt == 0 || now.Sub(s.savedAt) >= probeLife) {
		s.saveAt = min(s.saveAt, now)
	}
}

func (s *Seats) saveDeadline() mono.Time {
	if s.writing {
		return mono.Never
	}
	return s.saveAt
}

func (s *Seats) save() {
	list := cmp.Or(s.offered, s.list)
	s.record.SetList(s.self.Key, list)
	s.saveAt, s.writing = mono.Never, true
	record := s.record
	s.host.Save(record, func(now mono.Time, err error) {
		if s.writing, s.saveErr, s.savedAt = false, err, now; err != nil {
			s.saveAt = now.Add(saveRetry)
		} else if s.stored = record.Whole; list != s.list {
			s.adopt(now, list)
			s.host.Listed()
		}
	})
}
