package skein_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func wantTexts(t *testing.T, messages []skein.Message, want ...string) {
	t.Helper()
	if got := Texts(messages); !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// firstError returns what ends a read of the messages after a position.
func firstError(ctx context.Context, c *skein.Channel, after skein.Position) error {
	for _, err := range c.Messages(ctx, after) {
		if err != nil {
			return err
		}
	}
	return nil
}

func numbered(count int, padding string) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint(i, padding))
	}
	return texts
}

func TestOkTwiceFromTwoMembersIsFourDeliveries(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("ok", "ok")
	bob.Say("ok", "ok")
	ann.Hear(4)
	ann.Say("end")
	for _, member := range []*Member{ann, bob} {
		messages := member.Hear(5)
		wantTexts(t, messages, "ok", "ok", "ok", "ok", "end")
		ids, byBob := map[skein.ID]bool{}, 0
		for _, m := range messages {
			if ids[m.ID] = true; m.Author == bob.Node.Key() {
				byBob++
			}
		}
		if len(ids) != 5 || byBob != 2 {
			t.Errorf("%d distinct IDs, %d messages by Bob", len(ids), byBob)
		}
	}
}

func TestAuthorAndReaderAreNeverUpTogether(t *testing.T) {
	t.Parallel()
	third := Found(t)
	reader := Join(t, third.Invite())
	reader.Stop()
	author := Join(t, third.Invite())
	Check(author.WaitConfirmed(Context(t), author.Say("question", "answer")))
	author.Stop()
	reader.Restart()
	wantTexts(t, reader.Hear(2), "question", "answer")
}

func TestEveryoneRestartsWithNoIntroducer(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	port := ann.Node.LocalAddr()
	bob.Stop()
	id := ann.Say("sent alone")
	ann.Restart()
	if ann.State(id) != skein.Saved || ann.Node.LocalAddr() != port {
		t.Fatalf("after a restart the message is %v and the address %v, not %v", ann.State(id), ann.Node.LocalAddr(), port)
	}
	bob.Restart()
	wantTexts(t, bob.Hear(1), "sent alone")
	Check(ann.WaitConfirmed(Context(t), id))
}

func TestMembersMeetThroughAnIntroducer(t *testing.T) {
	t.Parallel()
	conn := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
	ctx, stop := context.WithCancel(Context(t))
	stopped := make(chan error)
	go func() { stopped <- skein.ServeIntroducer(ctx, conn) }()
	invite := skein.NewInvite("no members named", conn.LocalAddr().(*net.UDPAddr).AddrPort())
	ann, bob := Join(t, invite), Join(t, invite)
	ann.Say("met")
	bob.Hear(1)
	stop()
	Check(<-stopped)
	ann.Say("still here")
	wantTexts(t, bob.Hear(2), "met", "still here")
}

func TestSmallestAndLargestPayloads(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	largest := strings.Repeat("\x00\xffab", skein.MaxPayload/4)
	ann.Say("", largest)
	heard := bob.Hear(2)
	clear(heard[1].Payload) // the reader's own copy
	wantTexts(t, bob.Hear(2), "", largest)

	_, err := ann.Send(t.Context(), "", []byte(largest+"!"))
	wantError(t, err, skein.ErrTooLarge)
	_, err = ann.Send(t.Context(), strings.Repeat("k", skein.MaxKey+1), nil)
	wantError(t, err, skein.ErrTooLarge)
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

func TestMissingIsShownAndWithdrawn(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	reader := Join(t, gap.Invite)
	for s := range reader.Watch(Context(t)) {
		if len(s.Missing) > 0 {
			break
		}
	}
	if missing := reader.Status().Missing; !slices.Equal(missing, []skein.ID{gap.Lost}) {
		t.Fatalf("missing %v, want %v", missing, gap.Lost)
	}
	wantTexts(t, reader.Blocked(10), BlockedText)
	wantTexts(t, Must(reader.Latest(10)))

	gap.Holder.Restart()
	wantTexts(t, reader.Hear(2), LostText, BlockedText)
	if missing := reader.Status().Missing; len(missing) > 0 {
		t.Fatalf("still missing %v", missing)
	}
}

func TestRetentionIsReportedToALateReader(t *testing.T) {
	t.Parallel()
	bob := Found(t)
	ann := Join(t, bob.Invite(), skein.Retain(256<<10, 0))
	texts := numbered(80, strings.Repeat(".", 16<<10))
	bob.Say(texts...)
	Eventually(t, "a trim", func() bool { return ann.End().Index == 80 && ann.Start().Index > 0 })
	ann.Restart()
	wantError(t, firstError(Context(t), ann.Channel, skein.Position{}), skein.ErrTrimmed)
	kept := Must(ann.Latest(80))
	wantTexts(t, kept, texts[80-len(kept):]...)
	if limit, _ := Must(ann.Node.Join(bob.Invite())).Retention(); limit != 256<<10 || ann.Status().Floor == 0 {
		t.Fatalf("limit %d, floor %d", limit, ann.Status().Floor)
	}
}

func TestNewcomerJoinsFromNow(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(numbered(20, " old")...)
	Join(t, ann.Invite()).Hear(20)
	ann.Confirm()
	late := Join(t, ann.Invite(), skein.FromNow())
	Eventually(t, "a floor", func() bool { return late.Status().Floor > 0 })
	ann.Say("new")
	wantTexts(t, late.Hear(2), "19 old", "new")
}

func TestEphemeralArrivesAndIsNotStored(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	heard := make(chan skein.Ephemeral, 1)
	go func() {
		for e := range bob.Ephemerals(Context(t)) {
			heard <- e
			return
		}
	}()
	Eventually(t, "an ephemeral message", func() bool {
		if err := ann.SendEphemeral([]byte("typing")); !errors.Is(err, skein.ErrBusy) {
			Check(err)
		}
		return len(heard) > 0
	})
	if e := <-heard; e.From != ann.Node.Key() || !bytes.Equal(e.Payload, []byte("typing")) {
		t.Fatalf("got %+v", e)
	}
	wantError(t, ann.SendEphemeral(make([]byte, skein.MaxEphemeral+1)), skein.ErrTooLarge)
	ann.Say("stored")
	wantTexts(t, bob.Hear(1), "stored")
}

func TestSleepingPhoneIsSilentAndCatchesUp(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	phone := Join(t, ann.Invite())
	phone.Node.SetMetered(true)
	phone.Say("good night")
	phone.Confirm()
	phone.Node.Sleep()
	before := phone.Node.Traffic().PacketsOut
	id := phone.Say("written asleep")
	ann.Say("meanwhile")
	ann.Hear(2)
	if sent := phone.Node.Traffic().PacketsOut - before; sent > 0 || phone.State(id) != skein.Saved {
		t.Fatalf("asleep, it sent %d packets and its message is %v", sent, phone.State(id))
	}
	phone.Node.Wake()
	phone.Node.NetworkChanged()
	wantTexts(t, ann.Hear(3), "good night", "meanwhile", "written asleep")
	phone.Hear(3)
}
