package skein_test

import (
	"bytes"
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
