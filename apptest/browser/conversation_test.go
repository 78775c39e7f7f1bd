package browser

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestConversation(t *testing.T) {
	t.Parallel()
	news := found(t, "Announcements")
	b := openTab(t, startNode(t, news).link())
	b.shows("#title", "Announcements")
	b.write("#name", "Ann")
	b.click("#create")
	b.write("#create-dialog [name=title]", "Saturday walk\r")
	b.shows("#title", "Saturday walk")
	b.say("Ridge or river this Saturday?")
	b.shows("#log p", "Ridge or river")
	equal(t, b.texts("#log .tick"), "✓")

	b.click("#invite")
	b.shows("#invite-text", "skein1")
	invite := Must(skein.ParseInvite(b.texts("#invite-text")))
	b.click("#invite-dialog [data-closes]")
	bob, chen, dara := Join(t, invite), Join(t, invite), Join(t, invite)
	b.shows("#log .tick", "✓✓")

	// The replies are sent after another question, and quote their own.
	question := bob.Hear(1)[0].ID
	chen.Say(post("Chen", "Who has room in a car from the station?"))
	bob.Hear(2)
	bob.Say(post("Bob", "The ridge. Kestrels are nesting at the old quarry again.", question))
	dara.Hear(3)
	dara.Say(post("Dara", "Ridge for me too. I'll bring the scope 🔭", question))
	b.shows("#log p", "station?|The ridge. Kestrels are nesting at the old quarry again.|Ridge for me too")
	b.shows("#log .quote", "Ann Ridge or river this Saturday?|Ann Ridge or river this Saturday?")
	b.click("#log article:nth-child(2) .answer")
	b.say("Two seats free, leaving at 8:15.")
	b.shows("#log article:last-child :is(.quote, p)", "Chen Who has room in a car from the station?|Two seats")
	heard := chen.Hear(5)
	equal(t, strings.Contains(string(heard[4].Payload), heard[1].ID.String()), true)
	bob.Hear(5)
	bob.Say(post("Bob", "No signal past the quarry, so anything I write there will reach you later."))
	b.shows("#log p", "No signal")
	b.shows("#log .tick", "✓✓|✓✓")
	for _, name := range []string{"Bob", "Chen", "Dara"} {
		b.shows("#neighbours .who", name)
	}
	b.shows("#channels .current", "Saturday walk")
	news.Say("one", "two")
	b.shows("#channels .unread", "2")
	Check(chen.SendEphemeral([]byte(post("Chen", ""))))
	b.shows("#typing", "Chen is typing")
	b.paste("See you all at the trailhead")
	b.click("#title")
	b.picture("chat")
}

func TestMarkupStaysTextAndHistoryPages(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror="document.title=1"><b>`
	ann := found(t, markup)
	for i := range 120 {
		ann.Say(fmt.Sprint("number ", i))
	}
	ann.Say(post("<b>x</b>", markup, ann.Say(markup+"<script>")), `{"text": {"not": "a string"}}`, `{"text": "odd", "reply_to": "../invite"}`)
	n := startNode(t, ann)
	Eventually(t, "the history", func() bool { return n.call("GET /v1/channels/"+ann.ID().String(), "")["messages"] == 124.0 })
	b := openTab(t, n.link())
	b.shows("#log p", "number 119|"+markup+"<script>|"+markup+`|{"text": {"not": "a string"}}`)
	b.shows("#log .who", "<b>x</b>")
	b.shows("#log .quote", "<script>|a message that is not kept here")
	b.shows("#title, #channels .name", markup+"|"+markup)
	equal(t, strings.Count(b.texts("#log p"), "number "), 96)
	b.click("#earlier")
	b.shows("#log p", "number 0|number 1|")
	equal(t, strings.Count(b.texts("#log p"), "number "), 120)
	b.shows("#earlier", "")

	b.click("#leave")
	equal(t, eval[int](b, `document.querySelectorAll(":is(#room, #channels, dialog) :is(img, b, script)").length`), 0)
	b.click("#leave-dialog .primary")
	b.shows("#empty", "Start a channel")
}

func TestReplyComesLastAndLeadsToItsQuestion(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	question := ann.Say(post("Ann", "an old question"))
	for i := range 250 {
		ann.Say(fmt.Sprint("number ", i))
	}
	b := openTab(t, startNode(t, ann).link())
	b.shows("#log article:last-child p", "number 249")
	b.do(chromedp.Reload())
	b.shows("#log article:last-child p", "number 249")
	ann.Say(post("Ann", "a late answer", question))
	b.shows("#log article:last-child :is(.quote, p)", "Ann an old question|a late answer")
	equal(t, b.inSight("#log article:last-child"), true)

	b.click(".quote")
	b.shows(".found p", "an old question")
	ann.Say("meanwhile")
	b.shows("#below", "1 new message")
	equal(t, b.inSight(".found"), true)
	b.click("#later")
	b.shows("#log p", "number 99|number 100|")
	b.click("#below")
	b.shows("#log article:last-child p", "meanwhile")
	equal(t, b.inSight("#log article:last-child"), true)
}

func TestUnreadCounts(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	b := openTab(t, startNode(t, ann, bob).link())
	b.choose("one")
	ann.Say(strings.Repeat("a tall message\n", 80))
	bob.Say("a", "b", "c")
	b.shows("#log p", "tall")
	b.shows("title, #channels .unread", "(3) Skein|3")
	b.do(chromedp.Reload())
	b.shows("#log p", "tall")
	b.shows("title, #channels .unread", "(3) Skein|3")

	eval[int](b, `document.getElementById("scroller").scrollTop = 0`)
	b.shows("#below", "Latest")
	ann.Say("d", "e")
	b.shows("title, #below", "(5) Skein|↓ 2 new messages")
	equal(t, b.inSight("#log article:last-child"), false)
	b.click("#below")
	b.shows("title", "(3) Skein")
	b.choose("two")
	b.shows("#channels .unread", "")
	equal(t, b.texts("title"), "Skein")
}

func TestRightToLeftLinesAndEmojiOnAPhoneWithTwentyChannels(t *testing.T) {
	t.Parallel()
	const family = "👩‍👩‍👧‍👦"
	ann := found(t, "نادي القراءة")
	n := startNode(t, ann)
	for i := range 19 {
		n.call("POST /v1/channels", fmt.Sprintf(`{"name": "Channel %d, whose name goes on for longer than a phone is wide"}`, i))
	}
	ann.Say(post("ليلى", "see you at 8!\nمرحبا بالعالم!"))
	ann.Say(post(strings.Repeat(family, 40), "👍🏽", ann.Say(post("Bob", strings.Repeat("🇸🇪", 90)))))
	b := openTab(t, n.link())
	b.do(chromedp.EmulateViewport(360, 640, chromedp.EmulateMobile))
	b.click("#menu")
	b.picture("phone-channels")
	equal(t, b.inSight("#create"), true)
	b.choose("نادي القراءة")
	b.shows("#log article:last-child :is(.avatar, .heading .who)", family+"|"+strings.Repeat(family, 32)+"…")
	b.shows(".quote", "Bob "+strings.Repeat("🇸🇪", 80)+"…")
	b.picture("phone")

	// Each line has its own direction: the mark at its end is on the right of the first, and on the left of the second.
	equal(t, eval[string](b, `{ const text = document.querySelector("#log p").firstChild, x = (at) => {
		const range = new Range(); range.setStart(text, at); range.setEnd(text, at + 1); return range.getBoundingClientRect().x };
		[x(12) > x(0), x(text.length - 1) < x(14)].join() }`), "true,true")
	equal(t, b.inSight("#text") && b.inSight("#leave"), true)
	equal(t, eval[bool](b, `document.documentElement.scrollWidth <= 360 && document.getElementById("scroller").clientHeight > 320`), true)
}
