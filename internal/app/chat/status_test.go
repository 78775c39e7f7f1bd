package chat

import (
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
	. "kestrel.example/skein/internal/nodetest"
)

func TestStatusOfAMemberThatHasOnlyKeepers(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	Check(p.Ann.WaitKept(Context(t), p.Ann.Say("news")))
	p.Ann.Node.Sleep()
	expect := func(want string) {
		t.Helper()
		var notes Output
		room := Room{Channel: p.Bob.Channel, Console: Console{Notes: &notes}}
		if room.describe(); !strings.Contains(notes.String(), want) {
			t.Errorf("it says %q, and should say %q", notes.String(), want)
		}
	}
	expect("no other member in reach; 0 stored")
	p.Bob.Node.Wake()
	Must(p.Bob.SyncBy(Context(t), skein.ByKeepers))
	expect("up to date; 1 stored, 0 not yet confirmed")
}

func TestStatusDuringACatchUpFromKeepers(t *testing.T) {
	keeper := view.Neighbour{Key: "abcdef0123", Addr: "192.0.2.1:7500", RTTMs: 40, Keeper: true}
	status := view.Channel{Online: true, CatchingUp: true, Behind: 7, Neighbours: []view.Neighbour{keeper}}
	if got := status.Summary(); got != "catching up, 7 behind" {
		t.Errorf("the channel is %q", got)
	}
	if got := keeper.Summary(); got != "abcdef at 192.0.2.1:7500: 40 ms, a keeper" {
		t.Errorf("the keeper is %q", got)
	}
}
