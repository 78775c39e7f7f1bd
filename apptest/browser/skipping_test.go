package browser

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

const farBehind = `{"paused": false, "online": true, "synced": false, "catching_up": true, "behind": 180000}`

// laggard is a paused node that has 150 unread messages of Ann's, and lacks her next 300. The first of those mentions it.
type laggard struct {
	*node
	ann    *Member
	path   string
	link   string
	fields *atomic.Value
}

func startLaggard(t *testing.T, ann *Member) laggard {
	Check(ann.AttachFleet(Context(t), StartFleet(t, "").Pass))
	l := laggard{node: startNode(t, ann), ann: ann, path: "/v1/channels/" + ann.ID().String()}
	ann.Say(numbered(0, 149)...)
	ann.Keep(numbered(149, 150)[0])
	l.call("POST "+l.path+"/sync?by=keepers", "")
	l.call("POST "+l.path+"/pause", "")
	var key skein.Key
	Check(key.UnmarshalText([]byte(l.call("GET /v1/node", "")["key"].(string))))
	Must(ann.SendDraft(Context(t), skein.Draft{Payload: []byte(post("Ann", "for you")), Mentions: []skein.Key{key}}))
	for texts := range slices.Chunk(numbered(151, 449), 20) { // a skip never splits a batch
		ann.Say(texts[:len(texts)-1]...)
		ann.Keep(texts[len(texts)-1])
	}
	ann.Keep(post("Ann", "the newest"))
	l.link, l.fields = l.withStatus(farBehind)
	return l
}

// open shows the channel to a user who has read none of it.
func (l laggard) open() tab {
	site, _, _ := strings.Cut(l.link, "#")
	b := openTab(l.t, site+"page/icon.svg")
	eval[string](b, `localStorage[%q] = JSON.stringify(%q)`, "read:"+l.ann.ID().String(), l.call("GET "+l.path, "")["start"])
	b.do(chromedp.Navigate(l.link))
	b.shows("#preview-log article:last-child p", "the newest")
	b.sees("#log .first-unread")
	return b
}

func (l laggard) catchUp() {
	l.call("POST "+l.path+"/resume", "")
	l.call("POST "+l.path+"/sync?by=keepers", "")
	l.fields.Store("{}")
}

func TestASkipMarksItsHoleAndStaysAtTheNewest(t *testing.T) {
	t.Parallel()
	l := startLaggard(t, Found(t))
	b := l.open()
	b.shows("#channels .at", "@")
	b.click("#skip-ahead")
	b.shows("#notice", "mentions you")
	l.catchUp()
	b.shows("#log article:last-child p", "the newest")
	b.sees("#log article:last-child")

	b.do(chromedp.Reload())
	b.shows("#gone", "") // the log's start is not in the window yet
	b.click("#earlier")
	b.shows("#log article:has(+ .hole) p", "number 149")
	equal(t, b.count(".hole"), 1)
	eval[bool](b, `!document.querySelector(".hole").scrollIntoView({ block: "center" })`)
	b.picture("hole")
}

func TestTheEndOfACatchUpStaysAtTheNewestAndLeavesTheRestUnread(t *testing.T) {
	t.Parallel()
	l := startLaggard(t, Found(t))
	b := l.open()
	l.catchUp()
	b.shows("#log article:last-child p", "the newest")
	b.sees("#log article:last-child")
	b.shows("#channels .at", "@")
	equal(t, b.count(".hole"), 0)

	eval[int](b, `document.getElementById("scroller").scrollTop -= 200`)
	b.shows("#below", "↓")
	equal(t, eval[bool](b, `!(parseInt(document.getElementById("below").textContent.slice(2)) > 10)`), true) // only what is below counts
	b.click("#missed .quote")
	b.sees("#log .first-unread")
}

func TestCountsAndMentionsLastUntilTheCatchUpEnds(t *testing.T) {
	t.Parallel()
	l := startLaggard(t, Found(t))
	b := l.open()
	b.shows("#channels .at", "@")
	l.fields.Store(`{"paused": false, "online": true, "synced": false, "catching_up": true, "behind": 300}`)
	b.shows("#state", "300 behind")
	equal(t, b.texts("#channels .at"), "@")
	equal(t, Must(strconv.Atoi(b.texts("#channels .unread"))) > 400, true) // the log has only 150

	b.phone()
	b.shows("#menu .at", "@")
	l.fields.Store(`{"paused": false, "online": true, "synced": false, "catching_up": true, "behind": 180000000}`)
	b.shows("#state", "180,000,000 behind")
	equal(t, eval[bool](b, `{ const { scrollWidth, clientWidth } = document.getElementById("state"); scrollWidth <= clientWidth }`), true)
}

func TestAPreviewSaysWhyItIsEmptyAndTheKeepersSilenceIsShown(t *testing.T) {
	t.Parallel()
	ann, fleet := Found(t), StartFleet(t, "")
	Check(ann.AttachFleet(Context(t), fleet.Pass))
	n := startNode(t, ann)
	n.call(fmt.Sprintf("POST /v1/channels/%v/sync?by=keepers", ann.ID()), "")
	link, fields := n.withStatus(`{"way": {"state": "udp"}, "online": true, "synced": true}`) // as beside a member that answers
	for _, keeper := range fleet.Keepers {
		Check(keeper.Close())
	}
	b := openTab(t, link)
	b.shows("#troubles", "The keepers do not answer")
	fields.Store(farBehind)
	b.shows("#preview-note", "keepers")
}

func TestARemovalChangesOnlyItsOwnRowOfAPreview(t *testing.T) {
	t.Parallel()
	l := startLaggard(t, FoundOwned(t))
	long := fmt.Sprintf("%0100d the end of the question", 0)
	question := l.ann.Say(post("Ann", long))
	l.ann.Say(numbered(0, 60)...)
	l.ann.Say(post("Ann", "a reply", question))
	l.ann.Say(post("Ann", "rude"))
	l.ann.Keep(post("Ann", "the newest"))
	b := l.open()
	b.click("#preview-log .quote")
	b.shows("#preview-log .quote", "the end of the question")

	eval[bool](b, `document.querySelector("#preview-log article:last-child").stays = true`)
	for _, m := range l.ann.HearPosts(514) {
		if text := string(m.Payload); strings.Contains(text, "rude") || strings.Contains(text, long) {
			Check(l.ann.Admin().Redact(Context(t), m.Post))
		}
	}
	Check(l.ann.Sync(Context(t)))
	b.shows("#preview-log .erased :is(.who, p)", "Ann|A moderator has removed this message.")
	b.shows("#preview-log .quote", "Ann A moderator has removed this message.")
	equal(t, eval[bool](b, `!!document.querySelector("#preview-log article:last-child").stays`), true)
}

func TestAReplyToAPreviewedMessageIsShownOnce(t *testing.T) {
	t.Parallel()
	l := startLaggard(t, Found(t))
	b := l.open()
	b.click("#preview-log article:last-child .answer")
	b.say("an answer")
	b.shows("#pending p", "an answer")
	// On loopback the log would have the answer at once. So the node is made to say, as it does in a catch-up, that it is still pending.
	pending := Must(json.Marshal(l.call("GET "+l.path+"/pending", "")))
	eval[bool](b, `{ const real = fetch, replies = { "/pending": %s, "/messages?": { messages: [] }, "/messages/": { state: "saved" } };
		fetch = async (url, ...rest) => {
			const path = Object.keys(replies).find((path) => url.includes(path));
			return path ? Response.json(replies[path]) : real(url, ...rest);
		}; true }`, pending)
	l.call("POST "+l.path+"/resume", "")
	b.shows("#preview-log article:last-child p", "an answer")
	b.shows("#pending p", "")
}
