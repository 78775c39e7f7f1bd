package browser

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

func TestJoinsAndShowsMissing(t *testing.T) {
	t.Parallel()
	gap, n := NewGap(t), startNode(t)
	b := openTab(t, n.url)
	b.shows("#problem", "no access to the node")
	b.do(chromedp.Navigate(n.url + "/?#token=" + n.token))

	invite := gap.Invite.String()
	b.click("#join")
	b.write("#join-dialog textarea", invite[:50])
	b.click("#join-dialog .primary")
	b.shows("#join-dialog output", "cut short")
	b.write("#join-dialog textarea", "\r"+invite[50:])
	b.shows("#join-dialog output", "")
	b.click("#join-dialog .primary")
	b.shows("#missing summary", "1 message missing")
	b.click("#missing summary")
	b.shows("#blocked p", BlockedText)
	b.picture("missing")

	gap.Holder.Restart()
	b.shows("#log p", LostText+"|"+BlockedText)
	b.shows("#state", "up to date")
	equal(t, b.texts("#missing"), "")
}

func TestGivesUpWhatIsMissing(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	n.call("POST /v1/join", `{"invite": "`+NewGap(t).Invite.String()+`"}`)
	b := openTab(t, n.link())
	b.click("#give-up")
	b.shows("#give-up-dialog h2", "Give up 1 missing message in test?")
	equal(t, b.texts("#log p"), "")
	b.click("#give-up-dialog .primary")
	b.shows("#log p", BlockedText)
	b.shows("#troubles", "This history has gaps: some messages")
	b.shows("#missing", "")
}

func TestShowsAChannelThatIsSetAside(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	id := n.call("POST /v1/channels", `{"name": "damaged"}`)["id"].(string)
	n.kill()
	for _, file := range Must(filepath.Glob(filepath.Join(n.dir, "channels", id+".*"))) { // the settings, and their spare copy
		Check(os.WriteFile(file, []byte("not settings"), 0o600))
	}
	n.start()
	b := openTab(t, n.link())
	b.shows("#node-troubles", "Channel "+id[:6]+" is set aside")
	b.picture("set-aside")
	b.click("#node-troubles .discard")
	b.click("#discard-dialog .primary")
	b.shows("#node-troubles, dialog", "")
}

// withStatus returns a link to the page, and the JSON of the fields that then replace those of the node's first channel.
// It is for states that are over too soon on loopback, or need root.
func (n *node) withStatus(initial string) (link string, fields *atomic.Value) {
	fields = new(atomic.Value)
	fields.Store(initial)
	return n.tunnel(func(r *http.Response) error {
		if r.Request.URL.Path != "/v1/channels" {
			return nil
		}
		var reply struct{ Channels []map[string]any }
		if err := json.NewDecoder(r.Body).Decode(&reply); err != nil {
			return err
		}
		Check(json.Unmarshal([]byte(fields.Load().(string)), &reply.Channels[0]))
		r.Header.Del("Content-Length")
		r.Body = io.NopCloser(bytes.NewReader(Must(json.Marshal(map[string]any{"channels": reply.Channels}))))
		return nil
	}), fields
}

func TestReloadDuringTheFirstCatchUpShowsTheNewest(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("first")
	n := startNode(t, ann)
	link, _ := n.withStatus(`{"synced": false, "catching_up": true, "behind": 1000}`)
	b := openTab(t, link)
	b.shows("#log p", "first")
	b.do(chromedp.Navigate("about:blank"))
	ann.Say(numbered(0, 250)...)
	n.awaitMessages(ann, 251)
	b.do(chromedp.Navigate(link))
	b.shows("#log article:last-child p", "number 249")
	b.sees("#log article:last-child")
}

func TestMessagesThatWaitAreCountedBeyondThoseShown(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	n.call("POST /v1/join", `{"invite": "`+NewGap(t).Invite.String()+`"}`)
	link, _ := n.withStatus(`{"parked": 131}`)
	b := openTab(t, link)
	b.click("#missing summary")
	b.shows("#blocked p", BlockedText+"|and 130 more messages")
}

func TestHeaderAndBannersFollowTheStatus(t *testing.T) {
	t.Parallel()
	link, fields := startNode(t, Found(t)).withStatus(`{}`)
	b := openTab(t, link)
	for _, c := range []struct{ fields, want string }{
		{`{}`, "up to date"},
		{`{"synced": false}`, "not yet up to date"},
		{`{"disk_error": "no space left"}`, "cannot store messages|New messages cannot be stored: no space left"},
		{`{"other_versions": [{"addr": "192.0.2.1:1", "version": 1}]}`, "1 member with another version"},
		{`{"overtaken": ["1-ab"]}`, "1 earlier message of yours came back only after"},
		{`{"floor": 9, "stranded": 2}`, "2 messages of yours waited so long that no neighbour keeps history that far back.|Earlier history is not"},
		{`{"synced": false, "catching_up": true, "behind": 135000, "messages": 45000}`, "catching up, 135,000 behind"},
	} {
		fields.Store(c.fields)
		b.shows("#state, #troubles p, #gone", c.want)
	}
	equal(t, eval[float64](b, `document.getElementById("progress").position`), 0.25)
}

func TestRestoredNodeWithNobodyInReachCanGiveUpAndSend(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	ann.Say("hello")
	n.awaitMessages(ann, 1)
	ann.Stop()
	backup := exec.Command(binary, "backup", "--dir", n.dir, filepath.Join(t.TempDir(), "node.tar"))
	Check(backup.Run())
	n.kill()
	n.dir = t.TempDir()
	Check(exec.Command("tar", "-xf", backup.Args[4], "-C", n.dir).Run())
	n.start()

	b := openTab(t, n.link())
	b.say("mine")
	b.shows("#unsent .fate, #missing summary", "Sending waits until your earlier messages are back")
	b.picture("recovering")
	b.click("#give-up")
	b.shows("#give-up-dialog h2", "Give up your earlier messages in test?")
	b.click("#give-up-dialog .primary")
	b.shows("#log p", "hello|mine")
	b.shows("#missing", "")
}

func TestShowsAFailingDisk(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	n.call("POST /v1/channels", `{"name": "unused"}`)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	n.limitFiles("0")
	ann.Say(post("Ann", "hers"))
	b.shows("#state, #troubles p", "cannot store messages|New messages cannot be stored")
	b.say("mine")
	b.shows("#unsent :is(p, .fate)", "mine|Not saved yet")
	b.picture("disk")
	b.choose("unused")
	b.shows("#disk", "cannot write to its disk")
	b.choose("test")

	n.limitFiles("unlimited")
	hears(t, ann, "hers", "mine")
	b.shows("#log p", "hers")
	b.shows("#disk, #troubles p, #unsent p", "")
}

// Left alone, the node takes over a minute to miss the member. So the test counts the page's checks.
func TestHeaderNoticesThatTheOnlyOtherMemberIsDead(t *testing.T) {
	t.Parallel()
	n, other := startNode(t), startNode(t)
	id := other.call("POST /v1/channels", `{"name": "quiet"}`)["id"]
	n.call("POST /v1/join", fmt.Sprintf(`{"invite": %q}`, other.call(fmt.Sprintf("GET /v1/channels/%v/invite", id), "")["invite"]))
	var unanswered atomic.Int32
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, "/sync") && r.StatusCode != http.StatusNoContent {
			unanswered.Add(1)
		}
		return nil
	}))
	b.shows("#state", "up to date")
	other.kill()
	b.shows("#state", "no other member in reach")
	equal(t, unanswered.Load() > 0, true)
}
