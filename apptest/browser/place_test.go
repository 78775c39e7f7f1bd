package browser

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

// backUp takes a backup, and returns the function that starts the node from it once it has been killed.
func (n *node) backUp() (restore func()) {
	archive := filepath.Join(n.t.TempDir(), "node.tar")
	Check(exec.Command(binary, "backup", "--dir", n.dir, archive).Run())
	return func() {
		n.dir = n.t.TempDir()
		Check(exec.Command("tar", "-xf", archive, "-C", n.dir).Run())
		Check(os.WriteFile(filepath.Join(n.dir, "token"), []byte(n.token), 0o600))
		n.start("--http", strings.TrimPrefix(n.url, "http://"))
	}
}

// breakableLink returns a link to the page whose replies are lost while down is set.
func (n *node) breakableLink() (link string, down *atomic.Bool) {
	down = new(atomic.Bool)
	return n.tunnel(func(*http.Response) error {
		if down.Load() {
			return errors.New("lost")
		}
		return nil
	}), down
}

// meet gives the node the address that a member has now.
func (n *node) meet(m *Member) { n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v"}`, m.Invite())) }

func (b tab) scrollToTop() {
	eval[bool](b, `document.getElementById("scroller").scrollTop = 0, true`)
	b.shows("#below", "↓")
}

func TestHoleLeftByRetentionIsMarkedAndCanBePassed(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(numbered(0, 40)...)
	n := startNode(t, ann)
	link, down := n.breakableLink()
	b := openTab(t, link)
	b.shows("#log p", "number 39")
	b.scrollToTop()
	down.Store(true)
	for _, text := range numbered(40, 190) {
		ann.Say(text + strings.Repeat(" ", 4000))
	}
	n.awaitMessages(ann, 190)
	n.trim(ann, 300_000, 41)
	down.Store(false)
	b.click("#later")
	b.shows("#notice", "removed before they were shown")
	b.shows("#gone", "Earlier history")
	equal(t, b.count("#log article") > 0 && !strings.Contains(b.texts("#log p"), "number 39|"), true)
}

func TestUpdateThatIsQueuedWhenAChannelIsClosedMarksNothingRead(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say("seen")
	absent, asked := bob.Say("of another channel"), make(chan struct{}, 1000)
	b := openTab(t, startNode(t, ann, bob).tunnel(func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, ann.ID().String()+"/messages/"+absent.String()) {
			asked <- struct{}{}
			<-r.Request.Context().Done() // one update waits here, and the next behind it
		}
		return nil
	}))
	b.shows("#log p", "seen")
	b.choose("two")
	ann.Say(append(numbered(0, 59), post("Ann", "a reply", absent))...)
	b.shows("#channels .unread", "60")
	b.choose("one")
	<-asked
	time.Sleep(2 * time.Second)
	b.choose("two")
	time.Sleep(time.Second)
	b.shows("#channels .unread", "5")
}

func TestPlaceOutlastsARestore(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 250} {
		t.Run(fmt.Sprint(later, " later"), func(t *testing.T) {
			t.Parallel()
			ann, bob := found(t, "one"), found(t, "two")
			ann.Say("early")
			n := startNode(t, ann, bob)
			link, down := n.breakableLink()
			b := openTab(t, link)
			b.shows("#log p", "early")
			restore := n.backUp()
			ann.Say(numbered(0, 5)...)
			b.shows("#log p", "number 4")
			b.say("mine")
			b.shows("#log .tick.confirmed", "✓✓")
			b.choose("two")
			n.kill()
			down.Store(later > 0) // the page then sees the node only once its log has grown past the old place
			ann.Say(numbered(100, 100+later)...)
			Check(ann.Pause())
			restore()
			if later == 0 {
				b.shows("#problem", "")
				time.Sleep(2 * time.Second)
			}
			Check(ann.Resume())
			n.meet(ann)
			n.awaitMessages(ann, float64(7+later))
			down.Store(false)
			n.meet(bob)
			bob.Say("once this shows, the page knows of the others")
			b.shows("#log p", "once this shows")
			if later == 0 {
				b.shows("#channels .unread", "")
				return
			}
			b.shows("#channels .unread", "250")
			b.choose("one")
			b.shows(".first-unread p", "number 100")
		})
	}
}

func TestSendingLeavesUnseenMessagesUnread(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say("seen")
	b := openTab(t, startNode(t, ann, bob).link())
	b.shows("#log p", "seen")
	b.choose("two")
	ann.Say(numbered(0, 60)...)
	b.shows("#channels .unread", "60")
	b.choose("one")
	b.shows(".first-unread p", "number 0")
	b.say("mine")
	b.shows("#log article:last-child p", "mine")
	b.sees("#log article:last-child")
	b.shows("#missed p", "First unread message")
	b.shows("#channels .unread", "5")
	b.scrollToTop()
	b.shows("#missed p", "")
	eval[bool](b, `document.getElementById("scroller").scrollTop = 1e6, true`)
	b.shows("#channels .unread", "")
}

func TestSendingFromFarBackWhileTheNodeIsDownShowsTheGap(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(numbered(0, 250)...)
	ann.Say(post("Ann", "about the first", ann.Hear(1)[0].ID))
	n := startNode(t, ann)
	n.awaitMessages(ann, 251) // a tab that watches them arrive may keep them all, and then has no gap
	sendFromFarBack(n, openTab(t, n.link()))
}

func TestTheGapShowsThoughTheLastStatusIsOlderThanTheRows(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(numbered(0, 50)...)
	n := startNode(t, ann)
	n.awaitMessages(ann, 50)
	old := Must(json.Marshal(n.call("GET /v1/channels", "")))
	ann.Say(numbered(50, 250)...)
	ann.Say(post("Ann", "about the first", ann.Hear(1)[0].ID))
	n.awaitMessages(ann, 251)
	sendFromFarBack(n, openTab(t, n.tunnel(func(r *http.Response) error {
		if r.Request.URL.Path == "/v1/channels" {
			r.Header.Del("Content-Length")
			defer r.Body.Close()
			r.Body = io.NopCloser(bytes.NewReader(old))
		}
		return nil
	})))
}

func sendFromFarBack(n *node, b tab) {
	b.shows("#log .quote", "number 0")
	b.click("#log .quote")
	b.shows(".found p", "number 0")
	n.kill()
	b.say("mine")
	b.shows("#unsent p", "mine")
	b.shows("#later", "later")
}

func TestChannelThatWasEmptyOpensAtItsFirstMessage(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	b.do(chromedp.Navigate("about:blank"))
	ann.Say(numbered(0, 60)...)
	n.awaitMessages(ann, 60)
	b.do(chromedp.Navigate(n.url + "/?again"))
	b.shows(".first-unread p", "number 0")
}

func TestMessagesAfterAJoinFromNowAreUnread(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say(numbered(0, 50)...)
	n := startNode(t, ann, bob)
	b := openTab(t, n.link())
	b.shows("#log p", "number 49")
	b.choose("two")
	b.do(chromedp.Navigate("about:blank"))
	ann.Say(numbered(50, 60)...)
	ann.Confirm()
	n.call("DELETE /v1/channels/"+ann.ID().String()+"?discard=true", "")
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v", "from_now": true}`, ann.Invite()))
	n.call("POST /v1/channels/"+ann.ID().String()+"/sync", "")
	before := n.call("GET /v1/channels/"+ann.ID().String(), "")["messages"].(float64)
	ann.Say(numbered(60, 100)...)
	n.awaitMessages(ann, before+40)
	b.do(chromedp.Navigate(n.url + "/?again"))
	b.shows("#channels .unread", fmt.Sprint(before+40))
}

// trim lowers the retention of m's channel, and waits until more than least messages have gone.
func (n *node) trim(m *Member, bytes int, least float64) {
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v", "retain_bytes": %d}`, m.Invite(), bytes))
	Eventually(n.t, "the trim", func() bool { return n.call("GET /v1/channels/"+m.ID().String(), "")["trimmed"].(float64) > least })
}

func TestPagingPastRemovedMessagesLeavesTheKeptOnesUnread(t *testing.T) {
	t.Parallel()
	ann, bob := found(t, "one"), found(t, "two")
	ann.Say("seen")
	n := startNode(t, ann, bob)
	b := openTab(t, n.link())
	b.shows("#log p", "seen")
	b.choose("two")
	for _, text := range numbered(0, 400) {
		ann.Say(text + strings.Repeat(" ", 4000))
	}
	b.shows("#channels .unread", "400")
	b.choose("one")
	b.shows(".first-unread p", "number 0")
	n.trim(ann, 350_000, 300)
	eval[bool](b, `document.getElementById("scroller").scrollTop = 1e6, true`)
	b.click("#later")
	b.shows("#notice", "removed before they were shown")
	b.sees("#log article:first-child")
	b.shows("#below", "new messages")
	unread := Must(strconv.Atoi(b.texts("#channels .unread")))
	equal(t, unread >= b.count("#log article")-15 && unread > 20, true)
}

func TestBacklogThatPassedUnseenStaysUnread(t *testing.T) {
	t.Parallel()
	for _, reload := range []bool{false, true} {
		t.Run(fmt.Sprint("reload ", reload), func(t *testing.T) {
			t.Parallel()
			ann, bob := found(t, "one"), found(t, "two")
			ann.Say("seen")
			n := startNode(t, ann, bob)
			link, down := n.breakableLink()
			b := openTab(t, link)
			b.shows("#log p", "seen")
			b.shows("#state", "up to date")
			down.Store(true)
			ann.Say(numbered(0, 60)...)
			n.awaitMessages(ann, 61)
			down.Store(false)
			b.shows("#missed p", "First unread message")
			if reload {
				b.do(chromedp.Reload())
			} else {
				b.choose("two")
				b.shows("#channels .unread", "60")
				b.choose("one")
			}
			b.shows(".first-unread p", "number 0")
			b.shows("#below", "↓ 5")
		})
	}
}

func TestReaderFarUpKeepsTheirPlaceThroughARestore(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("early")
	n := startNode(t, ann)
	n.awaitMessages(ann, 1)
	restore := n.backUp()
	// These come in another order after the restore, so that no later position is the same.
	n.call("POST /v1/channels/"+ann.ID().String()+"/pause", "")
	ann.Say(numbered(0, 5)...)
	n.call("POST /v1/channels/"+ann.ID().String()+"/messages", "concurrent")
	n.call("POST /v1/channels/"+ann.ID().String()+"/resume", "")
	ann.Hear(7)
	ann.Say(numbered(5, 400)...)
	n.awaitMessages(ann, 402)
	b := openTab(t, n.link())
	b.shows("#log p", "number 399")
	b.shows("#channels .unread", "")
	b.scrollToTop()
	eval[bool](b, `document.querySelector("#log article").id = "old", true`)

	n.kill()
	Check(ann.Pause())
	restore()
	b.shows("#count", "1")
	b.shows("#state", "no other member in reach")
	Check(ann.Resume())
	n.meet(ann)
	Eventually(t, "the rows of the new log", func() bool { return b.count("#old") == 0 })
	b.shows("#count", "402")
	b.shows("#below", "Latest")
	b.shows("#channels .unread", "")
	eval[bool](b, `[...document.querySelectorAll("#log article")].find((row) => row.querySelector("p").textContent == "number 300").id = "reading", true`)
	b.sees("#reading")
	b.click("#earlier")
	b.shows("#log p", "|number 150|")
}
