// What is saved outlasts a restart, a power loss and a copy of the folder.

package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// A phone is paused, woken, backed up and cut from its power while it and the others send. Its app reads
// all channels in one loop, and retries each send with its key. In the end it leaves while offline.
func TestAppOfAChurningPhoneGetsAndSendsEachMessageOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			churn(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// app is what a phone's app keeps in its own database.
type app struct {
	positions map[skein.ChannelID]skein.Position
	read      map[skein.ChannelID][]string
	// sent counts the sends that have returned, in each channel.
	sent []int
}

func (a *app) follow(ctx context.Context, node *skein.Node, enough func() bool) {
	for batch, err := range node.Batches(ctx, a.positions) {
		if errors.Is(err, context.Canceled) {
			return
		}
		Check(err)
		for _, m := range batch {
			a.read[m.Channel], a.positions[m.Channel] = append(a.read[m.Channel], string(m.Payload)), m.Position
		}
		if enough() {
			return
		}
	}
}

// send sends the next message of a channel, and reports whether that returned.
func (a *app) send(ctx context.Context, c *skein.Channel, index int) bool {
	text := fmt.Sprint(a.sent[index], " phone")
	_, err := c.Send(ctx, text, []byte(text))
	if err == nil {
		a.sent[index]++
	}
	return err == nil
}

func churn(t *testing.T, random *rand.Rand) {
	const channels, lives, each = 3, 8, 150
	disk := memdisk.New()
	open := func() *skein.Node { return Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk})) }
	node, others := open(), make([]*Member, channels)
	cutPower := func() {
		node.Sleep() // nothing may leave a node whose disk has been taken
		disk = disk.Clone()
		disk.PowerLoss(random)
		Check(node.Close())
		node = open()
	}
	var talk sync.WaitGroup
	for i := range others {
		others[i] = Found(t)
		Must(node.Join(others[i].Invite()))
		talk.Go(func() {
			for _, text := range numbered(each, " other") {
				others[i].Say(text)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	a := app{map[skein.ChannelID]skein.Position{}, map[skein.ChannelID][]string{}, make([]int, channels)}
	in := func(index int) *skein.Channel { c, _ := node.Channel(others[index].ID()); return c }
	for range lives {
		ctx, kill := context.WithCancel(t.Context())
		var life sync.WaitGroup
		life.Go(func() { a.follow(ctx, node, func() bool { return false }) })
		for i := range channels {
			life.Go(func() {
				for a.send(ctx, in(i), i) {
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		for range 10 {
			c := in(random.IntN(channels))
			calls := []func() error{
				c.Pause, c.Resume, c.Wake, func() error { node.Sleep(); return nil }, func() error { node.Wake(); return nil },
				func() error { return node.Backup(ctx, io.Discard) },
			}
			Check(calls[random.IntN(len(calls))]())
			time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
		}
		kill()
		life.Wait()
		cutPower()
	}
	talk.Wait()

	total := 0
	for i := range channels {
		Check(in(i).Resume())
		Eventually(t, "the last retry", func() bool { return a.send(t.Context(), in(i), i) })
		total += a.sent[i] + each
	}
	a.follow(Context(t), node, func() bool {
		return len(slices.Concat(slices.Collect(maps.Values(a.read))...)) >= total
	})
	node.Sleep()
	for i, other := range others {
		wantEachOnceInOrder(t, a.read[other.ID()], a.sent[i], each)
		Eventually(t, "a send asleep", func() bool { return a.send(t.Context(), in(i), i) })
		Check(in(i).Leave())
	}
	cutPower()
	for i, other := range others {
		wantEachOnceInOrder(t, Texts(other.Hear(a.sent[i]+each)), a.sent[i], each)
	}
	Eventually(t, "the end of leaving", func() bool { return len(node.Status().Leaving) == 0 })
}

func wantEachOnceInOrder(t *testing.T, texts []string, byPhone, byOther int) {
	t.Helper()
	for author, count := range map[string]int{" phone": byPhone, " other": byOther} {
		got := slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !strings.HasSuffix(text, author) })
		if !slices.Equal(got, numbered(count, author)) {
			t.Fatalf("of %d messages by the%s, got %q", count, author, got)
		}
	}
}

func TestCopiedFolderOutlastsAPowerLossOnceItHasStarted(t *testing.T) {
	t.Parallel()
	original, before := stoppedFolder(t)
	d := memdisk.New()
	for _, name := range original.Files() {
		Check(Must(d.Create(name)).Append(Must(store.ImageOf(original, name)).Head, nil))
	}
	after := Must(openOn(t, d).Channels()[0].Send(Context(t), "", []byte("after")))
	d = d.Clone()
	d.PowerLoss(nil)
	channels := openOn(t, d).Channels()
	if len(channels) != 1 || channels[0].State(before) != skein.Saved || channels[0].State(after) != skein.Saved {
		t.Fatalf("it has %d channels, and the files %v", len(channels), d.Files())
	}
}

func TestEveryoneRestartsWithNoIntroducer(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	port := ann.Node.LocalAddr()
	bob.Stop()
	id := ann.Say("sent alone")
	ann.Restart()
	if ann.State(id) != skein.Saved || ann.Node.LocalAddr() != port {
		t.Fatalf("after a restart the message is %v and the address %v, not %v", ann.State(id), ann.Node.LocalAddr(), port)
	}
	bob.Restart()
	wantTexts(t, bob.Hear(1), "sent alone")
	Check(ann.WaitConfirmed(Context(t), id))
}

func TestCloseKeepsEverySendThatReturned(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	saved := make(chan skein.ID, 8*20)
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for range 20 {
				if id, err := ann.Send(t.Context(), "", nil); err == nil {
					saved <- id
				}
			}
		})
	}
	Eventually(t, "some sends", func() bool { return len(saved) > 0 })
	ann.Stop()
	senders.Wait()
	close(saved)
	ann.Restart()
	for id := range saved {
		if ann.State(id) != skein.Saved {
			t.Fatalf("%v is %v", id, ann.State(id))
		}
	}
}
