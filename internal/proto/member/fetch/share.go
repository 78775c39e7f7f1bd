package fetch

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// windows holds one window for each other node, however many channels link to it.
type windows struct {
	sources map[origin]*source
	// freed holds the sources that have got room while channels wait for it.
	freed []*source
}

// origin tells nodes apart. Two devices may have one key, and all nodes behind a relay have its address.
type origin struct {
	key  wire.Key
	addr netip.AddrPort
}

// source is another node, as all channels fetch from it.
type source struct {
	window
	origin origin
	shares int
	// waiting holds the shares that have more to ask for, in the order of their turns. The first has asked for turn bytes in this one.
	waiting []*share
	turn    int
	freed   bool
}

// share is one channel's part of a source's window.
type share struct {
	source  *source
	fetcher *Fetcher
	peer    *mesh.Peer
	// asked counts the bytes that have been asked for. A neighbour answers a channel's requests in order, so all bytes
	// up to passed have either come or been lost.
	asked, passed int64
	requests      int // that are out
	waits         bool
	// packets is the link's count at its last answer.
	packets mesh.Packets
}

// share returns the channel's part of p's window.
func (f *Fetcher) share(p *mesh.Peer) *share {
	l, n := f.links.At(p), &f.Node.windows
	if l.share != nil {
		return l.share
	}
	from := origin{p.Key, p.Addr}
	if n.sources[from] == nil {
		if n.sources == nil {
			n.sources = map[origin]*source{}
		}
		n.sources[from] = &source{window: window{bytes: firstWindow}, origin: from}
	}
	l.share = &share{source: n.sources[from], fetcher: f, peer: p, packets: p.PacketsIn()}
	l.share.source.shares++
	return l.share
}

// close gives back what the share takes of its window. It may be nil.
func (s *share) close() {
	if s == nil {
		return
	}
	s.pass(s.asked)
	s.stopWaiting()
	if s.source.shares--; s.source.shares == 0 {
		delete(s.fetcher.Node.windows.sources, s.source.origin)
	}
}

// ask counts a request for so many bytes, and returns the count of bytes before it.
func (s *share) ask(bytes int) (offset int64) {
	offset, src := s.asked, s.source
	s.asked, src.asked, s.requests = s.asked+int64(bytes), src.asked+int64(bytes), s.requests+1
	if src.turn += bytes; src.turn >= turnBytes {
		s.stopWaiting()
	}
	return offset
}

// pass notes that the neighbour has got as far as an offset.
func (s *share) pass(offset int64) {
	more := max(offset-s.passed, 0)
	s.passed, s.source.passed = s.passed+more, s.source.passed+more
	s.fetcher.Node.windows.free(s.source)
}

// ended counts the end of a request.
func (s *share) ended() {
	if s.requests--; s.requests == 0 {
		s.pass(s.asked)
	}
}

// untried reports whether the neighbour has been asked, and has yet to answer for the first time.
func (s *share) untried() bool { return s.requests > 0 && s.source.delay == 0 }

// hasTurn reports whether no other channel is ahead of this one.
func (s *share) hasTurn() bool { return len(s.source.waiting) == 0 || s.source.waiting[0] == s }

func (s *share) wait() {
	if !s.waits {
		s.waits, s.source.waiting = true, append(s.source.waiting, s)
	}
	s.fetcher.Node.windows.free(s.source)
}

func (s *share) stopWaiting() {
	src := s.source
	if s.hasTurn() {
		src.turn = 0
	}
	if s.waits {
		at := slices.Index(src.waiting, s)
		s.waits, src.waiting = false, slices.Delete(src.waiting, at, at+1)
		s.fetcher.Node.windows.free(src)
	}
}

func (n *windows) free(src *source) {
	if !src.freed && len(src.waiting) > 0 && src.hasRoom() {
		src.freed, n.freed = true, append(n.freed, src)
	}
}

func (n *windows) serve(now mono.Time) {
	for i := 0; i < len(n.freed); i++ { // the list may grow meanwhile
		src := n.freed[i]
		for room := src.hasRoom(); room && len(src.waiting) > 0; room = !src.full() {
			src.waiting[0].takeTurn(now)
		}
		src.freed, n.freed[i] = false, nil
	}
	n.freed = n.freed[:0]
}

// takeTurn fills the window, or gives way to the next channel.
func (s *share) takeTurn(now mono.Time) {
	if f := s.fetcher; f.View.Resume() && f.links.At(s.peer).restUntil <= now && f.Permitted(now) {
		f.fill(now, s.peer, f.claim(s.peer))
	} else {
		s.stopWaiting()
		f.wake(now)
	}
}
