package skein_test

import (
	"archive/tar"
	"bytes"
	"crypto/ed25519"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

var fixedKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// refusal returns why a folder does not open, and fails the test if it does.
func refusal(t *testing.T, dir string, key ed25519.PrivateKey) error {
	t.Helper()
	node, err := skein.Open(dir, skein.Options{Listen: Loopback, Key: key})
	if err == nil {
		Check(node.Close())
		t.Fatal("the folder opened")
	}
	return err
}

func TestFolderStaysLockedWhenItsLockFileIsDeleted(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	Check(os.Remove(filepath.Join(ann.Dir, "lock")))
	wantError(t, refusal(t, ann.Dir, nil), skein.ErrLocked)
	ann.Restart()
}

func TestFolderThatHasLostItsKeyDrawsNoNewOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	node := Open(t, dir, skein.Options{Key: fixedKey})
	Must(node.Create("room"))
	Check(node.Close())
	Check(os.Remove(filepath.Join(dir, "key")))
	if err := refusal(t, dir, nil); !strings.Contains(err.Error(), `"key"`) {
		t.Fatalf("the error does not name the file: %v", err)
	}
	if len(Open(t, dir, skein.Options{Key: fixedKey}).Channels()) != 1 {
		t.Fatal("with its key given, the folder lacks its channel")
	}
}

func TestLinkToAKeyThatIsOutOfReachStays(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Check(Open(t, dir, skein.Options{}).Close())
	link := filepath.Join(dir, "key")
	Check(os.Remove(link))
	Check(os.Symlink(filepath.Join(t.TempDir(), "absent"), link))
	for _, key := range []ed25519.PrivateKey{nil, fixedKey} {
		if err := refusal(t, dir, key); Must(os.Lstat(link)).Mode().IsRegular() {
			t.Fatalf("the link was replaced: %v", err)
		}
	}
}

func TestBackupThatIsCutBetweenTwoFilesDoesNotOpen(t *testing.T) {
	t.Parallel()
	node := Open(t, t.TempDir(), skein.Options{Key: fixedKey})
	for range 3 {
		Must(Must(node.Create("room")).Send(Context(t), "", []byte("saved")))
	}
	var backup bytes.Buffer
	Check(node.Backup(Context(t), &backup))
	dir, archive := t.TempDir(), tar.NewReader(&backup)
	for {
		name := filepath.Join(dir, Must(archive.Next()).Name)
		Check(os.MkdirAll(filepath.Dir(name), 0o700))
		Check(os.WriteFile(name, Must(io.ReadAll(archive)), 0o600))
		if filepath.Base(name) == "key" {
			break
		}
		for _, key := range []ed25519.PrivateKey{nil, fixedKey} {
			if err := refusal(t, dir, key); !strings.Contains(err.Error(), "cut short") {
				t.Fatalf("cut after %s: %v", name, err)
			}
		}
	}
	if whole := Open(t, dir, skein.Options{}); whole.Key() != node.Key() || len(whole.Channels()) != 3 {
		t.Fatal("the whole backup lacks its key or a channel")
	}
}
