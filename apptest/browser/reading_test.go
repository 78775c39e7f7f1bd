package browser

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

// numbered returns the texts "number FROM" up to, but without, "number TO".
func numbered(from, to int) (texts []string) {
	for i := from; i < to; i++ {
		texts = append(texts, fmt.Sprint("number ", i))
	}
	return texts
}

func TestMessagesBehindAPhonesChannelListStayUnread(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say("seen")
	b := openTab(t, startNode(t, ann, bob).link())
	b.shows("#log p", "seen")
	b.phone()
	b.click("#menu")
	ann.Say(numbered(0, 25)...)
	Eventually(t, "the hidden rows", func() bool { return b.count("#log article") == 26 })
	b.choose("two")
	b.shows("#menu .unread", "25")

	b.click("#menu")
	bob.Say(numbered(0, 25)...)
	b.shows("#menu .unread", "50")
	b.click("#menu") // back to the same channel
	b.shows(".first-unread p", "number 0")
	b.sees(".first-unread")
	b.shows("#below", "new messages")
	b.picture("phone-unread")
}

func TestChannelOpensAtItsFirstUnreadMessage(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say(numbered(0, 20)...)
	b := openTab(t, startNode(t, ann, bob).link())
	b.shows("#log p", "number 19")
	b.choose("two")
	ann.Say(numbered(20, 270)...)
	b.shows("#channels .unread", "250")
	b.choose("one")
	b.shows(".first-unread p", "number 20")
	b.sees(".first-unread")
	b.picture("unread")

	// Only what has been on the screen counts as read.
	b.shows("#below", "↓ 24")
	eval[bool](b, `document.querySelector("#log article:nth-child(70)").scrollIntoView(false), document.getElementById("scroller").scrollTop += 2, true`)
	b.shows("#channels .unread", "200")
	b.do(chromedp.Reload())
	b.shows(".first-unread p", "number 70")
	b.click("#below")
	b.shows("#log article:last-child p", "number 269")
	b.shows("#channels .unread", "")
}

func TestBacklogThatPassesUnseenLeavesAWayBack(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("seen")
	n := startNode(t, ann)
	var down atomic.Bool
	b := openTab(t, n.tunnel(func(*http.Response) error {
		if down.Load() {
			return errors.New("lost")
		}
		return nil
	}))
	b.shows("#log p", "seen")
	down.Store(true)
	ann.Say(numbered(0, 130)...)
	n.awaitMessages(ann, 131)
	down.Store(false)
	b.shows("#log article:last-child p", "number 129")
	b.click("#missed .quote")
	b.shows(".first-unread p", "number 0")
	b.sees(".first-unread")
	b.shows("#below", "new messages")
	equal(t, b.texts("#missed p"), "")
}

func TestFullWindowKeepsTheRowsThatAreBeingRead(t *testing.T) {
	t.Parallel()
	ann := WithHistory(t, 980, 1)
	n := startNode(t, ann)
	n.awaitMessages(ann, 980)
	b := openTab(t, n.link())
	for rows := 100; rows < 980; rows += 100 {
		Eventually(t, "a page", func() bool { return b.count("#log article") == rows })
		eval[bool](b, `document.getElementById("earlier").click(), true`)
	}
	b.shows("#earlier", "")
	eval[bool](b, `document.querySelector("#log article").id = "reading", document.getElementById("reading").scrollIntoView(), true`)
	b.sees("#reading")

	// They come in one piece, as they do after an outage.
	n.kill()
	ann.Say(numbered(0, 50)...)
	n.start()
	b.shows("#below", "50 new messages")
	Eventually(t, "a full window", func() bool { return b.count("#log article") == 1000 })
	equal(t, b.inSight("#reading"), true)
}

func TestOwnMessagesStayInSightAndAreNeverUnread(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say(numbered(0, 30)...)
	n := startNode(t, ann, bob)
	b := openTab(t, n.link())
	b.shows("#log p", "number 29")

	n.pause()
	b.say("a")
	b.shows("#problem", "does not answer")
	b.sees("#unsent article")
	b.say("b")
	b.say("c")
	b.sees("#unsent article:nth-child(3)")
	b.picture("hung")
	b.choose("two")
	n.kill()
	ann.Say("hers")
	n.start()

	n.awaitMessages(ann, 34)
	bob.Say("once this shows, the page knows of the others")
	b.shows("#log p", "once this shows")
	b.shows("title", "(1) Skein")
	b.choose("one")
	b.shows(".first-unread p", "hers")
}

func TestMessageSentBeforeTheHistoryArrivesStaysInSight(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(numbered(0, 150)...)
	Check(ann.Pause())
	b := openTab(t, startNode(t, ann).link())
	b.say("hello, all")
	b.shows("#log p", "hello, all")
	equal(t, b.texts("#early p"), "")
	Check(ann.Resume())
	b.shows("#log article:last-child p", "number 149")
	b.shows("#early p", "You wrote: hello, all")
	b.phone()
	b.sees("#early p")
	b.sees("#log article:last-child")
	b.picture("phone-early")
	b.click("#early .quote")
	b.shows(".found p", "hello, all")
	b.shows("#early p", "")
}

// Giving a message up takes half a minute, so the mark is written into the node's replies.
func TestLateMessageIsMarkedAndFillsTheQuotesOfIt(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	Check(bob.Pause())
	question := bob.Say(post("Bob", "lunch?"))
	ann.Say(post("Ann", "yes", question))
	id := fmt.Sprintf(`"id":"%v"`, question)
	b := openTab(t, startNode(t, ann).tunnel(func(r *http.Response) error {
		if !strings.HasSuffix(r.Request.URL.Path, "/messages") {
			return nil
		}
		body, err := io.ReadAll(r.Body)
		r.Header.Del("Content-Length")
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(id), []byte(id+`,"late":true`))))
		return err
	}))
	b.shows("#log .quote", "not kept here")
	Check(bob.Resume())
	b.shows("#log :is(.quote, .late, p)", "Bob lunch?|yes|Late: this had been given up, so replies to it may be above.|lunch?")
	b.phone()
	b.picture("phone-late")
}

func TestRowsSayWhenTheyWereWritten(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(`{"text": "old", "written": "2021-03-15T12:00:00Z"}`, `{"text": "odd", "written": 7}`, `{"text": "ahead", "written": "2999-01-01T00:00:00Z"}`)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#log p", "old|odd|ahead")
	times := strings.Split(b.texts("#log time"), "|")
	equal(t, strings.Contains(times[0], "Mar") && strings.Contains(times[0], "2021"), true)
	equal(t, strings.HasPrefix(times[1], "arrived ") && strings.HasPrefix(times[2], "arrived "), true)

	n.kill()
	b.say("while down")
	b.shows("#unsent p", "while down")
	restarted := time.Now()
	n.start()
	b.shows("#log p", "while down")
	written := Must(time.Parse(time.RFC3339, eval[string](b, `document.querySelector("#log article:last-child time").dateTime`)))
	equal(t, written.Before(restarted), true)

	b.phone()
	b.picture("phone-times")

	// A page that stays open adds the date once the day is over.
	eval[bool](b, `{ const Real = Date; Date = class extends Real { constructor(at = "2998-06-01") { super(at) } }; true }`)
	b.shows("#log article:last-child time", fmt.Sprint(written.Local().Year()))
}

func TestUnsupportedMessageIsShownAsSuch(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t, WithUnsupported(t, "unreadable")).link())
	b.shows("#log p", "needs a later version")
}
