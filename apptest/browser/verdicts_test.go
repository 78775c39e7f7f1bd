package browser

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAMessageSentDuringAnUnheardBanKeepsItsText(t *testing.T) {
	t.Parallel()
	for _, role := range []skein.Role{skein.Reader, skein.None} {
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			ctx, mod := Context(t), FoundOwned(t)
			n := startNode(t, mod)
			b := openTab(t, n.link())
			b.say("hello")
			b.shows("#log .confirmed", "✓✓")
			n.call("POST /v1/node/sleep", "")
			Check(mod.Admin().SetRole(ctx, n.key(), role, skein.Keep()))
			b.say("see you at six")
			b.shows("#outbox", "1")
			b.shows("#unsent p", "")
			n.call("POST /v1/node/wake", "")
			b.shows("#voided .fate", "Not sent")
			b.do(chromedp.Reload())
			b.shows("#voided p", "see you at six")

			Check(mod.Admin().SetRole(ctx, n.key(), skein.Writer, skein.Keep()))
			b.click("[data-role=writer] #leave")
			b.shows("#leave-void", "1 message")
			b.shows("#leave-outbox", "")
			b.click("#leave-dialog [data-closes]")
			b.click("#voided .edit")
			b.say("")
			equal(t, textOf(slices.DeleteFunc(hearEntries(t, mod, 3), isVoid)[1].Payload), "see you at six")
			b.shows("#voided p", "")
		})
	}
}

func isVoid(m skein.Message) bool { return m.Void }

// hearEntries waits until m's log has count messages, and returns them without the changes.
func hearEntries(t *testing.T, m *Member, count int) []skein.Message {
	Eventually(t, "the messages", func() bool { return m.End().Index >= uint64(count) })
	return Must(m.Latest(count))
}

func (b tab) createOther() {
	b.click("#create")
	b.write("#create-dialog [name=title]", "other\r")
	b.shows("#title", "other")
}

func TestAConfirmedMessageThatIsWithdrawnIsNamedFromAnyChannel(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	b := openTab(t, startNode(t, mod).link())
	b.say("mine")
	b.shows("#log .confirmed", "✓✓")
	b.createOther()
	mine := mod.Hear(1)[0]
	Check(mod.Admin().SetRole(Context(t), mine.Author, skein.Reader, skein.Drop(mine.Post), skein.Keep()))
	b.shows("#channels .not-sent", "not sent")
	b.choose(mod.Name())
	b.shows("#voided .fate", "withdrawn")
	equal(t, b.texts("#voided p"), "mine")
	Check(mod.Admin().Redact(Context(t), mine.Post))
	b.shows("#voided p", "")
}

func TestAQuoteIsRemovedAfterItsMessageHasLeftTheWindow(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	b := openTab(t, startNode(t, ann).link())
	line := ann.Say(post("Ann", "a secret"))
	b.shows("#log p", "a secret")
	for from := 0; from < 996; from += 83 { // in steps that the window follows
		ann.Say(numbered(from, from+83)...)
		b.shows("#log article:last-child p", fmt.Sprint("number ", from+82))
	}
	ann.Say(post("Ann", "about that", line))
	b.shows("#log .quote", "a secret")
	ann.Say(numbered(996, 1000)...)
	b.shows("#log article:last-child p", "number 999")
	Check(ann.Admin().Redact(Context(t), ann.Hear(1)[0].Post))
	b.shows("#log .quote", "Ann A moderator has removed")
}

func TestMessagesShowFromBeforeAPurgedFlood(t *testing.T) {
	t.Parallel()
	const flood = 1200 // more than the window holds
	mod := FoundOwned(t)
	spammer := Join(t, mod.Invite())
	mod.Say("one", "two", "three")
	spammer.Hear(3)
	spammer.Say(numbered(0, flood)...)
	middle := hearEntries(t, mod, 3+flood)[flood/2]
	n := startNode(t, mod)
	n.awaitMessages(mod, 3+flood)
	b := openTab(t, n.link())
	b.shows("#log p", fmt.Sprint("number ", flood-1))
	Check(mod.Admin().SetRole(Context(t), spammer.Node.Key(), skein.None, skein.RedactAll(), skein.Keep()))
	b.shows("#log p", "one|two|three")
	b.do(chromedp.Reload())
	b.shows("#log p", "one|two|three")
	Check(mod.Admin().SetRole(Context(t), spammer.Node.Key(), skein.None, skein.Keep(middle.Post)))
	b.shows("#log p", "three|A moderator has removed")
}

func TestARemovedMessageKeepsItsAuthorsName(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	ann.Say(post("Ann", "oops"), post("Ann", "fine"))
	Check(ann.Admin().Redact(Context(t), ann.Hear(1)[0].Post))
	b := openTab(t, startNode(t, ann).link())
	b.shows("#log .who", "Ann|Ann")
}

func TestARemovedMessageIsNotUnread(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	b := openTab(t, startNode(t, ann).link())
	b.shows("#state", "up to date")
	b.createOther()
	ann.Say("oops", "fine")
	b.shows("#channels .unread", "2")
	Check(ann.Admin().Redact(Context(t), ann.Hear(1)[0].Post))
	b.shows("#channels .unread", "1")
}

func TestADraftInAnotherChannelKeepsNoRemovedText(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	ann.Say(post("Ann", "a secret"))
	b := openTab(t, startNode(t, ann).link())
	b.click("#log .answer")
	b.shows("#replying-to", "a secret")
	b.createOther()
	Check(ann.Admin().Redact(Context(t), ann.Hear(1)[0].Post))
	Eventually(t, "the quotation to go", func() bool { return !eval[bool](b, `JSON.stringify(localStorage).includes("secret")`) })
}
