package visit

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// What is parked is lost with the process. So a pass that proves to have begun too high makes way for a deeper one, and a
// catch-up that works under the top of the log stores how far it has come.

// storeEvery is how often it does so.
const storeEvery = 500 * time.Millisecond

type descent struct {
	// yielded is the height from which the last pass that made way had begun, or 0.
	yielded uint64
	// reviewed is true once reviewPass has looked at the present pass.
	reviewed   bool
	reviewedAt mono.Time
}

// hasTried lets one keeper's try stand for all, if two have denied the ID before.
func (v *Visitor) hasTried(s *source, id wire.ID) bool {
	return s.tried[id] || among(v.denied, id) && slices.ContainsFunc(v.sources[:], func(other source) bool { return other.tried[id] && slices.Equal(other.heads, s.heads) })
}

// reviewPass looks at a pass every storeEvery, and at its first page if an earlier wake has been too short.
func (v *Visitor) reviewPass(now mono.Time) {
	if len(v.pulls)+len(v.spans) == 0 {
		return
	}
	v.reviewedAt = cmp.Or(v.reviewedAt, now)
	due := now.Sub(v.reviewedAt) >= storeEvery || !v.reviewed && v.member.Thin() != folder.Thin{}
	reached := v.reached()
	if !due || v.taking > 0 || reached <= v.planned.from.Height {
		return
	}
	v.reviewedAt, v.reviewed = now, true
	gaps := slices.DeleteFunc(slices.Clone(v.member.Gaps()), func(id wire.ID) bool { return v.member.Holds(id) || among(v.denied, id) })
	if len(gaps) == 0 || gaps[0].Height >= reached {
		v.storeFrom(reached)
	} else if lowest := gaps[0]; lowest.Height < v.planned.from.Height && !v.sources[v.namedBy].tried[lowest] {
		if lowest.Height >= v.member.FetchFrom() {
			v.storeFrom(lowest.Height - min(lowest.Height-1, v.depth*deepening))
		}
		v.makeWay()
	}
}

func (v *Visitor) storeFrom(height uint64) {
	if height+firstDepth > v.member.Top() {
		height = 0
	}
	v.noteThin(func(t *folder.Thin) { t.From = height })
}

func (v *Visitor) makeWay() {
	for _, p := range slices.Clone(v.pulls) {
		v.Sessions.Cancel(p.call)
		v.endPull(p)
	}
	for _, id := range v.named {
		delete(v.sources[v.namedBy].tried, id)
	}
	v.yielded, v.spans = v.planned.from.Height, nil
}

// lowFirst returns those of the ascending IDs that no span reaches or that a pass has made way for, or all if there are none.
func (v *Visitor) lowFirst(named []wire.ID) []wire.ID {
	for _, limit := range [...]uint64{v.member.FetchFrom(), v.yielded} {
		if high := slices.IndexFunc(named, func(id wire.ID) bool { return id.Height >= limit }); high > 0 {
			return named[:high]
		}
	}
	return named
}

// resumed takes the height from which a pass would begin. The first of a wake begins where the last wake stopped, if that is lower.
func (v *Visitor) resumed(from uint64) uint64 {
	if stored := v.member.Thin().From; v.planned == (span{}) && stored != 0 && stored < from {
		from, v.depth = stored, v.depth+from-stored
	}
	v.reviewed = false
	return from
}

// endDescent is called when no pass is needed.
func (v *Visitor) endDescent() {
	if v.descent = (descent{}); v.planned != (span{}) {
		v.noteThin(func(t *folder.Thin) { t.Down, t.From, t.Density, t.Part = false, 0, 0, folder.Part{} })
	}
}
