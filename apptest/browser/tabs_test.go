package browser

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

func TestMoreTabsThanABrowserHasConnections(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	tabs := []tab{openTab(t, n.link())}
	tabs[0].shows("#state", "up to date")
	for range 7 {
		tabs = append(tabs, tabs[0].another(n.url))
	}
	var texts []string
	for i, b := range tabs {
		texts = append(texts, fmt.Sprint(i))
		b.say(texts[i])
		hears(t, ann, texts...)
	}
	for _, b := range tabs {
		b.shows("#log p", strings.Join(texts, "|"))
	}
	tabs[0].do(chromedp.Navigate("about:blank")) // it held the stream
	Eventually(t, "a typing notice", func() bool {
		_ = ann.SendEphemeral([]byte(post("Ann", ""))) // most are over the rate limit
		return tabs[7].texts("#typing") == "Ann is typing…"
	})
}

func TestLeavingInOneTabTouchesNoOtherChannel(t *testing.T) {
	t.Parallel()
	n := startNode(t, found(t, "keep"))
	n.call("POST /v1/channels", `{"name": "drop"}`)
	first := openTab(t, n.link())
	first.choose("drop")
	first.say("nobody has this")
	first.shows("#log p", "nobody")
	first.write("#text", "a secret")
	first.click("#leave")
	first.shows("#leave-dialog :is(h2, #leave-outbox)", "Leave drop?|Not yet confirmed: 1 message")
	first.picture("leave")

	second := first.another(n.url)
	second.choose("drop")
	second.click("#leave")
	second.click("#leave-dialog .primary")
	second.shows("#leaving", "Left drop, and still sending 1 message")

	first.shows("dialog, #room", "")
	first.shows("#orphans p", "a secret")
	eval[bool](first, `document.querySelector("#leave-dialog form").requestSubmit(), true`) // a click that came too late
	first.choose("keep")
	equal(t, first.texts("#text"), "")
	equal(t, n.channelCount(), 1)
}

func TestDoubleClickCreatesOneChannel(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	b := openTab(t, n.link())
	b.shows("#empty", "Start a channel")
	for count := 1; count <= 2; count++ {
		b.click("#create")
		b.write("#create-dialog [name=title]", "same name")
		eval[bool](b, `{ const form = document.querySelector("#create-dialog form"); form.requestSubmit(); form.requestSubmit(); true }`)
		b.shows("dialog", "")
		b.say("hello")
		b.shows("#log p", "hello")
		equal(t, n.channelCount(), count)
	}
}

func TestAProgramOnAStoppedNodesPortGetsNothingThatWorks(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	n.kill()

	var heard Output
	other := &httptest.Server{Listener: Must(net.Listen("tcp", strings.TrimPrefix(n.url, "http://"))), Config: &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			Check(r.Write(&heard))
			fmt.Fprint(w, `{"run": "1", "proof": "", "id": "1", "state": "saved"}`)
		}),
	}}
	other.Start()
	defer other.Close()
	b.shows("#problem", "not your node")
	b.say("private")
	b.shows("#unsent p", "private")
	b.do(chromedp.Reload())
	if got := heard.String(); strings.Contains(got, "Authorization") || strings.Contains(got, n.token) || strings.Contains(got, "private") {
		t.Fatalf("it heard %q", got)
	}

	// Its own page now has the origin. Nothing that this can read out opens the node later.
	readable := eval[string](b, `new Promise((done) => { indexedDB.open("skein").onsuccess = ({ target }) => {
		target.result.transaction("keys").objectStore("keys").get("node").onsuccess = ({ target }) =>
			done(JSON.stringify([target.result.extractable, location.href, document.cookie, localStorage, sessionStorage])) } })`)
	if !strings.HasPrefix(readable, "[false,") || strings.Contains(readable, n.token) {
		t.Fatalf("it can read %s", readable)
	}
	other.Close()
	n.start()
	for _, word := range regexp.MustCompile(`\w{16,}`).FindAllString(readable+heard.String(), -1) {
		r := Must(http.NewRequest(http.MethodGet, n.url+"/v1/node", nil))
		r.Header.Set("Authorization", "Bearer "+word)
		response := Must(http.DefaultClient.Do(r))
		Check(response.Body.Close())
		equal(t, response.StatusCode, http.StatusUnauthorized)
	}
	b.do(chromedp.Reload())
	hears(t, ann, "private")
}

func TestLinkWorksThoughTheNodeIsSlowToAnswerIt(t *testing.T) {
	t.Parallel()
	b := openTab(t, startNode(t, Found(t)).tunnel(func(r *http.Response) error {
		if r.Request.URL.Path == "/page/key" {
			time.Sleep(3500 * time.Millisecond) // longer than the page waits for a proof
		}
		return nil
	}))
	b.shows("#title", "test")
}

func TestTabsShareOneName(t *testing.T) {
	t.Parallel()
	n := startNode(t, Found(t))
	first := openTab(t, n.link())
	first.write("#name", "Ann")
	second := first.another(n.url)
	second.shows("#name", "Ann")
	first.write("#name", "ie ")
	first.say("one")
	second.shows("#log p", "one")
	second.shows("#name", "Annie")
	second.say("two")
	first.shows("#log :is(.who, p)", "Annie|one|Annie|two")
}
