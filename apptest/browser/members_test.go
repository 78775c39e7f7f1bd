package browser

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// moderatorsTab opens the page of a node that has created an owned channel with OwnerKey, and returns an invite for writers.
// With a pass, the channel has that fleet.
func moderatorsTab(t *testing.T, passes ...string) (tab, skein.Invite) {
	n := startNode(t)
	id := n.call("POST /v1/channels", fmt.Sprintf(`{"name": "club", "owner_key": "%x"}`, OwnerKey.Seed()))["id"]
	for _, pass := range passes {
		n.call(fmt.Sprintf("PUT /v1/channels/%s/fleet", id), fmt.Sprintf(`{"fleet": %q}`, pass))
	}
	b := openTab(t, n.link())
	b.shows("#title", "club")
	return b, Must(skein.ParseInvite(n.call(fmt.Sprintf("GET /v1/channels/%s/invite", id), "")["invite"].(string)))
}

// listed selects a part of m's line in the list of members.
func listed(m *Member, part string) string {
	return fmt.Sprintf("#member-list [title='%v'] %s", m.Node.Key(), part)
}

func TestAnOpenListOfMembersShowsANewcomer(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	b.click("#members")
	b.shows("#invite-list .role", "writer")
	b.shows(listed(Join(t, invite), ".role"), "writer")
}

func TestTheBanOfASilentMemberCanBeUndone(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	bob := Join(t, invite)
	for _, role := range []skein.Role{skein.None, skein.Writer} {
		b.click("#members")
		b.click(listed(bob, "button"))
		b.setRole(role.String())
		Eventually(t, "the role", func() bool { return bob.Status().Role == role })
	}
}

func TestModerationInAChannelWithKeepersReachesASleeper(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t, StartFleet(t, "").Pass)
	ctx, bob := Context(t), Join(t, invite)
	Check(bob.Sync(ctx))
	Eventually(t, "the fleet", func() bool { return bob.Status().Fleet.List > 0 })
	rude, fine := bob.Say(post("Bob", "rude")), bob.Say(post("Bob", "fine"))
	Check(bob.WaitKept(ctx, fine))
	bob.Node.Sleep()
	b.shows("#log p", "rude|fine")
	b.click("#log .remove")
	b.click("#remove-dialog .primary")
	b.click("#members")
	b.click(listed(bob, "button"))
	b.setRole("reader")
	b.shows("dialog", "")
	bob.Node.Wake()
	Must(bob.SyncBy(ctx, skein.ByKeepers))
	equal(t, fmt.Sprint(Must(bob.Message(rude)).Erased, Must(bob.Message(fine)).Void, bob.Status().Role), "true false reader")
}

func TestChangingARoleStartsAtThePresentOne(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	bob := Join(t, invite)
	b.click("#members")
	b.click(listed(bob, "button"))
	equal(t, b.texts("#role-dialog select"), "writer")
	b.write("#role-dialog [name=ownerKey]", fmt.Sprintf("%x\r", OwnerKey.Seed()))
	b.click("#members")
	b.shows(listed(bob, ".role"), "writer")
}

func TestEnterAfterAPastedKeyAsksForItsRole(t *testing.T) {
	t.Parallel()
	b, _ := moderatorsTab(t)
	b.click("#members")
	b.shows("#invite-list .role", "writer")
	b.write("#members-dialog [name=key]", strings.Repeat("AB", 32)+" \r")
	b.shows("#role-dialog h2", "ababab")
	equal(t, eval[string](b, `document.querySelector("#role-dialog select").value`), "")
}

func TestAnInviteSaysWhatItGivesWhateverTheUsersRole(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	for _, test := range []struct {
		gives, has skein.Role
		says       string
	}{{skein.Writer, skein.Reader, "read and write the"}, {skein.Reader, skein.Writer, "read the"}} {
		n := startNode(t)
		n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v"}`, Must(mod.Admin().Invite(ctx, test.gives))))
		b := openTab(t, n.link())
		b.shows("#state", "up to date")
		Check(mod.Admin().SetRole(ctx, n.key(), test.has, skein.Keep()))
		b.shows(fmt.Sprintf("[data-role=%v] #invite", test.has), "Invite")
		b.click("#invite")
		b.invite("")
		equal(t, b.texts("#invite-right"), "Whoever has this can "+test.says+" channel.")
	}
}

func (n *node) key() (key skein.Key) {
	Check(key.UnmarshalText([]byte(n.call("GET /v1/node", "")["key"].(string))))
	return key
}

func TestTheOwnerRemovesAModeratorsMessage(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	bob := Join(t, invite)
	Check(bob.Sync(Context(t)))
	Check(bob.AsOwner(OwnerKey).SetRole(Context(t), bob.Node.Key(), skein.Moderator))
	bob.Say(post("Bob", "rude"))
	b.click("#log .remove")
	b.click("#remove-dialog .primary")
	b.shows("#remove-dialog output", "owner")
	b.write("#remove-dialog [name=ownerKey]", fmt.Sprintf("%x\r", OwnerKey.Seed()))
	b.shows("#log p", "has removed")
}

func TestAModeratorsButtonsCoverNothingOnAPhoneAndBanOnlyOthers(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	b.say("mine")
	Join(t, invite).Say(post("Bartholomew Featherstonehaugh", "a line that is long enough to fill the width"))
	b.shows("#log p", "width")
	b.shows("#log p", "mine")
	b.phone()
	b.picture("moderators-phone")
	if eval[bool](b, `[...document.querySelectorAll("#log article")].some((row) => [...row.querySelectorAll(".heading > *, p")].some((part) => {
		const [a, b] = [part, row.querySelector(".actions")].map((e) => e.getBoundingClientRect());
		return a.right > b.left && a.left < b.right && a.bottom > b.top && a.top < b.bottom;
	}))`) {
		t.Error("the buttons cover a part of a message")
	}
	equal(t, b.texts("#log .ban"), "Ban")
}
