// Retention and disk budgets delete what they should and nothing else, and a gap is reported.

package e2e_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

func TestTrimmedTextIsInNoFileAndNoBackup(t *testing.T) {
	t.Parallel()
	const secret = "words that nobody should find"
	ann := Found(t)
	bob := Join(t, ann.Invite())
	Must(ann.Send(Context(t), "key", []byte(secret)))
	ann.Confirm()
	bob.Say(numbered(40, strings.Repeat(".", 2000))...)
	ann.Hear(41)
	inv := ann.Invite()
	if !ann.Stores(inv, secret) {
		t.Fatal("the search finds nothing even now")
	}
	Must(ann.Node.Join(ann.Invite(), skein.Retain(40_000, 0)))
	Eventually(t, "a trim", func() bool { return ann.Start().Index > 0 })
	var backup bytes.Buffer
	Check(ann.Node.Backup(Context(t), &backup))
	ann.Stop()
	if inBackup := Holds(inv, backup.Bytes(), secret); inBackup || ann.Stores(inv, secret) {
		t.Fatalf("it is still in a file, and %v is whether that is the backup", inBackup)
	}
}

func TestSettingTheClockForwardDeletesNothing(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	wall := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	ann, node := Found(t), Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Wall: wall}))
	c := Must(node.Join(ann.Invite(), skein.Retain(100_000, time.Hour)))
	text := strings.Repeat(".", 2000)
	ann.Say(numbered(45, text)...)
	Eventually(t, "the messages", func() bool { return c.End().Index == 45 })
	ahead.Store(int64(365 * 24 * time.Hour))
	// The byte limit takes a few of them, which shows that retention has run since.
	ann.Say(numbered(5, text)...)
	Eventually(t, "a trim", func() bool { return c.End().Index == 50 && c.Status().DiskBytes < 100_000 })
	if c.Start().Index > 30 {
		t.Fatalf("%d of 50 fresh messages are gone", c.Start().Index)
	}
}

func TestAnswerToAMessageTrimmedLongAgoIsTaken(t *testing.T) {
	t.Parallel()
	ann := WithHistory(t, 12_000, 1)
	question := ann.Hear(1)[0].ID
	bob := Join(t, ann.Invite(), skein.Retain(50_000, 0))
	Check(bob.Sync(Context(t)))
	// The record of trimmed IDs has room for 9,216.
	Eventually(t, "the trims", func() bool { return bob.Start().Index > 11_000 })
	Check(bob.WaitConfirmed(Context(t), Must(bob.Send(Context(t), "", []byte("answer"), question))))
	for _, never := range []skein.ID{{}, {Height: bob.Status().Floor - 1}} {
		_, err := bob.Send(Context(t), "", []byte("answer"), never)
		wantError(t, err, skein.ErrUnknownAnswer)
	}
	// It cannot tell whether this start is from an old copy, until it has compared with a neighbour.
	ann.Stop()
	bob.Restart()
	_, err := bob.Send(Context(t), "", []byte("answer"), question)
	wantError(t, err, skein.ErrBusy)
	ann.Restart()
	Check(bob.Sync(Context(t)))
	Must(bob.Send(Context(t), "", []byte("answer"), question))
}

func TestConfirmedMessagesInOutboxFilesCostABudgetNoHistory(t *testing.T) {
	t.Parallel()
	const budget, count = 1 << 20, 48
	ann := Found(t)
	Join(t, ann.Invite())
	Check(ann.Node.SetDiskBudget(budget))
	for range count {
		ann.Say(strings.Repeat(".", 8<<10))
		ann.Confirm()
	}
	if bytes := ann.Node.Status().DiskBytes; bytes > budget || ann.Start().Index > 0 {
		t.Fatalf("384 KiB of messages take %d bytes, and %d were trimmed", bytes, ann.Start().Index)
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

func TestBudgetCutsTheLargestChannelsAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	const budget, small, large = 1 << 20, 3, 60
	server, size := Found(t), strings.Repeat(".", 16<<10)
	Check(server.Node.SetDiskBudget(budget))
	server.Restart()
	others := []*Member{Found(t), Found(t), Found(t)}
	var channels []*skein.Channel
	// Each channel is quiet by the time that the next takes its room.
	for i, count := range []int{small, large, large} {
		c := Must(server.Node.Join(others[i].Invite()))
		others[i].Say(numbered(count, size)...)
		Eventually(t, "the messages", func() bool { return c.End().Index == uint64(count) })
		channels = append(channels, c)
	}
	Eventually(t, "the budget to be kept", func() bool { return server.Node.Status().DiskBytes <= budget })
	total := server.Status().DiskBytes
	for i, c := range channels {
		kept := c.End().Index - c.Start().Index
		if total += c.Status().DiskBytes; i == 0 && kept != small || i > 0 && (kept < large/4 || kept == large) {
			t.Errorf("channel %d keeps %d messages", i, kept)
		}
	}
	if s := server.Node.Status(); s.DiskBudget != budget || total > budget || total < budget/2 {
		t.Fatalf("the channels take %d bytes: %+v", total, s)
	}
}

func TestGivingUpDeliversWhatWaitedAndShowsTheGap(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	reader := Join(t, gap.Invite)
	Eventually(t, "a missing message", func() bool { return len(reader.Status().Missing) > 0 })
	wantTexts(t, Must(reader.Latest(10)))
	Check(reader.GiveUp())
	wantTexts(t, reader.Hear(1), BlockedText)
	reader.Log.Await(t, `WARN msg="a message is given up.*`+gap.Lost.String())
	reader.Restart()
	if s := reader.Status(); s.Skipped != 1 || !slices.Equal(s.Gaps, []skein.ID{gap.Lost}) || len(s.Missing) > 0 {
		t.Fatalf("after a restart: %+v", s)
	}
}

func TestGivingUpWhatEverybodyHasRemoved(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob, keeper := Join(t, ann.Invite()), Join(t, ann.Invite())
	Check(keeper.Sync(Context(t)))
	keeper.Stop()
	for _, m := range []*Member{ann, bob} {
		Must(m.Node.Join(m.Invite(), skein.Retain(100_000, 0)))
	}
	texts := numbered(1000, strings.Repeat(".", 300))
	ann.Say(texts...)
	ann.Confirm() // until then her outbox can still supply what her log has trimmed
	Eventually(t, "trims", func() bool { return ann.Start().Index > 0 && bob.Start().Index > 0 })
	keeper.Restart()
	newest := ann.Say("newest")
	Eventually(t, "a missing message", func() bool { return len(keeper.Status().Missing) > 0 })
	// It has no message that follows the gap.
	before := Must(keeper.After(skein.Position{}, len(texts)))
	wantTexts(t, before, texts[:len(before)]...)
	if keeper.State(newest) != skein.Unknown {
		t.Fatal("the newest message came unasked")
	}
	Check(keeper.GiveUp())
	Eventually(t, "the newest message", func() bool { return keeper.State(newest) == skein.Confirmed })
	if keeper.Restart(); keeper.Status().Skipped == 0 {
		t.Fatalf("the gap is not shown: %+v", keeper.Status())
	}
}
