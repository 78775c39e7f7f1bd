package chat

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
	. "kestrel.example/skein/internal/nodetest"
)

func TestPrintable(t *testing.T) {
	for text, want := range map[string]string{
		"plain\ttext, شكرا 👩\u200d👧 \ufffd": "plain\ttext, شكرا 👩\u200d👧 \ufffd",
		"a\n[abcdef] bob: forged":           `a\n[abcdef] bob: forged`,
		"\x1b]0;title\a\r\x7f":              `\x1b]0;title\x07\x0d\x7f`,
		"\u009b2J\u202egnp.exe\u2028":       `\u009b2J\u202egnp.exe\u2028`,
		"\x9b\xff":                          `\x9b\xff`,
	} {
		if got := Printable(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
}

func FuzzAnyPayloadIsPrintable(f *testing.F) {
	for _, seed := range []string{`{"name":"\u001b","text":"\n"}`, `{"text":7}`, `null`, "\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		p := decode(payload)
		shown := Printable(clip(p.Name, nameWidth) + *p.Text)
		if !utf8.ValidString(shown) || strings.ContainsFunc(shown, func(r rune) bool { return r != '\t' && unicode.IsControl(r) }) {
			t.Fatalf("%q is shown as %q", payload, shown)
		}
	})
}

func TestChanges(t *testing.T) {
	current := view.Channel{ID: "c", Neighbours: make([]view.Neighbour, 1), Synced: true}
	behind := current
	behind.Synced, behind.CatchingUp, behind.Behind = false, true, 180000
	if got := slices.Concat(changes(current, current), changes(current, behind), changes(behind, current)); !slices.Equal(got, []string{"catching up, 180000 behind", "up to date"}) {
		t.Fatalf("got %q", got)
	}
}

func TestPersonRepliesAndQuits(t *testing.T) {
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("old", `{"name":"ann","text":"lunch?"}`)
	bob.Hear(2)

	var out, notes Output
	typed := []string{"/invite", "/exit", "/reply yes <b>", "/Quit", "never read"}
	room := Room{Channel: bob.Channel, Self: bob.Node.Key(), Name: "bob", History: 1, Wait: time.Minute}
	room.Console = Console{Out: &out, Notes: &notes, Interactive: true, Restore: func() {}, ReadLine: func() (line string, _ error) {
		out.Await(t, `lunch`)
		line, typed = typed[0], typed[1:]
		return line, nil
	}}
	Check(room.Run(Context(t)))
	out.Await(t, `^\[\w+\] ann: lunch\?\n\[\w+\] bob \(to "lunch\?"\): yes <b>\n$`)
	notes.Await(t, `(?s)1 earlier messages are not shown.*skein1.*/exit is no command`)
	heard := ann.Hear(3)
	if p := decode(heard[2].Payload); p.ReplyTo != heard[1].ID.String() {
		t.Fatalf("sent %s", heard[2].Payload)
	}
}

func TestPersonGivesUpWhatIsMissing(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	bob := Join(t, gap.Invite)
	var out, notes Output
	script := []struct{ after, line string }{{`/give-up goes on without what is missing, for good`, "/give-up"}, {gap.Lost.String() + ` was given up`, "/quit"}}
	room := Room{Channel: bob.Channel, Self: bob.Node.Key(), History: -1, Wait: time.Minute}
	room.Console = Console{Out: &out, Notes: &notes, Interactive: true, Restore: func() {}, ReadLine: func() (string, error) {
		step := script[0]
		script = script[1:]
		notes.Await(t, step.after)
		if step.line == "/quit" {
			out.Await(t, BlockedText)
		}
		return step.line, nil
	}}
	Check(room.Run(Context(t)))
}

func TestHistoryIsNotCutToOnePage(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	const shown = restPage + 10
	ann.Say(slices.Repeat([]string{"x"}, shown+3)...)
	ann.Hear(shown + 3)
	var out, notes Output
	room := Room{Console: pipes(strings.NewReader(""), &out, &notes, 1), Channel: ann.Channel, History: shown, Founded: true}
	_ = room.Run(Context(t)) // nobody confirms
	if got := strings.Count(out.String(), "\n"); got != shown || !strings.Contains(notes.String(), "3 earlier") {
		t.Fatalf("%d shown, not %d: %s", got, shown, &notes)
	}
}

func TestRepeatIsNotShownOrCountedAndIsQuotedAsItsPost(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	_, repeat := Join(t, ann.Invite()).SayTwice(ann, "lunch?")
	ann.Say(`{"text": "yes", "reply_to": "` + repeat.String() + `"}`)
	ann.Hear(4)
	var out, notes Output
	room := Room{Console: pipes(strings.NewReader(""), &out, &notes, 1), Channel: ann.Channel, History: 2, Wait: time.Minute, Founded: true}
	Check(room.Run(Context(t)))
	out.Await(t, `^\[\w+\]: lunch\?\n\[\w+\] \(to "lunch\?"\): yes\n$`)
}

func TestUnsupportedMessageIsShownAsSuch(t *testing.T) {
	t.Parallel()
	var out, notes Output
	room := Room{Console: pipes(strings.NewReader(""), &out, &notes, 1), Channel: WithUnsupported(t, "unreadable").Channel, History: -1, Founded: true}
	Check(room.Run(Context(t)))
	out.Await(t, `^\[\w+\]: \(this message needs a later version of Skein\)\n$`)
}

func TestReplyToAMessageThatNobodyRemembersIsSent(t *testing.T) {
	t.Parallel()
	const outlast = 12_000 // messages: more than the record of trimmed IDs holds
	ann := Found(t)
	question := ann.Say("lunch?")
	bob := Must(OpenInMemory(t).Join(ann.Invite(), skein.Retain(50_000, 0)))
	Check(bob.Sync(Context(t)))
	send := func(answers ...skein.ID) error {
		_, err := bob.Send(Context(t), "", []byte("chatter"), answers...)
		return err
	}
	for range outlast {
		Eventually(t, "room to send", func() bool { return send() == nil })
	}
	Eventually(t, "the trim", func() bool { return bob.Status().Outbox == 0 && bob.Start().Index > outlast-1000 })
	ann.Stop()
	Eventually(t, "the question to be forgotten", func() bool { return errors.Is(send(question), skein.ErrForgottenAnswer) })

	room := Room{Console: Console{Interactive: true}, Channel: bob, last: question}
	Check(room.obey(Context(t), "/reply yes"))
	Eventually(t, "the reply", func() bool { return decode(Must(bob.Latest(1))[0].Payload).ReplyTo == question.String() })
}
