package mobile

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

// inbox is an app that stores each page with its position, and throws at one text.
type inbox struct {
	recorder
	throwAt  string
	position string
}

func (i *inbox) OnMessages(page *Page) error {
	for n := range page.Len() {
		if string(page.Get(n).Payload) == i.throwAt {
			return errors.New("full: the app's own database")
		}
	}
	i.position = page.Get(page.Len() - 1).Position
	return i.recorder.OnMessages(page)
}

func (i *inbox) OnStatus(string) error { return nil }

func TestListenerThatThrowsSkipsNothing(t *testing.T) {
	channel := nodetest.Must(start(t).Create("", ""))
	app := &inbox{throwAt: "2"}
	nodetest.Must(channel.Follow("", app))
	nodetest.Must(channel.Send("", []byte("1")))
	app.Await(t, "message 1")
	for _, text := range []string{"2", "3", "4"} {
		nodetest.Must(channel.Send("", []byte(text)))
	}
	app.Await(t, "end")
	app.throwAt = ""
	defer nodetest.Must(channel.Follow(app.position, app)).Cancel()
	if app.Await(t, "message 4"); app.String() != "message 1\nend listener\nmessage 2\nmessage 3\nmessage 4\n" {
		t.Fatalf("the app saw:\n%s", app)
	}
}

type statusThrower struct{ recorder }

func (*statusThrower) OnStatus(string) error { return errors.New("no screen") }

func TestAnyMethodThatThrowsEndsTheSubscription(t *testing.T) {
	var app statusThrower
	nodetest.Must(nodetest.Must(start(t).Create("", "")).Follow("", &app))
	app.Await(t, "end listener")
}

// nodeRecorder is a NodeListener that writes a line for each call.
type nodeRecorder struct{ recorder }

func (r *nodeRecorder) OnEphemeral(message *Ephemeral) error {
	return r.line(fmt.Sprintf("ephemeral %s %s", message.Channel(), message.Payload()))
}

func (r *nodeRecorder) OnChannelError(channel, message, _ string) error {
	return r.line("fault " + channel + " " + ErrorCode(message))
}

func TestOneListenerFollowsAllChannels(t *testing.T) {
	ann, bob := start(t), start(t)
	read, stale := nodetest.Must(bob.CreateOnce("k", "read", "")), nodetest.Must(bob.Create("stale", ""))
	nodetest.Must(read.Send("", []byte("had")))
	nodetest.Eventually(t, "the first message", func() bool { return nodetest.Must(read.Latest(1)).Len() == 1 })
	var app nodeRecorder
	nodetest.Must(bob.Follow(fmt.Sprintf(`{%q: %q, %q: "7.0000000000000007"}`, read.ID(), read.End(), stale.ID()), &app))

	nodetest.Must(nodetest.Must(bob.CreateOnce("k", "read", "")).Send("", []byte("new")))
	anns := nodetest.Must(ann.Create("later", ""))
	nodetest.Must(bob.Join(nodetest.Must(anns.InviteText()).Value, false))
	nodetest.Must(anns.StateText(nodetest.Must(anns.Post("", []byte("joined later"), "")).Value, 60_000))
	nodetest.Check(anns.SendEphemeral([]byte("typing")))
	for _, pattern := range []string{"message new", "message joined later", "fault " + stale.ID() + " stale_position", `status .*"name":"later"`, "ephemeral " + anns.ID()} {
		app.Await(t, pattern)
	}
	nodetest.Check(bob.Close())
	if app.Await(t, "end closed"); strings.Contains(app.String(), "message had") {
		t.Fatal("a message before the position came again")
	}
}
