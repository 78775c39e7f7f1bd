package main

import (
	"fmt"
	"strings"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

// cases/chat/leftovers_are_sent_through_proxy.py goes through a real proxy.
func TestLeftoversAreNotSentRoundTheProxy(t *testing.T) {
	t.Parallel()
	chat, team := withLeftover(t, t.TempDir())
	team.Node.Wake()
	next := chat("30s", "--proxy", "gopher://127.0.0.1:9")
	if next.exits(t, 1, "a proxy is written as"); strings.Contains(next.err.String(), "first sending") || team.End().Index > 0 {
		t.Errorf("the other folder was opened without the proxy:\n%s", &next.err)
	}
}

func TestAFolderThatCannotSendHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	chat, _ := withLeftover(t, t.TempDir())
	var open []*process
	for range 2 {
		open = append(open, chat("1s"))
		open[len(open)-1].err.Await(t, "with your key")
	}
	piped := chat("1s")
	Must(fmt.Fprintln(piped.in, "build failed"))
	Check(piped.in.Close())
	piped.exits(t, 1, "chat-3")
	for _, p := range open {
		p.kill()
	}
	next := chat("30s")
	if next.err.Await(t, "with your key"); !strings.Contains(next.err.String(), "chat-3") {
		t.Errorf("it said:\n%s", &next.err)
	}
}
