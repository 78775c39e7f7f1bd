package wire

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// ErrMalformed means that bytes do not follow their format.
var ErrMalformed = errors.New("malformed")

// MaxHeight is the greatest height that can be cited. It keeps arithmetic on heights from a peer clear of overflow.
const MaxHeight = 1 << 56

// Reader takes values from the front of untrusted bytes. After the first failure every method
// returns a zero value, so a parser checks Err once, at its end.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a Reader of data. Slices that it returns point into data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Bytes returns the next n bytes, or nil.
func (r *Reader) Bytes(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

// Sized returns the bytes that follow their length.
func (r *Reader) Sized() []byte { return r.Bytes(r.Count(r.Len())) }

// Fill copies the next len(into) bytes.
func (r *Reader) Fill(into []byte) { copy(into, r.Bytes(len(into))) }

// Byte returns the next byte.
func (r *Reader) Byte() byte {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// Uint32 returns the next four bytes, big-endian.
func (r *Reader) Uint32() uint32 {
	var b [4]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint32(b[:])
}

// Uint64 returns the next eight bytes, big-endian.
func (r *Reader) Uint64() uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Uvarint returns the next varint, which must be in its shortest form.
func (r *Reader) Uvarint() uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 1 && r.rest[n-1] == 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

// Count returns the next varint, which must be at most limit.
func (r *Reader) Count(limit int) int {
	value := r.Uvarint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// Height returns the next varint as a height.
func (r *Reader) Height() uint64 {
	height := r.Uvarint()
	if height > MaxHeight {
		r.Fail()
		return 0
	}
	return height
}

// ID reads what AppendID wrote.
func (r *Reader) ID() ID {
	id := ID{Height: r.Height()}
	r.Fill(id.Hash[:])
	return id
}

// Addr reads what AppendAddr wrote.
func (r *Reader) Addr() netip.AddrPort {
	ip, ok := netip.AddrFromSlice(r.Bytes(int(r.Byte())))
	var port [2]byte
	r.Fill(port[:])
	if !ok || ip.Is4In6() || r.failed {
		r.Fail()
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(port[:]))
}

// AppendID appends the height as a varint, then the hash.
func AppendID(b []byte, id ID) []byte {
	return append(binary.AppendUvarint(b, id.Height), id.Hash[:]...)
}

// AppendAddr appends the length of the IP address (4 or 16), the address and the port.
func AppendAddr(b []byte, addr netip.AddrPort) []byte {
	ip := addr.Addr().Unmap().AsSlice()
	return binary.BigEndian.AppendUint16(append(append(b, byte(len(ip))), ip...), addr.Port())
}

// Unmap gives an IPv4 address one form, whichever kind of socket saw it.
func Unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
