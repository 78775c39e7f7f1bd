// Bans, mutes, redactions and purges hide exactly what they should.

package e2e_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// club returns a moderator and two writers, who are linked and up to date.
func club(t *testing.T) (mod, bob, sam *Member) {
	t.Helper()
	mod = FoundOwned(t)
	bob, sam = Join(t, mod.Invite()), Join(t, mod.Invite())
	for _, m := range []*Member{bob, sam, mod} {
		Eventually(t, "both links", func() bool { return len(m.Status().Neighbours) == 2 })
		Check(m.Sync(Context(t)))
	}
	return mod, bob, sam
}

// interrupted runs a function when a call first asks whether it has ended, as a scan of the log does.
type interrupted struct {
	context.Context
	by func()
}

func (i interrupted) Err() error {
	i.by()
	return i.Context.Err()
}

func TestATrimDuringABanVoidsNothing(t *testing.T) {
	t.Parallel()
	mod, _, sam := club(t)
	sam.Say(numbered(40, strings.Repeat(".", 2000))...)
	first := mod.Hear(40)[0]
	ctx := interrupted{Context(t), sync.OnceFunc(func() {
		Must(mod.Node.Join(mod.Invite(), skein.Retain(40_000, 0)))
		Eventually(t, "a trim", func() bool { return mod.Start().Index > 0 })
	})}
	wantRefusal(t, "the ban", mod.Admin().SetRole(ctx, sam.Node.Key(), skein.None), skein.ErrPartial)
	if mod.Start().Index == 0 || Must(mod.Judge(first)).Void {
		t.Error("nothing was trimmed, or a trimmed post is void")
	}
}

func TestTheRepeatOfAMuteLiftsNoBan(t *testing.T) {
	t.Parallel()
	ctx := Context(t)
	mod, bob, sam := club(t)
	isMember := func() bool {
		return slices.ContainsFunc(Must(mod.Members(skein.Key{}, 10)), func(m skein.Member) bool { return m.Key == sam.Node.Key() })
	}
	Check(mod.Pause())
	wantRefusal(t, "the first try", mod.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.Reader), skein.ErrPartial)
	Check(bob.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.None, skein.Keep()))
	mod.Restart()
	Check(mod.Resume())
	Eventually(t, "the ban", func() bool { return !isMember() })
	for _, lifts := range []bool{false, true} { // the second call is a new one
		if Check(mod.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.Reader)); isMember() != lifts {
			t.Errorf("the ban is lifted: %t, want %t", !lifts, lifts)
		}
	}
}

func TestAPurgeErasesWhatArrivesAfterIt(t *testing.T) {
	t.Parallel()
	const unseen = "a payload that the moderator has not seen"
	mod, bob, sam := club(t)
	inv := mod.Invite()
	Check(mod.Pause())
	sam.Say(unseen)
	bob.Say("fine")
	bob.Hear(2)
	Check(mod.Admin().SetRole(Context(t), sam.Node.Key(), skein.None, skein.RedactAll(), skein.Keep()))
	mod.Restart()
	Check(mod.Resume())
	if Check(mod.Sync(Context(t))); !slices.Equal(shownBy(mod), []string{"(erased)", "fine"}) {
		t.Fatalf("after its Sync the moderator has %q", shownBy(mod))
	}
	Eventually(t, "the payload to leave the files", func() bool { return !mod.Stores(inv, unseen) && !bob.Stores(inv, unseen) })
}

func TestAVoidMoveIsUndone(t *testing.T) {
	t.Parallel()
	const first, other = "127.0.0.1:9", "127.0.0.1:19"
	mod := FoundOwned(t)
	inv := mod.Invite()
	Check(inv.AddIntroducers(first))
	owner, cay := Join(t, inv), Join(t, inv)
	uses := func(name string) func() bool {
		return func() bool { list := cay.Status().Introducers; return len(list) == 1 && list[0].Name == name }
	}
	Check(owner.Sync(Context(t)))
	Check(owner.Pause())
	Check(mod.SetIntroducers(other))
	Eventually(t, "the move", uses(other))
	cay.Restart()
	Check(owner.AsOwner(OwnerKey).SetRole(Context(t), mod.Node.Key(), skein.Writer, skein.Keep()))
	Check(owner.Resume())
	Eventually(t, "the first introducer", uses(first))
}

func TestAPurgeErasesWhatArrivedJustBeforeARestart(t *testing.T) {
	t.Parallel()
	mod, bob, sam := club(t)
	Check(mod.Pause())
	sam.Say("unseen")
	bob.Hear(1)
	Check(mod.Admin().SetRole(Context(t), sam.Node.Key(), skein.None, skein.RedactAll(), skein.Keep()))
	Check(mod.Resume())
	for ctx := Context(t); mod.End().Index == 0 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	mod.Restart()
	if Check(mod.Sync(Context(t))); !slices.Equal(shownBy(mod), []string{"(erased)"}) {
		t.Errorf("after its Sync the moderator has %q", shownBy(mod))
	}
}

// smallVolume is a disk that holds size bytes, unless that is zero.
type smallVolume struct {
	*memdisk.Disk
	mu   sync.Mutex
	size int64
}

// fill takes all free room, and more than a file that is being replaced gives back.
func (v *smallVolume) fill() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.size = v.Usage() - 8000
}

type smallVolumeFile struct {
	disk.File
	on *smallVolume
}

func (v *smallVolume) Open(name string) (disk.File, error) {
	file, err := v.Disk.Open(name)
	return smallVolumeFile{file, v}, err
}

func (v *smallVolume) Create(name string) (disk.File, error) {
	file, err := v.Disk.Create(name)
	return smallVolumeFile{file, v}, err
}

// grow runs a write that takes so many more bytes, if they are free.
func (v *smallVolume) grow(bytes int64, write func() error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if bytes > 0 && v.size > 0 && v.Usage()+bytes > v.size {
		return disk.ErrFull
	}
	return write()
}

func (f smallVolumeFile) Append(head, shared []byte) error {
	return f.on.grow(int64(len(head)+len(shared)), func() error { return f.File.Append(head, shared) })
}

func (f smallVolumeFile) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.on.grow(offset+int64(len(data))-f.Size(), func() (err error) {
		n, err = f.File.WriteAt(data, offset)
		return err
	})
	return n, err
}

func TestABanHidesTheSpamThatHasFilledAReadersDisk(t *testing.T) {
	t.Parallel()
	ctx, mod, volume := Context(t), FoundOwned(t), &smallVolume{Disk: memdisk.New()}
	spammer := Join(t, mod.Invite())
	reader := Must(Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: volume})).Join(mod.Invite()))
	var spam skein.Sent
	for range 5 {
		spam = Must(spammer.Submit(ctx, "", make([]byte, 60_000)))
	}
	mod.Hear(5)
	Eventually(t, "the spam", func() bool { return reader.State(spam.ID) == skein.Confirmed })
	Check(reader.Sync(ctx))
	volume.fill()
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Drop(spam.Post)))
	Eventually(t, "the ban", func() bool { return reader.State(spam.ID) == skein.Void })
}

func TestABanIsExactThroughAPartitionAndRestarts(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	bystander := Join(t, mod.Invite())
	spammer := Join(t, bystander.Invite())
	spammer.Say("before")
	mod.Hear(1)
	Check(mod.Pause())
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Keep()))
	mod.Restart()
	unseen := spammer.Say("unseen")
	stored := bystander.Hear(2)
	bystander.Say("reply")
	Check(mod.Resume())
	awaitShown(t, []string{"(void)", "before", "reply"}, mod, bystander)
	awaitRole(t, spammer, skein.None)
	wantRefusal(t, "the wait for a void message", spammer.WaitConfirmed(ctx, unseen), skein.ErrForbidden)
	_, err := spammer.Send(ctx, "", []byte("more"))
	wantRefusal(t, "a banned key's send", err, skein.ErrForbidden)

	wantRefusal(t, "a banned key's Sync", spammer.Sync(ctx), skein.ErrNotSynced)
	Check(bystander.Sync(ctx))
	bystander.Restart()
	rest := Must(bystander.After(stored[1].Position, 10))
	changes := slices.DeleteFunc(slices.Clone(rest), func(m skein.Message) bool { return m.Change == nil })
	if len(rest) != 2 || len(changes) != 1 || !slices.Equal(changes[0].Change.Keys, []skein.Key{spammer.Node.Key()}) {
		t.Fatalf("after the spam come %+v, want the reply and one change", rest)
	}
	if again := Must(bystander.After(rest[1].Position, 10)); len(again) > 0 {
		t.Errorf("after the last entry come %+v", again)
	}
	if Must(bystander.Judge(stored[0])).Void || !Must(bystander.Judge(stored[1])).Void {
		t.Error("Judge does not tell what the moderator had seen from what it had not")
	}

	Check(mod.WaitConfirmed(ctx, mod.Say("secret")))
	if slices.Contains(shownBy(spammer), "secret") {
		t.Error("a banned key was sent a message")
	}
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.Writer))
	awaitRole(t, spammer, skein.Writer)
	spammer.Say("sorry")
	awaitShown(t, []string{"(void)", "before", "reply", "secret", "sorry"}, mod, bystander, spammer)
}

func TestADemotionUndoesTheBansThatTheOwnerHadNotSeen(t *testing.T) {
	t.Parallel()
	ctx, owner := Context(t), FoundOwned(t)
	rogue := Join(t, owner.Invite())
	victim := Join(t, rogue.Invite())
	victim.Say("mine")
	owner.Hear(1)
	Check(owner.AsOwner(OwnerKey).SetRole(ctx, rogue.Node.Key(), skein.Moderator))
	awaitRole(t, rogue, skein.Moderator)
	wantRefusal(t, "a ban of a moderator", rogue.Admin().SetRole(ctx, owner.Node.Key(), skein.None), skein.ErrForbidden)
	Check(owner.Pause())
	Check(rogue.Admin().SetRole(ctx, victim.Node.Key(), skein.None, skein.Keep(), skein.Drop(rogue.Hear(1)[0].Post)))
	awaitShown(t, []string{"(void)"}, victim)
	Check(owner.AsOwner(OwnerKey).SetRole(ctx, rogue.Node.Key(), skein.Writer, skein.Keep()))
	Check(owner.Resume())
	awaitRole(t, victim, skein.Writer)
	awaitShown(t, []string{"mine"}, owner, rogue, victim)
}

func TestARedactedPayloadIsInNoFile(t *testing.T) {
	t.Parallel()
	const illegal, lawful = "a payload that must leave every disk", "a payload that may stay where it is"
	ctx, mod := Context(t), FoundOwned(t)
	inv := mod.Invite()
	author, sleeper := Join(t, inv), Join(t, inv)
	author.Say(illegal, lawful)
	members := []*Member{mod, author, sleeper}
	for _, m := range members {
		if m.Hear(2); !m.Stores(inv, illegal) {
			t.Fatal("the test cannot find the payload before the redaction")
		}
	}
	sleeper.Stop()
	Check(mod.Admin().Redact(ctx, mod.Hear(1)[0].Post))
	var backup bytes.Buffer
	if Check(mod.Node.Backup(ctx, &backup)); Holds(inv, backup.Bytes(), illegal) || !Holds(inv, backup.Bytes(), lawful) {
		t.Error("a backup after the redaction has the wrong payloads")
	}
	sleeper.Restart()
	members = append(members, Join(t, inv))
	awaitShown(t, []string{"(erased)", lawful}, members...)
	for _, m := range members {
		Eventually(t, "the payload to leave the files", func() bool { return !m.Stores(inv, illegal) })
		m.Restart()
	}
	awaitShown(t, []string{"(erased)", lawful}, members...)
}

func TestOneCallBansAndRedacts(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	spammer, bystander := Join(t, mod.Invite()), Join(t, mod.Invite())
	spammer.Say("one", "two")
	bystander.Hear(2)
	Check(mod.Admin().SetRole(Context(t), spammer.Node.Key(), skein.None, skein.RedactAll()))
	Check(mod.Admin().Redact(Context(t), Must(mod.Submit(Context(t), "key", []byte("its own"))).Post))
	awaitShown(t, []string{"(erased)", "(erased)", "(erased)"}, mod, bystander)
	awaitRole(t, spammer, skein.None)
}

func TestKeepersAloneAdmitBanAndRedact(t *testing.T) {
	t.Parallel()
	const illegal = "a payload that must leave the keepers' disks"
	ctx, mod := Context(t), FoundOwned(t)
	fleet := StartFleet(t, "")
	Check(mod.AttachFleet(ctx, fleet.Pass))
	Check(mod.WaitKept(ctx, mod.Say("welcome")))
	inv := mod.Invite()
	for _, k := range mod.Status().Fleet.Keepers {
		inv.Members = append(inv.Members, k.Addr)
	}
	Check(mod.Pause())

	spammer := Join(t, inv)
	awaitShown(t, []string{"welcome"}, spammer)
	Eventually(t, "the fleet's list", func() bool { return spammer.Status().Fleet.List > 0 })
	Check(spammer.WaitKept(ctx, spammer.Say(illegal)))
	Check(spammer.Pause())
	for _, dir := range fleet.Dirs {
		Eventually(t, "a keeper to store the payload", func() bool { return (&Member{Dir: dir}).Stores(inv, illegal) })
	}

	Check(mod.Resume())
	Must(mod.SyncBy(ctx, skein.ByKeepers))
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.RedactAll()))
	Check(mod.WaitKept(ctx, mod.Say("secret")))
	Check(mod.Pause())
	Check(spammer.Resume())
	awaitRole(t, spammer, skein.None)
	awaitShown(t, []string{"(erased)", "secret", "welcome"}, Join(t, inv))
	awaitShown(t, []string{"(void)", "welcome"}, spammer)
	for _, dir := range fleet.Dirs {
		Eventually(t, "a keeper to erase the payload", func() bool { return !(&Member{Dir: dir}).Stores(inv, illegal) })
	}
}

// deafCodec makes a node that ignores its ban, by taking a key's signatures for forged.
type deafCodec struct {
	wire.Direct
	to *atomic.Pointer[wire.Key]
}

func (d deafCodec) VerifySignature(key wire.Key, message []byte, signature wire.Signature) bool {
	ignored := d.to.Load()
	return (ignored == nil || key != *ignored) && d.Direct.VerifySignature(key, message, signature)
}

func TestASpammerThatIgnoresItsBanGetsNothingInOrOut(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	members := []*Member{mod, Join(t, mod.Invite()), Join(t, mod.Invite()), Join(t, mod.Invite())}
	deaf := deafCodec{to: new(atomic.Pointer[wire.Key])}
	node := Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Codec: deaf}))
	spammer := Must(node.Join(mod.Invite()))
	flooding, stop := context.WithCancel(ctx)
	var flood sync.WaitGroup
	var sent atomic.Int64
	var numbers sync.Map
	defer flood.Wait()
	defer stop()
	flood.Go(func() {
		for ; flooding.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if id, err := spammer.Send(flooding, "", []byte("spam")); err == nil {
				numbers.Store(id, sent.Add(1))
			}
		}
	})
	mod.Hear(300)
	deaf.to.Store(new(wire.Key(mod.Node.Key())))
	Check(mod.Admin().SetRole(ctx, node.Key(), skein.None, skein.Keep()))
	for _, m := range members {
		Check(m.Sync(ctx))
	}
	since := sent.Load() + 1 // one may be under way

	members[1].Restart()
	secret := members[1].Say("secret")
	Check(members[1].WaitConfirmed(ctx, secret))
	Eventually(t, "more spam", func() bool { return sent.Load() > since+500 })
	for i, m := range members {
		Check(m.Sync(ctx))
		for _, message := range Must(m.Latest(1000)) {
			if number, spam := numbers.Load(message.ID); spam && number.(int64) > since {
				t.Errorf("member %d has spam %d, though all knew of the ban by %d", i, number, since)
			}
		}
		s := m.Status()
		if s.Parked > 0 || slices.ContainsFunc(s.Neighbours, func(n skein.Neighbour) bool { return n.Key == node.Key() }) {
			t.Errorf("member %d parks spam, or has the spammer for a neighbour: %+v", i, s)
		}
	}
	for _, m := range slices.Repeat(members, 2) { // each gets what the others had let in
		Check(m.Sync(ctx))
	}
	for i, m := range members {
		if m.State(secret) == skein.Unknown || m.End().Index != mod.End().Index {
			t.Errorf("member %d lacks the last message, or has %d where the moderator has %d", i, m.End().Index, mod.End().Index)
		}
	}
	if s := spammer.Status(); s.Role != skein.Writer || spammer.State(secret) != skein.Unknown {
		t.Errorf("the spammer has heeded its ban, or was sent a message: %+v", s)
	}
}

func TestOnlyItsAuthorGetsTheTextOfAVoidMessage(t *testing.T) {
	t.Parallel()
	mod, bob, void := withVoidDraft(t)
	if own, other := Must(bob.Message(void.ID)), Must(mod.Message(void.ID)); !own.Void || string(own.VoidText) != "draft" || own.Payload != nil || other.VoidText != nil || other.Payload != nil || bob.Hear(1)[0].Payload != nil {
		t.Fatalf("the author gets %+v, and the moderator %+v", own, other)
	}
	Check(mod.Admin().Redact(Context(t), void.Post))
	Eventually(t, "the erasure", func() bool { m := Must(bob.Message(void.ID)); return m.Erased && m.VoidText == nil })
}
