package mobile_test

import (
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/mobile"
)

func TestModeration(t *testing.T) {
	node, ownerKey := Must(mobile.Open(t.TempDir(), Loopback)), strings.Repeat("5a", 32)
	defer node.Close()
	c := Must(node.CreateOwned("", "club", "", ownerKey))
	admin := Must(c.Admin(""))
	invitation := Must(admin.Invite("writer"))
	bob := Join(t, Must(skein.ParseInvite(invitation.Text)))
	bob.Say("one", "two")
	bob.Confirm()
	page := Must(c.After("", 10))
	one, two := page.Get(0), page.Get(1)

	for code, err := range map[string]error{"bad_request": admin.Redact("zz"), "not_allowed": admin.SetRole(one.Author, "moderator", "", "", false)} {
		if err == nil || mobile.ErrorCode(err.Error()) != code {
			t.Errorf("got %v, want %s", err, code)
		}
	}
	Check(Must(c.Admin(ownerKey)).SetRole(one.Author, "reader", "", two.Post, false))
	if change := Must(c.After(two.Position, 10)).Get(0); !strings.Contains(change.Change, one.Author) {
		t.Errorf("after the mute comes %+v", change)
	}
	if Must(c.Judge(one.Post, one.Author, one.Under)).Void || !Must(c.Judge(two.Post, two.Author, two.Under)).Void {
		t.Error("the wrong post is void")
	}
	Check(admin.Revoke(invitation.Key, "", false))
	Check(admin.BanAndRedact(one.Author))
	if !Must(c.Message(one.ID)).Erased || strings.Contains(Must(c.Members("", 10)).Value, one.Author) || strings.Contains(Must(c.Invites()).Value, invitation.Key) {
		t.Error("the post, the member or the invite is still there")
	}
	if banned := Must(c.Banned("", 10)).Value; !strings.Contains(banned, one.Author) {
		t.Errorf("the banned keys are %s", banned)
	}
}

func TestAnInviteWithNobodyInReach(t *testing.T) {
	t.Parallel()
	node := Must(mobile.Open(t.TempDir(), Loopback))
	defer node.Close()
	admin := Must(Must(node.CreateOwned("", "club", "", strings.Repeat("5a", 32))).Admin(""))
	bob := Join(t, Must(skein.ParseInvite(Must(admin.Invite("writer")).Text)))
	bob.Say("hello")
	bob.Confirm()
	node.Sleep()
	if _, err := admin.Invite("reader"); err == nil || mobile.ErrorCode(err.Error()) != "partial" {
		t.Fatalf("got %v, want partial", err)
	}
	invite := Must(skein.ParseInvite(Must(admin.InviteOffline("reader")).Text))
	invite.Members = bob.Invite().Members
	Join(t, invite).Hear(1)
}
