package browser

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

// sendUnanswered has a new tab send "once" to ann, and kills the node before the tab has had an answer.
func (n *node) sendUnanswered(ann *Member, before ...string) tab {
	var back, dropped atomic.Bool
	b := openTab(n.t, n.tunnel(func(r *http.Response) error {
		paged := strings.HasSuffix(r.Request.URL.Path, "/messages") || strings.HasSuffix(r.Request.URL.Path, "/pending")
		if paged && !back.Load() {
			if r.Request.Method == http.MethodPost {
				dropped.Store(true)
			}
			return errors.New("lost")
		}
		return nil
	}))
	b.say("once")
	hears(n.t, ann, append(before, "once")...)
	Eventually(n.t, "the loss of the answer", dropped.Load) // it may still be in the tunnel
	n.kill()
	back.Store(true)
	return b
}

func TestRetryToASnapshotIsSentAtOnceAndShownOnce(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	ann.Say(post("Ann", "first"))
	n.awaitMessages(ann, 1)
	n.kill()
	rollBack := Snapshot(t, n.dir)
	n.start()
	ann.Say(post("Ann", "second"))
	n.awaitMessages(ann, 2)
	b := n.sendUnanswered(ann, "first", "second")
	Check(ann.Pause())
	rollBack()
	n.start()
	b.shows("#log p", "first|once")
	b.shows("#log .tick", "✓")
	b.shows(".unsent", "")

	Check(ann.Resume())
	n.meet(ann)
	n.awaitMessages(ann, 4)
	b.say("last")
	hears(t, ann, "first", "second", "once", "last")
	b.shows("#log p", "last")
	equal(t, b.texts("#log p, #pending p"), "first|once|second|last")
	b.shows("#log .tick.confirmed", "✓✓|✓✓")
	b.shows("#channels .unread", "")
}

// A wiped node that is given the same key is another device, so a retry there would be another post.
func TestRetryIsNotOfferedToAnotherDevice(t *testing.T) {
	t.Parallel()
	ann, keyFile := Found(t), filepath.Join(t.TempDir(), "key.pem")
	key := Must(x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	Check(os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	n := &node{t: t, dir: t.TempDir()}
	n.start("--key-file", keyFile, "--http", lastingAddress())
	t.Cleanup(n.kill)
	n.meet(ann)
	b := n.sendUnanswered(ann)
	Check(ann.Pause())

	url, token := n.url, n.token
	n.dir = t.TempDir()
	n.start("--key-file", keyFile)
	n.meet(ann)
	n.kill()
	Check(os.WriteFile(filepath.Join(n.dir, "token"), []byte(token), 0o600))
	n.start("--http", strings.TrimPrefix(url, "http://"))
	b.shows(".refused .fate", "may have sent it")
	Check(ann.Resume())
	n.meet(ann)
	b.shows("#log p", "once")
	b.shows(".refused", "")
	b.say("last")
	hears(t, ann, "once", "last")
}

func TestRepeatIsNeitherShownNorUnreadAndItsAnswersLeadToTheFirstTry(t *testing.T) {
	t.Parallel()
	ann, other := found(t, "one"), found(t, "two")
	bob := Join(t, ann.Invite())
	ann.Say("seen")
	bob.Hear(1)
	n := startNode(t, ann, other)
	b := openTab(t, n.link())
	b.shows("#log p", "seen")
	b.choose("two")
	n.kill()
	bob.SayTwice(ann, post("Bob", "lunch?"))
	n.start()
	n.meet(ann)
	n.awaitMessages(ann, 4)
	var answered bool
	for _, message := range n.call("GET /v1/channels/"+ann.ID().String()+"/messages", "")["messages"].([]any) {
		if fields := message.(map[string]any); fields["repeat"] == true {
			answered = true
			ann.Say(`{"text": "yes", "reply_to": "` + fields["id"].(string) + `"}`)
		}
	}
	equal(t, answered, true)
	n.awaitMessages(ann, 5)
	n.meet(other)
	other.Say("once this shows, the page knows of the others")
	b.shows("#log p", "once this shows")
	b.shows("title", "(3) Skein")

	b.choose("one")
	b.shows("#log .quote", "Bob lunch?")
	equal(t, b.count("#log article"), 4)
	b.shows("#channels .unread", "")
	b.click("#log .quote")
	b.shows(".found p", "lunch?")
}
