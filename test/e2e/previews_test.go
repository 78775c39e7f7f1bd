// Previews and summaries read from keepers without changing the log.

package e2e_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func wantPage(t *testing.T, what string, got []skein.Message, want ...string) {
	t.Helper()
	if !slices.Equal(Texts(got), want) {
		t.Fatalf("%s: got %q, want %q", what, Texts(got), want)
	}
}

func wholeLog(m *Member) []skein.Message { return Must(m.After(m.Start(), 10_000)) }

func syncByKeepers(t *testing.T, m *Member) {
	m.Node.Wake()
	Must(m.SyncBy(Context(t), skein.ByKeepers))
}

// restartAsleep leaves the node no chance to catch up.
func restartAsleep(t *testing.T, m *Member) {
	m.Stop()
	m.Node = Open(t, m.Dir, skein.Options{Asleep: true})
	m.Channel = m.Node.Channels()[0]
}

func TestAPreviewPagesBackFollowsAndLeavesTheLogAlone(t *testing.T) {
	t.Parallel()
	p, ctx := NewBacklog(t, 400), Context(t)
	preview := p.Bob.Preview()
	newest := Must(preview.Latest(ctx, 50))
	wantPage(t, "the newest", newest, Numbered(351, 400)...)
	earlier := Must(preview.Before(ctx, newest[0].Position, 1000))
	wantPage(t, "all before those", earlier, Numbered(1, 350)...)
	wantPage(t, "before the first", Must(preview.Before(ctx, earlier[0].Position, 10)))
	wantPage(t, "from the start", Must(preview.After(ctx, skein.Position{}, 2)), "m1", "m2")
	wantPage(t, "after the newest", Must(preview.After(ctx, newest[49].Position, 10)))
	wantPage(t, "by its ID", []skein.Message{Must(preview.Message(ctx, earlier[6].ID))}, "m7")
	if _, err := preview.Message(ctx, skein.ID{Height: 7}); !errors.Is(err, skein.ErrUnknownMessage) {
		t.Errorf("a message that does not exist: %v", err)
	}
	if _, err := preview.Before(ctx, p.Ann.End(), 10); !errors.Is(err, skein.ErrStalePosition) {
		t.Errorf("a position of a member's log: %v", err)
	}

	go p.Ann.Say(Numbered(401, 420)...)
	var followed []skein.Message
	for m, err := range preview.Messages(ctx, newest[49].Position) {
		if Check(err); len(followed) == 19 {
			followed = append(followed, m)
			break
		}
		followed = append(followed, m)
	}
	wantPage(t, "followed", followed, Numbered(401, 420)...)
	wantPage(t, "the log", wholeLog(p.Bob))
	syncByKeepers(t, p.Bob)
	wantPage(t, "the log after a sync", wholeLog(p.Bob), Numbered(1, 420)...)
}

func TestAPreviewOfLongMessagesTakesSeveralReplies(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	var texts []string
	for _, text := range Numbered(1, 8) {
		texts = append(texts, text+strings.Repeat("x", skein.MaxPayload-len(text)))
	}
	p.Ann.Keep(texts...)
	if got := Texts(Must(p.Bob.Preview().Latest(Context(t), 7))); !slices.Equal(got, texts[1:]) {
		t.Errorf("got %d messages, or in the wrong order", len(got))
	}
}

func TestAPreviewReadsWhatPrecedesAJoinFromNow(t *testing.T) {
	t.Parallel()
	p := NewBacklog(t, 20)
	cat := Join(t, p.Ann.Invite(), skein.FromNow())
	syncByKeepers(t, cat)
	wantPage(t, "the preview", Must(cat.Preview().Latest(Context(t), 50)), Numbered(1, 20)...)
	id := Must(cat.Send(Context(t), "", []byte("hello"), Must(cat.Preview().Latest(Context(t), 20))[0].ID))
	Check(cat.WaitKept(Context(t), id))
	Eventually(t, "its own message", func() bool { return slices.Contains(Texts(wholeLog(cat)), "hello") })
}

func TestAPreviewOutlivesAnyOneKeeper(t *testing.T) {
	t.Parallel()
	for lost := range 3 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			p := NewBacklog(t, 4)
			before := Must(p.Bob.Preview().Latest(Context(t), 2))
			Check(p.Keepers[lost].Close())
			p.Ann.Keep("m5")
			wantPage(t, "the newest", Must(p.Bob.Preview().Latest(Context(t), 2)), "m4", "m5")
			// A position either still works, or says that it does not.
			if earlier, err := p.Bob.Preview().Before(Context(t), before[0].Position, 9); !errors.Is(err, skein.ErrStalePosition) {
				wantPage(t, "the earlier ones", Must(earlier, err), "m1", "m2")
			}
		})
	}
}

func TestAPreviewLeavesOutARepeat(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	_, repeat := ann.SayTwice(bob, "once")
	Check(bob.AttachFleet(Context(t), StartFleet(t, "").Pass))
	bob.Keep("end")
	texts := Texts(Must(bob.Preview().Latest(Context(t), 50)))
	if slices.Sort(texts); !slices.Equal(texts, []string{"end", Interlude, "once"}) {
		t.Errorf("got %q", texts)
	}
	wantPage(t, "by its ID", []skein.Message{Must(bob.Preview().Message(Context(t), repeat))}, "once")
}

func TestAPreviewIsJudgedByRecordsThatCameWhileThePhoneSlept(t *testing.T) {
	t.Parallel()
	ann, ctx := FoundOwned(t), Context(t)
	Check(ann.AttachFleet(ctx, StartFleet(t, "").Pass))
	bob := Join(t, ann.Invite())
	syncByKeepers(t, bob)
	bob.Node.Sleep()
	cat, spammer := Join(t, ann.Invite()), Join(t, ann.Invite())
	for _, m := range []*Member{cat, spammer} {
		syncByKeepers(t, m)
	}
	cat.Keep("fine")
	rude := cat.Say("rude")
	Check(cat.WaitKept(ctx, rude))
	syncByKeepers(t, spammer)
	spam := spammer.Say("spam")
	Check(spammer.WaitKept(ctx, spam))
	syncByKeepers(t, ann)
	Check(ann.Admin().Redact(ctx, Must(ann.Message(rude)).Post))
	Check(ann.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Drop(Must(ann.Message(spam)).Post)))
	syncByKeepers(t, ann)

	page := Must(bob.Preview().Latest(ctx, 50))
	if wantPage(t, "the preview", page, "fine", "", ""); !page[1].Erased || !page[2].Void {
		t.Errorf("the marks are %+v", page)
	}
	if s := Must(bob.Summary(ctx)); s.New != 1 || string(s.Newest.Payload) != "fine" {
		t.Errorf("the summary is %+v", s)
	}
	if _, err := spammer.Preview().Latest(ctx, 50); !errors.Is(err, skein.ErrNotAdmitted) {
		t.Errorf("the banned member's preview: %v", err)
	}
}

func TestAnAnswerToAPreviewFollowsItAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	p, ctx := NewBacklog(t, 100), Context(t)
	question := Must(p.Bob.Preview().Latest(ctx, 5))[4]
	restartAsleep(t, p.Bob)
	if _, err := p.Bob.Send(ctx, "", []byte("lost"), question.ID); !errors.Is(err, skein.ErrUnknownAnswer) {
		t.Errorf("an answer to what was previewed before the restart: %v", err)
	}
	first := p.Bob.Say("first")
	Must(p.Bob.Preview().Message(ctx, question.ID))
	second := Must(p.Bob.Send(ctx, "", []byte("second"), question.ID))
	if first.Height <= question.ID.Height {
		t.Errorf("%v does not follow %v", first, question.ID)
	}
	restartAsleep(t, p.Bob)
	if s := p.Bob.Status(); s.Recovering != "" || s.Outbox != 2 {
		t.Errorf("a start takes the unlogged question for a loss: %+v", s)
	}
	p.Bob.Node.Wake()
	Check(p.Bob.WaitKept(ctx, second))
	for _, m := range []*Member{p.Ann, p.Bob} {
		wantPage(t, "a log", m.Hear(102), append(Numbered(1, 100), "first", "second")...)
	}
}

// A skip keeps a bundle whole. If m11 to m200 are sent at once, any of them may share a bundle with the first that is previewed.
func TestSkippingKeepsTheLogTheOutboxAndWhatWasPreviewed(t *testing.T) {
	t.Parallel()
	t.Run("sent at once", func(t *testing.T) { checkSkip(t, false) })
	t.Run("packed apart", func(t *testing.T) { checkSkip(t, true) })
}

func checkSkip(t *testing.T, apart bool) {
	t.Parallel()
	p, ctx := NewBacklog(t, 3), Context(t)
	syncByKeepers(t, p.Bob)
	p.Bob.Node.Sleep()
	position := p.Bob.End()
	p.Bob.Say("unsent")
	// The long messages put the early ones beyond the part that a skip reaches back over.
	long := strings.Repeat("x", skein.MaxPayload)
	skipped := slices.Repeat([]string{long}, 10)
	if apart {
		skipped = append(skipped, Numbered(11, 100)...)
		p.Ann.Keep(slices.Concat(Numbered(4, 10), skipped)...)
		p.Ann.Keep(Numbered(101, 200)...)
	} else {
		p.Ann.Keep(slices.Concat(Numbered(4, 10), skipped, Numbered(11, 200))...)
	}
	old := Must(p.Bob.Preview().After(ctx, skein.Position{}, 6))[5]
	wantPage(t, "the newest", Must(p.Bob.Preview().Latest(ctx, 80)), Numbered(121, 200)...)
	Check(p.Bob.SkipToNow(ctx))
	restartAsleep(t, p.Bob)
	syncByKeepers(t, p.Bob)
	Eventually(t, "the old previewed message", func() bool { return p.Bob.State(old.ID) != skein.Unknown })

	log := Must(p.Bob.After(position, 1000))
	texts := Texts(log)
	for _, text := range slices.Concat([]string{"unsent", "m4", "m5", "m6"}, Numbered(121, 200)) {
		at := slices.Index(texts, text)
		if at < 0 || log[at].Late != (len(text) == 2) {
			t.Fatalf("%s is at %d of %.9q, or has the wrong mark", text, at, texts)
		}
	}
	if s := p.Bob.Status(); slices.ContainsFunc(texts, func(text string) bool { return slices.Contains(skipped, text) }) || len(s.Gaps) == 0 || len(s.Missing) > 0 {
		t.Errorf("the log has %.9q, and the status is %+v", texts, s)
	}
	p.Ann.Keep("news")
	syncByKeepers(t, p.Bob)
	if last := Must(p.Bob.Latest(1))[0]; string(last.Payload) != "news" || last.Late || Must(p.Bob.Summary(ctx)).New != 0 {
		t.Errorf("the log ends with %+v", last)
	}
	Eventually(t, "Bob's message at Ann", func() bool { return slices.Contains(Texts(wholeLog(p.Ann)), "unsent") })

	together, first := p.Bob.StopAndFindBundles(), log[slices.Index(texts, "m121")].ID
	for _, m := range log {
		if slices.Contains(Numbered(11, 120), string(m.Payload)) && !together(m.ID, first) {
			t.Errorf("%s is in the log, and shares no bundle with m121", m.Payload)
		}
	}
}

func TestSkippingAShortBacklogMakesNoGap(t *testing.T) {
	t.Parallel()
	p := NewBacklog(t, 30)
	Check(p.Bob.SkipToNow(Context(t)))
	syncByKeepers(t, p.Bob)
	if wantPage(t, "the log", wholeLog(p.Bob), Numbered(1, 30)...); p.Bob.Status().Skipped > 0 {
		t.Errorf("it has the gaps %v", p.Bob.Status().Gaps)
	}
}

func TestSummariesCountWhatTheLogsLack(t *testing.T) {
	t.Parallel()
	p, ctx := NewKeptPair(t, ""), Context(t)
	unkept := Must(p.Bob.Node.Create("no keepers"))
	summary := func() skein.Summary {
		all := Must(p.Bob.Node.Summaries(ctx))
		at := slices.IndexFunc(all, func(s skein.Summary) bool { return s.Channel == p.Bob.ID() })
		if other := all[1-at]; len(all) != 2 || other.Channel != unkept.ID() || !errors.Is(other.Err, skein.ErrNoKeepers) || all[at].Err != nil {
			t.Fatalf("got %+v", all)
		}
		return all[at]
	}
	if s := summary(); s.New != 0 || s.Newest != nil {
		t.Errorf("an empty channel: %+v", s)
	}
	for _, step := range []struct{ from, to, want int }{{1, 7, 7}, {8, 300, 293}} {
		p.Ann.Keep(Numbered(step.from, step.to)...)
		if s := summary(); s.New != step.want || string(s.Newest.Payload) != Numbered(step.to, step.to)[0] || int(p.Bob.End().Index) != step.from-1 {
			t.Errorf("after %d: %+v", step.to, s)
		}
		syncByKeepers(t, p.Bob)
		p.Bob.Node.Sleep()
		if s := summary(); s.New != 0 {
			t.Errorf("after a sync: %+v", s)
		}
	}
}

// A keeper cannot tell that a message does not decrypt, just as one that lags cannot tell that it is redacted.
func TestASummaryPassesOverWhatOnlyTheMemberKnowsToBeVoid(t *testing.T) {
	t.Parallel()
	ann, ctx := WithRubbish(t, "rubbish"), Context(t)
	Check(ann.AttachFleet(ctx, StartFleet(t, "").Pass))
	Eventually(t, "the message to be kept", func() bool {
		page, _ := ann.Preview().Latest(ctx, 1)
		return len(page) == 1
	})
	if newest := Must(ann.Summary(ctx)).Newest; newest != nil {
		t.Errorf("the newest message to show is %+v", newest)
	}
}

func TestWithNoKeepersEachCallFailsAtOnce(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ctx, cancel := context.WithTimeout(Context(t), time.Hour)
	defer cancel()
	_, latest := ann.Preview().Latest(ctx, 50)
	_, next := ann.Preview().Next(ctx, skein.Position{}, 50)
	_, one := ann.Preview().Message(ctx, ann.Say("hello"))
	_, summary := ann.Summary(ctx)
	for i, err := range []error{latest, next, one, summary, ann.SkipToNow(ctx)} {
		if !errors.Is(err, skein.ErrNoKeepers) || ctx.Err() != nil {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

func TestASummaryListsTheMentionsInABacklog(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	wantMentions := func(more bool, want ...skein.ID) {
		t.Helper()
		Eventually(t, "the mentions", func() bool {
			s := Must(p.Bob.Summary(Context(t)))
			if !s.MoreMentions && !slices.Equal(s.Mentions, want) {
				t.Fatalf("all the mentions are said to be %v, and are %v", s.Mentions, want)
			}
			return s.MoreMentions == more && slices.Equal(s.Mentions, want)
		})
	}
	ids := []skein.ID{p.Ann.Mention("first", p.Bob)}
	p.Ann.Keep("between")
	wantMentions(false, ids...)
	p.Ann.Keep(Numbered(1, 3000)...) // more than a keeper reads while the request waits
	ids = append(ids, p.Ann.Mention("second", p.Bob))
	wantMentions(false, ids...)
	if m := Must(p.Bob.Preview().Message(Context(t), ids[0])); !m.Mentioned || string(m.Payload) != "first" {
		t.Errorf("the preview gives %+v", m)
	}
	for range skein.MaxSummaryMentions {
		ids = append(ids, p.Ann.Mention("more", p.Bob))
	}
	wantMentions(true, ids[2:]...)
	syncByKeepers(t, p.Bob)
	wantMentions(false)
}

func TestASummaryListsAMentionThatWasWrittenOffline(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	cat := Join(t, p.Ann.Invite())
	syncByKeepers(t, cat)
	cat.Node.Sleep()
	id := Must(cat.SendDraft(Context(t), skein.Draft{Mentions: []skein.Key{p.Bob.Node.Key()}})).ID
	p.Ann.Mention("he has this one", p.Bob)
	p.Ann.Keep(Numbered(1, 5)...)
	syncByKeepers(t, p.Bob)
	p.Bob.Node.Sleep()
	cat.Node.Wake()
	Check(cat.WaitKept(Context(t), id)) // it is lower than Bob's log
	p.Ann.Keep(Numbered(1, 300)...)
	if s := Must(p.Bob.Summary(Context(t))); !slices.Equal(s.Mentions, []skein.ID{id}) || s.MoreMentions {
		t.Errorf("the summary lists %v, with more: %v, and should list %v", s.Mentions, s.MoreMentions, id)
	}
}

func TestMentionsThatTheLogHasDoNotFillASummary(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	for range skein.MaxSummaryMentions + 1 {
		p.Ann.Mention("he has this one", p.Bob)
	}
	syncByKeepers(t, p.Bob)
	p.Bob.Node.Sleep()
	id := p.Ann.Mention("new", p.Bob)
	p.Ann.Keep(Numbered(1, 300)...)
	if s := Must(p.Bob.Summary(Context(t))); !slices.Equal(s.Mentions, []skein.ID{id}) || s.MoreMentions {
		t.Errorf("the summary lists %v, with more: %v, and should list %v", s.Mentions, s.MoreMentions, id)
	}
}
