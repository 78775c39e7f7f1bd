package aclsync

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// A member on a visit has no links. It puts all that it would ask a neighbour into one question to a keeper:
//
//	question  tiers | for each: depth, 16^depth digests[8] | count | for each need: kind of scope, about[32] | 1 | a sequel, if any
//	answer    whole | the keeper's Digest[8] | for each record: length, record | length, 0, a sequel, if any
//	sequel    tier | ID[20] | count, IDs
//
// An answer's sequel says where it has stopped, and names the long records that it has left out. The next question repeats
// that, with only those which the asker lacks. So neither end remembers anything of the other. A question that lacks
// the 1 is from a node that knows no sequels.

const (
	// A question cuts a tier into ranges of about rangeRecords, by up to questionDepth hex digits. It names up to questionNeeds.
	rangeRecords, questionDepth, questionNeeds = 8, 2, 256
	// takesSequels ends a question's needs, and sequelEntry begins an entry of an answer that is no record.
	takesSequels, sequelEntry = 1, 0
	// maxRefused bounds the long records that are remembered as not taken.
	maxRefused = 1 << 15
)

// sequel is what is left of an answer: the records from an ID of a tier on, and some long ones before that.
type sequel struct {
	tier record.Tier
	from record.ID
	long []record.ID
}

func (s sequel) append(b []byte) []byte {
	return record.AppendIDs(append(append(b, byte(s.tier)), s.from[:]...), s.long)
}

// readSequel returns the zero value, which is all of an answer, if r has none.
func readSequel(r *wire.Reader) (s sequel) {
	s.tier = record.Tier(r.Count(int(record.OfJoins)))
	if r.Fill(s.from[:]); r.Err() == nil {
		s.long = record.ReadIDs(r, maxLong)
	}
	return s
}

// Digest stands for all the standing records but the joins. It is never 0.
func (e *Exchange) Digest() (digest uint64) {
	for tier := range record.OfJoins {
		digest = digest*0x9e3779b97f4a7c15 + e.digest(tier)
	}
	return max(digest, 1)
}

// Question asks for the credentials that messages wait for while no neighbour can be asked. With compare it also asks for
// all that Digest covers and the member lacks. It is nil if there is nothing to ask.
func (e *Exchange) Question(compare bool) []byte {
	var scopes []frame.Scope
	for i := 0; i < len(e.needs) && len(scopes) < questionNeeds && len(e.admitted) == 0; i++ {
		if n := e.needs[i]; !e.met(n) {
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
	return append(b, takesSequels)
}

// Credentials returns the records about the member itself as an answer, if a keeper could serve it without having seen its latest join.
func (e *Exchange) Credentials() []byte {
	if !e.State.Rejoined(e.Self) {
		return nil
	}
	return e.CredentialsOf(e.Self)
}

// CredentialsOf returns those of some keys as an answer, without the long ones. It leaves out all parts of a Lower, which count only together.
func (e *Exchange) CredentialsOf(keys ...wire.Key) []byte {
	var records []*record.Record
	for _, key := range keys {
		records = append(records, e.State.Credentials(key)...)
	}
	return e.encode(true, slices.DeleteFunc(records, func(r *record.Record) bool { return isLong(r) || policy.IsPart(r) }))
}

// readAnswer splits one up. Rest is nil if it has no sequel.
func readAnswer(answer []byte) (whole bool, digest uint64, raws [][]byte, rest *sequel) {
	r := wire.NewReader(answer)
	whole, digest = r.Byte() == 1, r.Uint64()
	for r.Len() > 0 {
		if entry := r.Sized(); len(entry) > 0 && entry[0] == sequelEntry {
			body := wire.NewReader(entry[1:])
			rest = new(readSequel(&body))
		} else {
			raws = append(raws, entry)
		}
	}
	return whole && r.Err() == nil, digest, raws, rest
}

// lacking returns those of a sequel's long records that are worth asking for.
func (e *Exchange) lacking(rest *sequel) []record.ID {
	if rest == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(rest.long), func(id record.ID) bool { return e.has(id) || e.refused[id] })
}

// TakeAnswer reports whether the answer has brought a record, and whether it leaves nothing to ask for. Digest is the keeper's.
func (e *Exchange) TakeAnswer(now mono.Time, answer []byte) (brought, whole bool, digest uint64) {
	whole, digest, raws, rest := readAnswer(answer)
	lacks := len(e.lacking(rest)) > 0
	var got []*record.Record
	for _, raw := range raws {
		// A join must not count before the long ban beside it. It is asked for again.
		if r, err := record.Parse(e.Channel, slices.Clone(raw)); err == nil && !e.State.Has(r.ID) && (!lacks || r.Kind != record.Join) {
			got = append(got, r)
		}
	}
	slices.SortStableFunc(got, func(a, b *record.Record) int { return cmp.Compare(a.Tier(), b.Tier()) })
	asked := slices.DeleteFunc(slices.Clone(e.needs), e.met)
	asked = asked[:min(len(asked), questionNeeds)]
	offered := record.IDsOf(got)
	if rest != nil {
		offered = append(offered, rest.long...)
	}
	offeredAgain := e.pendingAmong(offered)
	var taken []*record.Record
	for _, r := range got {
		taken = append(taken, e.take(r, slices.ContainsFunc(asked, func(n *need) bool { return e.answersNeed(n.scope(), r) }))...)
	}
	// A keeper that knows no sequels sends the same records again, so it has nothing further to give either.
	newlyPending := len(e.pendingAmong(offered)) > len(e.pendingAmong(offeredAgain))
	if !newlyPending && !lacks && (whole || rest == nil) {
		taken = append(taken, e.release(offeredAgain)...)
	}
	if len(taken) > 0 {
		e.due = now
		e.added(now, taken, 0)
	}
	for _, r := range got {
		if isLong(r) && !e.has(r.ID) && len(e.refused) < maxRefused {
			e.refused[r.ID] = true
		}
	}
	return len(taken) > 0 || newlyPending, whole && !lacks && !newlyPending, digest
}

// LongLacking returns the long records that an answer has only named, and that the member still lacks.
func (e *Exchange) LongLacking(answer []byte) []record.ID {
	_, _, _, rest := readAnswer(answer)
	return e.lacking(rest)
}

// TakeLong takes one of those, and reports whether it was news.
func (e *Exchange) TakeLong(now mono.Time, raw []byte) bool {
	brought, _, _ := e.TakeAnswer(now, appendEntry(e.encode(false, nil), raw))
	return brought
}

// Raw returns a record's bytes, which never change, or nil if the member lacks it.
func (e *Exchange) Raw(id record.ID) []byte {
	if r := e.State.Record(id); r != nil {
		return r.Raw
	}
	return nil
}

// Sequel returns what to append to the next question after an answer has been taken, or nil if that could bring nothing further.
func (e *Exchange) Sequel(answer []byte) []byte {
	whole, _, _, rest := readAnswer(answer)
	if rest == nil {
		return nil
	}
	if rest.long = e.lacking(rest); whole && len(rest.long) == 0 {
		return nil
	}
	return rest.append(nil)
}
