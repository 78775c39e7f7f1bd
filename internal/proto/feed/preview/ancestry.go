package preview

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const (
	// maxLandmarks bounds those of a request.
	maxLandmarks = 16
	// maxOwn is how many of its own last messages a member looks past for a landmark.
	maxOwn = 512
	// maxAncestors bounds the messages that a keeper reads under the landmarks of one request.
	maxAncestors = 1024
)

// Landmarks returns IDs that stand for a member's log on disk: its highest heads, and the last bundle that is not its own message, since
// a keeper may lack those. They only shorten what the keeper lists.
func Landmarks(log *store.Store, self wire.Key) []wire.ID {
	heads := log.DurableHeads()
	ids, passed := slices.Clone(heads[max(0, len(heads)+1-maxLandmarks):]), 0
	for id := range log.Latest {
		if log.Unsynced(id) {
			continue
		}
		if b := log.Get(id); b == nil || !b.Solo() || b.Publisher != self {
			return ascending(append(ids, id))
		}
		if passed++; passed == maxOwn {
			break
		}
	}
	return ids
}

// ancestry finds out what a member's landmarks follow. It walks down a keeper's log from them, highest first, and only as far as it is asked.
type ancestry struct {
	log *store.Store
	// found holds the landmarks and their known ancestors, and queue those whose cites are yet to be read, in ascending order.
	found map[wire.ID]bool
	queue []wire.ID
	read  int
}

func newAncestry(log *store.Store, landmarks []wire.ID) *ancestry {
	a := &ancestry{log: log, found: map[wire.ID]bool{}}
	a.add(landmarks)
	return a
}

// has reports whether id is proven to be a landmark or an ancestor of one.
func (a *ancestry) has(id wire.ID) bool {
	for !a.found[id] && !a.passed(id) && a.read < maxAncestors {
		last := len(a.queue) - 1
		b := a.log.Get(a.queue[last])
		if a.queue = a.queue[:last]; b == nil {
			continue
		}
		for _, message := range b.Contents.Messages { // the bundle cites whatever they do
			a.found[message] = true
		}
		a.add(b.Cites)
		a.read += max(1, len(b.Messages))
	}
	return a.found[id]
}

// passed reports whether the walk has read everything that is higher than id, so that it would have found it.
func (a *ancestry) passed(id wire.ID) bool {
	return len(a.queue) == 0 || a.queue[len(a.queue)-1].Height <= id.Height
}

func (a *ancestry) add(ids []wire.ID) {
	for _, id := range ids {
		if !a.found[id] {
			at, _ := slices.BinarySearchFunc(a.queue, id, wire.ID.Compare)
			a.found[id], a.queue = true, slices.Insert(a.queue, at, id)
		}
	}
}

// ancestorsFrom counts the messages among some landmarks and their ancestors that a log has from a cursor on. Its work is bounded.
func ancestorsFrom(log *store.Store, from store.Cursor, landmarks []wire.ID) (count int) {
	stack, visited := slices.Clone(landmarks), map[wire.ID]bool{}
	for len(stack) > 0 && len(visited) < 2*maxCounted {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if at, logged := log.Locate(id); !logged || at < from || visited[id] {
			continue
		}
		visited[id] = true
		if b := log.Get(id); b != nil {
			stack = append(append(stack, b.Cites...), b.Contents.Messages...)
			if b.Solo() {
				count++
			}
		}
	}
	return count
}

func ascending(ids []wire.ID) []wire.ID {
	slices.SortFunc(ids, wire.ID.Compare)
	return slices.Compact(ids)
}
