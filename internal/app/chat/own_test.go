package chat

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// typing returns a room of m's that reads the lines, then calls after, and then finds the input ended.
func typing(m *Member, interactive bool, after func(), lines ...string) (*Room, *Output) {
	notes := new(Output)
	return &Room{Channel: m.Channel, Self: m.Node.Key(), Wait: time.Second, Console: Console{
		Out: io.Discard, Notes: notes, Interactive: interactive, Restore: func() {}, ReadLine: func() (line string, _ error) {
			if len(lines) == 0 {
				after()
				return "", io.EOF
			}
			line, lines = lines[0], lines[1:]
			return line, nil
		},
	}}, notes
}

func TestTheAuthorOfAVoidLineIsTold(t *testing.T) {
	t.Parallel()
	for name, role := range map[string]skein.Role{"a muted person": skein.Reader, "a muted pipe": skein.Reader, "a banned pipe": skein.None} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ann := FoundOwned(t)
			bob := Join(t, ann.Invite())
			bob.Say("hello")
			bob.Confirm()
			bob.Node.Sleep()
			Check(ann.Admin().SetRole(Context(t), bob.Node.Key(), role, skein.Keep()))
			room, notes := typing(bob, strings.HasSuffix(name, "person"), func() {
				line := bob.Outbox(skein.ID{}, 1)[0].ID
				bob.Node.Wake()
				Eventually(t, "the news", func() bool { return bob.State(line) == skein.Void })
			}, "see you at six")
			if err := room.Run(Context(t)); (err == nil) != room.Interactive || err != nil && !strings.Contains(err.Error(), "1 of the lines are void") {
				t.Errorf("the chat ended with %v", err)
			}
			if said := notes.String(); strings.Count(said, "void") != 1 || !strings.Contains(said, "see you at six") {
				t.Errorf("it said:\n%s", said)
			}
		})
	}
}

func TestChatWaitsForItsModerationAndSaysIfNobodyHasIt(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	Join(t, ann.Invite()).Say("illegal")
	ann.Hear(1)
	ann.Node.Sleep()
	room, notes := typing(ann, true, func() {}, "/remove illegal")
	Check(room.Run(Context(t)))
	if said := notes.String(); !strings.Contains(said, "waiting for another") || !strings.Contains(said, "moderation is saved but not yet") {
		t.Errorf("it said:\n%s", said)
	}
}

func TestOnlyTheRepeatOfALoweringOverrides(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	bob := Join(t, ann.Invite())
	bob.Say("spam")
	ann.Hear(1)
	Check(ann.Pause())
	key := bob.Node.Key().String()
	room, notes := typing(ann, true, func() {}, "/role "+key+" reader", "/ban "+key, "/purge "+key, "/purge "+key)
	Check(room.Run(Context(t)))
	if said := notes.String(); strings.Contains(said, "* done") || strings.Count(said, "repeat the command later") != 2 {
		t.Errorf("it said:\n%s", said)
	}
}

func TestCommandsTakeKeysAsPrintedAndEqualLines(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	bob := Join(t, ann.Invite())
	bob.Say("no", "no", "no way")
	ann.Hear(3)
	ann.Say("no")
	ann.Hear(4)
	key := "[" + strings.ToUpper(bob.Node.Key().String()[:keyDigits]) + "]"
	room, notes := typing(ann, true, func() {}, "/remove no", "/remove "+key+" no", "/role "+key+" reader")
	Check(room.Run(Context(t)))
	if log := Must(ann.Latest(4)); log[0].Erased || !log[1].Erased || log[2].Erased || log[3].Erased || strings.Count(notes.String(), "* done") != 2 {
		t.Errorf("the log is %+v, and it said:\n%s", log, notes)
	}
}

func TestPipeThatSentALineFailsWhileAMessageIsMissing(t *testing.T) {
	t.Parallel()
	bob := Join(t, NewGap(t).Invite)
	Eventually(t, "the gap", func() bool { return len(bob.Status().Missing) > 0 })
	room, _ := typing(bob, false, func() {}, "build passed")
	if err := room.Run(Context(t)); err == nil || !strings.Contains(err.Error(), "1 missing") {
		t.Errorf("the chat ended with %v", err)
	}
}

func TestLineIsCalledUnsentOnlyIfTheDiskCannotHaveIt(t *testing.T) {
	t.Parallel()
	for _, interactive := range []bool{true, false} {
		for _, failing := range []memdisk.Op{memdisk.OpSync, memdisk.OpWrite} {
			files := memdisk.New()
			channel := Must(Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: files})).Join(skein.NewInvite("test")))
			room := Room{Channel: channel, Console: Console{Interactive: interactive, Notes: io.Discard}}
			Check(room.obey(Context(t), "hello"))
			files.SetHook(func(op memdisk.Op, _ string) error {
				if op == failing {
					return disk.ErrFull
				}
				return nil
			})
			ctx, cancel := context.WithCancel(Context(t))
			room.Notes = cancelling(cancel)
			if err := room.obey(ctx, "pay Cat 100"); err == nil || errors.Is(err, errUnsure) != (failing == memdisk.OpSync) {
				t.Errorf("with a failing %s, the line got %v", failing, err)
			}
			cancel()
			files.SetHook(nil)
		}
	}
}

// cancelling interrupts a chat at its first note.
type cancelling func()

func (c cancelling) Write(p []byte) (int, error) {
	c()
	return len(p), nil
}

func TestAVoidLineIsNamedOnceHoweverOld(t *testing.T) {
	t.Parallel()
	ann, dir := FoundOwned(t), t.TempDir()
	bob := Join(t, ann.Invite())
	chat := func(lines ...string) string {
		room, notes := typing(bob, true, func() {}, lines...)
		room.Dir = dir
		Check(room.Run(Context(t)))
		return notes.String()
	}
	chat("the meeting is off")
	line := ann.Hear(1)[0]
	Check(ann.Admin().SetRole(Context(t), line.Author, skein.Reader, skein.Drop(line.Post), skein.Keep()))
	Eventually(t, "the mute", func() bool { return bob.State(line.ID) == skein.Void })
	last := ann.Say("later")
	Eventually(t, "a later line", func() bool { return bob.State(last) != skein.Unknown })
	if first, second := chat(), chat(); !strings.Contains(first, "the meeting is off") || strings.Contains(second, "void") {
		t.Errorf("one chat said:\n%s\nand the next:\n%s", first, second)
	}
}

func TestAPipeDoesNotAnswerForALineThatAnEarlierOneFoundVoid(t *testing.T) {
	t.Parallel()
	ann, dir := FoundOwned(t), t.TempDir()
	bob := Join(t, ann.Invite())
	bob.Say("hello")
	bob.Confirm()
	bob.Node.Sleep()
	Check(ann.Admin().SetRole(Context(t), bob.Node.Key(), skein.None, skein.Keep()))
	line := bob.Say("the disk is full")
	bob.Node.Wake()
	Eventually(t, "the ban", func() bool { return bob.State(line) == skein.Void })
	for _, first := range []bool{true, false} {
		room, _ := typing(bob, false, func() {})
		room.Dir, room.Founded = dir, true
		if err := room.Run(Context(t)); (err != nil) != first {
			t.Errorf("a chat ended with %v; it was the first: %v", err, first)
		}
	}
}

func TestCommandsSpareABystander(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	bob := Join(t, ann.Invite())
	bob.Say("gold")
	Join(t, ann.Invite()).Say("buy gold")
	ann.Hear(2)
	for _, line := range []string{"/remove gold", "/role " + bob.Node.Key().String()[:4] + " writer"} {
		room, notes := typing(ann, true, func() {}, line)
		if Check(room.Run(Context(t))); strings.Contains(notes.String(), "* done") {
			t.Errorf("%q was carried out", line)
		}
	}
}

func TestPastedLinesAreNoCommands(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	paste := func(text string) string { return pasteStart + text + pasteEnd }
	keys := paste("/quit\r\n/tmp is full\r/status") + "\r/help\r" + paste("/a\r/b\r") + paste("/status\r\n") + paste("/status") + "\rend\r"
	keys += paste("one\rtwo") + "\x15/help\r/help " + paste("me\r\r") // typed commands, after and before a paste
	editor := newEditor(strings.NewReader(keys), io.Discard, func() (int, int) { return 0, 0 })
	room, _ := typing(ann, true, nil)
	room.ReadLine, room.Pasted = editor.ReadLine, editor.Pasted
	Check(room.Run(Context(t)))
	var sent []string
	for _, m := range Must(ann.Latest(10)) {
		sent = append(sent, *postOf(m).Text)
	}
	if got := strings.Join(sent, "|"); got != "/quit|/tmp is full|/status|/a|/b|end|one" {
		t.Errorf("it sent %q", got)
	}
}

func TestAMutedPipeWaitsForASlowFirstContact(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	bob := Join(t, ann.Invite())
	bob.Say("hello")
	bob.Confirm()
	Check(ann.Admin().SetRole(Context(t), bob.Node.Key(), skein.Reader, skein.Keep()))
	Eventually(t, "the mute", func() bool { return bob.Status().Role == skein.Reader })
	bob.Node.Sleep()
	Check(ann.Admin().SetRole(Context(t), bob.Node.Key(), skein.Writer, skein.Keep()))
	room, notes := typing(bob, false, func() {}, "back again")
	room.Founded, room.Wait = false, time.Minute
	time.AfterFunc(meetingSpell+time.Second, bob.Node.Wake)
	if err := room.Run(Context(t)); err != nil {
		t.Errorf("the chat ended with %v, and said:\n%s", err, notes)
	}
}

func TestSavedLinesWaitForASlowFirstContact(t *testing.T) {
	t.Parallel()
	bob := Join(t, Found(t).Invite())
	bob.Node.Sleep()
	bob.Say("left behind")
	room, notes := typing(bob, false, func() {})
	time.AfterFunc(meetingSpell+time.Second, bob.Node.Wake)
	if room.SendSaved(Context(t)); bob.Status().Outbox > 0 {
		t.Errorf("it has given up, and said:\n%s", notes)
	}
}
