package browser

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestMembersHaveTheirLatestNamesAfterAReloadAndAfterPaging(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	bob, cat := Join(t, invite), Join(t, invite)
	Check(bob.Sync(Context(t)))
	bob.Say(post("Robert", "one"), post("Bob", "two"))
	cat.Hear(2)
	cat.Say(post("Catherine", "three"))
	for i := range 150 {
		cat.Say(post("Cat", fmt.Sprint("line ", i)))
	}
	b.shows("#log p", "line 149")
	eval[bool](b, `Object.keys(localStorage).filter((k) => /^(read|seen):/.test(k)).forEach((k) => localStorage.removeItem(k)), true`)
	b.do(chromedp.Reload())
	b.shows("#log p", "line 149")
	if b.count("#log .who") > 120 {
		t.Fatal("the window has Bob's messages")
	}
	b.click("#members")
	b.shows(listed(bob, ".who"), "Bob")
	b.shows("#member-list .badge", "you")
	b.click("#members-dialog .primary")

	b.click("#earlier")
	b.shows("#log .who", "Robert")
	b.click("#members")
	b.shows("#invite-list .role", "writer")
	equal(t, b.texts(listed(bob, ".who"))+" "+b.texts(listed(cat, ".who")), "Bob Cat")
}

func TestAUserIsToldOfAnAppointmentAndOfItsEnd(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	n := startNode(t, mod)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	equal(t, b.texts("#appointment p"), "")
	Check(mod.AsOwner(OwnerKey).SetRole(ctx, n.key(), skein.Moderator))
	b.shows("#appointment p", "You are now a moderator")
	b.click("#appointment button")
	b.shows("#appointment p", "")
	Check(mod.AsOwner(OwnerKey).SetRole(ctx, n.key(), skein.Writer))
	b.do(chromedp.Reload())
	b.shows("#appointment p", "You are no longer a moderator")
}

func TestRefusedRowsFollowTheRoleAndKeepTheirOrderInTheComposer(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	n := startNode(t, mod)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	Check(mod.Admin().SetRole(ctx, n.key(), skein.Reader, skein.Keep()))
	b.shows("#troubles", "but not write")
	for i, text := range []string{"one", "two", "three", "four"} {
		b.say(text)
		Eventually(t, "the refusal", func() bool { return b.count("#unsent .refused") == i+1 })
	}
	b.shows("#unsent .fate", "may only read")
	Check(mod.Admin().SetRole(ctx, n.key(), skein.Writer))
	b.shows("#unsent .fate", "now you can again")
	equal(t, strings.Contains(b.texts("#unsent .fate"), "may only read"), false)

	b.write("#text", "typed")
	for _, row := range []int{2, 3, 2, 1} { // two, four, three, one
		b.click(fmt.Sprintf("#unsent article:nth-child(%d) .edit", row))
	}
	equal(t, b.texts("#text"), "one\ntwo\nthree\nfour\ntyped")
}

func TestTheRemoveDialogDropsATextThatAnotherModeratorHasRemoved(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	ctx, bob, spammer := Context(t), Join(t, invite), Join(t, invite)
	spammer.Say(post("Sam", "buy gold"))
	b.click("#log .remove")
	b.shows("#remove-dialog .target", "buy gold")
	Check(bob.AsOwner(OwnerKey).Redact(ctx, bob.Hear(1)[0].Post))
	b.shows("#remove-dialog .target", "has removed")
}

func TestTheRoleDialogSaysWhatAMuteAndAForcedDemotionDo(t *testing.T) {
	t.Parallel()
	b, _ := moderatorsTab(t)
	words := eval[string](b, `document.querySelector("#role-dialog").textContent`)
	for _, want := range []string{"mute", "their bans and removals that it lacks are undone"} {
		if !strings.Contains(words, want) {
			t.Errorf("it never says %q", want)
		}
	}
}

func TestAMutedMemberDoesNotShowAsTyping(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	ctx, bob, sam := Context(t), Join(t, invite), Join(t, invite)
	Check(sam.Sync(ctx))
	Check(bob.Sync(ctx))
	Check(bob.AsOwner(OwnerKey).SetRole(ctx, sam.Node.Key(), skein.Reader))
	b.click("#members")
	b.shows(listed(sam, ".role"), "reader")
	b.click("#members-dialog .primary")
	Eventually(t, "Sam's notice to leave", func() bool { return sam.SendEphemeral([]byte(post("Sam", ""))) == nil })
	for _, name := range []string{"Bob", "Bobby"} { // the second follows Sam's by a wait for the rate limit
		Eventually(t, "Bob's notice", func() bool {
			_ = bob.SendEphemeral([]byte(post(name, "")))
			return strings.Contains(b.texts("#typing"), name)
		})
		equal(t, b.texts("#typing"), name+" is typing…")
	}
}

func TestAnOwnedChannelsTitleIsWholeOnASmallPhone(t *testing.T) {
	t.Parallel()
	b, _ := moderatorsTab(t)
	b.do(chromedp.EmulateViewport(320, 568, chromedp.EmulateMobile, chromedp.EmulateTouch))
	b.picture("owned-phone")
	if room := eval[float64](b, `{ const title = document.getElementById("title"); title.textContent = "x ".repeat(99); title.clientWidth }`); room < 250 {
		t.Errorf("the title has %v of 320 pixels", room)
	}
	b.sees("#members")
	b.sees("#leave")
}

func TestTheOwnersKeyCanBeCopied(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t).link())
	b.click("#create")
	b.click("#create-dialog [name=owned]")
	eval[bool](b, `navigator.clipboard.writeText = async (text) => { window.copied = text; }, true`) // all tests share one clipboard
	b.click("#copy-owner-key")
	b.shows("#copy-owner-key", "Copied")
	equal(t, eval[string](b, `window.copied`), b.texts("#create-dialog [name=ownerKey]"))
}

func TestOwnMessagesAreNotUnreadInASecondBrowser(t *testing.T) {
	t.Parallel()
	ann := found(t, "family")
	n := startNode(t, ann, found(t, "another"))
	first, second := openTab(t, n.link()), openTab(t, n.link())
	second.choose("another")
	first.choose("family")
	first.say("mine")
	ann.Hear(1)
	ann.Say(post("Ann", "one"), post("Ann", "two"))
	first.shows("#log p", "mine|one|two")
	second.do(chromedp.Reload())
	second.shows("#channels .name", "family")
	Eventually(t, "two unread", func() bool { return second.texts("title") == "(2) Skein" })
}

func TestAPositionFromBeforeARejoinIsNotAskedForAgainAndAgain(t *testing.T) {
	t.Parallel()
	ann := found(t, "family")
	n := startNode(t, ann, found(t, "another"))
	// The node's first log has its own messages before Ann's. Its second will have them in another order.
	path := "/v1/channels/" + ann.ID().String()
	n.call("POST "+path+"/sync", "")
	n.call("POST "+path+"/pause", "")
	for range 3 {
		n.call("POST "+path+"/messages", post("Bob", "mine"))
	}
	n.awaitMessages(ann, 3)
	ann.Say(post("Ann", "zero"), post("Ann", "one"), post("Ann", "two"))
	ann.Hear(3)
	n.call("POST "+path+"/resume", "")
	ann.Hear(6)
	var refused, refreshes atomic.Int32
	var joining atomic.Bool // the page must not see the new log while that is shorter than the old one
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if joining.Load() {
			return http.ErrAbortHandler
		}
		if r.StatusCode == http.StatusConflict {
			refused.Add(1)
		} else if r.Request.URL.Path == "/v1/channels" {
			refreshes.Add(1)
		}
		return nil
	}))
	b.choose("family")
	b.shows("#log p", "one|two")
	b.choose("another")
	n.call("DELETE "+path+"?discard=true", "")
	Eventually(t, "the channel to go", func() bool { return b.texts("#channels .name") == "another" })
	ann.Say(post("Ann", "three"))
	joining.Store(true)
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v"}`, ann.Invite()))
	n.awaitMessages(ann, 7)
	joining.Store(false)
	from := refreshes.Load()
	Eventually(t, "six refreshes", func() bool { return refreshes.Load() >= from+6 })
	if count := refused.Load(); count > 2 {
		t.Errorf("%d requests have got 409", count)
	}
	b.shows("title", "(1) Skein")
}
