package browser

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
)

func TestUndoBringsNoOtherChannelsText(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t, found(t, "family"), found(t, "work")).link())
	b.choose("family")
	b.write("#text", "my boss is awful")
	eval[bool](b, `document.execCommand("selectAll") && document.execCommand("delete")`)
	b.choose("work")
	b.write("#text", "hello")
	for _, command := range []string{"undo", "undo", "undo", "redo", "redo"} {
		if eval[bool](b, `document.execCommand(%q)`, command); strings.Contains(b.texts("#text"), "boss") {
			t.Fatalf("after %s the composer holds %q", command, b.texts("#text"))
		}
	}
}

func TestMessageShownAsNotSentStaysUnsentAfterAJoin(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	n.limitFiles("0")
	b.say("second thoughts")
	b.shows("#unsent .fate", "no room")
	n.call("DELETE /v1/channels/"+ann.ID().String()+"?discard=true", "")
	b.shows("#orphans", "Not sent")
	n.limitFiles("unlimited")
	n.meet(ann)
	b.choose("test")
	b.say("on purpose")
	hears(t, ann, "on purpose")
	b.shows(".refused p", "second thoughts")
}

func TestReplyWaitsForItsQuestionInARecovery(t *testing.T) {
	t.Parallel()
	ann := found(t, "one")
	ann.Say(post("Ann", "early"))
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#log p", "early")
	restore := n.backUp()
	ann.Say(post("Ann", "lunch?"))
	b.shows("#log p", "lunch?")
	n.kill()
	b.click("#log article:last-child .answer")
	b.say("yes")
	Check(ann.Pause())
	restore()
	b.shows("#missing summary", "Sending waits")
	time.Sleep(2 * time.Second)
	equal(t, b.count(".refused"), 0)
	Check(ann.Resume())
	n.meet(ann)
	hears(t, ann, "early", "lunch?", "yes")
}

func TestSlowSendHoldsUpNoOtherChannel(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	answered := make(chan struct{})
	defer close(answered)
	b := openTab(t, startNode(t, ann, bob).tunnel(func(r *http.Response) error {
		if r.Request.Method == http.MethodPost && strings.HasSuffix(r.Request.URL.Path, ann.ID().String()+"/messages") {
			<-answered
		}
		return nil
	}))
	b.choose("one")
	eval[bool](b, `AbortSignal.timeout = () => new AbortController().signal, true`) // or the wait would only be long
	b.say("slow")
	b.choose("two")
	b.say("quick")
	hears(t, bob, "quick")
}

func TestReplyToAPathHarmsNothing(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(`{"text": "odd", "reply_to": ".."}`)
	b := openTab(t, startNode(t, ann).link())
	b.shows("#log .quote", "not kept here")
	b.say("mine")
	b.shows("#log .tick", "✓✓")
}

func TestMessageStaysInViewIfTheNodeHangsJustAfterSavingIt(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	var hung atomic.Bool
	b := openTab(t, startNode(t, ann).tunnel(func(r *http.Response) error {
		if r.Request.Method == http.MethodPost && strings.HasSuffix(r.Request.URL.Path, "/messages") {
			hung.Store(true)
		} else if hung.Load() {
			return errors.New("lost")
		}
		return nil
	}))
	b.shows("#state", "up to date")
	b.say("mine")
	b.shows("#state", "does not answer")
	b.shows("#unsent p", "")
	b.shows("#scroller article p", "mine")
	hung.Store(false)
	b.shows("#log p", "mine")
	equal(t, b.texts("#scroller article p"), "mine")
}

func TestGiveUpDialogClosesWhenNothingIsMissingAnyMore(t *testing.T) {
	t.Parallel()
	gap, n := NewGap(t), startNode(t)
	n.call("POST /v1/join", `{"invite": "`+gap.Invite.String()+`"}`)
	b := openTab(t, n.link())
	b.click("#give-up")
	b.shows("#give-up-dialog h2", "1 missing message")
	gap.Holder.Restart()
	b.shows("#log p", LostText)
	b.shows("dialog", "")
}

func TestDraftThatAKilledBrowserBringsBackHoldsNothingUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	b := openTab(t, startNode(t, ann).link())
	b.write("#text", "first")
	item := "draft:" + ann.ID().String()
	draft := eval[string](b, `localStorage.getItem(%q)`, item)
	b.say("")
	b.shows("#log p", "first")
	b.shows(".unsent", "")
	// The browser had stored the draft, and not yet that it was sent.
	eval[bool](b, `localStorage.setItem(%q, %q), dispatchEvent(new StorageEvent("storage", { key: %[1]q }))`, item, draft)
	equal(t, b.texts("#text"), "first")
	b.say("")
	b.say("second")
	hears(t, ann, "first", "second")
	b.shows(".unsent", "")
}

func TestDiscardIsNotChosenOnceItIsHidden(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	b := openTab(t, startNode(t, ann).link())
	b.shows("#state", "up to date")
	Check(ann.Pause())
	b.say("soon confirmed")
	b.shows("#log p", "soon confirmed")
	b.click("#leave")
	b.click("#leave-discard input")
	Check(ann.Resume())
	b.shows("#leave-outbox", "is confirmed")
	equal(t, b.count("#leave-discard input:checked"), 0)
}

func TestMessagesThatAFullOutboxRefusedGoAfterARestart(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	n.kill()
	n.start("--outbox-limit", "3")
	n.call("POST /v1/channels", `{"name": "alone"}`)
	b := openTab(t, n.link())
	for _, text := range []string{"a", "b", "c", "d", "e"} {
		b.say(text)
	}
	b.shows(".unsent .fate", "no room")
	n.kill()
	n.start()
	b.shows("#log p", "a|b|c|d|e")
	b.shows(".unsent", "")
}

func TestRefusalInAnotherChannelIsMarkedInTheList(t *testing.T) {
	t.Parallel()
	n := startNode(t, found(t, "one"), found(t, "two"))
	b := openTab(t, n.link())
	b.choose("one")
	n.kill()
	b.paste(strings.Repeat("long ", 14_000))
	b.say("")
	b.shows("#unsent .fate", "Not saved yet")
	b.choose("two")
	n.start()
	b.shows("#channels button:first-child .not-sent", "not sent")
	equal(t, b.texts("#channels button:last-child .not-sent"), "")
	b.phone()
	b.shows("#menu .not-sent", "not sent")
	b.click("#menu")
	b.choose("one")
	b.click(".refused .edit")
	b.shows(".not-sent", "")
}

// It takes tens of thousands of messages to forget an ID, so the browser is given the refusal.
func TestReplyToAForgottenMessageKeepsItsTextAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(post("Ann", "lunch?"))
	b := openTab(t, startNode(t, ann).link())
	b.shows("#log p", "lunch?")
	eval[bool](b, `{ const real = fetch; fetch = (url, options) => url.includes("?answers=")
		? Promise.resolve(Response.json({ code: "forgotten_answer", error: "" }, { status: 409 })) : real(url, options); true }`)
	b.click("#log .answer")
	b.say("yes")
	b.say("later")
	hears(t, ann, "lunch?", "later")
	b.shows(".refused .fate", "too old")
	b.click(".refused .edit")
	b.click("#cancel-reply")
	b.say("")
	hears(t, ann, "lunch?", "later", "yes")
}
