package browser

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

func TestEachChannelKeepsItsOwnDraft(t *testing.T) {
	t.Parallel()
	family, work := found(t, "family"), found(t, "work")
	family.Say(post("Mum", "how is the job?"))
	b := openTab(t, startNode(t, family, work).link())
	b.choose("family")
	b.click(".answer")
	b.write("#text", "my boss is awful")
	b.choose("work")
	equal(t, b.texts("#text, #replying"), "")
	b.write("#text", "good")
	b.do(chromedp.Reload())
	b.shows("#title, #text", "work|good")
	b.say(" morning")
	hears(t, work, "good morning")

	b.choose("family")
	equal(t, b.texts("#replying-to, #text"), "how is the job?|my boss is awful")
	b.say("")
	hears(t, family, "how is the job?", "my boss is awful")
}

func TestTextOutlivesANodeThatIsDownOrHung(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")

	n.pause()
	b.say("while hung")
	b.shows("#state", "does not answer")
	b.shows("#channels .current", "")
	b.shows("#unsent :is(p, .fate)", "while hung|Not saved yet")
	n.resume()
	b.shows("#log p", "while hung")
	b.shows("#state", "up to date")

	n.kill()
	b.shows("#state", "does not answer")
	b.say("while down")
	b.say("while down")
	b.write("#text", "half a thought")
	b.picture("down")
	b.do(chromedp.Navigate("about:blank"))
	n.start()
	b.do(chromedp.Navigate(n.url))
	b.shows("#text", "half a thought")
	b.say("")
	hears(t, ann, "while hung", "while down", "while down", "half a thought")
	b.shows("#problem, #unsent p", "")
}

func TestRetryAfterALostReplyPostsOnce(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	n := startNode(t, ann, bob)
	var lost atomic.Int32
	var healed atomic.Bool
	link := n.tunnel(func(r *http.Response) error {
		if !strings.HasSuffix(r.Request.URL.Path, ann.ID().String()+"/messages") || healed.Load() {
			return nil
		}
		// Reads are lost too, since a page that finds the message in the log has no need to retry.
		if r.Request.Method == http.MethodPost {
			lost.Add(1)
		}
		return errors.New("lost")
	})
	b := openTab(t, link)
	b.choose("one")
	b.say("once")
	b.choose("two")
	b.say("not held up")
	hears(t, bob, "not held up")
	b.do(chromedp.Reload())
	second, before := b.another(link), lost.Load()
	Eventually(t, "more retries", func() bool { return lost.Load() > before+2 })
	healed.Store(true)
	second.choose("one")
	second.say("last")
	hears(t, ann, "once", "last")
}

// Two tabs write to two channels while the node is killed and paused, and the tabs are reloaded.
func TestEveryLineArrivesOnceInItsChannelThroughFaults(t *testing.T) {
	t.Parallel()
	members := []*Member{found(t, "one"), found(t, "two")}
	n := startNode(t, members...)
	first := openTab(t, n.link())
	first.choose("one")
	tabs := []tab{first, first.another(n.url)}
	tabs[1].choose("two")
	random, sent := rand.New(rand.NewPCG(1, 2)), [2][]string{}
	write := func() {
		b, to, text := tabs[random.IntN(2)], random.IntN(2), fmt.Sprint("line ", len(sent[0])+len(sent[1]))
		b.choose(members[to].Name())
		b.paste(text)
		b.say("")
		sent[to] = append(sent[to], text)
	}
	for range 15 {
		write()
		switch random.IntN(3) {
		case 0:
			n.kill()
			write()
			n.start()
		case 1:
			n.pause()
			write()
			n.resume()
		case 2:
			tabs[random.IntN(2)].do(chromedp.Reload())
		}
	}
	for i, m := range members {
		first.choose(m.Name())
		first.say("end")
		hears(t, m, append(sent[i], "end")...)
	}
}

func TestRefusedTextCanBeEditedAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	b := openTab(t, startNode(t, ann).link())
	long := strings.Repeat("long ", 14_000)
	b.paste(long)
	b.say("")
	b.shows(".refused .fate", "too long")
	b.say("short")
	hears(t, ann, "short")
	b.shows("#log p", "short")
	b.shows(".unsent", "") // the rows have stopped moving
	b.click(".refused .edit")
	equal(t, b.texts("#text") == long, true)
	b.shows(".refused", "")
}

func TestReplyNamesWhatItAnswers(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	question := ann.Say(post("Ann", "lunch?"))
	n := startNode(t, ann)
	var named Output
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		fmt.Fprint(&named, r.Request.URL.Query().Get("answers"))
		return nil
	}))
	b.click(".answer")
	b.say("yes")
	named.Await(t, "^"+question.String())
	hears(t, ann, "lunch?", "yes")
}

func TestTextOutlivesANodeThatComesBackWithAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	ann, old := Found(t), t.TempDir()
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.say("one")
	hears(t, ann, "one")
	n.kill()
	Check(os.CopyFS(old, os.DirFS(n.dir)))
	n.start()
	b.say("two")
	hears(t, ann, "one", "two")
	n.kill()
	b.say("three")
	n.dir = old
	n.start()
	hears(t, ann, "one", "two", "three")
	b.shows("#log p", "three")
	b.shows("#log p", "two")
	equal(t, strings.Count(b.texts("#log p"), "|"), 2)

	// An empty folder makes another node, which cannot tell what the last one saved. So the user decides.
	n.kill()
	b.say("four")
	n.dir = t.TempDir()
	n.start("--http", strings.TrimPrefix(n.url, "http://"))
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v"}`, ann.Invite()))
	b.shows("#problem", "not your node")
	b.do(chromedp.Navigate(n.url + "/?#token=" + n.token))
	b.shows(".refused :is(p, .fate)", "four|Not sent. It was written for another node")
	b.click(".refused .edit")
	b.say("")
	hears(t, ann, "one", "two", "three", "four")
}

func TestRetryToARestoredNodePostsOnce(t *testing.T) {
	t.Parallel()
	ann, old := Found(t), t.TempDir()
	n := startNode(t, ann)
	n.kill()
	Check(os.CopyFS(old, os.DirFS(n.dir)))
	n.start()
	var restored atomic.Bool
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if r.Request.Method == http.MethodPost && !restored.Load() {
			return errors.New("lost")
		}
		return nil
	}))
	b.say("once")
	hears(t, ann, "once")
	n.kill()
	restored.Store(true)
	n.dir = old
	n.start()
	b.say("last")
	hears(t, ann, "once", "last")
}

func TestEditedReplyIsStillAReply(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(post("Ann", "lunch?"))
	b := openTab(t, startNode(t, ann).link())
	b.click(".answer")
	b.paste(strings.Repeat("long ", 14_000))
	b.say("")
	b.click(".refused .edit")
	eval[bool](b, `document.execCommand("selectAll")`)
	b.say("yes")
	b.shows("#log article:last-child :is(.quote, p)", "Ann lunch?|yes")
}

func TestSendThatWasSavedButNotAnsweredShowsOnce(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	n.call("POST /v1/channels", `{"name": "alone"}`)
	var lost, restarted atomic.Bool
	var syncs atomic.Int32
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		switch path := r.Request.URL.Path; {
		case strings.HasSuffix(path, "/sync"):
			syncs.Add(1)
		case strings.HasSuffix(path, "/messages") && r.Request.Method == http.MethodPost && !restarted.Load():
			lost.Store(true)
			return errors.New("lost")
		case lost.Load() && !restarted.Load():
			return errors.New("lost")
		}
		return nil
	}))
	b.say("once")
	Eventually(t, "the send", lost.Load)
	n.kill()
	n.start()
	restarted.Store(true)
	b.shows("#log p", "once")
	equal(t, b.texts("#scroller p, .fate"), "once")
	b.say("next")
	b.shows("#log p", "once|next")
	equal(t, syncs.Load(), 0) // the log had it, so nothing waited for other members
}

func TestEnterBreaksTheLineOnATouchScreen(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	b := openTab(t, startNode(t, ann).link())
	b.phone()
	b.say("one")
	b.write("#text", "two")
	b.click("#composer button")
	hears(t, ann, "one\ntwo")
	equal(t, eval[string](b, `document.activeElement.id`), "text")
}
