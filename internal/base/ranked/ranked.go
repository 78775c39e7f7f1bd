// Package ranked is a priority queue in which any item can be moved or removed.
package ranked

import "container/heap"

// Place is embedded in an item, and says where in its queue the item stands. The zero value is in no queue.
type Place struct{ number int } // counted from 1

// Own returns the place itself, so that a Queue can reach it through the item.
func (p *Place) Own() *Place { return p }

// Ranked reports whether the item is in a queue.
func (p *Place) Ranked() bool { return p.number > 0 }

// Item is a pointer to a struct that embeds a Place.
type Item[T any] interface {
	Before(other T) bool
	Own() *Place
}

// Queue is a binary heap, with the first item at index 0.
type Queue[T Item[T]] []T

// Set adds an item, or moves it after its rank has changed.
func (q *Queue[T]) Set(item T) {
	if p := item.Own(); p.Ranked() {
		heap.Fix((*items[T])(q), p.number-1)
	} else {
		heap.Push((*items[T])(q), item)
	}
}

// Remove takes an item out, if it is in the queue.
func (q *Queue[T]) Remove(item T) {
	if p := item.Own(); p.Ranked() {
		heap.Remove((*items[T])(q), p.number-1)
	}
}

// items is a Queue as a heap.Interface.
type items[T Item[T]] []T

func (h items[T]) Len() int           { return len(h) }
func (h items[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h items[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].Own().number, h[j].Own().number = i+1, j+1
}

func (h *items[T]) Push(item any) {
	*h = append(*h, item.(T))
	item.(T).Own().number = len(*h)
}

func (h *items[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last].Own().number = 0
	clear((*h)[last:])
	*h = (*h)[:last]
	return nil
}
