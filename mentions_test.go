package skein_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestMentionsAreMarkedBoundedAndFitTheLargestPayload(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob, cat := Join(t, ann.Invite()), Join(t, ann.Invite())
	most := []skein.Key{bob.Node.Key(), ann.Node.Key()}
	for i := len(most); i < skein.MaxMentions; i++ {
		most = append(most, skein.Key{byte(i)})
	}
	if _, err := ann.SendDraft(Context(t), skein.Draft{Mentions: append(slices.Clone(most), cat.Node.Key())}); !errors.Is(err, skein.ErrTooLarge) {
		t.Errorf("one mention too many: %v", err)
	}
	draft := skein.Draft{Key: "once", Payload: []byte(strings.Repeat("x", skein.MaxPayload)), Mentions: most}
	id := Must(ann.SendDraft(Context(t), draft)).ID
	if retry := Must(ann.SendDraft(Context(t), draft)); retry.ID != id || !retry.AlreadySent {
		t.Errorf("the retry gives %+v", retry)
	}
	for member, want := range map[*Member]bool{ann: false, bob: true, cat: false} {
		Eventually(t, "the message", func() bool { return len(wholeLog(member)) == 1 })
		if m := wholeLog(member)[0]; m.Mentioned != want || len(m.Payload) != skein.MaxPayload {
			t.Errorf("Mentioned is %v with %d bytes, and should be %v", m.Mentioned, len(m.Payload), want)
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

func TestEveryMentionIsPushedThroughAKeepersDeath(t *testing.T) {
	t.Parallel()
	for lost := range 3 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			gateway, next := StartGateway(t)
			p, key := NewKeptPair(t, gateway), skein.NewPushKey()
			Check(p.Bob.SubscribeToMentions(Context(t), Must(key.Subscription(gateway+"/bob"))))
			owed := map[skein.ID]bool{}
			for i := range 6 {
				if owed[p.Ann.Mention("@bob", p.Bob)] = true; i == 2 {
					Check(p.Keepers[lost].Close())
				}
				p.Ann.Say("later")
			}
			for pushed := map[skein.ID]bool{}; !maps.Equal(pushed, owed); {
				m, whole, err := p.Bob.Node.OpenPush(Must(key.Decrypt(next())))
				if Check(err); !whole || !m.Mentioned || !owed[m.ID] {
					t.Fatalf("pushed %+v", m)
				}
				pushed[m.ID] = true
			}
		})
	}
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
