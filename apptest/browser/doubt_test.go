package browser

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

// inDoubt returns a tab whose message "once" has reached ann, unanswered. Its node is back from a snapshot that lacks it, and ann is off.
func inDoubt(t *testing.T) (tab, *Member) {
	ann, snapshot := Found(t), t.TempDir()
	n := startNode(t, ann)
	ann.Say(post("Ann", "first"))
	n.awaitMessages(ann, 1)
	n.kill()
	Check(os.CopyFS(snapshot, os.DirFS(n.dir)))
	// With the same file for its key, the node cannot tell that it is a copy.
	Check(os.Remove(filepath.Join(snapshot, "key")))
	Check(os.Link(filepath.Join(n.dir, "key"), filepath.Join(snapshot, "key")))
	n.start()
	var back atomic.Bool
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if r.Request.Method == http.MethodPost && !back.Load() {
			return errors.New("lost")
		}
		return nil
	}))
	b.say("once")
	hears(t, ann, "first", "once")
	n.kill()
	ann.Stop()
	back.Store(true)
	n.dir = snapshot
	n.start()
	b.shows(".unsent .fate", "may have sent it")
	return b, ann
}

func TestMessageInDoubtWaitsForAMember(t *testing.T) {
	t.Parallel()
	b, ann := inDoubt(t)
	ann.Restart()
	b.say("last")
	hears(t, ann, "first", "once", "last")
}

func TestMessageInDoubtIsSentIfTheUserSaysSo(t *testing.T) {
	t.Parallel()
	b, _ := inDoubt(t)
	b.click(".unsent .anyway")
	b.shows("#log p", "first|once")
	b.shows(".unsent", "")
}
