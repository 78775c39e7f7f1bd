package mobile

import (
	"reflect"
	"runtime"
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

// Objective-C gets such an argument as a pointer into Go's heap, which is freed some time after the call.
func TestNoListenerIsPassedBareBytes(t *testing.T) {
	for _, listener := range []reflect.Type{reflect.TypeFor[Listener](), reflect.TypeFor[NodeListener]()} {
		for method := range listener.Methods() {
			for argument := range method.Type.Ins() {
				if argument.Kind() == reflect.Slice {
					t.Errorf("%v.%s takes a %v", listener, method.Name, argument)
				}
			}
		}
	}
}

// keeper keeps the first ephemeral message.
type keeper struct {
	recorder
	first *Ephemeral
}

func (k *keeper) OnEphemeral(message *Ephemeral) error {
	if k.first == nil {
		k.first = message
	}
	return k.recorder.OnEphemeral(message)
}

func TestEphemeralPayloadOutlivesItsCall(t *testing.T) {
	node := start(t)
	ann := nodetest.Must(node.Create("", ""))
	bob := nodetest.Must(start(t).Join(nodetest.Must(ann.Invite()), false))
	var app keeper
	subscription := nodetest.Must(bob.Follow("", &app))
	nodetest.Must(ann.Send("", []byte("hello")))
	app.Await(t, "message hello")
	for _, text := range []string{"one", "two"} {
		nodetest.Check(ann.SendEphemeral([]byte(text)))
		app.Await(t, "ephemeral "+text)
	}
	subscription.Cancel()
	runtime.GC()
	if e := app.first; string(e.Payload()) != "one" || e.From() != node.Key() || e.Channel() != ann.ID() {
		t.Fatalf("kept %q from %s in %s", e.Payload(), e.From(), e.Channel())
	}
}
