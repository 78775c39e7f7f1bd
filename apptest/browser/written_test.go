package browser

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAVoidMessageKeepsItsTextAfterATrimAndTakesNoRoomFromDrafts(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	n := startNode(t, mod)
	b := openTab(t, n.link())
	b.say("café at six")
	b.shows("#log .confirmed", "✓✓")
	mine := mod.Hear(1)[0]
	if eval[bool](b, `JSON.stringify(localStorage).includes(%q)`, mine.Post.String()) {
		t.Error("the message is watched in localStorage")
	}
	for range 10 {
		mod.Say(strings.Repeat("x ", 5000))
	}
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v", "retain_bytes": 20000}`, mod.Invite()))
	Eventually(t, "the trim", func() bool {
		return n.call(fmt.Sprintf("GET /v1/channels/%v/messages/%v", mod.ID(), mine.ID), "")["state"] == "unknown"
	})
	Check(mod.Admin().SetRole(Context(t), mine.Author, skein.Reader, skein.Drop(mine.Post), skein.Keep()))
	b.do(chromedp.Reload())
	b.shows("#voided p", "café at six")

	Check(mod.Admin().Redact(Context(t), mine.Post))
	b.shows("#voided p", "")
	equal(t, eval[int](b, `new Promise((done) => { indexedDB.open("written").onsuccess = ({ target }) => {
		target.result.transaction("payloads").objectStore("payloads").count().onsuccess = ({ target }) => done(target.result) } })`), 0)
}

func TestMessagesThatAnEarlierPageWatchedAreWatchedStill(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	n := startNode(t, mod)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	b.createOther()
	n.call(fmt.Sprintf("POST /v1/channels/%v/messages", mod.ID()), "mine")
	mine := mod.Hear(1)[0]
	Check(mod.Admin().SetRole(Context(t), mine.Author, skein.Reader, skein.Drop(mine.Post), skein.Keep()))
	eval[bool](b, `localStorage.setItem("written:%v", JSON.stringify({ channel: "%[1]v", messages: [{ id: "%v" }] })), true`, mod.ID(), mine.ID)
	b.do(chromedp.Reload())
	b.shows("#channels .not-sent", "not sent")
	equal(t, eval[bool](b, `JSON.stringify(localStorage).includes("written:")`), false)
}

func TestADialogOutwaitsASlowCall(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t).tunnel(func(reply *http.Response) error {
		if reply.Request.Method == http.MethodPost && reply.Request.URL.Path == "/v1/channels" {
			time.Sleep(11 * time.Second)
		}
		return nil
	}))
	b.click("#create")
	b.write("#create-dialog [name=title]", "slow\r")
	time.Sleep(11 * time.Second)
	Eventually(t, "the dialog to close", func() bool { return b.count("#create-dialog[open]") == 0 })
}
