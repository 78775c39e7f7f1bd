package skein_test

import (
	"slices"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAReplyNeverOvertakesThePushThatItAnswers(t *testing.T) {
	t.Parallel()
	ctx, key := Context(t), skein.NewPushKey()
	gateway, next := StartGateway(t)
	p := NewKeptPair(t, gateway)
	p.Bob.Node.Wake()
	Check(p.Bob.Subscribe(ctx, Must(key.Subscription(gateway+"/bob"))))
	p.Bob.Node.Sleep()
	question := p.Ann.Say("lunch?")
	if m, whole, err := p.Bob.Node.OpenPush(Must(key.Decrypt(next()))); err != nil || !whole || m.ID != question {
		t.Fatalf("the push opens as %+v, %v, %v", m, whole, err)
	}
	Check(p.Bob.Pause())
	p.Bob.Stop()
	p.Bob.Restart()
	for _, answers := range [][]skein.ID{nil, {question}} {
		_, err := p.Bob.Send(ctx, "reply", []byte("yes"), answers...)
		wantRefusal(t, "a reply before the question is in the log", err, skein.ErrBusy)
	}
	Check(p.Bob.Wake())
	Must(p.Bob.Send(ctx, "reply", []byte("yes")))
	if got := Texts(p.Bob.Hear(2)); !slices.Equal(got, []string{"lunch?", "yes"}) {
		t.Errorf("Bob reads %q", got)
	}
}
