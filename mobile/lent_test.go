package mobile

import (
	"runtime"
	"testing"
	"weak"

	"kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/unmet"
)

// borrower keeps a payload as Objective-C does, by a pointer that Go's collector does not see.
type borrower struct {
	recorder
	first weak.Pointer[byte]
}

func (b *borrower) OnEphemeral(_ string, payload []byte) error {
	if b.first == (weak.Pointer[byte]{}) {
		b.first = weak.Make(&payload[0])
	}
	return b.line("ephemeral " + string(payload[:3]))
}

func TestEphemeralPayloadOutlivesItsCall(t *testing.T) {
	ann := nodetest.Must(start(t).Create("", ""))
	bob := nodetest.Must(start(t).Join(nodetest.Must(ann.Invite()), false))
	var app borrower
	subscription := nodetest.Must(bob.Follow("", &app))
	nodetest.Must(ann.Send("", []byte("hello")))
	app.Await(t, "message hello")
	for _, text := range []string{"one", "two"} {
		nodetest.Check(ann.SendEphemeral([]byte(text + " is too long to share its memory")))
		app.Await(t, "ephemeral "+text)
	}
	subscription.Cancel()
	runtime.GC()
	unmet.Bound(t, app.first.Value() != nil, "a payload that Objective-C has kept is still there after a collection: %v", app.first.Value() != nil)
}
