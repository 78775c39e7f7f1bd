package browser

import (
	"fmt"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

// The node is paused, so that its log stays behind, and the page is told that it is catching up.
func TestANodeThatIsFarBehindShowsTheNewestAnswersAndSkips(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	Check(ann.AttachFleet(Context(t), StartFleet(t, "").Pass))
	n, path := startNode(t, ann), "/v1/channels/"+ann.ID().String()
	n.call("POST "+path+"/sync?by=keepers", "")
	n.call("POST "+path+"/pause", "")
	question := ann.Say(append(Numbered(1, 300), post("Ann", "the question"))...)
	for i := range 120 {
		ann.Say(post("Ann", fmt.Sprint("number ", i)))
	}
	ann.Keep(post("Ann", "the reply", question))
	link, fields := n.withStatus(`{"paused": false, "online": true, "synced": false, "catching_up": true, "behind": 180000}`)
	b := openTab(t, link)
	b.shows("#preview-log article:last-child p", "the reply")
	equal(t, b.texts("#preview-log .quote"), "Ann the question")
	equal(t, b.count("#preview-log article"), 50)
	equal(t, b.count("#log article"), 0)
	b.shows("#channels .unread", "422")

	ann.Keep(post("Ann", "news"))
	b.shows("#preview-log article:last-child p", "news")
	b.click("#preview-earlier")
	Eventually(t, "the earlier page", func() bool { return b.count("#preview-log article") == 101 })

	b.click("#preview-log article:last-child .answer")
	b.say("an answer")
	b.shows("#pending p", "an answer")
	b.click("#skip-ahead")
	b.shows("#troubles", "This history has gaps")
	n.call("POST "+path+"/resume", "")
	fields.Store("{}")
	b.shows("#log article:last-child p", "an answer")
	Eventually(t, "the preview to close", func() bool { return b.count("#preview[hidden]") == 1 })

	b.click("#open-preview")
	b.shows("#preview-log article:last-child p", "an answer")
}
