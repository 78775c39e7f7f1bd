package keeper_test

import (
	"strings"
	"testing"
	"time"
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
