package policy_test

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

var histories = flag.Int("histories", 300, "how many histories to draw")

var owner = wire.Key{1}

// view is what one honest folder holds, and shown what its app has been told.
type view struct {
	key wire.Key
	*policy.State
	log   []policy.Header
	shown map[policy.Header]verdict
}

type verdict struct{ stands, redacted bool }

func verdictOf(s *policy.State, h policy.Header) verdict { return verdict{s.Stands(h), s.Redacted(h)} }

// history is a channel whose members hear of each other's records late, in part and in any order.
type history struct {
	*rand.Rand
	t        *testing.T
	views    []*view
	all      *policy.State
	records  []*record.Record
	messages []policy.Header
	// born is the step at which each record or post was made, which the policy never knows.
	born    map[record.ID]int
	step    int
	reached map[string]int
}

func pick[T any](h *history, from []T) (one T) {
	if len(from) > 0 {
		one = from[h.IntN(len(from))]
	}
	return one
}

func (h *history) newKey() wire.Key { return sha256.Sum256(fmt.Append(nil, h.Uint64())) }

// make stands in for signing, which the policy takes as checked.
func (h *history) make(d record.Draft) *record.Record {
	r := d.Sign(wire.ChannelID{})
	r.Raw = append(r.Raw, make([]byte, len(record.JoinSignatures{}))...) // the policy checks none
	if _, old := h.born[r.ID]; !old {
		h.born[r.ID], h.records = h.step, append(h.records, r)
		h.all.Add(r)
	}
	return cmp.Or(h.all.Record(r.ID), r)
}

// learn has a view add a record, and its app judge again only what the change names.
func (v *view) learn(r *record.Record) {
	for _, changed := range v.Add(r) {
		for _, m := range v.log {
			if changed.Subject == m.Author || changed.Kind == record.Redact && changed.Lists(record.ID(m.Post)) {
				v.shown[m] = verdictOf(v.State, m)
			}
		}
	}
}

func (v *view) learnAll(records []*record.Record) {
	for range record.Tiers {
		for _, r := range records {
			v.learn(r)
		}
	}
}

func (v *view) deliver(m policy.Header) {
	if _, had := v.shown[m]; !had && v.HasPass(m.Seat) {
		v.log, v.shown[m] = append(v.log, m), verdictOf(v.State, m)
	}
}

func newView(key wire.Key) *view {
	return &view{key: key, State: policy.New(owner), shown: map[policy.Header]verdict{}}
}

func (h *history) chain(id record.ID) (chain []*record.Record) {
	for r := h.all.Record(id); r != nil; r = h.all.Record(r.Under) {
		chain = append(chain, r)
	}
	return chain
}

func (h *history) standing(tier record.Tier) (records []*record.Record) {
	for _, id := range h.all.Standing(tier) {
		records = append(records, h.all.Record(id))
	}
	return records
}

func (h *history) ofKinds(kinds ...record.Kind) []*record.Record {
	return slices.DeleteFunc(slices.Collect(h.all.All()), func(r *record.Record) bool { return !slices.Contains(kinds, r.Kind) })
}

func (h *history) write(v *view, author wire.Key, under record.ID) {
	post := h.newKey()
	m := policy.Header{Seat: policy.Seat{Author: author, Under: under.Ref()}, Post: wire.PostID(post[:])}
	h.messages, h.born[record.ID(m.Post)] = append(h.messages, m), h.step
	v.deliver(m)
}

// join uses any invite that was ever made, since all have leaked.
func (h *history) join() {
	v := newView(h.newKey())
	join := h.make(record.Draft{Kind: record.Join, Under: pick(h, h.ofKinds(record.Invite)).ID, Subject: v.key})
	v.learnAll(h.chain(join.ID))
	h.views = append(h.views, v)
}

// moderate has a view act honestly on what it knows.
func (h *history) moderate(v *view, as wire.Key) {
	signer, err := v.Signer(as)
	if err != nil {
		return
	}
	var drafts []record.Draft
	var erased policy.Header
	target, role := wire.Key{}, record.Role(h.IntN(int(record.Owner)))
	switch h.IntN(8) {
	case 0:
		drafts, err = signer.Invite(h.newKey(), role)
	case 1:
		drafts, err = signer.Revoke(pick(h, v.Invites()).Key, nil)
	case 2:
		erased = pick(h, v.log)
		drafts, err = signer.Redact([]wire.PostID{erased.Post}, []policy.Seat{erased.Seat})
	default:
		target = pick(h, h.views).key
		var keep []wire.PostID
		for _, m := range v.log {
			if m.Author == target && v.Stands(m) {
				keep = append(keep, m.Post)
			}
		}
		drafts, err = signer.SetRole(target, role, keep)
	}
	if err != nil {
		return
	}
	var before []verdict
	for _, m := range v.log {
		before = append(before, verdict{v.Stands(m), v.Redacted(m) || m == erased})
	}
	for _, d := range drafts {
		v.learn(h.make(d))
	}
	for i, m := range v.log {
		if got := verdictOf(v.State, m); got != before[i] {
			h.t.Fatalf("an honest act of kind %d left a message of its signer's log %+v, want %+v", drafts[0].Kind, got, before[i])
		}
	}
	if got, _ := v.Role(target); target != (wire.Key{}) && got != role {
		h.t.Fatalf("a key that was given role %d has role %d", role, got)
	}
}

// forge has any key act under any pass that it ever had, and hands the result to a view without the records against it.
func (h *history) forge(v *view) {
	pass := pick(h, h.ofKinds(record.Grant, record.Join))
	v.learnAll(h.chain(pass.ID))
	if pass.Kind == record.Join {
		h.write(v, pass.Subject, pass.Under)
		return
	}
	h.write(v, pass.Subject, pass.ID)
	d := record.Draft{Kind: pick(h, []record.Kind{record.Grant, record.Invite, record.Lower, record.Redact}), Under: pass.ID}
	if d.Kind != record.Redact {
		d.Subject, d.Role = pick(h, h.ofKinds(record.Grant, record.Invite, record.Join)).Subject, record.Role(h.IntN(int(record.Owner)))
	}
	for _, r := range h.records {
		if h.IntN(2) == 0 && d.Kind != record.Invite {
			d.List = append(d.List, r.ID, record.ID(pick(h, h.messages).Post))
		}
	}
	v.learn(h.make(d))
}

func (h *history) pull(v, from *view) {
	for r := range from.All() {
		if h.IntN(3) > 0 {
			v.learn(r)
		}
	}
	for _, m := range from.log {
		if !v.HasPass(m.Seat) {
			v.learnAll(from.Credentials(m.Author))
		}
		v.deliver(m)
	}
}

func (h *history) run() {
	creator := newView(h.newKey())
	h.views = []*view{creator}
	creator.learn(h.make(record.Draft{Kind: record.Grant, Subject: creator.key, Role: record.Moderator}))
	creator.learn(h.make(record.Draft{Kind: record.Invite, Subject: h.newKey(), Role: record.Writer}))
	for steps := 40 + h.IntN(200); h.step < steps; {
		h.step++
		switch v, draw := pick(h, h.views), h.IntN(100); {
		case draw < 8 && len(h.views) < 8:
			h.join()
		case draw < 28:
			if role, under := v.Role(v.key); role >= record.Writer {
				h.write(v, v.key, under)
			}
		case draw < 35:
			h.moderate(v, owner)
		case draw < 55:
			h.moderate(v, v.key)
		case draw < 65:
			h.forge(v)
		default:
			h.pull(v, pick(h, h.views))
		}
	}
}

// checkAgreement gives each view only the records that stand, in an order of its own.
func (h *history) checkAgreement() {
	for _, v := range h.views {
		for tier := range record.Tiers {
			standing := h.standing(tier)
			h.Shuffle(len(standing), func(i, j int) { standing[i], standing[j] = standing[j], standing[i] })
			if v.learnAll(standing); !slices.Equal(v.Standing(tier), h.all.Standing(tier)) {
				h.t.Fatalf("members disagree on which records of tier %d stand", tier)
			}
		}
		if !slices.Equal(v.Members(), h.all.Members()) {
			h.t.Fatal("members disagree on roles")
		}
		for _, m := range v.log {
			if want := verdictOf(h.all, m); verdictOf(v.State, m) != want || v.shown[m] != want {
				h.t.Fatalf("a member says %+v and its app %+v, want %+v", verdictOf(v.State, m), v.shown[m], want)
			}
		}
	}
}

func (h *history) checkCredentials() {
	for _, m := range h.messages {
		v := newView(wire.Key{})
		if v.learnAll(slices.Concat(h.all.Credentials(m.Author), h.all.Redactions(m.Post))); verdictOf(v.State, m) != verdictOf(h.all, m) {
			h.t.Fatal("papers give another verdict than all records do")
		}
	}
}

// tooLate reports whether a deed was done after all the standing Lowers of its key, of which one takes the role that it
// needs from a grant that is older.
func (h *history) tooLate(key wire.Key, grant *record.Record, deed record.ID, needs record.Role) (late bool) {
	for _, lower := range slices.Concat(h.standing(record.OfOwner), h.standing(record.OfModerators)) {
		if lower.Kind != record.Lower || lower.Subject != key {
			continue
		}
		if h.born[lower.ID] >= h.born[deed] {
			return false
		}
		older := grant.Kind == record.Invite || h.born[grant.ID] < h.born[lower.ID]
		late = late || lower.Role < needs && older && (lower.Tier() == record.OfOwner || grant.Role < record.Moderator)
	}
	return late
}

func (h *history) checkExactness() {
	for r := range h.all.All() {
		if grant := h.all.Record(r.Under); grant != nil && h.tooLate(grant.Subject, grant, r.ID, grant.Role) {
			if h.reached[fmt.Sprint("late record of tier ", r.Tier())]++; slices.Contains(h.all.Standing(r.Tier()), r.ID) {
				h.t.Fatalf("%+v stands, though it was signed after a demotion or a revocation", r.Draft)
			}
		}
	}
	for _, m := range h.messages {
		grant := h.records[slices.IndexFunc(h.records, func(r *record.Record) bool { return r.ID.Ref() == m.Under })]
		if grant.Role < record.Writer || h.tooLate(m.Author, grant, record.ID(m.Post), record.Writer) {
			if h.reached["late message"]++; h.all.Stands(m) {
				h.t.Fatal("a message stands whose author could not write")
			}
		}
	}
	owners := newView(owner)
	owners.learnAll(h.standing(record.OfOwner))
	for _, v := range h.views {
		appointed, _ := owners.Role(v.key)
		if role, _ := h.all.Role(v.key); (role == record.Moderator) != (appointed == record.Moderator) {
			h.t.Fatal("somebody but the owner has made or unmade a moderator")
		}
	}
}

func TestDrawnHistories(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, all: policy.New(owner), born: map[record.ID]int{}, reached: reached}
			h.run()
			h.checkCredentials()
			h.checkExactness()
			h.checkAgreement()
		})
	}
	if t.Log(reached); len(reached) < 3 {
		t.Error("no history had a late message, a late record and a late join")
	}
}
