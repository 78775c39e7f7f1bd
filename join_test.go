package skein_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

var errIO = errors.New("input/output error")

func openOn(t *testing.T, disk *memdisk.Disk) *skein.Node {
	return Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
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

func TestChannelThatWasSetAsideKeepsItsSettings(t *testing.T) {
	t.Parallel()
	for _, unreadable := range []string{"log", "channels"} {
		for _, byKey := range []bool{false, true} {
			disk := memdisk.New()
			node := openOn(t, disk)
			inv := Must(node.CreateOnce("key", "room")).Invite()
			c := Must(node.Join(inv, skein.Retain(1<<20, time.Hour)))
			Must(c.Send(Context(t), "", []byte("saved")))
			Check(errors.Join(c.Pause(), node.Close()))
			disk.SetHook(func(op memdisk.Op, name string) error {
				if op == memdisk.OpOpen && strings.HasPrefix(path.Dir(name), unreadable) {
					return errIO
				}
				return nil
			})
			if node = openOn(t, disk); len(node.Status().SetAside) != 1 {
				t.Fatal("it is not set aside")
			}
			again := func() (*skein.Channel, error) { return node.Join(inv) }
			if byKey {
				again = func() (*skein.Channel, error) { return node.CreateOnce("key", "room") }
			}
			if _, err := again(); !errors.Is(err, errIO) {
				t.Fatalf("while its %s cannot be read: %v", unreadable, err)
			}
			disk.SetHook(nil)
			c = Must(again())
			if bytes, age := c.Retention(); c.ID() != inv.Channel() || bytes != 1<<20 || age != time.Hour || !c.Status().Paused {
				t.Fatalf("limits of %d and %v, and paused is %v", bytes, age, c.Status().Paused)
			}
		}
	}
}

func introducersOf(c *skein.Channel) (names []string) {
	for _, i := range c.Status().Introducers {
		names = append(names, i.Name)
	}
	return names
}

func TestOldInviteBringsNoRetiredIntroducerBack(t *testing.T) {
	t.Parallel()
	old, _ := serveIntroducer(t, Loopback)
	next, _ := serveIntroducer(t, Loopback)
	inv := skein.NewInvite("lunch", old)
	ann := Join(t, inv)
	Check(ann.SetIntroducers(next.String()))
	Must(ann.Node.Join(inv))
	if got := ann.Invite().Introducers; len(got) != 1 || got[0] != next {
		t.Fatalf("later invites name %v", got)
	}
	// The invite may be the newer of the two, so its introducers are tried all the same.
	awaitNeighbour(t, Join(t, inv).Channel)
}

func TestLatestIntroducersWinThoughTheirSetterMissedEarlierOnes(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	awaitNeighbour(t, bob.Channel)
	bob.Node.Sleep()
	var list []string
	for _, setter := range []*Member{ann, ann, ann, bob} {
		time.Sleep(5 * time.Millisecond)
		addr, _ := serveIntroducer(t, Loopback)
		list = []string{fmt.Sprint(addr)}
		Check(setter.SetIntroducers(list...))
	}
	bob.Node.Wake()
	Eventually(t, "one list", func() bool { return slices.Equal(introducersOf(ann.Channel), introducersOf(bob.Channel)) })
	if got := introducersOf(ann.Channel); !slices.Equal(got, list) {
		t.Fatalf("%v was set last, and the members have %v", list, got)
	}
}

func TestChangeOfIntroducersWinsOverOneMadeUnderAFastClock(t *testing.T) {
	t.Parallel()
	bob := Found(t)
	nextYear := func() time.Time { return time.Now().AddDate(1, 0, 0) }
	ann := Must(Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Wall: nextYear})).Join(bob.Invite()))
	for _, setter := range []*skein.Channel{ann, bob.Channel} {
		addr, _ := serveIntroducer(t, Loopback)
		list := []string{addr.String()}
		Check(setter.SetIntroducers(list...))
		Eventually(t, "the list", func() bool {
			return slices.Equal(introducersOf(ann), list) && slices.Equal(introducersOf(bob.Channel), list)
		})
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
