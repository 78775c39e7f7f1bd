package skein_test

import (
	"fmt"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// eachRestoredFormat runs check on the archives that make_restored.py has made. Format 1 had no backups.
func eachRestoredFormat(t *testing.T, check func(t *testing.T, old *oldFolders)) {
	t.Parallel()
	for format := 2; format <= 4; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			check(t, unpackOld(t, fmt.Sprintf("testdata/format%d_restored.zip", format)))
		})
	}
}

// wantKnown expects each key, which is also its payload, to give its message and to send nothing.
func wantKnown(t *testing.T, c *skein.Channel, keys map[string]string) {
	t.Helper()
	if len(keys) == 0 {
		t.Fatal("there are no keys to try")
	}
	for key, want := range keys {
		if sent, err := c.Submit(Context(t), key, []byte(key)); sent.ID.String() != want || !sent.AlreadySent || sent.Post != skein.PostID(sent.ID.Hash) {
			t.Errorf("key %q gives %+v, %v, and not %s", key, sent, err, want)
		}
	}
}

// meetKeeper links c to the member that has all its history, and waits until it has the messages of the later keys.
func (old *oldFolders) meetKeeper(t *testing.T, c *skein.Channel, was *oldChannel) {
	keeper, _ := old.open(t, "keeper")
	Must(keeper.Join(c.Invite()))
	for _, id := range was.LaterKeys {
		Eventually(t, "a message from after the backup", func() bool { _, err := c.Message(Must(skein.ParseID(id))); return err == nil })
	}
}

func TestOldBackupRecoversAndKnowsTheKeysOfWhatComesBack(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		node, _ := old.open(t, "backup")
		was := &old.Left
		c := was.in(node)
		if cause := c.Status().Recovering; cause != "the folder was restored from a backup" || node.Key().String() != old.Key {
			t.Fatalf("it has key %v, and recovers from %q", node.Key(), cause)
		}
		wantKnown(t, c, was.Keys)
		old.meetKeeper(t, c, was)
		wantKnown(t, c, was.LaterKeys)
	})
}

func TestOldFolderThatWasRestoredOpensWhole(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		node, _ := old.open(t, "node")
		was := &old.Channels[0]
		c := was.in(node)
		was.checkStored(t, c)
		wantKnown(t, c, was.LaterKeys)
		if len(node.Channels()) != 1 || c.Status().Recovering != "" {
			t.Errorf("it is in %d channels, and recovers from %q", len(node.Channels()), c.Status().Recovering)
		}
	})
}

func TestOldInviteLeadsToItsChannel(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		was := &old.Channels[0]
		newcomer := Open(t, t.TempDir(), skein.Options{Conn: fence(&old.ours)})
		old.meetKeeper(t, Must(newcomer.Join(Must(skein.ParseInvite(was.Invite)))), was)
	})
}

func TestOldBackupBecomesANewDevice(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		node, _ := old.open(t, "backup", skein.NewDevice)
		was := &old.Left
		c := was.in(node)
		old.meetKeeper(t, c, was)
		wantKnown(t, c, was.Keys)
		for key := range was.LaterKeys {
			if Must(c.Submit(Context(t), key, []byte(key))).AlreadySent {
				t.Errorf("it takes the original's key %q for its own", key)
			}
		}
	})
}

// Earlier formats kept nothing of a channel that was left.
func TestKeysThatFormat4KeptOfALeftChannelAreKnown(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format4_restored.zip")
	node, _ := old.open(t, "node")
	c := Must(node.Join(Must(skein.ParseInvite(old.Left.Invite)), skein.FromNow()))
	Check(c.GiveUp())
	wantKnown(t, c, old.Left.Keys)
	wantKnown(t, c, old.Left.LaterKeys)
}
