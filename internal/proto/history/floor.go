package history

import "kestrel.example/skein/internal/net/mesh"

// FloorOf returns the height under which a neighbour has last said that its log is not whole.
func (h *History) FloorOf(p *mesh.Peer) uint64 { return h.neighbours.At(p).floor }
