package skein_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/skein/internal/folder"
	. "kestrel.example/skein/internal/nodetest"
)

func TestOnlyACopyOfAFolderHoldsBackNewKeys(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	if folder.Birth(ann.Dir) == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	bob := Join(t, ann.Invite())
	ann.Say("hello")
	ann.Confirm()
	ann.Stop()
	bob.Stop()
	plain := ann.Twin()

	moved := filepath.Join(t.TempDir(), "moved")
	Check(os.Rename(ann.Dir, moved))
	Check(os.Chmod(filepath.Join(moved, "key"), 0o700))
	ann.Dir = moved
	ann.Restart()
	Must(ann.Send(Context(t), "key", []byte("pay 5")))
	ann.Stop()

	plain.Restart()
	sent := make(chan error, 1)
	go func() {
		_, err := plain.Send(Context(t), "key", []byte("pay 5"))
		sent <- err
	}()
	Eventually(t, "the copy to say why it waits", func() bool { return plain.Channel.Status().Recovering != "" })
	Check(plain.GiveUp())
	Check(<-sent)
}
