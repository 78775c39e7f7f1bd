package papers

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// A member on a visit has no links. It puts all that it would ask a neighbour into one question to a keeper:
//
//	question  tiers | for each: depth, 16^depth digests[8] | count | for each need: kind of scope, about[32]
//	answer    whole | the keeper's Digest[8] | for each record: length, record

const (
	// A question cuts a tier into ranges of about rangeRecords, by up to questionDepth hex digits. It names up to questionNeeds.
	rangeRecords, questionDepth, questionNeeds = 8, 2, 256
	// answerBytes is about how much an answer holds.
	answerBytes = 128 << 10
)

// Digest stands for all the standing records but the joins. It is never 0.
func (e *Exchange) Digest() (digest uint64) {
	for tier := range record.OfJoins {
		digest = digest*0x9e3779b97f4a7c15 + e.digest(tier)
	}
	return max(digest, 1)
}

// Question asks for the papers that messages wait for while no neighbour can be asked. With compare it also asks for
// all that Digest covers and the member lacks. It is nil if there is nothing to ask.
func (e *Exchange) Question(compare bool) []byte {
	var scopes []frame.Scope
	for i := 0; i < len(e.needs) && len(scopes) < questionNeeds && len(e.admitted) == 0; i++ {
		if n := e.needs[i]; n.Post == (wire.PostID{}) && !e.State.HasPass(n.Seat) || n.Post != (wire.PostID{}) && !e.State.Excuses(n.Header) {
			scopes = append(scopes, n.scope())
		}
	}
	if !compare && len(scopes) == 0 {
		return nil
	}
	b := []byte{0}
	for tier := record.Tier(0); compare && tier < record.OfJoins; tier++ {
		own, depth := e.State.Standing(tier), 0
		for depth < questionDepth && len(own) > rangeRecords<<(4*depth) {
			depth++
		}
		b = append(b, byte(depth))
		for prefix := range uint64(1) << (4 * depth) {
			b = binary.BigEndian.AppendUint64(b, digestOf(inRange(own, depth, prefix)))
		}
		b[0]++
	}
	b = binary.AppendUvarint(b, uint64(len(scopes)))
	for _, scope := range scopes {
		b = append(append(b, byte(scope.Kind)), scope.About[:]...)
	}
	return b
}

// Credentials returns the member's own papers as an answer, if a keeper could serve it without having seen its latest join.
func (e *Exchange) Credentials() []byte {
	if !e.State.Rejoined(e.Self) {
		return nil
	}
	return e.Answer(append([]byte{0, 1, byte(frame.ScopePapers)}, e.Self[:]...))
}

// Answer answers the question of a key that has a role.
func (e *Exchange) Answer(question []byte) []byte {
	r, b := wire.NewReader(question), binary.BigEndian.AppendUint64([]byte{1}, e.Digest())
	sent := map[record.ID]bool{}
	send := func(ids []record.ID) {
		for _, id := range ids {
			if len(b) >= answerBytes {
				b[0] = 0
				return
			}
			if raw := e.State.Record(id).Raw; !sent[id] {
				b, sent[id] = append(binary.AppendUvarint(b, uint64(len(raw))), raw...), true
			}
		}
	}
	for tier := range record.Tier(r.Count(int(record.OfJoins))) {
		own, depth := e.State.Standing(tier), r.Count(questionDepth)
		for prefix := range uint64(1) << (4 * depth) {
			if some := inRange(own, depth, prefix); digestOf(some) != r.Uint64() && r.Err() == nil {
				send(some)
			}
		}
	}
	for range r.Count(questionNeeds) {
		scope := frame.Scope{Kind: frame.ScopeKind(r.Byte())}
		if r.Fill(scope.About[:]); scope.Kind == frame.ScopePapers || scope.Kind == frame.ScopeRedactions {
			send(e.inScope(scope))
		}
	}
	return b
}

// TakeAnswer reports whether the answer has brought a record, and whether it was whole. Digest is the keeper's.
func (e *Exchange) TakeAnswer(now mono.Time, answer []byte) (brought, whole bool, digest uint64) {
	r := wire.NewReader(answer)
	whole, digest = r.Byte() == 1, r.Uint64()
	var got []*record.Record
	for r.Len() > 0 {
		if parsed, err := record.Parse(e.Channel, slices.Clone(r.Sized())); err == nil && !e.State.Has(parsed.ID) {
			got = append(got, parsed)
		}
	}
	slices.SortStableFunc(got, func(a, b *record.Record) int { return cmp.Compare(a.Tier(), b.Tier()) })
	asked := e.needs[:min(len(e.needs), questionNeeds)]
	got = slices.DeleteFunc(got, func(each *record.Record) bool {
		return !e.Member.Take(each, slices.ContainsFunc(asked, func(n *need) bool { return e.answersNeed(n.scope(), each) }))
	})
	if len(got) > 0 {
		e.due = now
		e.added(now, got, 0)
	}
	return len(got) > 0, whole && r.Err() == nil, digest
}
