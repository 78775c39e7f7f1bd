package skein_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func wantRefusal(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func awaitRole(t *testing.T, m *Member, role skein.Role) {
	t.Helper()
	Eventually(t, "the role "+role.String(), func() bool { return m.Status().Role == role })
}

// shownBy returns what a member's app would show now, sorted.
func shownBy(m *Member) (texts []string) {
	for _, message := range Must(m.Latest(1000)) {
		switch {
		case message.Erased:
			texts = append(texts, "(erased)"+string(message.Payload))
		case message.Void:
			texts = append(texts, "(void)"+string(message.Payload))
		default:
			texts = append(texts, string(message.Payload))
		}
	}
	slices.Sort(texts)
	return texts
}

func awaitShown(t *testing.T, want []string, members ...*Member) {
	t.Helper()
	for i, m := range members {
		Eventually(t, fmt.Sprintf("member %d to show %q", i, want), func() bool { return slices.Equal(shownBy(m), want) })
	}
}

func TestInvitesGiveRolesWithNoModeratorOnline(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	writer := Join(t, Must(skein.ParseInvite(mod.Invite().String())))
	writer.Say("hello")
	mod.Hear(1)
	Check(mod.Pause())
	inv := Must(mod.Admin().InviteOffline(ctx, skein.Reader))
	inv.Members = writer.Invite().Members
	reader := Join(t, Must(skein.ParseInvite(inv.String())))
	awaitShown(t, []string{"hello"}, reader)

	_, err := reader.Send(ctx, "", []byte("no"))
	wantRefusal(t, "a reader's send", err, skein.ErrForbidden)
	wantRefusal(t, "a writer's ban", writer.Admin().SetRole(ctx, reader.Node.Key(), skein.None), skein.ErrForbidden)
	wantRefusal(t, "a writer's introducers", writer.SetIntroducers("127.0.0.1:9"), skein.ErrForbidden)
	wantRefusal(t, "another key as the owner's", writer.AsOwner(ed25519.NewKeyFromSeed(make([]byte, 32))).Redact(ctx), skein.ErrForbidden)
	wantRefusal(t, "a moderator's appointment", mod.Admin().SetRole(ctx, writer.Node.Key(), skein.Moderator), skein.ErrForbidden)
	wantRefusal(t, "a ban in an open channel", Found(t).Admin().SetRole(ctx, writer.Node.Key(), skein.None), skein.ErrForbidden)
	wantRefusal(t, "a ban with no neighbour", mod.Admin().SetRole(ctx, writer.Node.Key(), skein.None), skein.ErrPartial)
	_, err = OpenInMemory(t).Join(skein.Invite{Secret: inv.Secret})
	wantRefusal(t, "joining by the secret alone", err, skein.ErrBadInvite)

	Check(mod.Resume())
	want := skein.Member{Key: reader.Node.Key(), Role: skein.Reader, Invite: inv.Key()}
	Eventually(t, "the reader on the list", func() bool { return slices.Contains(Must(mod.Members(skein.Key{}, 10)), want) })
	Check(mod.SetIntroducers("127.0.0.1:9"))
	Eventually(t, "the new introducer", func() bool { return len(reader.Status().Introducers) == 1 })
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

func TestARevokedInviteKeepsItsMembersAndAdmitsNoMore(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	inv := mod.Invite()
	early := Join(t, inv)
	Check(early.Sync(ctx))
	Check(mod.Admin().Revoke(ctx, inv.Key()))
	early.Say("still here")
	late := Join(t, inv)
	awaitRole(t, late, skein.None)
	awaitShown(t, []string{"still here"}, mod)
	if len(shownBy(late)) > 0 || len(Must(mod.Members(skein.Key{}, 10))) != 2 || len(Must(mod.Invites())) > 0 {
		t.Error("the revoked invite still admits")
	}
	_, err := OpenInMemory(t).Join(early.Invite())
	wantRefusal(t, "joining by a member's invite that it knows to be revoked", err, skein.ErrBadInvite)
	Must(mod.Admin().Invite(ctx, skein.Writer))
	Must(late.Node.Join(mod.Invite()))
	late.Say("now in")
	awaitShown(t, []string{"now in", "still here"}, mod, early, late)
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

func TestRecordsOutliveDamageAndBackups(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	spammer, bystander := Join(t, mod.Invite()), Join(t, mod.Invite())
	spammer.Say("spam")
	bystander.Say("fine")
	posts := mod.Hear(2)
	Check(mod.Pause())
	spam := posts[slices.IndexFunc(posts, func(m skein.Message) bool { return m.Author == spammer.Node.Key() })]
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Keep(), skein.Drop(spam.Post)))
	var backup bytes.Buffer
	Check(mod.Node.Backup(ctx, &backup))
	restored, _ := Open(t, unpackBackup(t, &backup), skein.Options{Asleep: true}).Channel(mod.ID())
	if members := Must(restored.Members(skein.Key{}, 10)); len(members) != 2 {
		t.Errorf("a backup lists %v, want all but the spammer", members)
	}
	ruin := func(part string) {
		mod.Stop()
		mod.EachFile(func(path string, data []byte) {
			if strings.Contains(path+"$", part) {
				Check(os.WriteFile(path, make([]byte, len(data)), 0o600))
			}
		})
		mod.Restart()
	}
	ruin(".records$")
	Check(mod.Resume())
	awaitShown(t, []string{"(void)", "fine"}, mod, bystander)
	ruin(".records")
	Check(mod.Sync(ctx))
	Eventually(t, "the passes to come back", func() bool { _, err := mod.Latest(10); return err == nil })
	awaitShown(t, []string{"(void)", "fine"}, mod)
}

func TestRecordsCountAsDisk(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	posts := make([]skein.PostID, 10_000)
	for i := range posts {
		posts[i] = skein.PostID{byte(i), byte(i >> 8)}
	}
	Check(ann.Admin().Redact(Context(t), posts...))
	for range 2 {
		if channel, node := ann.Status().DiskBytes, ann.Node.Status().DiskBytes; channel < 400_000 || node > 420_000 || node < channel {
			t.Errorf("two copies of 200,000 bytes count as %d in the channel, and %d in the node", channel, node)
		}
		ann.Restart()
	}
}

func TestAMuteReachesAMemberWhoseJoinTheModeratorHasNotSeen(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	inv := mod.Invite()
	Check(mod.Pause())
	rude := Join(t, inv)
	wantRefusal(t, "a mute while paused", mod.Admin().SetRole(Context(t), rude.Node.Key(), skein.Reader), skein.ErrPartial)
	Check(mod.Admin().SetRole(Context(t), rude.Node.Key(), skein.Reader, skein.Keep()))
	Check(mod.Resume())
	awaitRole(t, rude, skein.Reader)
}

func TestAPurgeThatMayHaveMissedPostsSaysSo(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	spammer := Join(t, mod.Invite())
	spammer.Say("spam")
	awaitShown(t, []string{"spam"}, mod)
	Check(mod.Pause())
	wantRefusal(t, "a purge while paused", mod.Admin().SetRole(Context(t), spammer.Node.Key(), skein.None, skein.RedactAll()), skein.ErrPartial)
	awaitShown(t, []string{"(erased)"}, mod)
	Check(mod.Resume())
	awaitRole(t, spammer, skein.None)
}
