package browser

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestClosingADialogCancelsItsRequestToAHungNode(t *testing.T) {
	t.Parallel()
	family, work := found(t, "family"), found(t, "work")
	n := startNode(t, family)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")

	n.pause()
	b.click("#join")
	b.write("#join-dialog textarea", work.Invite().String())
	b.click("#join-dialog .primary")
	b.click("#join-dialog [data-closes]")
	b.click("#create")
	b.write("#create-dialog [name=title]", "new\r")
	b.do(chromedp.KeyEvent(kb.Escape))
	b.click("#leave")
	b.click("#leave-dialog .primary")
	b.click("#leave-dialog [data-closes]")
	b.click("#invite")
	b.click("#invite-dialog [data-closes]")
	b.write("#text", "my boss")
	n.resume()

	b.say(" is awful")
	hears(t, family, "my boss is awful")
	b.shows("#log .tick", "✓✓")
	equal(t, b.texts("#title, #channels .name, dialog, #notice"), "family|family")
	equal(t, n.channelCount(), 1)
}

func TestCancelThatComesTooLateSaysSoAndKeepsTheChannel(t *testing.T) {
	t.Parallel()
	family, work := found(t, "family"), found(t, "work")
	n := startNode(t, family)
	answer := make(chan struct{})
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if r.Request.URL.Path == "/v1/join" {
			select {
			case <-answer:
			case <-r.Request.Context().Done():
			}
		}
		return nil
	}))
	b.shows("#title", "family")
	b.click("#join")
	b.write("#join-dialog textarea", work.Invite().String())
	b.click("#join-dialog .primary")
	b.shows("#channels .name", "work")
	b.click("#join-dialog [data-closes]")
	b.shows("#notice", "too late to cancel")
	b.write("#text", "my boss")
	close(answer)
	b.say(" is awful")
	hears(t, family, "my boss is awful")
	equal(t, b.texts("#title"), "family")
}

func TestNewChannelIsNamedThenWrittenInThenDiscarded(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	b := openTab(t, n.link())
	b.shows("#empty", "Start a channel")
	b.click("#create")
	b.write("#create-dialog [name=title]", "   \r")
	equal(t, eval[string](b, `document.querySelector("[name=title]").validationMessage`), "Give the channel a name.")
	b.write("#create-dialog [name=title]", strings.Repeat("x", 101)+"\r")
	b.shows("#create-dialog output", "100 bytes")
	equal(t, b.texts("#create-dialog output"), "A channel's name is at most 100 bytes of UTF-8.")
	eval[bool](b, `document.execCommand("selectAll")`)
	b.do(chromedp.KeyEvent(" notes \r"))
	b.shows("#title", "notes")

	b.do(chromedp.KeyEvent("alone\r")) // wherever the focus is
	b.shows("#log p", "alone")
	b.shows("#outbox", "1")
	b.click("#leave")
	b.click("#leave-dialog .primary")
	b.click("#leaving .discard")
	b.shows("#discard-dialog h2", "Discard notes?")
	b.picture("discard")
	b.click("#discard-dialog .primary")
	b.shows("#leaving, dialog", "")
	equal(t, fmt.Sprint(n.call("GET /v1/node", "")["leaving"]), "[]")
}

func TestChannelsKeepTheirOrderAndNoNameIsBlank(t *testing.T) {
	t.Parallel()
	ann := found(t, " \u200b ")
	ann.Say(post(" \u3164", "who am I?"))
	n := startNode(t, ann)
	var names []string
	for i := range 12 {
		names = append(names, fmt.Sprint("room ", i))
		n.call("POST /v1/channels", fmt.Sprintf(`{"name": "room %d"}`, i*5%12))
	}
	want := ann.ID().String()[:6] + "|" + strings.Join(names, "|")
	b := openTab(t, n.link())
	b.shows("#channels .name", want)
	b.shows("#log .who", "anonymous")
	n.kill()
	n.start()
	b.do(chromedp.Reload())
	b.shows("#channels .name", want)
}

func TestNoInviteIsCopiedWhileTheNodeIsDown(t *testing.T) {
	t.Parallel()
	n := startNode(t, found(t, "test"))
	b := openTab(t, n.link())
	b.shows("#title", "test")
	n.kill()
	eval[bool](b, `document.getElementById("invite").click(), true`) // the banner may move the button from under a pointer
	b.shows("#invite-dialog output", "does not answer")
	equal(t, b.count("#invite-dialog .primary:disabled"), 1)
}
