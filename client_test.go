package skein_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

func TestValuesMarshalAsText(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("one")
	type stored struct {
		Message   skein.Message
		Positions map[skein.ChannelID]skein.Position
		Invite    skein.Invite
		None      skein.Invite
		Status    skein.Status
	}
	m := bob.Hear(1)[0]
	m.Arrived = m.Arrived.UTC()
	was := stored{m, map[skein.ChannelID]skein.Position{bob.ID(): m.Position}, bob.Invite(), skein.Invite{}, bob.Status()}
	text := Must(json.Marshal(was))
	for _, value := range []fmt.Stringer{m.ID, m.Position, m.Author, m.Channel, was.Invite} {
		if !strings.Contains(string(text), `"`+value.String()+`"`) {
			t.Errorf("%T is not text in %s", value, text)
		}
	}
	var is stored
	if Check(json.Unmarshal(text, &is)); !reflect.DeepEqual(is, was) {
		t.Fatalf("got %+v\nwant %+v", is, was)
	}
	for _, into := range []any{new(skein.ID), new(skein.Position), new(skein.Key), new(skein.ChannelID), new(skein.Invite)} {
		if json.Unmarshal([]byte(`"7"`), into) == nil {
			t.Errorf("%T took bad text", into)
		}
	}
}

func TestCreatingWithAKeyMakesOneChannel(t *testing.T) {
	t.Parallel()
	const key = "\xffnot UTF-8"
	ann := Found(t)
	first := Must(ann.Node.CreateOnce(key, "lunch"))
	ann.Restart()
	if again := Must(ann.Node.CreateOnce(key, "lunch")); again.ID() != first.ID() {
		t.Fatal("the key made a second channel")
	}
	_, err := ann.Node.CreateOnce(key, "dinner")
	wantError(t, err, skein.ErrKeyReused)
	_, err = ann.Node.CreateOnce(strings.Repeat("k", skein.MaxKey+1), "lunch")
	wantError(t, err, skein.ErrTooLarge)
	if Must(ann.Node.CreateOnce("", "test")).ID() == ann.ID() || len(ann.Node.Channels()) != 3 {
		t.Fatal("an empty key was a repeat")
	}
}

func TestLeavingSendsWhatWasSavedAcrossRestarts(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Stop()
	bob.Say("goodbye", "all")
	Check(bob.Pause())
	Check(bob.Leave())
	for range 2 {
		_, found := bob.Node.Channel(bob.ID())
		want := []skein.Leaving{{ID: bob.ID(), Name: "test", Outbox: 2}}
		leaving := bob.Node.Status().Leaving
		if len(leaving) == 1 && leaving[0].Members == 1 { // he may have met Ann before she stopped
			want[0].Members = 1
		}
		if found || len(bob.Node.Channels()) > 0 || !slices.Equal(leaving, want) {
			t.Fatalf("found %t, leaving %v", found, leaving)
		}
		bob.Reopen()
	}
	ann.Restart()
	wantTexts(t, ann.Hear(2), "goodbye", "all")
	Eventually(t, "the end of leaving", func() bool { return len(bob.Node.Status().Leaving) == 0 })
	if bob.Stop(); bob.Stores(ann.Invite(), "goodbye") {
		t.Fatal("the channel's files are still there")
	}
}

func TestJoiningAgainCallsOffALeave(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	invite, id := ann.Invite(), ann.Say("unconfirmed")
	Check(ann.Leave())
	wantError(t, ann.Leave(), skein.ErrLeft)
	ann.Channel = Must(ann.Node.Join(invite))
	Join(t, ann.Invite())
	Check(ann.WaitConfirmed(Context(t), id))
	ann.Restart()
	wantTexts(t, ann.Hear(1), "unconfirmed")
}

func TestDiscardingDeletesAtOnce(t *testing.T) {
	t.Parallel()
	for _, leaveFirst := range []bool{false, true} {
		ann := Found(t)
		inv := ann.Invite()
		ann.Say("never to be sent")
		if leaveFirst {
			Check(ann.Leave())
		}
		Check(ann.Node.Discard(ann.ID()))
		if !ann.Status().Left || len(ann.Node.Status().Leaving) > 0 || ann.Stores(inv, "never to be sent") {
			t.Fatal("something is left of the channel")
		}
		wantError(t, ann.Node.Discard(ann.ID()), skein.ErrLeft)
	}
}

// twoChannels returns a phone, and the other member of each of its two channels.
func twoChannels(t *testing.T) (phone, ann, bob *Member, second *skein.Channel) {
	ann, bob = Found(t), Found(t)
	phone = Join(t, ann.Invite())
	second = Must(phone.Node.Join(bob.Invite()))
	Check(phone.Node.Sync(Context(t)))
	return phone, ann, bob, second
}

func TestPausedChannelIsOffTheNetworkAcrossRestarts(t *testing.T) {
	t.Parallel()
	phone, ann, bob, _ := twoChannels(t)
	Check(phone.Pause())
	phone.Reopen()
	phone.Channel, _ = phone.Node.Channel(ann.ID())
	phone.Node.Sleep()
	phone.Node.Wake()
	ann.Say("muted")
	id := phone.Say("written paused")
	Check(bob.WaitConfirmed(Context(t), bob.Say("the other channel works")))
	Check(phone.Node.Sync(Context(t)))
	if s := phone.Status(); !s.Paused || s.Synced || len(s.Neighbours) > 0 || phone.State(id) != skein.Saved {
		t.Fatalf("paused, its message is %v and its status %+v", phone.State(id), s)
	}
	wantError(t, phone.Sync(Context(t)), skein.ErrAsleep)
	Check(phone.Resume())
	wantTexts(t, ann.Hear(2), "muted", "written paused")
	phone.Hear(2)
}

func TestSleepingPhoneWakesOneChannel(t *testing.T) {
	t.Parallel()
	phone, ann, bob, second := twoChannels(t)
	for round := range 3 {
		phone.Node.Sleep()
		wantError(t, phone.Node.Sync(Context(t)), skein.ErrAsleep)
		ann.Say("pushed")
		bob.Say("not pushed")
		Check(phone.Wake())
		Check(phone.Sync(Context(t)))
		if got := phone.End().Index; got != uint64(round+1) || second.End().Index > 0 || len(second.Status().Neighbours) > 0 {
			t.Fatalf("round %d: the woken channel has %d messages, and the other %d", round, got, second.End().Index)
		}
	}
	phone.Node.Wake()
	Check(phone.Node.Sync(Context(t)))
	wantTexts(t, Must(second.Latest(9)), "not pushed", "not pushed", "not pushed")
}

func TestOneReaderOfAllChannelsResumesExactly(t *testing.T) {
	t.Parallel()
	const channels, rounds = 40, 4
	node := Open(t, t.TempDir(), skein.Options{})
	want, got, stored := map[skein.ChannelID][]string{}, map[skein.ChannelID][]string{}, map[skein.ChannelID]skein.Position{}
	count := 0
	for round := range rounds {
		for range channels / rounds {
			Must(node.Create("more"))
		}
		for i, c := range node.Channels() {
			text := fmt.Sprint(round, " ", i)
			Must(c.Send(t.Context(), "", []byte(text)))
			want[c.ID()] = append(want[c.ID()], text)
			count++
		}
		for count > 0 { // each life of the app handles one message, of a batch or not
			for batch, err := range node.Batches(Context(t), stored) {
				Check(err)
				m := batch[0]
				got[m.Channel], stored[m.Channel] = append(got[m.Channel], string(m.Payload)), m.Position
				break
			}
			count--
		}
	}
	if !maps.EqualFunc(got, want, slices.Equal) {
		t.Fatalf("got %v\nwant %v", got, want)
	}
}

func TestOneReaderOfAllChannelsOutlastsTheFaultsOfOne(t *testing.T) {
	t.Parallel()
	ann, bob := Found(t), Found(t)
	ann.Say(numbered(80, strings.Repeat(".", 16<<10))...)
	server := Join(t, ann.Invite())
	server.Hear(80)
	Must(server.Node.Join(ann.Invite(), skein.Retain(256<<10, 0)))
	stale := Must(server.Node.Create("stale"))
	Eventually(t, "a trim", func() bool {
		ann.Say(strings.Repeat(".", 16<<10))
		return server.Start().Index > 0
	})
	Must(stale.Send(t.Context(), "", []byte("never yielded")))

	next, stop := iter.Pull2(server.Node.Batches(Context(t), map[skein.ChannelID]skein.Position{stale.ID(): {Index: 1, Hash: 1}}))
	defer stop()
	faults, at := map[skein.ChannelID]error{}, skein.Position{}
	until := func(id skein.ID) {
		for {
			batch, err, _ := next()
			if in, ok := errors.AsType[*skein.ChannelError](err); ok {
				if faults[in.Channel] = err; in.Channel == ann.ID() {
					at = in.Start
				}
				continue
			}
			Check(err)
			for _, m := range batch {
				if m.Channel == stale.ID() || m.Channel == ann.ID() && m.Position.Index != at.Index+1 {
					t.Fatalf("got %v of %v after %v", m.Position, m.Channel, at)
				}
				if m.Channel == ann.ID() {
					at = m.Position
				}
			}
			if slices.ContainsFunc(batch, func(m skein.Message) bool { return m.ID == id }) {
				return
			}
		}
	}
	until(ann.Say("live"))
	wantError(t, faults[ann.ID()], skein.ErrTrimmed)
	wantError(t, faults[stale.ID()], skein.ErrStalePosition)
	Check(server.Leave())
	Must(server.Node.Join(bob.Invite()))
	until(bob.Say("in a channel joined later"))
	server.Stop()
	_, err, _ := next()
	wantError(t, err, skein.ErrClosed)
}

func TestOneWatcherOfAllChannelsSeesJoinsAndLeaves(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	next, stop := iter.Pull2(ann.Node.Watch(Context(t)))
	defer stop()
	until := func(want *skein.Channel, test func(skein.Status) bool) {
		for c, s, ok := next(); c != want || !test(s); c, s, ok = next() {
			if !ok {
				t.Fatal("the watch ended")
			}
		}
	}
	until(ann.Channel, func(skein.Status) bool { return true })
	later := Must(ann.Node.Create("later"))
	until(later, func(s skein.Status) bool { return !s.Left })
	ann.Say("one")
	until(ann.Channel, func(s skein.Status) bool { return s.Outbox == 1 })
	Check(later.Leave())
	until(later, func(s skein.Status) bool { return s.Left })
}

func TestPagesAndBatchesAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	const count = 200
	ann := WithHistory(t, count, skein.MaxPayload)
	for name, read := range map[string]func(last []skein.Message) []skein.Message{
		"forward": func(last []skein.Message) []skein.Message {
			if last == nil {
				return Must(ann.After(skein.Position{}, 1000))
			}
			return Must(ann.After(last[len(last)-1].Position, 1000))
		},
		"backward": func(last []skein.Message) []skein.Message {
			if last == nil {
				return Must(ann.Latest(1000))
			}
			return Must(ann.Before(last[0].Position, 1000))
		},
	} {
		seen := map[uint64]int{}
		for page := read(nil); len(page) > 0; page = read(page) {
			if len(page)*skein.MaxPayload > skein.MaxPage {
				t.Fatalf("%s: a page has %d messages", name, len(page))
			}
			for _, m := range page {
				seen[m.Position.Index]++
			}
		}
		if len(seen) != count || slices.Max(slices.Collect(maps.Values(seen))) > 1 {
			t.Fatalf("%s: saw %v", name, seen)
		}
	}
	for batch, err := range ann.Batches(context.Background(), skein.Position{}) {
		if Check(err); len(batch) > 2 {
			t.Fatalf("a batch has %d of the largest messages", len(batch))
		} else if batch[len(batch)-1].Position.Index == count {
			break
		}
	}
}

func TestStatusNamesWhoSendsMost(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	spammer := Join(t, ann.Invite())
	ann.Say("a", "b", "c")
	spammer.Say(numbered(10, strings.Repeat(".", 999))...)
	ann.Hear(13)
	want := []skein.Author{{Key: spammer.Node.Key(), Messages: 10, Bytes: 10 * 1128}, {Key: ann.Node.Key(), Messages: 3, Bytes: 3 * 129}}
	if got := ann.Status().TopAuthors; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestMessageByIDWithItsTimeOfArrival(t *testing.T) {
	t.Parallel()
	ann, noon := Found(t), time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
	id := ann.Say("first", "second")
	dir := t.TempDir()
	node := Open(t, dir, rig.With(skein.Options{}, rig.Hooks{Wall: func() time.Time { return noon }}))
	Check(Must(node.Join(ann.Invite())).Sync(Context(t)))
	Check(node.Close())
	channel := Open(t, dir, skein.Options{}).Channels()[0]
	m := Must(channel.Message(id))
	if !reflect.DeepEqual(m, Must(channel.Latest(1))[0]) || string(m.Payload) != "second" || !m.Arrived.Equal(noon) {
		t.Fatalf("got %+v", m)
	}
	id.Hash[0]++
	_, err := channel.Message(id)
	wantError(t, err, skein.ErrUnknownMessage)
}

func TestOutboxListsWhatIsUnconfirmed(t *testing.T) {
	t.Parallel()
	ann, texts := Found(t), numbered(7, "")
	ann.Say(texts...)
	ann.Restart()
	var listed []skein.Message
	for page := ann.Outbox(skein.ID{}, 3); len(page) > 0; page = ann.Outbox(page[len(page)-1].ID, 3) {
		listed = append(listed, page...)
	}
	wantTexts(t, listed, texts...)
	Join(t, ann.Invite())
	ann.Confirm()
	wantTexts(t, ann.Outbox(skein.ID{}, 3))
}
