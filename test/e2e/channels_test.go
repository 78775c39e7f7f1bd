// Creating, joining, pausing, leaving and discarding channels.

package e2e_test

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestCreatingWithAKeyMakesOneChannel(t *testing.T) {
	t.Parallel()
	const key = "\xffnot UTF-8"
	ann := Found(t)
	first := Must(ann.Node.CreateOnce(key, "lunch"))
	ann.Restart()
	if again := Must(ann.Node.CreateOnce(key, "lunch")); again.ID() != first.ID() {
		t.Fatal("the key made a second channel")
	}
	_, err := ann.Node.CreateOnce(key, "dinner")
	wantError(t, err, skein.ErrKeyReused)
	_, err = ann.Node.CreateOnce(strings.Repeat("k", skein.MaxKey+1), "lunch")
	wantError(t, err, skein.ErrTooLarge)
	if Must(ann.Node.CreateOnce("", "test")).ID() == ann.ID() || len(ann.Node.Channels()) != 3 {
		t.Fatal("an empty key was a repeat")
	}
}

func TestLeavingSendsWhatWasSavedAcrossRestarts(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Stop()
	bob.Say("goodbye", "all")
	Check(bob.Pause())
	Check(bob.Leave())
	for range 2 {
		_, found := bob.Node.Channel(bob.ID())
		want := []skein.Leaving{{ID: bob.ID(), Name: "test", Outbox: 2}}
		leaving := bob.Node.Status().Leaving
		if len(leaving) == 1 && leaving[0].Members == 1 { // he may have met Ann before she stopped
			want[0].Members = 1
		}
		if found || len(bob.Node.Channels()) > 0 || !slices.Equal(leaving, want) {
			t.Fatalf("found %t, leaving %v", found, leaving)
		}
		bob.Reopen()
	}
	ann.Restart()
	wantTexts(t, ann.Hear(2), "goodbye", "all")
	Eventually(t, "the end of leaving", func() bool { return len(bob.Node.Status().Leaving) == 0 })
	if bob.Stop(); bob.Stores(ann.Invite(), "goodbye") {
		t.Fatal("the channel's files are still there")
	}
}

func TestJoiningAgainCallsOffALeave(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	invite, id := ann.Invite(), ann.Say("unconfirmed")
	Check(ann.Leave())
	wantError(t, ann.Leave(), skein.ErrLeft)
	ann.Channel = Must(ann.Node.Join(invite))
	Join(t, ann.Invite())
	Check(ann.WaitConfirmed(Context(t), id))
	ann.Restart()
	wantTexts(t, ann.Hear(1), "unconfirmed")
}

func TestDiscardingDeletesAtOnce(t *testing.T) {
	t.Parallel()
	for _, leaveFirst := range []bool{false, true} {
		ann := Found(t)
		inv := ann.Invite()
		ann.Say("never to be sent")
		if leaveFirst {
			Check(ann.Leave())
		}
		Check(ann.Node.Discard(ann.ID()))
		if !ann.Status().Left || len(ann.Node.Status().Leaving) > 0 || ann.Stores(inv, "never to be sent") {
			t.Fatal("something is left of the channel")
		}
		wantError(t, ann.Node.Discard(ann.ID()), skein.ErrLeft)
	}
}

func TestPausedChannelIsOffTheNetworkAcrossRestarts(t *testing.T) {
	t.Parallel()
	phone, ann, bob, _ := twoChannels(t)
	Check(phone.Pause())
	phone.Reopen()
	phone.Channel, _ = phone.Node.Channel(ann.ID())
	phone.Node.Sleep()
	phone.Node.Wake()
	ann.Say("muted")
	id := phone.Say("written paused")
	Check(bob.WaitConfirmed(Context(t), bob.Say("the other channel works")))
	Check(phone.Node.Sync(Context(t)))
	if s := phone.Status(); !s.Paused || s.Synced || len(s.Neighbours) > 0 || phone.State(id) != skein.Saved {
		t.Fatalf("paused, its message is %v and its status %+v", phone.State(id), s)
	}
	wantError(t, phone.Sync(Context(t)), skein.ErrAsleep)
	Check(phone.Resume())
	wantTexts(t, ann.Hear(2), "muted", "written paused")
	phone.Hear(2)
}

func TestCreateThatFailsAtAnyStepLeavesOneChannelForItsKey(t *testing.T) {
	t.Parallel()
	for _, canRemove := range []bool{true, false} {
		for good, failed := int32(0), true; failed; good++ {
			disk := memdisk.New()
			node := openOn(t, disk)
			var steps atomic.Int32
			disk.SetHook(func(op memdisk.Op, _ string) error {
				if tidying := op == memdisk.OpRemove || op == memdisk.OpSyncDir; steps.Add(1) > good && (!tidying || !canRemove) {
					return errIO
				}
				return nil
			})
			_, err := node.CreateOnce("key", "room")
			disk.SetHook(nil)
			if failed = err != nil; failed && canRemove && len(openOn(t, disk.Clone()).Channels()) > 0 {
				t.Fatalf("a create that failed at step %d is there after a restart", good)
			}
			id := Must(node.CreateOnce("key", "room")).ID()
			Check(node.Close())
			if node = openOn(t, disk); len(node.Channels()) != 1 || Must(node.CreateOnce("key", "room")).ID() != id {
				t.Fatalf("after a failure at step %d the node is in %d channels", good, len(node.Channels()))
			}
		}
	}
}

func TestKeyOfAChannelOutlastsLeavingAndJoiningIt(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"still leaving", "deleted", "discarded"} {
		node := OpenInMemory(t)
		first := Must(node.CreateOnce("key", "lunch"))
		invite := first.Invite()
		if way == "still leaving" {
			Must(first.Send(Context(t), "", []byte("nobody confirms this")))
		}
		if way == "discarded" {
			Check(node.Discard(first.ID()))
		} else {
			Check(first.Leave())
		}
		Eventually(t, way, func() bool { return (len(node.Status().Leaving) > 0) == (way == "still leaving") })
		Must(node.Join(invite))
		if Must(node.CreateOnce("key", "lunch")).ID() != first.ID() {
			t.Errorf("%s: the key made a second channel", way)
		}
		_, err := node.CreateOnce("key", "dinner")
		wantError(t, err, skein.ErrKeyReused)

		Check(node.Discard(first.ID()))
		second := Must(node.CreateOnce("key", "lunch"))
		Must(node.Join(invite))
		if second.ID() == first.ID() || Must(node.CreateOnce("key", "lunch")).ID() != second.ID() {
			t.Errorf("%s: the key does not stand for the channel that it created last", way)
		}
	}
}

// slowDeletion is a disk on which the step that marks a channel as left waits until resume is closed.
type slowDeletion struct {
	*memdisk.Disk
	begun, resume chan struct{}
}

func (d slowDeletion) Rename(from, to string) error {
	if path.Ext(to) == ".leaving" {
		close(d.begun)
		<-d.resume
	}
	return d.Disk.Rename(from, to)
}

// An app may stop its node once the list is empty, and take the copy for deleted.
func TestAChannelIsListedAsLeavingUntilItsFilesAreDeleted(t *testing.T) {
	t.Parallel()
	ann, disk := Found(t), slowDeletion{memdisk.New(), make(chan struct{}), make(chan struct{})}
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	channel := Must(node.Join(ann.Invite()))
	Check(channel.WaitConfirmed(Context(t), Must(channel.Send(Context(t), "", []byte("hello")))))
	left := make(chan error, 1)
	go func() { left <- channel.Leave() }()
	<-disk.begun
	leaving := node.Status().Leaving
	close(disk.resume)
	if len(leaving) != 1 || leaving[0].ID != channel.ID() {
		t.Errorf("while its files are whole, the node lists %+v", leaving)
	}
	Check(<-left)
	Eventually(t, "the end of the departure", func() bool { return len(node.Status().Leaving) == 0 })
}

func TestEndingAChannelEndsItsCalls(t *testing.T) {
	t.Parallel()
	for want, end := range map[error]func(*Member) error{
		skein.ErrClosed: func(m *Member) error { return m.Node.Close() },
		skein.ErrLeft:   func(m *Member) error { return m.Leave() },
	} {
		ann, ctx := Found(t), Context(t)
		id := ann.Say("never confirmed")
		errs := make(chan error)
		go func() { errs <- ann.WaitConfirmed(ctx, id) }()
		go func() { errs <- firstError(ctx, ann.Channel, skein.Position{}) }()
		go func() {
			for range ann.Watch(ctx) {
			}
			for range ann.Ephemerals(ctx) {
			}
			_, err := ann.Send(ctx, "", nil)
			errs <- err
		}()
		Check(end(ann))
		for range 3 {
			wantError(t, <-errs, want)
		}
		if len(ann.Node.Channels()) > 0 {
			t.Fatal("the channel is still listed")
		}
	}
}

func TestLeavingDeletesTheChannelAndJoiningFetchesItAgain(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("history")
	bob.Hear(1)
	Check(bob.Leave())
	bob.Stop()
	if bob.Node = Open(t, bob.Dir, skein.Options{}); len(bob.Node.Channels()) > 0 {
		t.Fatal("the channel came back")
	}
	bob.Channel = Must(bob.Node.Join(ann.Invite()))
	wantTexts(t, bob.Hear(1), "history")
}

func TestCallsThatALeaveOvertakesFailWithErrLeft(t *testing.T) {
	t.Parallel()
	for range 3 {
		ann := FoundOwned(t)
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() {
				var err error
				for err == nil {
					_, err = ann.Admin().Invite(Context(t), skein.Writer)
				}
				if !errors.Is(err, skein.ErrLeft) {
					t.Errorf("a call failed with %v", err)
				}
			})
		}
		time.Sleep(5 * time.Millisecond)
		Check(ann.Node.Discard(ann.ID()))
		calls.Wait()
	}
}
