package mobile

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/nodetest"
)

// recorder is a Listener that writes a line for each call.
type recorder struct{ nodetest.Output }

func (r *recorder) line(text string) error {
	_, err := r.Write([]byte(text + "\n"))
	return err
}

func (r *recorder) OnMessages(page *Page) error {
	for i := range page.Len() {
		nodetest.Check(r.line("message " + string(page.Get(i).Payload)))
	}
	return nil
}
func (r *recorder) OnStatus(status string) error { return r.line("status " + status) }
func (r *recorder) OnEphemeral(message *Ephemeral) error {
	return r.line("ephemeral " + string(message.Payload()))
}
func (r *recorder) OnEnd(message string) error { return r.line("end " + ErrorCode(message)) }

func start(t *testing.T) *Node {
	node := nodetest.Must(Open(t.TempDir(), nodetest.Loopback))
	t.Cleanup(func() { nodetest.Check(node.Close()) })
	return node
}

func TestTwoPhonesTalk(t *testing.T) {
	ann, bob := start(t), start(t)
	anns := nodetest.Must(ann.Create("lunch", ""))
	nodetest.Must(bob.Join(nodetest.Must(anns.Invite()), false))
	bobs := bob.Channels().Get(0)
	nodetest.Check(bob.SetRetention(bobs, 1<<30, 0))
	var heard recorder
	defer nodetest.Must(bobs.Follow("", &heard)).Cancel()

	nodetest.Must(anns.Send("1", []byte("one")))
	id := nodetest.Must(anns.Send("2", []byte("two")))
	if state := nodetest.Must(anns.State(id, 60_000)); state != "confirmed" {
		t.Fatalf("the message is %s", state)
	}
	nodetest.Check(anns.SendEphemeral([]byte("typing")))
	for _, pattern := range []string{`(?s)message one\n.*message two\n`, `ephemeral typing`, `status .*"name":"lunch".*"retain_bytes":1073741824`} {
		heard.Await(t, pattern)
	}

	last := nodetest.Must(bobs.Latest(1)).Get(0)
	first := nodetest.Must(bobs.Before(last.Position, 5)).Get(0)
	rest := nodetest.Must(bobs.After(first.Position, 5))
	if last.ID != id || last.Author != ann.Key() || string(first.Payload) != "one" || rest.Len() != 1 || rest.Get(1) != nil {
		t.Fatalf("last %+v, first %+v, %d after it", last, first, rest.Len())
	}
	nodetest.Check(bobs.Leave())
	heard.Await(t, `end not_found`)
}

func TestErrorsCarryCodes(t *testing.T) {
	node := start(t)
	channel := nodetest.Must(node.Create("", ""))
	second := func(_ any, err error) error { return err }
	for code, err := range map[string]error{
		"bad_invite":     second(node.Join("skein1abc", false)),
		"bad_request":    second(node.Create("", "no port")),
		"not_found":      second(channel.Message(skein.ID{}.String())),
		"not_synced":     channel.Sync(1),
		"unknown_answer": second(channel.Post("", nil, skein.ID{Height: 1}.String())),
		"too_large":      second(channel.Send("", []byte(strings.Repeat("x", 1<<17)))),
	} {
		if err == nil || ErrorCode(err.Error()) != code {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestPhoneWakesOneChannelAndKeepsItsFolder(t *testing.T) {
	dir, seed, backup := t.TempDir(), make([]byte, 32), filepath.Join(t.TempDir(), "backup.tar")
	phone := nodetest.Must(OpenWithKey(dir, nodetest.Loopback, seed))
	defer phone.Close()
	anns := nodetest.Must(start(t).Create("lunch", ""))
	channel := nodetest.Must(phone.Join(nodetest.Must(anns.Invite()), false))
	nodetest.Check(channel.Pause())
	question, draft := nodetest.Must(anns.Send("", []byte("question"))), nodetest.Must(channel.Send("k", []byte("draft")))
	if outbox := nodetest.Must(channel.Outbox("", 9)); outbox.Len() != 1 || outbox.Get(0).ID != draft {
		t.Fatalf("the outbox has %d messages", outbox.Len())
	}
	nodetest.Check(errors.Join(channel.Wake(), channel.Sync(60_000), channel.Resume(), phone.Sync(60_000), channel.GiveUp()))
	if m := nodetest.Must(channel.Message(question)); string(m.Payload) != "question" || m.ArrivedMillis == 0 || m.Channel != anns.ID() {
		t.Fatalf("got %+v", m)
	}
	nodetest.Must(channel.Post("", []byte("answer"), question+", "+draft))
	nodetest.Check(errors.Join(phone.SetDiskBudget(1<<30), phone.Backup(backup)))
	if !nodetest.Holds(nodetest.Must(skein.ParseInvite(nodetest.Must(anns.Invite()))), nodetest.Must(os.ReadFile(backup)), "answer") || !strings.Contains(phone.Status(), `"disk_budget":1073741824`) {
		t.Fatalf("the backup or the status is wrong: %s", phone.Status())
	}

	_, reused := channel.Send("k", []byte("another draft"))
	overwritten := phone.Backup(backup)
	nodetest.Check(errors.Join(phone.Discard(channel.ID()), phone.Close()))
	seed[0]++
	_, wrongKey := OpenWithKey(dir, nodetest.Loopback, seed)
	for code, err := range map[string]error{"key_reused": reused, "bad_request": overwritten, "wrong_key": wrongKey} {
		if err == nil || ErrorCode(err.Error()) != code {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestIntroducersOfTheNodeAndOfAChannel(t *testing.T) {
	silent := nodetest.Must(net.ListenPacket("udp", nodetest.Loopback))
	defer silent.Close()
	node, addr := start(t), silent.LocalAddr().String()
	nodetest.Check(node.SetIntroducers(addr))
	channel := nodetest.Must(node.Create("lunch", ""))
	if status := channel.Status(); !strings.Contains(status, addr) {
		t.Error("the channel did not take the node's introducer:", status)
	}
	nodetest.Check(channel.SetIntroducers(""))
	if status := channel.Status(); strings.Contains(status, addr) || !strings.Contains(node.Status(), addr) {
		t.Error(status, node.Status())
	}
}

func TestEndedChannelIsNotTakenForAnEmptyOne(t *testing.T) {
	node := start(t)
	c := nodetest.Must(node.Create("lunch", ""))
	nodetest.Must(c.Send("1", []byte("unconfirmed")))
	nodetest.Check(c.Leave())
	_, want := c.Send("2", nil)
	_, outbox := c.Outbox("", 10)
	for _, err := range []error{outbox, node.SetRetention(c, 1<<30, 0)} {
		if err == nil || ErrorCode(err.Error()) != ErrorCode(want.Error()) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestOpenWithOptions(t *testing.T) {
	o := NewOptions()
	o.Listen, o.Asleep, o.Metered = nodetest.Loopback, true, true
	node := nodetest.Must(OpenWith(t.TempDir(), o))
	defer node.Close()
	if _, err := OpenWith(t.TempDir(), nil); err == nil || !strings.Contains(node.Status(), `"metered":true,"asleep":true`) {
		t.Fatalf("no options gave %v, and the status is %s", err, node.Status())
	}
}
