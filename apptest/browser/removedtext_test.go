package browser

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
)

// The node is paused, so that the posts are only in its preview.
func TestARemovedTextLeavesADraftAndAPreviewThatGetsNoPages(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	Check(ann.AttachFleet(Context(t), StartFleet(t, "").Pass))
	n, path := startNode(t, ann), "/v1/channels/"+ann.ID().String()
	n.call("POST "+path+"/sync?by=keepers", "")
	n.call("POST "+path+"/pause", "")
	ann.Keep(`{"name": "Ann", "text": "odd", "reply_to": "4611686018427387904-` + strings.Repeat("ab", 20) + `"}`)
	ann.Keep(post("Ann", "Harbour Lane"))
	secret := ann.HearPosts(2)[1]

	link, _ := n.withStatus(`{"paused": false, "online": true, "synced": false, "catching_up": true, "behind": 180000}`)
	b := openTab(t, link)
	b.shows("#preview-log p", "odd|Harbour Lane")
	b.click("#preview-log article:last-child .answer")
	b.shows("#replying-to", "Harbour Lane")
	eval[bool](b, `{ const real = fetch; fetch = (url, ...rest) => String(url).includes("/preview") ? Promise.reject(new Error()) : real(url, ...rest); true }`)
	time.Sleep(3 * time.Second) // the page's last request for news ends
	Check(ann.Admin().Redact(Context(t), secret.Post))
	Check(ann.Sync(Context(t)))
	Eventually(t, "the text to go", func() bool {
		n.call("GET "+path+"/preview", "") // which brings the records
		return !strings.Contains(eval[string](b, `document.body.innerText + JSON.stringify(localStorage)`), "Harbour Lane")
	})
}

func TestFilesGoOneAtATimeAndAFailureStaysOnThePage(t *testing.T) {
	t.Parallel()
	n := startNode(t, found(t, "Photos"))
	var held atomic.Int32
	release := make(chan struct{})
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if r.Request.URL.Path == "/v1/files" {
			held.Add(1)
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return nil
	}))
	b.shows("#title", "Photos")
	for range 7 {
		b.pick([]byte("x"))
	}
	Eventually(t, "the first upload", func() bool { return held.Load() > 0 })
	b.say("meanwhile")
	b.shows("#log p", "meanwhile")
	equal(t, held.Load(), 1)
	close(release)
	Eventually(t, "the failures", func() bool { return b.count("#uploads .failed") == 7 })
	b.click("#uploads .discard")
	b.click("#uploads .retry")
	Eventually(t, "the retry", func() bool { return held.Load() == 8 && b.count("#uploads .failed") == 6 })
}
