// Package agenda keeps the deadlines of a node's channels in a heap, so that a tick costs nothing for those that are not due.
package agenda

import (
	"cmp"
	"iter"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/ranked"
)

// Entry is one owner's deadline. The owner keeps it, and must not copy it while it is enrolled.
type Entry[T any] struct {
	ranked.Place
	owner T
	due   mono.Time
	// number counts enrolments from 1, and is 0 outside an agenda.
	number uint64
}

// Before implements ranked.Item.
func (e *Entry[T]) Before(other *Entry[T]) bool { return e.due < other.due }

// Agenda holds one deadline for each owner. The zero value is empty.
type Agenda[T any] struct {
	heap     ranked.Queue[*Entry[T]]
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
	a.heap.Remove(e)
	*e = Entry[T]{}
}

// Set replaces a deadline.
func (a *Agenda[T]) Set(e *Entry[T], due mono.Time) {
	if e.number == 0 || due == e.due {
		return
	}
	if e.due = due; due == mono.Never {
		a.heap.Remove(e)
	} else {
		a.heap.Set(e)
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
			due = append(due, a.heap[0])
			a.Set(a.heap[0], mono.Never)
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
