package mobile

import (
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

func TestRetriesAndRepeats(t *testing.T) {
	ann := nodetest.Found(t)
	_, repeat := nodetest.Join(t, ann.Invite()).SayTwice(ann, "once")
	ann.Stop()
	node := nodetest.Must(Open(ann.Dir, nodetest.Loopback))
	defer node.Close()
	c := node.Channels().Get(0)
	page := nodetest.Must(c.Latest(2))
	if first, again := page.Get(0), page.Get(1); first.Repeat || !again.Repeat || again.Payload != nil || again.Post != first.Post {
		t.Fatalf("read %+v and %+v", first, again)
	}
	if m := nodetest.Must(c.Message(repeat.String())); string(m.Payload) != "once" {
		t.Fatalf("by its ID it is %+v", m)
	}
	sent, again := nodetest.Must(c.Submit("k", []byte("mine"), "")), nodetest.Must(c.Submit("k", []byte("mine"), ""))
	if sent.AlreadySent || *again != (Sent{sent.ID, nodetest.Must(c.Message(sent.ID)).Post, true}) {
		t.Fatalf("sent %+v, and then %+v", sent, again)
	}
}

func TestNewDeviceNeedsANodesFolderThatIsNotOpen(t *testing.T) {
	ann := nodetest.Found(t)
	for dir, want := range map[string]string{ann.Dir: "locked", t.TempDir(): "no_node"} {
		if err := NewDevice(dir); err == nil || ErrorCode(err.Error()) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	ann.Stop()
	nodetest.Check(NewDevice(ann.Dir))
}

func TestGiveUpAfterShowsInTheStatus(t *testing.T) {
	node := start(t)
	c := nodetest.Must(node.Create("", ""))
	nodetest.Check(node.SetGiveUpAfter(c, 90))
	if err := node.SetGiveUpAfter(c, -1); err == nil || !strings.Contains(c.Status(), `"give_up_after_seconds":90`) {
		t.Fatalf("a negative time gave %v, and the status is %s", err, c.Status())
	}
}
