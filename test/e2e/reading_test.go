// Reading a log: positions, pages, and one reader for all channels.

package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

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

func TestStalledReaderDelaysNobodyAndMissesNothing(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	texts := numbered(300, "")
	ann.Say(texts[0])
	var got []skein.Message
	for m, err := range bob.Messages(Context(t), skein.Position{}) {
		Check(err)
		if got = append(got, m); len(got) == 1 {
			Check(ann.WaitConfirmed(Context(t), ann.Say(texts[1:]...)))
		} else if len(got) == len(texts) {
			break
		}
	}
	wantTexts(t, got, texts...)
}

func TestPagingBothWaysDuringACatchUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	texts := numbered(200, strings.Repeat(".", 2000))
	ann.Say(texts...)
	bob := Join(t, ann.Invite())
	var forward []skein.Message
	var after skein.Position
	Eventually(t, "the last page", func() bool {
		for _, m := range Must(bob.After(after, 7)) {
			forward, after = append(forward, m), m.Position
		}
		backward := Must(bob.Latest(3))
		for page := backward; len(page) > 0; backward = append(page, backward...) {
			page = Must(bob.Before(page[0].Position, 45))
		}
		wantTexts(t, backward, texts[:len(backward)]...)
		return len(forward) >= len(texts)
	})
	wantTexts(t, forward, texts...)
	wantTexts(t, Must(bob.Latest(1)), texts[199])
	wantTexts(t, Must(bob.Latest(1000)), texts...)
}

func TestPositionFromBeforeAWipeIsStale(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("one", "two")
	position := bob.Hear(1)[0].Position
	bob.Stop()
	Check(os.RemoveAll(bob.Dir))
	bob = Join(t, ann.Invite())
	wantError(t, firstError(Context(t), bob.Channel, position), skein.ErrStalePosition)
	bob.Hear(2)
	wantError(t, firstError(Context(t), bob.Channel, position), skein.ErrStalePosition)
}

func TestPagingBackFromAChangeSkipsNothing(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	mod.Say("a", "b", "c", "d")
	log := mod.Hear(4)
	Check(mod.Admin().Redact(Context(t), log[1].Post))
	mod.Say("e")
	change := mod.Hear(6)[4]
	if change.Change == nil {
		t.Fatalf("no change follows the redaction: %+v", change)
	}
	for limit := 1; limit <= 5; limit++ {
		var got []skein.Message
		for page := Must(mod.Before(change.Position, limit)); len(page) > 0; page = Must(mod.Before(page[0].Position, limit)) {
			if got = append(page, got...); len(page) > limit {
				t.Errorf("a page of at most %d has %d", limit, len(page))
			}
		}
		if want := []string{"a", "", "c", "d"}; !slices.Equal(Texts(got), want) {
			t.Errorf("pages of %d hold %q, want %q", limit, Texts(got), want)
		}
	}
}
