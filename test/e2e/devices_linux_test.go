// A copy of a folder is told from the original by its time of birth, which Linux reports.

package e2e_test

import (
	"errors"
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
	key, secret := filepath.Join(moved, "key"), filepath.Join(t.TempDir(), "secret")
	Check(errors.Join(os.Rename(key, secret), os.Symlink(secret, key), os.Remove(filepath.Join(moved, "lock"))))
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
