package link

import (
	"crypto/cipher"
	"encoding/binary"
	"math"

	"golang.org/x/crypto/chacha20poly1305"
)

// dataHeader is the kind with its flags, the receiver's ID and a 32-bit counter.
const dataHeader = 1 + idSize + 4

// The bits of a link packet's first byte, below KindData.
const (
	controlBit = 0x40
	stampBit   = 0x20
	reachMask  = 0x18
	reachShift = 3
	demandMask = 0x07
)

// State is what every packet says about its sender, so that a change needs no exchange of its own.
type State struct {
	Demand uint8 // 0 to 7
	Reach  Reach
}

func (s State) bits() byte { return s.Demand&demandMask | byte(s.Reach)<<reachShift }

func stateOf(b byte) State {
	return State{Demand: b & demandMask, Reach: min(Symmetric, Reach(b&reachMask>>reachShift))}
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Frame is the content of one packet of a link.
type Frame struct {
	State State
	// Control marks a payload that is for the mesh itself.
	Control bool
	// Stamp is left out if it is zero.
	Stamp   Stamp
	Payload []byte
	// Arrived is set by Open, with a stamp: how many of the seven packets before this one have come.
	Arrived uint8
}

// Session seals and opens the packets of one link, without allocating.
type Session struct {
	seal, open cipher.AEAD
	window     window
	remote     ID
	dialect    Dialect
	sent       uint32
	nonce      [chacha20poly1305.NonceSize]byte // here because a local one would escape to the heap
}

func newSession(suite Suite, remote ID, dialect Dialect, sealKey, openKey [32]byte) Session {
	return Session{
		remote:  remote,
		dialect: dialect,
		seal:    suite.Cipher(sealKey),
		open:    suite.Cipher(openKey),
	}
}

// Remote returns the other end's ID of the link.
func (s *Session) Remote() ID { return s.remote }

// Dialect returns what both ends have announced.
func (s *Session) Dialect() Dialect { return s.dialect }

// Spent reports whether the counter has run out, so that the link must be replaced.
func (s *Session) Spent() bool { return s.sent == math.MaxUint32 }

// Nudge returns a packet of KindNudge or KindNod.
func (s *Session) Nudge(kind Kind) []byte { return appendID([]byte{byte(kind)}, s.remote) }

// Epoch counts the times that the link has been begun afresh with the same keys. It is the high half of each nonce.
func (s *Session) Epoch() uint32 { return binary.LittleEndian.Uint32(s.nonce[8:]) }

// Begin starts a later epoch, in which no packet of an earlier one opens.
func (s *Session) Begin(epoch uint32) {
	s.sent, s.window = 0, window{}
	binary.LittleEndian.PutUint32(s.nonce[8:], epoch)
}

// Revival returns the packet that asks the other end to begin this epoch. It takes the counter zero, which no
// other packet has, and is the same each time.
func (s *Session) Revival() []byte {
	b := binary.BigEndian.AppendUint32(appendID(append(make([]byte, 0, dataHeader+macSize), byte(KindRevive)), s.remote), s.Epoch())
	binary.LittleEndian.PutUint32(s.nonce[4:], 0)
	return s.seal.Seal(b, s.nonce[:], nil, b)
}

// ReadRevival returns the epoch that a revival asks for. It may be a replay.
func (s *Session) ReadRevival(packet []byte) (epoch uint32, ok bool) {
	if len(packet) != dataHeader+macSize {
		return 0, false
	}
	epoch = binary.BigEndian.Uint32(packet[1+idSize:])
	var nonce [chacha20poly1305.NonceSize]byte
	binary.LittleEndian.PutUint32(nonce[8:], epoch)
	_, err := s.open.Open(nil, nonce[:], packet[dataHeader:], packet[:dataHeader])
	return epoch, err == nil
}

// Seal appends a packet to b. The session must not be spent.
func (s *Session) Seal(b []byte, f Frame) []byte {
	s.sent++
	start, stamped := len(b), f.Stamp != 0
	b = append(b, byte(KindData)|flag(f.Control, controlBit)|flag(stamped, stampBit)|f.State.bits())
	b = binary.BigEndian.AppendUint32(appendID(b, s.remote), s.sent)
	body := len(b)
	if stamped {
		b = binary.BigEndian.AppendUint64(b, uint64(f.Stamp))
	}
	b = append(b, f.Payload...)
	binary.LittleEndian.PutUint32(s.nonce[4:], s.sent)
	return s.seal.Seal(b[:body], s.nonce[:], b[body:], b[start:body])
}

// Open decrypts a packet in place, unless it is forged or has been seen. Advance is how far the
// packet is ahead of all before it: 1 if none is missing, 0 if it was overtaken.
func (s *Session) Open(packet []byte) (f Frame, advance uint32, ok bool) {
	if len(packet) < dataHeader+macSize {
		return f, 0, false
	}
	counter := binary.BigEndian.Uint32(packet[1+idSize:])
	if !s.window.fresh(counter) {
		return f, 0, false
	}
	binary.LittleEndian.PutUint32(s.nonce[4:], counter)
	sealed := packet[dataHeader:]
	body, err := s.open.Open(sealed[:0], s.nonce[:], sealed, packet[:dataHeader])
	if err != nil {
		return f, 0, false
	}
	if packet[0]&stampBit != 0 {
		if len(body) < StampSize {
			return f, 0, false
		}
		f.Stamp = Stamp(binary.BigEndian.Uint64(body))
		body = body[StampSize:]
	}
	f.State, f.Control, f.Payload = stateOf(packet[0]), packet[0]&controlBit != 0, body
	if advance = s.window.mark(counter); f.Stamp != 0 {
		f.Arrived = s.window.arrivedBefore(counter)
	}
	return f, advance, true
}

// windowSize is how many packets may overtake one before it counts as a replay. Jitter shuffles a
// whole burst, and a catch-up sends bursts of up to a few hundred.
const windowSize = 256

// window remembers which recent counters have been seen. Counters start at 1.
type window struct {
	seen   [windowSize / 32]uint32 // a ring, indexed by counter
	newest uint32
}

func (w *window) bit(counter uint32) (word *uint32, mask uint32) {
	return &w.seen[counter%windowSize/32], 1 << (counter % 32)
}

func (w *window) fresh(counter uint32) bool {
	if counter > w.newest {
		return true
	}
	word, mask := w.bit(counter)
	return counter != 0 && w.newest-counter < windowSize && *word&mask == 0
}

func (w *window) arrivedBefore(counter uint32) (count uint8) {
	for back := uint32(1); back <= arrivedOf; back++ {
		if back >= counter || !w.fresh(counter-back) {
			count++
		}
	}
	return count
}

func (w *window) mark(counter uint32) (advance uint32) {
	if counter > w.newest {
		advance, w.newest = counter-w.newest, counter
		for back := range min(advance, windowSize) {
			word, mask := w.bit(counter - back)
			*word &^= mask
		}
	}
	word, mask := w.bit(counter)
	*word |= mask
	return advance
}
