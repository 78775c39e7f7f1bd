package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

// offlineAuthors returns members that are asleep, and have each written so many messages since.
func (w *world) offlineAuthors(count, messages, size int) (authors []member) {
	for range count {
		authors = append(authors, w.attached(1))
	}
	w.run(5 * time.Second)
	for _, m := range authors {
		m.phone.Sleep(w.now)
	}
	w.run(time.Second)
	for range messages {
		for _, m := range authors {
			m.send(strings.Repeat("x", size))
		}
		if size > 1000 {
			w.run(step)
		}
	}
	w.run(time.Duration(messages*size/400)*time.Millisecond + 5*time.Second)
	return authors
}

// Deposited one by one, the messages would enter the keepers' logs alone or in the packer's bundles, and then again in their authors'.
func TestKeepersLogAnOfflineOutboxInItsAuthorsBundles(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	const messages = 1000
	authors := w.offlineAuthors(2, messages, 100)
	published := uint64(0)
	for _, m := range authors {
		published += m.Status().Counters.Delivered
		m.phone.Wake(w.now)
	}
	w.within(20*time.Second, "the keeping", func() bool { return authors[0].Status().Outbox+authors[1].Status().Outbox == 0 })
	w.run(3 * time.Second)
	for i, k := range w.keepers {
		status := k.Channel(secret(1).Channel()).Status()
		if status.Counters.Delivered != published {
			t.Errorf("keeper %d has %d bundles, and the authors have logged %d", i, status.Counters.Delivered, published)
		}
	}
}

// uploadedShare returns what an author sends to have a long outbox kept, over the size of that. The upload lasts for longer than
// a visit usually does, and could go faster than a keeper takes one author's messages.
func uploadedShare(t *testing.T, links bool) float64 {
	w := newWorld(t)
	const messages, size = 190, 60_000
	author, sent := w.offlineAuthors(1, messages, size)[0], 0
	w.hold = func(p packet) bool {
		if p.from == author.phone.addr {
			sent += len(p.data)
		}
		return false
	}
	if author.phone.Wake(w.now); links {
		author.Stay(w.now)
	}
	w.within(time.Minute, "the keeping", func() bool { return author.Status().Outbox == 0 })
	return float64(sent) / (messages * size)
}

func TestALongOutboxIsUploadedOnce(t *testing.T) {
	t.Parallel()
	if share := uploadedShare(t, false); share > 1.25 {
		t.Errorf("an author on a visit sends %.1f times its outbox", share)
	}
	share := uploadedShare(t, true)
	unmet.Bound(t, share <= 1.25, "an author with links should send its outbox about once, and sends %.1f times that", share)
}

// A keeper parks the bundle, and names the gaps only of a message that is parked alone.
func TestAPackedOutboxBringsTheKeepersWhatItFollows(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	unkept := w.passOn(bob, ann, 1)
	w.onlyCallKeepers()
	w.attached(1).backlog() // so that message lies under the keepers' top
	var last wire.ID
	for range 10 {
		last = ann.send("in one burst")
	}
	w.run(time.Second)
	ann.phone.Wake(w.now)
	w.within(3*time.Second, "the keeping", func() bool { return ann.Kept(last) && w.holders(1, unkept) >= fleet.Quorum })
}
