//go:build browser

package httpapi

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
	. "kestrel.example/skein/internal/nodetest"
)

var screenshot = flag.String("screenshot", "", "write a picture of the page to this PNG file")

// tab is the chat page in a real Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string) tab {
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(Context(t), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	Check(chromedp.Do(ctx, chromedp.EmulateViewport(1100, 600, chromedp.EmulateScale(1.5)), chromedp.Navigate(url)))
	return tab{t, ctx}
}

func (b tab) click(selector string) {
	Check(chromedp.Do(b.ctx, chromedp.Click(chromedp.CSS(selector))))
}

func (b tab) write(selector, text string) {
	Check(chromedp.Do(b.ctx, chromedp.SendKeys(chromedp.CSS(selector), text)))
}

func (b tab) say(text string) {
	b.write("#text", text)
	b.click("#composer button")
}

// texts returns what the visible elements that match say, joined by "|".
func (b tab) texts(selector string) string {
	return Must(chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.value || e.textContent).join("|")`, selector))))
}

func (b tab) shows(selector, want string) {
	b.t.Helper()
	var got string
	defer func() {
		if !strings.Contains(got, want) {
			b.t.Logf("%s shows %q, not %q", selector, got, want)
		}
	}()
	Eventually(b.t, selector, func() bool {
		got = b.texts(selector)
		return strings.Contains(got, want)
	})
}

func post(name, text string, replyTo ...skein.ID) string {
	p := map[string]string{"name": name, "text": text}
	for _, id := range replyTo {
		p["reply_to"] = id.String()
	}
	return string(Must(json.Marshal(p)))
}

func TestBrowserConversation(t *testing.T) {
	t.Parallel()
	node := Open(t, t.TempDir(), skein.Options{})
	Must(node.Create("Announcements"))
	b := openTab(t, serve(t, node).url+"/#token="+testToken)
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

	// The replies are sent after another question, and still go under their own.
	question := bob.Hear(1)[0].ID
	chen.Say(post("Chen", "Who has room in a car from the station?"))
	bob.Hear(2)
	bob.Say(post("Bob", "The ridge. Kestrels are nesting at the old quarry again.", question))
	dara.Hear(3)
	dara.Say(post("Dara", "Ridge for me too. I'll bring the scope 🔭", question))
	b.shows(".thread:first-child .replies p", "quarry again.|Ridge for me too")
	b.click(".thread:last-child .answer")
	b.say("Two seats free, leaving at 8:15.")
	b.shows(".thread:last-child .replies p", "Two seats")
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
	Check(chen.SendEphemeral([]byte(post("Chen", ""))))
	b.shows("#typing", "Chen is typing")
	if *screenshot != "" {
		b.write("#text", "See you all at the trailhead")
		b.click("#title")
		Check(os.WriteFile(*screenshot, Must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644))
	}
}

func TestBrowserKeepsMarkupAsTextAndPages(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror="document.title=1"><b>`
	ann := Join(t, skein.NewInvite(markup))
	for i := range 120 {
		ann.Say(fmt.Sprint("number ", i))
	}
	ann.Say(post("<b>x</b>", markup, ann.Say(markup+"<script>")), `{"text": {"not": "a string"}}`)
	bob := Join(t, ann.Invite())
	bob.Hear(123)
	b := openTab(t, serve(t, bob.Node).url+"/#token="+testToken)
	b.shows("#log p", "number 119|"+markup+"<script>|"+markup+`|{"text": {"not": "a string"}}`)
	b.shows("#log .who", "<b>x</b>")
	b.shows("#title, #channels button", markup+"|"+markup)
	equal(t, Must(chromedp.Run(b.ctx, chromedp.Evaluate[int](`document.querySelectorAll("#room :is(img, b, script), #channels :is(img, b)").length`))), 0)

	equal(t, strings.Count(b.texts("#log p"), "number "), 97)
	b.click("#earlier")
	b.shows("#log p", "number 0|number 1|")
	equal(t, strings.Count(b.texts("#log p"), "number "), 120)

	b.click("#leave")
	b.click("#leave-dialog .primary")
	b.shows("#empty", "Start a channel")
}

func TestBrowserJoinsAndShowsMissing(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	url := serve(t, Open(t, t.TempDir(), skein.Options{})).url
	b := openTab(t, url)
	b.shows("#problem", "needs the node's token")
	Check(chromedp.Do(b.ctx, chromedp.Navigate(url+"/?#token="+testToken)))

	invite := gap.Invite.String()
	b.click("#join")
	b.write("#join-dialog textarea", invite[:50])
	b.click("#join-dialog .primary")
	b.shows("#join-dialog output", "cut short")
	b.write("#join-dialog textarea", "\r"+invite[50:])
	b.click("#join-dialog .primary")
	b.shows("#missing summary", "1 message missing")
	b.click("#missing summary")
	b.shows("#blocked p", BlockedText)

	gap.Holder.Restart()
	b.shows("#log p", LostText+"|"+BlockedText)
	b.shows("#state", "up to date")
	equal(t, b.texts("#missing"), "")
}

// A real catch-up on loopback is over too soon to look at, so the page is handed the status of one.
func TestBrowserShowsACatchUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	b := openTab(t, serve(t, ann.Node).url+"/#token="+testToken)
	b.shows("#state", "no other member in reach")
	status := view.ChannelOf(ann.Channel, skein.Status{Neighbours: make([]skein.Neighbour, 1), CatchingUp: true, Behind: 135_000, Floor: 9, Stranded: 2})
	status.Messages = 45_000
	got := Must(chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(`import("/page/status.js").then(({showStatus}) => {
		showStatus(%s, new Map());
		return [...document.querySelectorAll("#state, #progress, #gone, #troubles")].filter(e => e.checkVisibility()).map(e => e.position ?? e.textContent.split(" ", 4).join(" ")).join("|");
	})`, Must(json.Marshal(status))), chromedp.EvalAwaitPromise)))
	equal(t, got, "catching up, 135,000 behind|0.25|Earlier history is not|2 messages of yours")
}
