package mobile

import (
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

func TestCodesOfALeftChannelsInviteAndABadProxy(t *testing.T) {
	c := nodetest.Must(start(t).Create("room", ""))
	nodetest.Check(c.Leave())
	_, left := c.Invite()
	_, proxy := OpenWith(t.TempDir(), &Options{Listen: nodetest.Loopback, Proxy: "no proxy"})
	for code, err := range map[string]error{"not_found": left, "bad_request": proxy} {
		if err == nil || ErrorCode(err.Error()) != code {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestEmptyPositionReportsWhatWasTrimmedUnread(t *testing.T) {
	ann, node := nodetest.WithHistory(t, 2000, 1000), start(t)
	c := nodetest.Must(node.Join(ann.Invite().String(), false))
	nodetest.Check(c.Sync(60_000))
	nodetest.Check(node.SetRetention(c, 100_000, 0))
	nodetest.Eventually(t, "the trim", func() bool {
		ann.Say(string(make([]byte, 1000)))
		return c.channel.Start().Index > 0
	})
	if _, err := c.After("", 1); err == nil || ErrorCode(err.Error()) != "trimmed" {
		t.Fatalf("got %v, want trimmed", err)
	}
}
