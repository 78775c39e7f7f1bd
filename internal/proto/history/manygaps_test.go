package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
)

func TestSearchesThatHaveSpreadAllResumeAtOnce(t *testing.T) {
	ids := span(1, 12)
	p, a := newPlay(t, ids, frame.NeverHad)
	var stored folder.Waits
	for _, id := range ids[:9] {
		stored.Gaps = append(stored.Gaps, folder.GapWait{ID: id, Unheld: time.Second})
	}
	a.Resume(stored)
	a.Seek(p.now, ids)
	a.far[0].deaf = true
	p.run(time.Second/2, nil)
	p.same("searched for", a.Sought(len(ids)), ids)
}
