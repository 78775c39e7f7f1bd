package browser

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

func TestAMessageThatARestoreHasLostIsOfferedAgain(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	restore := n.backUp()
	b.say("confirmed")
	b.shows("#log .tick", "✓✓")
	Check(ann.Pause())
	b.say("only here")
	b.shows("#log p", "confirmed|only here")
	time.Sleep(2 * time.Second) // the page stores its copy, and sees the first confirmed
	n.kill()
	restore()
	b.do(chromedp.Reload())
	b.shows("#missing summary", "Sending waits")
	equal(t, b.count(".refused"), 0) // it may yet come back
	Check(ann.Resume())
	n.meet(ann)
	b.shows(".refused .fate", "The node no longer has it")
	equal(t, b.texts(".refused p"), "only here")
	b.click(".refused .edit")
	b.click("#composer .primary")
	hears(t, ann, "confirmed", "only here")
}
