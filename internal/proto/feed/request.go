package feed

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// The bounds of the lists in a request.
const (
	maxRecent, maxSkipped   = 128, 1024
	maxWanted, maxLandmarks = 256, 256
)

const flagOnce, flagGuided, flagFrugal, flagAwaited, flagThorough = 1, 8, 16, 32, 64

// longestAge bounds the age in a request, which is in seconds.
const longestAge = time.Hour

// Request is a reader's position, and what else it wants. A server ignores fields that follow those that it knows.
type Request struct {
	// Recent holds the last bundles that the reader has logged, and its highest heads, but none of its own messages.
	Recent []wire.ID
	// Top is the greatest height in the reader's log, so it lacks all that is higher.
	Top uint64
	// Floor is the height under which the reader wants only what it names.
	Floor uint64
	// After, unless zero, is the last bundle of an earlier read from this server. The reader has all up to there, but for Wanted.
	After wire.ID
	// Skip holds the short hashes of further bundles that the reader has, such as its own, the parked ones and some earlier ones. A bundle
	// that matches by chance shows as a gap, and is then named in Wanted.
	Skip []uint32
	// Wanted holds IDs that the reader knows it lacks, in ascending order.
	Wanted []wire.ID
	// Landmarks holds bundles that the reader has, with their ancestors. If there are any, the server also sends the lacking
	// ancestors of what is wanted, and of the first records of the read.
	Landmarks []wire.ID
	// Thorough is true if a repair has just left gaps. The server then spends more on finding all that is lacking.
	Thorough bool
	// Ancestors is how many to send of the wanted IDs under Floor. The reader has no landmarks there.
	Ancestors int
	// Once is true if the stream is to end with the log, and not to stand.
	Once bool
	// Guided is true if the reader takes notes. Frugal is true if it is metered or has a weak uplink, and so is the last to be sent to the mesh.
	Guided, Frugal bool
	// Through, unless 0, ends the stream before the log's first record above that height.
	Through uint64
	// Partial describes the start of a long bundle that the reader has.
	Partial Partial
	// Claim ranks the read at a busy server. Its age is for how long the reader has been behind.
	Claim session.Claim
}

// Partial is the start of a bundle. Holders may store a bundle in different forms, so Sum shows whether the bytes are the server's.
type Partial struct {
	ID     wire.ID
	Length int
	Sum    uint32
}

func partialOf(id wire.ID, start []byte) Partial {
	return Partial{id, len(start), crc32.ChecksumIEEE(start)}
}

// offsetIn returns how many bytes of a bundle need not be sent.
func (p Partial) offsetIn(id wire.ID, raw []byte) int {
	if p.ID != id || p.Length >= len(raw) || p != partialOf(id, raw[:p.Length]) {
		return 0
	}
	return p.Length
}

// ShortHash returns the entry for an ID in [Request.Skip].
func ShortHash(id wire.ID) uint32 { return uint32(id.Prefix()) }

// Append appends the request's bytes.
func (q *Request) Append(b []byte) []byte {
	b = wire.AppendIDs(b, q.Recent)
	b = binary.AppendUvarint(binary.AppendUvarint(b, q.Top), q.Floor)
	b = binary.AppendUvarint(appendOptional(b, q.After), uint64(len(q.Skip)))
	for _, hash := range q.Skip {
		b = binary.BigEndian.AppendUint32(b, hash)
	}
	b = wire.AppendIDs(wire.AppendIDs(b, q.Wanted), q.Landmarks)
	flags := flagIf(q.Once, flagOnce) | flagIf(q.Guided, flagGuided) | flagIf(q.Frugal, flagFrugal) | flagIf(q.Claim.Priority > session.Routine, flagAwaited)
	flags |= flagIf(q.Thorough, flagThorough)
	b = appendOptional(binary.AppendUvarint(binary.AppendUvarint(b, uint64(q.Ancestors)), flags), q.Partial.ID)
	if q.Partial.ID != (wire.ID{}) {
		b = binary.BigEndian.AppendUint32(binary.AppendUvarint(b, uint64(q.Partial.Length)), q.Partial.Sum)
	}
	if b = binary.AppendUvarint(b, q.Through); q.Claim.Age >= time.Second {
		b = binary.AppendUvarint(b, uint64(min(q.Claim.Age, longestAge)/time.Second))
	}
	return b
}

// ReadRequest is the inverse of [Request.Append]. The caller checks r.Err.
func ReadRequest(r *wire.Reader) Request {
	q := Request{Recent: r.IDs(nil, maxRecent), Top: r.Height(), Floor: r.Height(), After: readOptional(r)}
	for range r.Count(maxSkipped) {
		q.Skip = append(q.Skip, r.Uint32())
	}
	q.Wanted, q.Landmarks = r.IDs(nil, maxWanted), r.IDs(nil, maxLandmarks)
	q.Ancestors = r.Count(maxAncestors)
	flags := r.Uvarint()
	q.Once, q.Guided, q.Frugal, q.Partial.ID = flags&flagOnce != 0, flags&flagGuided != 0, flags&flagFrugal != 0, readOptional(r)
	if q.Thorough = flags&flagThorough != 0; q.Partial.ID != (wire.ID{}) {
		q.Partial.Length, q.Partial.Sum = r.Count(wire.MaxBundle), r.Uint32()
	}
	if q.Through = r.Height(); r.Len() > 0 {
		q.Claim.Age = time.Duration(r.Count(int(longestAge/time.Second))) * time.Second
	}
	if flags&flagAwaited != 0 {
		q.Claim.Priority = session.Awaited
	}
	return q
}

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

func appendOptional(b []byte, id wire.ID) []byte {
	if id == (wire.ID{}) {
		return wire.AppendIDs(b, nil)
	}
	return wire.AppendIDs(b, []wire.ID{id})
}

func readOptional(r *wire.Reader) wire.ID {
	if ids := r.IDs(nil, 1); len(ids) == 1 {
		return ids[0]
	}
	return wire.ID{}
}
