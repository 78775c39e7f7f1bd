package front_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

func TestTheBoardSparesAPhoneThatIsUpToDateTheListOfHeads(t *testing.T) {
	f, ann := StartFleet(t, ""), Found(t)
	Check(ann.AttachFleet(Context(t), f.Pass))
	v := newClient(t, f, ann, newKey())
	for i := range byte(5) {
		v.deposit(0, wire.NewSolo(v.secret.Channel(), newKey(), wire.Nonce{1}, nil, []byte{i}))
	}
	look := func(has []wire.ID) (heads []wire.ID, bytes int) {
		call := rpc.WakeCall(v.secret, wire.KeyOf(v.key), v.keepers[0], has, func(_ fleet.View, named []wire.ID, known bool, _ fleet.Refusal) {
			if known {
				heads = named
			}
		})
		done := call.Done
		call.Done = func(now mono.Time, answer []byte) {
			bytes = len(answer)
			done(now, answer)
		}
		v.Call(v.Now(), call)
		Check(v.Await(v.ctx, func() bool { return bytes > 0 }))
		return heads, bytes
	}
	boardAnswers := func() uint64 {
		status, _ := f.Keepers[0].Status()
		return status.BoardAnswers
	}
	Eventually(t, "a short answer from the board", func() bool {
		heads, full := look(nil)
		before := boardAnswers()
		again, brief := look(heads)
		if lacking, _ := look(heads[min(1, len(heads)):]); len(heads) > 1 && slices.Equal(lacking, heads[1:]) {
			t.Fatal("a phone that lacks a head was told that it has all")
		}
		return len(heads) > 1 && slices.Equal(again, heads) && brief < full && boardAnswers() >= before+2
	})
}
