package mobile

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

// quitter is a NodeListener that throws when a channel cannot go on.
type quitter struct{ recorder }

func (q *quitter) OnChannelError(_, _, _ string) error {
	nodetest.Check(q.line("threw"))
	return errors.New("stale")
}

func TestNoMessageFollowsAThrowInOnChannelError(t *testing.T) {
	node := start(t)
	var ends []string
	for range 2 {
		c := nodetest.Must(node.Create("room", ""))
		nodetest.Must(c.Send("", []byte("hello")))
		nodetest.Eventually(t, "the message", func() bool { return c.channel.End().Index == 1 })
		ends = append(ends, c.channel.End().String())
	}
	// The first channel is given a position of the second.
	var heard quitter
	nodetest.Must(node.Follow(fmt.Sprintf(`{%q: %q}`, node.Channels().Get(0).ID(), ends[1]), &heard))
	heard.Await(t, "end listener")
	if _, after, _ := strings.Cut(heard.String(), "threw\n"); strings.Contains(after, "message ") {
		t.Fatalf("the app would get this twice:\n%s", &heard.Output)
	}
}

func TestNullArgumentIsABadRequest(t *testing.T) {
	node := start(t)
	_, channelErr := nodetest.Must(node.Create("room", "")).Follow("", nil)
	_, nodeErr := node.Follow("{}", nil)
	for _, err := range []error{channelErr, nodeErr, node.SetRetention(nil, 0, 0)} {
		if err == nil || ErrorCode(err.Error()) != "bad_request" {
			t.Errorf("got %v", err)
		}
	}
}
