package browser

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

var anyRef = "skein-file1:" + strings.Repeat("A", 96)

// withFiles returns a link to the page whose transfers succeed with no store, except those for which hangs is true.
func (n *node) withFiles(hangs func() bool) string {
	return n.tunnel(func(r *http.Response) error {
		if !strings.HasPrefix(r.Request.URL.Path, "/v1/files") {
			return nil
		}
		if hangs() {
			<-r.Request.Context().Done()
		}
		r.Header.Del("Content-Length")
		r.StatusCode, r.Body = http.StatusOK, io.NopCloser(strings.NewReader(`{"ref": "`+anyRef+`"}`))
		return nil
	})
}

func TestAHungUploadCanBeCancelledAndAFileKeepsItsNameAndQuestion(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	question := ann.Say(post("Ann", "the minutes?"))
	var transfers atomic.Int32
	b := openTab(t, startNode(t, ann).withFiles(func() bool { return transfers.Add(1) == 1 }))
	b.shows("#log p", "the minutes?")
	b.pick([]byte("stuck"))
	Eventually(t, "the first upload", func() bool { return transfers.Load() == 1 })
	b.click("#log .answer")
	b.pick([]byte("minutes"))
	b.shows("#replying", "")
	b.click("#uploads .discard")

	var got struct {
		Text, File string
		ReplyTo    string `json:"reply_to"`
	}
	Check(json.Unmarshal(ann.HearPosts(2)[1].Payload, &got))
	equal(t, got.Text+" "+got.File+" "+got.ReplyTo, anyRef+" photo "+question.String())
	b.shows("#uploads p", "")

	ann.Say(`{"text": "` + anyRef + `", "file": "minutes\u202efdp.exe"}`)
	b.click("#log article:nth-child(3) .attachment")
	b.shows("#log a", "Save the file")
	equal(t, eval[string](b, `document.querySelector("#log a").download`), "minutesfdp.exe")
}

func TestSlowDownloadsDoNotStopTheChat(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	for _, letter := range "BCDEFGH" { // a browser has requests for one URL wait for each other
		ann.Say(post("Ann", strings.Replace(anyRef, "A", string(letter), 1)))
	}
	var transfers atomic.Int32
	b := openTab(t, startNode(t, ann).withFiles(func() bool { return transfers.Add(1) <= 2 }))
	Eventually(t, "the attachments", func() bool { return b.count("#log .attachment") == 7 })
	eval[bool](b, `!document.querySelectorAll("#log .attachment").forEach((button) => button.click())`)
	Eventually(t, "the first downloads", func() bool { return transfers.Load() >= 2 })
	b.say("meanwhile")
	b.shows("#log p", "meanwhile")
	equal(t, transfers.Load(), 2)
	b.click("#log .attachment") // which cancels it
	Eventually(t, "the others", func() bool { return b.count("#log a") == 5 })
}
