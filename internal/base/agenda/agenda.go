// Package agenda keeps the deadlines of a node's channels in a heap, so that a tick costs nothing for those that are not due.
package agenda

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"kestrel.example/skein/internal/base/mono"
)

// Entry is one owner's deadline. The owner keeps it, and must not copy it while it is enrolled.
type Entry[T any] struct {
	owner T
	due   mono.Time
	// place is its index in the heap, unless it is never due.
	place int
	// number counts enrolments from 1, and is 0 outside an agenda.
	number uint64
}

// slots is a heap.Interface. Each slot repeats its entry's deadline. The entries lie inside thousands of channels, so
// reading it there would miss the processor's cache at every comparison.
type slots[T any] []slot[T]

type slot[T any] struct {
	due   mono.Time
	entry *Entry[T]
}

func (h *slots[T]) Len() int           { return len(*h) }
func (h *slots[T]) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }

func (h *slots[T]) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].entry.place, s[j].entry.place = i, j
}

func (h *slots[T]) Push(entry any) {
	e := entry.(*Entry[T])
	e.place, *h = len(*h), append(*h, slot[T]{e.due, e})
}

func (h *slots[T]) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// Agenda holds one deadline for each owner. The zero value is empty.
type Agenda[T any] struct {
	heap     slots[T]
	enrolled uint64
	spare    []*Entry[T]
}

// Enrol adds an owner, with no deadline.
func (a *Agenda[T]) Enrol(e *Entry[T], owner T) {
	a.enrolled++
	*e = Entry[T]{owner: owner, due: mono.Never, number: a.enrolled}
}

// Remove takes an owner out. Its deadlines are ignored until it is enrolled again.
func (a *Agenda[T]) Remove(e *Entry[T]) {
	a.Set(e, mono.Never)
	*e = Entry[T]{}
}

// Set replaces a deadline.
func (a *Agenda[T]) Set(e *Entry[T], due mono.Time) {
	if e.number == 0 || due == e.due {
		return
	}
	listed := e.due != mono.Never
	switch e.due = due; {
	case due == mono.Never:
		heap.Remove(&a.heap, e.place)
	case listed:
		a.heap[e.place].due = due
		heap.Fix(&a.heap, e.place)
	default:
		heap.Push(&a.heap, e)
	}
}

// Advance makes a deadline no later than due.
func (a *Agenda[T]) Advance(e *Entry[T], due mono.Time) { a.Set(e, min(e.due, due)) }

// Next returns the earliest deadline.
func (a *Agenda[T]) Next() mono.Time {
	if len(a.heap) == 0 {
		return mono.Never
	}
	return a.heap[0].due
}

// Due yields the owners whose deadlines have come, in the order of their enrolment, and clears each deadline at its turn.
// One that falls due meanwhile waits for the next call. The caller must not stop early.
func (a *Agenda[T]) Due(now mono.Time) iter.Seq[T] {
	return func(yield func(T) bool) {
		due := a.spare
		for a.spare = nil; a.Next() <= now; {
			due = append(due, a.heap[0].entry)
			a.Set(a.heap[0].entry, mono.Never)
		}
		slices.SortFunc(due, func(x, y *Entry[T]) int { return cmp.Compare(x.number, y.number) })
		for _, e := range due {
			if a.Set(e, mono.Never); e.number != 0 && !yield(e.owner) {
				break
			}
		}
		clear(due)
		a.spare = due[:0]
	}
}
