package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// LastMessages implements reconcile.Member.
func (m *member) LastMessages(id wire.ID) (last []wire.ID) {
	b := m.store.Get(id)
	if b == nil || b.Solo() {
		return nil
	}
	cited := map[wire.ID]bool{}
	for _, message := range slices.Backward(b.Messages) {
		if !cited[message.ID] {
			last = append(last, message.ID)
		}
		for _, dep := range message.Deps {
			cited[dep] = true
		}
	}
	return last
}
