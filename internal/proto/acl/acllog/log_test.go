package acllog_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
)

var owner = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// storedLog is an ACL log and its files.
type storedLog struct {
	*acllog.Log
	files folder.Records
	tags  uint64
}

func newDesk() *storedLog {
	d := new(storedLog)
	d.restart()
	return d
}

func (d *storedLog) restart() {
	d.Log = acllog.Open(wire.ChannelID{}, wire.Direct{}, policy.New(wire.KeyOf(owner)), nil, d.files)
}

func at(index uint64) store.Position { return store.Position{Index: index, Hash: 1000 * index} }

// write reaches the files even if it fails.
func (d *storedLog) write(end uint64, err error, signed ...*record.Record) {
	d.tags++
	w := d.Begin(at(end), d.tags, signed)
	d.files.Entries = append(d.files.Entries[:w.Size], w.Entries...)
	d.files.Size = int64(len(d.files.Entries))
	d.Finish(w, d.files.Size, err)
}

func ban(key byte) *record.Record {
	return record.Draft{Kind: record.Lower, Subject: wire.Key{key}}.Sign(wire.ChannelID{}, owner)
}

// read fails unless a reader meets the bans of those keys from p to the end of a log.
func (d *storedLog) read(t *testing.T, p store.Position, first, end uint64, want ...byte) {
	t.Helper()
	var got []byte
	for place := d.Locate(p, at(first)); place.Change != nil || p.Index < end; place = d.Locate(p, at(first)) {
		if place.In != at(p.Index) {
			t.Fatalf("%v stands for %v", p, place.In)
		}
		if p = at(p.Index + min(place.Room, end-p.Index)); place.Change != nil {
			p, got = place.At, append(got, place.Change.Keys[0][0])
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("met the bans %v, want %v", got, want)
	}
}

func TestEachChangeComesOnceWhateverIsTrimmed(t *testing.T) {
	d := newDesk()
	for i, end := range []uint64{0, 3, 3, 7} {
		d.Take(ban(byte(i)), false)
		d.write(end, nil)
	}
	d.write(7, nil)
	d.restart()
	d.read(t, at(0), 0, 9, 0, 1, 2, 3)
	d.read(t, at(4), 0, 9, 3)
	d.read(t, at(5), 5, 9, 3)
	d.read(t, d.Start(at(5)), 5, 9, 0, 1, 2, 3)
	if in := d.Locate(d.Start(at(5)), at(6)).In; in.Index >= 6 || d.Dirty() {
		t.Errorf("a start that has been trimmed since stands for %v", in)
	}
}

func TestAChangeThatReadersMayHavePassedComesAgain(t *testing.T) {
	for name, mishap := range map[string]func(*storedLog){
		"a failed write that reached the disk": func(d *storedLog) { d.write(2, errors.ErrUnsupported); d.restart() },
		"a log that is cut back":               func(d *storedLog) { d.write(8, nil); d.EndsAt(at(5)) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk()
			d.Take(ban(1), false)
			mishap(d)
			d.write(5, nil)
			d.read(t, at(5), 0, 9, 1)
		})
	}
}

func TestWhatIsSignedHereCountsOnceStored(t *testing.T) {
	d := newDesk()
	if d.write(0, errors.ErrUnsupported, ban(1)); d.Knows(wire.Key{1}) {
		t.Error("a ban counts whose write has failed")
	}
	d.write(0, nil, ban(1))
	d.restart()
	d.write(4, nil)
	d.read(t, at(4), 0, 4, 1)
}

func TestAPassAdmitsOnceStoredAndNeverIfForged(t *testing.T) {
	d, draft := newDesk(), record.Draft{Kind: record.Grant, Subject: wire.Key{1}, Role: record.Writer}
	if d.Take(draft.Sign(wire.ChannelID{}, ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))), true) {
		t.Fatal("took a forged grant")
	}
	grant := draft.Sign(wire.ChannelID{}, owner)
	seat := policy.Seat{Author: grant.Subject, Under: grant.ID.Ref()}
	d.Take(grant, false)
	before := d.HasStoredPass(seat)
	if d.write(0, nil); before || !d.HasStoredPass(seat) {
		t.Errorf("the pass counts before its write: %v, and after: %v", before, d.HasStoredPass(seat))
	}
}

func TestAnAppIsToldNoVerdictThatACrashCouldTakeBack(t *testing.T) {
	d, post := newDesk(), wire.PostID{1}
	grant := record.Draft{Kind: record.Grant, Subject: wire.Key{7}, Role: record.Writer}.Sign(wire.ChannelID{}, owner)
	d.write(0, nil, grant)
	d.Take(ban(7), false)
	d.Take(record.Draft{Kind: record.Redact, List: []record.ID{record.ID(post)}}.Sign(wire.ChannelID{}, owner), false)
	h := policy.Header{Seat: policy.Seat{Author: wire.Key{7}, Under: grant.ID.Ref()}, Post: post}
	for _, err := range []error{errors.ErrUnsupported, nil} {
		d.write(1, err)
		if told, stored := d.ForApp(h), err == nil; told.Stands(h) == stored || told.Redacted(h) != stored || d.Admits(h.Author) {
			t.Errorf("after a write that gave %v: stands %t, redacted %t, admitted %t", err, told.Stands(h), told.Redacted(h), d.Admits(h.Author))
		}
	}
}

// The next start may not find the ban, and no change would then bring the message back.
func TestABanFromAFailedWriteHidesNothingAfterAStartUntilItIsStored(t *testing.T) {
	d := newDesk()
	grant := record.Draft{Kind: record.Grant, Subject: wire.Key{7}, Role: record.Writer}.Sign(wire.ChannelID{}, owner)
	h := policy.Header{Seat: policy.Seat{Author: wire.Key{7}, Under: grant.ID.Ref()}}
	d.write(0, nil, grant)
	d.write(0, errors.ErrUnsupported, ban(7))
	d.restart()
	before := d.ForApp(h).Stands(h)
	if d.write(1, nil); !before || d.ForApp(h).Stands(h) {
		t.Errorf("the message stands before the write: %t, and after: %t", before, d.ForApp(h).Stands(h))
	}
}

func TestAMemberWritesOnlyUnderAStoredGrant(t *testing.T) {
	d, self := newDesk(), wire.Key{7}
	first := record.Draft{Kind: record.Grant, Subject: self, Role: record.Writer}.Sign(wire.ChannelID{}, owner)
	second := record.Draft{Kind: record.Grant, Subject: self, Role: record.Moderator}.Sign(wire.ChannelID{}, owner)
	d.write(0, nil, first)
	d.Take(second, false)
	for _, want := range []*record.Record{first, second} {
		if role, under := d.OwnRole(self); role != want.Role || under != want.ID {
			t.Errorf("it has role %d under %x, want %d under %x", role, under, want.Role, want.ID)
		}
		d.write(0, nil)
	}
}

func TestARecordThatADemotionOvertakesNeverCountsForTheApp(t *testing.T) {
	d, moderator := newDesk(), ed25519.NewKeyFromSeed(append(make([]byte, 31), 1))
	appointment := record.Draft{Kind: record.Grant, Subject: wire.KeyOf(moderator), Role: record.Moderator}.Sign(wire.ChannelID{}, owner)
	grant := record.Draft{Kind: record.Grant, Subject: wire.Key{7}, Role: record.Writer}.Sign(wire.ChannelID{}, owner)
	d.write(0, nil, appointment, grant)
	own := record.Draft{Kind: record.Lower, Under: appointment.ID, Subject: wire.Key{7}}.Sign(wire.ChannelID{}, moderator)
	w := d.Begin(at(0), 9, []*record.Record{own})
	d.Take(record.Draft{Kind: record.Lower, Subject: wire.KeyOf(moderator)}.Sign(wire.ChannelID{}, owner), false)
	d.Finish(w, 1, nil)
	if h := (policy.Header{Seat: policy.Seat{Author: wire.Key{7}, Under: grant.ID.Ref()}}); !d.ForApp(h).Stands(h) {
		t.Error("a ban hides a message, and no change will say that it has lapsed")
	}
}

func TestTheRecordsOfOneCallCountOnlyTogether(t *testing.T) {
	for lost := range 4 {
		d := newDesk()
		d.write(0, nil, ban(9))
		d.write(0, nil, ban(1), ban(2), ban(3))
		d.files.Size -= int64(lost)
		d.files.Entries = d.files.Entries[:d.files.Size]
		for range 2 { // later entries must not complete the call
			if d.restart(); d.Knows(wire.Key{1}) != (lost == 0) || !d.Knows(wire.Key{9}) {
				t.Errorf("with %d records lost, the call's first counts: %t, and an earlier call: %t", lost, d.Knows(wire.Key{1}), d.Knows(wire.Key{9}))
			}
			d.write(0, nil, ban(4), ban(5))
		}
	}
}

func TestFilesThatDifferAreWrittenAnewWithNoNewRecord(t *testing.T) {
	d := newDesk()
	for d.write(0, nil, ban(1)); d.Dirty(); {
		d.write(0, nil)
	}
	d.files.Size = 0
	if d.restart(); !d.Dirty() {
		t.Fatal("the damaged copy stays as it is")
	}
	if d.write(0, nil); d.Dirty() {
		t.Error("one write is not enough")
	}
}

// The app may have read the key's messages before the folder was restored.
func TestAPassThatArrivesVoidIsAChange(t *testing.T) {
	signer, member := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)), ed25519.NewKeyFromSeed(slices.Repeat([]byte{2}, ed25519.SeedSize))
	invite := record.Draft{Kind: record.Invite, Subject: wire.KeyOf(signer), Role: record.Writer}.Sign(wire.ChannelID{}, owner)
	appointment := record.Draft{Kind: record.Grant, Subject: wire.KeyOf(signer), Role: record.Moderator}.Sign(wire.ChannelID{}, owner)
	for _, pass := range []*record.Record{
		record.Draft{Kind: record.Join, Under: invite.ID, Subject: wire.KeyOf(member)}.Sign(wire.ChannelID{}, signer, member),
		record.Draft{Kind: record.Grant, Under: appointment.ID, Subject: wire.KeyOf(member), Role: record.Writer}.Sign(wire.ChannelID{}, signer),
	} {
		d := newDesk()
		d.write(0, nil, invite, appointment, record.Draft{Kind: record.Lower, Subject: wire.KeyOf(signer)}.Sign(wire.ChannelID{}, owner))
		d.write(0, nil)
		d.Take(pass, true)
		d.write(2, nil)
		d.read(t, at(1), 0, 2, pass.Subject[0])
	}
}

// Until then, the verdicts of the key's messages were unknown.
func TestAPassThatFollowsItsBanIsAChange(t *testing.T) {
	signer, member := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)), ed25519.NewKeyFromSeed(slices.Repeat([]byte{2}, ed25519.SeedSize))
	invite := record.Draft{Kind: record.Invite, Subject: wire.KeyOf(signer), Role: record.Writer}.Sign(wire.ChannelID{}, owner)
	for _, pass := range []*record.Record{
		record.Draft{Kind: record.Join, Under: invite.ID, Subject: wire.KeyOf(member)}.Sign(wire.ChannelID{}, signer, member),
		record.Draft{Kind: record.Grant, Subject: wire.KeyOf(member), Role: record.Writer}.Sign(wire.ChannelID{}, owner),
	} {
		d := newDesk()
		d.write(0, nil, invite, record.Draft{Kind: record.Lower, Subject: pass.Subject}.Sign(wire.ChannelID{}, owner))
		d.write(0, nil)
		d.Take(pass, false)
		d.write(2, nil)
		d.read(t, at(1), 0, 2, pass.Subject[0])
	}
}
