package aclsync

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// An answer holds up to answerBytes of records, or else a single one.
	answerBytes = 128 << 10
	// A record of over longBytes is sent only to one who asks for it by its ID. An answer names up to maxLong.
	longBytes, maxLong = 2 << 10, 256
)

// isLong is never true of a Grant, since other records rest on that.
func isLong(r *record.Record) bool { return len(r.Raw) > longBytes && r.Kind != record.Grant }

// draft is an answer that is being put together.
type draft struct {
	room    int
	records []*record.Record
	seen    map[record.ID]bool
	rest    sequel
}

// send reports whether a record fits.
func (d *draft) send(r *record.Record) bool {
	if len(d.records) > 0 && len(r.Raw) > d.room {
		return false
	}
	d.records, d.room, d.seen[r.ID] = append(d.records, r), d.room-len(r.Raw)-binary.MaxVarintLen32, true
	return true
}

// offer sends a record, or names it if it is long. It reports whether there was room.
func (d *draft) offer(r *record.Record) bool {
	switch {
	case d.seen[r.ID]:
	case !isLong(r):
		return d.send(r)
	case len(d.rest.long) == maxLong:
		return false
	default:
		d.rest.long, d.seen[r.ID] = append(d.rest.long, r.ID), true
	}
	return true
}

// question is one that has been read.
type question struct {
	// differing holds, in ascending order, this member's records in each tier's ranges whose digests are not the asker's.
	differing [record.OfJoins][]record.ID
	needs     []frame.Scope
	// takesSequels is false if the asker knows none.
	takesSequels bool
	sequel
}

func (e *Exchange) readQuestion(raw []byte) (q question) {
	r := wire.NewReader(raw)
	for tier := range record.Tier(r.Count(int(record.OfJoins))) {
		own, depth := e.State.Standing(tier), r.Count(questionDepth)
		for prefix := range uint64(1) << (4 * depth) {
			if some := inRange(own, depth, prefix); digestOf(some) != r.Uint64() && r.Err() == nil {
				q.differing[tier] = append(q.differing[tier], some...)
			}
		}
	}
	for range r.Count(questionNeeds) {
		scope := frame.Scope{Kind: frame.ScopeKind(r.Byte())}
		if r.Fill(scope.About[:]); scope.Kind == frame.ScopeCredentials || scope.Kind == frame.ScopeRedactions {
			q.needs = append(q.needs, scope)
		}
	}
	q.takesSequels = r.Byte() == takesSequels
	q.sequel = readSequel(&r)
	return q
}

// Answer answers the question of a key that has a role. With a further question, it fits a session's message.
func (e *Exchange) Answer(raw []byte) []byte {
	q, d := e.readQuestion(raw), draft{room: answerBytes, seen: map[record.ID]bool{}}
	d.rest.tier, d.rest.from = q.tier, q.from
	whole := e.sendLong(&d, q.long) && e.offerDiffering(&d, &q)
	if whole {
		e.offerNeeded(&d, q.needs)
	}
	if !q.takesSequels {
		d.room += record.MaxSize - answerBytes
		whole = e.sendLong(&d, d.rest.long) && whole
	}
	b := e.encode(whole, d.records)
	if q.takesSequels && (!whole || len(d.rest.long) > 0) {
		b = appendEntry(b, d.rest.append([]byte{sequelEntry}))
	}
	return b
}

// encode returns an answer with no sequel.
func (e *Exchange) encode(whole bool, records []*record.Record) []byte {
	b := binary.BigEndian.AppendUint64([]byte{0}, e.Digest())
	if whole {
		b[0] = 1
	}
	for _, r := range records {
		b = appendEntry(b, r.Raw)
	}
	return b
}

func appendEntry(b, entry []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(entry))), entry...)
}

// sendLong sends as many of some records as fit, and names the others. It reports whether all did.
func (e *Exchange) sendLong(d *draft, ids []record.ID) bool {
	d.rest.long = slices.DeleteFunc(ids, func(id record.ID) bool {
		r := e.State.Record(id)
		return r == nil || d.send(r)
	})
	return len(d.rest.long) == 0
}

// offerDiffering goes on from where the last answer stopped, and reports whether it has got to the end.
func (e *Exchange) offerDiffering(d *draft, q *question) bool {
	for rest := &d.rest; rest.tier < record.OfJoins; rest.tier, rest.from = rest.tier+1, (record.ID{}) {
		ids := q.differing[rest.tier]
		if q.takesSequels && len(ids) > 0 && len(rest.long) > 0 { // the earlier tier decides which of these stand
			return false
		}
		first, _ := slices.BinarySearchFunc(ids, rest.from, record.ID.Compare)
		for _, rest.from = range ids[first:] {
			if !d.offer(e.State.Record(rest.from)) {
				return false
			}
		}
	}
	return true
}

// offerNeeded stops where the room ends, since the asker names again the needs that are still open.
func (e *Exchange) offerNeeded(d *draft, needs []frame.Scope) {
	for _, scope := range needs {
		for _, id := range e.inScope(scope) {
			if !d.offer(e.State.Record(id)) {
				return
			}
		}
	}
}
