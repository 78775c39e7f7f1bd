package mobile

import (
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

const patience = 60_000

func joinKept(t testing.TB, p nodetest.KeptPair) (*Node, *Channel) {
	phone := nodetest.Must(Open(t.TempDir(), nodetest.Loopback))
	t.Cleanup(func() { nodetest.Check(phone.Close()) })
	channel := nodetest.Must(phone.Join(p.Ann.Invite().String(), false))
	nodetest.Check(channel.Sync(patience))
	nodetest.Check(channel.AttachFleet(p.Pass, patience))
	return phone, channel
}

func TestFromAPushToItsNotificationAndIntoTheLog(t *testing.T) {
	gateway, nextPush := nodetest.StartGateway(t)
	p, key := nodetest.NewKeptPair(t, gateway), NewPushKey()
	phone, channel := joinKept(t, p)
	if state := nodetest.Must(channel.Kept(nodetest.Must(channel.Send("", []byte("ping"))), patience)); state.Value != "kept" {
		t.Errorf("the message is %s", state.Value)
	}
	nodetest.Check(channel.UnsubscribeAll(patience))
	nodetest.Check(channel.Subscribe(gateway+"/cat", key.PublicKey, key.Auth, patience))
	phone.Sleep()

	id := p.Ann.Say("pong").String()
	text := nodetest.Must(DecryptPush(key.Secret, nextPush()))
	if push := nodetest.Must(OpenPush(text, "")); push.Whole || push.Channel != channel.ID() || push.ID != id {
		t.Errorf("with no invite: %+v", push)
	}
	if push := nodetest.Must(OpenPush(text, nodetest.Must(channel.Invite()))); !push.Whole || string(push.Payload) != "pong" || push.Author != p.Ann.Node.Key().String() {
		t.Errorf("with the invite: %+v", push)
	}
	nodetest.Check(channel.Wake())
	for _, sync := range []func(bool, int32) (*Text, error){channel.SyncBy, phone.SyncBy} {
		if by := nodetest.Must(sync(false, patience)); by.Value != "keepers" || string(nodetest.Must(channel.Message(id)).Payload) != "pong" {
			t.Errorf("synced by %s", by.Value)
		}
	}
}

func TestErrorsOfFleetsAndPushesCarryCodes(t *testing.T) {
	channel, key := nodetest.Must(start(t).Create("lunch", "")), NewPushKey()
	failure := func(_ any, err error) error { return err }
	for i, c := range []struct {
		code string
		err  error
	}{
		{"bad_fleet", channel.AttachFleet("rubbish", patience)},
		{"no_keepers", channel.Subscribe("http://127.0.0.1/x", key.PublicKey, key.Auth, patience)},
		{"bad_request", channel.Subscribe("http://127.0.0.1/x", key.Auth, key.Auth, patience)},
		{"bad_request", failure(DecryptPush(key.Secret, []byte("rubbish")))},
		{"bad_request", failure(OpenPush([]byte("rubbish"), ""))},
		{"bad_request", failure(channel.Kept("rubbish", 0))},
	} {
		if c.err == nil || ErrorCode(c.err.Error()) != c.code {
			t.Errorf("call %d gives %v, and not %s", i, c.err, c.code)
		}
	}
}

func BenchmarkWake(b *testing.B) {
	p := nodetest.NewKeptPair(b, "")
	phone, _ := joinKept(b, p)
	phone.Sleep()
	p.TimeWakes(b, func() {
		phone.Wake()
		nodetest.Must(phone.SyncBy(true, patience))
		phone.Sleep()
	})
}

func TestPendingListsUnconfirmedMessagesInPages(t *testing.T) {
	channel := nodetest.Must(start(t).Create("lunch", ""))
	first, second := nodetest.Must(channel.Send("", []byte("one"))), nodetest.Must(channel.Send("", []byte("two")))
	for after, want := range map[string]string{"": first, first: second} {
		if page := nodetest.Must(channel.Pending(after, 1)); page.Len() != 1 || page.Get(0).ID != want {
			t.Errorf("the page after %q has %d messages, and should have only %s", after, page.Len(), want)
		}
	}
	if page := nodetest.Must(channel.Pending(second, 9)); page.Len() != 0 {
		t.Errorf("%d messages follow the last", page.Len())
	}
	if _, err := channel.Pending("rubbish", 9); err == nil || !strings.HasPrefix(err.Error(), "bad_request") {
		t.Errorf("a bad ID gives %v", err)
	}
}
