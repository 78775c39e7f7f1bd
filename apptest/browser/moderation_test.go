package browser

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// invite returns the invite in the dialog, once it is another than was.
func (b tab) invite(was string) (text string) {
	b.t.Helper()
	Eventually(b.t, "an invite", func() bool {
		text = eval[string](b, `document.getElementById("invite-text").value`)
		return text != "" && text != was
	})
	return text
}

func (b tab) setRole(role string) {
	b.t.Helper()
	b.shows("#role-dialog h2", "The role of")
	eval[bool](b, `(() => { const e = document.querySelector("#role-dialog select"); e.value = %q; return e.dispatchEvent(new Event("input", {bubbles: true})); })()`, role)
	b.click("#role-dialog .primary")
}

func TestAModeratorWithNobodyInReachGetsAnInviteAndItsCondition(t *testing.T) {
	t.Parallel()
	ctx, founder, n := Context(t), FoundOwned(t), startNode(t)
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v"}`, founder.Invite()))
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	Check(founder.AsOwner(OwnerKey).SetRole(ctx, n.key(), skein.Moderator, skein.Keep()))
	b.shows("[data-role=moderator] #invite", "Invite")
	founder.Stop()
	b.click("#invite")
	writers := b.invite("")
	b.click("#invite-reader")
	b.invite(writers)
	b.shows("#invite-right", "can read the channel, unless the owner has demoted you")
}

func TestAModeratorRemovesBansAndAppoints(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t).link())
	b.click("#create")
	b.write("#create-dialog [name=title]", "club")
	b.click("#create-dialog [name=owned]")
	ownerKey := eval[string](b, `document.querySelector("#create-dialog [name=ownerKey]").value`)
	b.click("#create-dialog .primary")
	b.shows("#title", "club")
	b.click("#invite")
	writers := b.invite("")
	b.click("#invite-reader")
	bob, spammer := Join(t, Must(skein.ParseInvite(b.invite(writers)))), Join(t, Must(skein.ParseInvite(writers)))
	b.click("#invite-dialog [data-closes]")
	spammer.Say(post("Sam", "second", spammer.Say(post("Sam", "first"))))
	b.shows("#log .quote", "first")

	b.click("#log .remove")
	b.shows("#remove-dialog .target", "first")
	b.click("#remove-dialog .primary")
	b.shows("#log p", "A moderator has removed this message.|second")
	b.shows("#log .quote", "has removed")

	b.click("#members")
	b.shows(fmt.Sprintf("#member-list [title='%v']", spammer.Node.Key()), "Sam")
	b.shows(fmt.Sprintf("#member-list [title='%v'] .role", bob.Node.Key()), "reader")
	b.picture("members")
	b.click(fmt.Sprintf("#invite-list [title='%v'] button", spammer.Invite().Key()))
	b.click("#revoke-dialog .primary")
	Eventually(t, "the revocation", func() bool { return len(Must(bob.Invites())) == 1 })
	b.shows("dialog", "")

	b.click("#log .ban")
	b.click("#role-dialog [name=redact]")
	b.click("#role-dialog .primary")
	b.shows("#log p, dialog", "")
	Eventually(t, "the ban", func() bool { return spammer.Status().Role == skein.None && Must(bob.Latest(1))[0].Erased })

	b.click("#members")
	b.click(fmt.Sprintf("#member-list [title='%v'] button", bob.Node.Key()))
	b.setRole("moderator")
	b.shows("#role-dialog output", "Only the owner")
	b.write("#role-dialog [name=ownerKey]", ownerKey+"\r")
	Eventually(t, "the appointment", func() bool { return bob.Status().Role == skein.Moderator })
	b.shows("dialog", "")

	b.click("#members")
	b.write("#members-dialog [name=key]", spammer.Node.Key().String())
	b.click("#other-key")
	b.setRole("writer")
	Eventually(t, "the end of the ban", func() bool { return spammer.Status().Role == skein.Writer })
}

func TestAMutedWriterIsToldAndKeepsItsText(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	b := openTab(t, startNode(t, mod).link())
	b.shows("#state", "up to date")
	b.say("mine")
	mine := mod.Hear(1)[0]
	b.shows("#log p", "mine")
	equal(t, b.texts(".moderate"), "")

	Check(mod.Admin().SetRole(ctx, mine.Author, skein.Reader, skein.Drop(mine.Post)))
	b.shows("#troubles", "but not write")
	b.shows("#log p", "")
	b.say("more")
	b.shows("#unsent .fate", "Not sent. This key may only read")
	Check(mod.Admin().SetRole(ctx, mine.Author, skein.Reader, skein.Keep(mine.Post)))
	b.shows("#log p", "mine")
}

func TestAPurgeLeavesNothingUnreadOrQuoted(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	b := openTab(t, startNode(t, mod).link())
	spammer := Join(t, mod.Invite())
	spammer.Say(post("Sam", "buy gold"))
	b.shows("#log p", "buy gold")
	b.click("#log .answer")
	b.shows("#replying-to", "buy gold")
	Check(mod.Admin().Redact(ctx, mod.Hear(1)[0].Post))
	b.shows("#replying-to", "has removed")
	equal(t, eval[bool](b, `JSON.stringify(localStorage).includes("gold")`), false)

	b.click("#create")
	b.write("#create-dialog [name=title]", "other\r")
	b.shows("#title", "other")
	spammer.Say("more", "and more")
	spammer.Confirm()
	titled := func(want string) func() bool {
		return func() bool {
			return eval[string](b, `document.title`) == want && eval[bool](b, `Object.keys(localStorage).some((k) => k.startsWith("sifted"))`)
		}
	}
	Eventually(t, "two unread", titled("(2) Skein"))
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.RedactAll(), skein.Keep()))
	Eventually(t, "none unread", titled("Skein"))
}

func TestTheFirstTabStopLeadsToTheComposer(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t, found(t, "family")).link())
	b.shows("#title", "family")
	b.do(chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Enter))
	equal(t, eval[string](b, `document.activeElement.id`), "text")
}

func TestAnUnsavedReplyShowsItsQuestion(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(post("Ann", "lunch?"))
	b := openTab(t, startNode(t, ann).link())
	b.click("#log .answer")
	eval[bool](b, `{ const real = fetch; fetch = (url, options) => url.includes("?answers=") ? Promise.reject(new TypeError()) : real(url, options); true }`)
	b.say("yes")
	b.shows(".unsent .quote", "lunch?")
}
