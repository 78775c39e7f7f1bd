package browser

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

// Others write as fast as the channel allows, and the node is killed twice, while the user types.
func TestBusyChannelShowsAnUnbrokenLogAndLosesNoLine(t *testing.T) {
	t.Parallel()
	const writers, each, lines = 4, 400, 10
	ann := Found(t)
	n := startNode(t, ann)
	b := openTab(t, n.link())
	b.shows("#state", "up to date")
	var others sync.WaitGroup
	for w := range writers {
		others.Go(func() {
			for i := range each {
				ann.Say(post("Ann", fmt.Sprint(w, "/", i)))
			}
		})
	}
	var mine []string
	for i := range lines {
		mine = append(mine, fmt.Sprint("mine ", i))
		b.say(mine[i])
		if i%4 == 3 {
			n.kill()
			n.start()
		}
	}
	others.Wait()
	mine = append(mine, "mine, the last")
	Eventually(t, "the node to have it all", func() bool {
		return n.call("GET /v1/channels/"+ann.ID().String(), "")["messages"] == float64(writers*each+lines)
	})
	b.say(mine[lines])
	heard := slices.DeleteFunc(textsOf(ann, writers*each+len(mine)), func(text string) bool { return !strings.HasPrefix(text, "mine") })
	equal(t, strings.Join(heard, "|"), strings.Join(mine, "|"))

	b.shows("#log article:last-child p", mine[lines])
	shown := strings.Split(b.texts("#log p"), "|")
	var kept []string
	for _, message := range n.call(fmt.Sprintf("GET /v1/channels/%v/messages?before=end&limit=%d", ann.ID(), len(shown)), "")["messages"].([]any) {
		kept = append(kept, textOf(Must(base64.StdEncoding.DecodeString(message.(map[string]any)["payload"].(string)))))
	}
	equal(t, strings.Join(shown, "|"), strings.Join(kept, "|"))
}
