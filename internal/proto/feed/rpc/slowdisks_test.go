package rpc

import (
	"testing"
	"time"
)

// A neighbour confirms each message at once, so the first of those that are not kept is ever another one.
func TestAnAuthorThatGoesOnWritingGetsReceiptsFromSlowKeepers(t *testing.T) {
	const storing, seconds = 5, 30
	w, second := newWorld(t, 1), 0
	due := map[int][]func(){}
	for _, k := range w.keepers[:2] {
		k.slow = func(store func()) { due[second+storing] = append(due[second+storing], store) }
	}
	author := w.phone()
	for ; second < seconds; second++ {
		for _, store := range due[second] {
			store()
		}
		author.write(1, 100)
		author.unkept = author.unkept[len(author.unkept)-1:]
		w.run(time.Second, nil)
	}
	if author.kept < 2 {
		t.Errorf("%d deposits have ended in %d s", author.kept, seconds)
	}
}
