package repair

import (
	"container/heap"

	"kestrel.example/skein/internal/proto/mono"
)

// timers holds every want, as a heap with the one due first on top.
type timers []*want

func (t timers) next() mono.Time {
	if len(t) == 0 {
		return mono.Never
	}
	return t[0].due
}

func (t *timers) set(w *want, due mono.Time) {
	if w.due = due; w.place < 0 {
		heap.Push(t, w)
	} else {
		heap.Fix(t, w.place)
	}
}

func (t *timers) remove(w *want) {
	if w.place >= 0 {
		heap.Remove(t, w.place)
	}
}

func (t timers) Len() int { return len(t) }

func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].place, t[j].place = i, j
}

func (t *timers) Push(x any) {
	w := x.(*want)
	w.place, *t = len(*t), append(*t, w)
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	(*t)[last].place = -1
	(*t)[last], *t = nil, (*t)[:last]
	return nil
}
