package session

import (
	"crypto/cipher"
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Messages are cut into chunks, and chunks are packed into numbered segments, one to a packet. A segment is repeated as
// it is until it is acknowledged. It is read as soon as it comes, so a loss delays only the messages that it touches.

const (
	counterSize = 4
	// longestAck bounds all that precedes a segment's chunks in a packet, and firstAck does so in a welcome.
	longestAck, firstAck = 36 + maxWindow/8, 7
	segmentSize          = link.UsualPacket - idEnd - counterSize - longestAck - macSize
	welcomeOverhead      = idEnd + replySize + counterSize + firstAck + macSize
	// inTunnel takes the place of the pause between pings in the packets of a caller whose way loses nothing.
	inTunnel = math.MaxUint8
	// underStrain takes its place in those of a server that is strained. An older caller takes it for a long pause.
	underStrain = inTunnel - 1
)

// stream is one end of a session, once it has keys.
type stream struct {
	endpoint *Endpoint
	addr     netip.AddrPort
	// header begins each packet that it sends.
	header     []byte
	seal, open cipher.AEAD
	nonce      [chacha20poly1305.NonceSize]byte
	// sent counts its packets. Of the other end's, newest is the highest counter that has come, and got their number.
	sent, newest, got uint32
	heardAt           mono.Time
	// pingPause is the least that the other end asks for.
	pingPause time.Duration
	// peerStrained is true if the other end's latest packet has said that it is.
	peerStrained bool
	// broken is true once the other end has said goodbye or broken the rules, or the counter has run out.
	broken bool
	// path is nil unless both ends are keepers. It has been told of this end's packets up to told.
	path *lossyPath
	told tally

	sender
	receiver
}

func (e *Endpoint) newStream(now mono.Time, addr netip.AddrPort, header []byte, sealKey, openKey [32]byte, window int) *stream {
	return &stream{
		endpoint: e, addr: addr, header: header, seal: e.config.Suite.Cipher(sealKey), open: e.config.Suite.Cipher(openKey), heardAt: now,
		sender: sender{window: window, clean: e.stall > 0}, receiver: receiver{ackAt: mono.Never},
	}
}

// send seals and sends a packet whose content fill appends.
func (s *stream) send(fill func([]byte) []byte) {
	if s.sent == math.MaxUint32 {
		s.broken = true
		return
	}
	s.sent++
	e := s.endpoint
	b := binary.BigEndian.AppendUint32(append(e.packet[:0], s.header...), s.sent)
	body := len(b)
	b = fill(b)
	binary.LittleEndian.PutUint32(s.nonce[4:], s.sent)
	e.packet = s.seal.Seal(b[:body], s.nonce[:], b[body:], b[:body])
	e.config.Send(s.addr, e.packet)
}

// What follows the acknowledgement begins with a segment's number times forms, plus one of these.
const (
	lone = iota
	// grouped is for a segment that a parity will cover.
	grouped
	// parity is followed by a sum's mask and bytes.
	parity
	forms
)

// sendAck sends an acknowledgement, and whatever else more appends unless that is nil.
func (s *stream) sendAck(now mono.Time, more func([]byte) []byte) {
	s.ackAt, s.unacked = mono.Never, 0
	for range 1 + s.spares(now) {
		s.send(func(b []byte) []byte {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.newest)), uint64(s.got))
			b = binary.AppendUvarint(append(b, s.pauseByte()), uint64(s.trip/time.Millisecond))
			if b = s.appendReceived(b); more != nil {
				b = more(b)
			}
			return b
		})
	}
}

// pauseByte returns the seconds that a server asks its callers to leave between pings, or inTunnel, or underStrain.
func (s *stream) pauseByte() byte {
	e := s.endpoint
	if e.stall > 0 && s.header[0] == kindToServer {
		return inTunnel
	}
	if e.admission.strained {
		return underStrain
	}
	return byte(min(len(e.guests)*e.config.Shares/pingRate, underStrain-1))
}

// thrifty reports whether further packets would only add to the load of one of the two ends.
func (s *stream) thrifty() bool { return s.peerStrained || s.endpoint.admission.strained }

// sayGoodbye sends an empty packet, unless the other end has had only hellos.
func (s *stream) sayGoodbye() {
	if s.sent > 0 {
		s.send(func(b []byte) []byte { return b })
	}
}

// receive opens a packet whose counter is at an offset, and reports whether it is genuine. It delivers each message that is now whole.
func (s *stream) receive(now mono.Time, packet []byte, offset int, deliver func(call uint64, message []byte)) bool {
	body := offset + counterSize
	if len(packet) < body+macSize {
		return false
	}
	counter := binary.BigEndian.Uint32(packet[offset:])
	binary.LittleEndian.PutUint32(s.nonce[4:], counter)
	content, err := s.open.Open(packet[body:body], s.nonce[:], packet[body:], packet[:body])
	if err != nil {
		return false
	}
	if s.path != nil {
		s.path.in.add(float64(max(counter, s.newest)-s.newest), 1)
	}
	if s.got++; counter > s.newest { // a replay shows no life
		s.newest, s.heardAt = counter, now
	}
	r := wire.NewReader(content)
	a := ack{newest: r.Uvarint(), got: r.Uvarint()}
	pause := r.Byte()
	s.pingPause, s.peerStrained = time.Duration(pause)*time.Second, pause == underStrain
	a.trip, a.base, a.bits = time.Duration(min(r.Uvarint(), 60_000))*time.Millisecond, r.Uvarint(), r.Sized()
	if r.Err() == nil {
		s.acknowledged(now, a)
		s.noteArrivals(a)
		// In a tunnel a spare packet gains nothing, and each one that the line loses holds up all later packets.
		s.clean = s.clean || pause == inTunnel || s.endpoint.stall > 0
	}
	if r.Len() > 0 {
		s.readSegment(now, &r, deliver)
	}
	s.broken = s.broken || r.Err() != nil || s.paced() && s.assembling > invitedBytes
	return true
}

func (s *stream) readSegment(now mono.Time, r *wire.Reader, deliver func(call uint64, message []byte)) {
	s.assembling -= s.mender.bytes()
	defer func() { s.assembling += s.mender.bytes() }()
	take := func(number uint64, chunks []byte, remember bool) {
		if !s.isNew(now, number) {
			s.discardSegment(chunks)
			return
		}
		if remember {
			s.mender.addSegment(number, chunks)
		}
		inner := wire.NewReader(chunks)
		if s.readChunks(&inner, deliver); inner.Err() != nil {
			r.Fail()
		}
	}
	if head := r.Uvarint(); head%forms == parity {
		s.ackAt = min(s.ackAt, now.Add(ackDelay))
		s.mender.addParity(sum{head / forms, r.Uvarint(), r.Bytes(r.Len())})
	} else {
		take(head/forms, r.Bytes(r.Len()), head%forms == grouped || len(s.mender.parities) > 0)
	}
	for number, chunks, ok := s.mender.next(s.base); ok; number, chunks, ok = s.mender.next(s.base) {
		take(number, chunks, true)
	}
}
