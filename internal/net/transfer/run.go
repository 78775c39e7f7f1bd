package transfer

import "encoding/binary"

// longestChunkHead bounds what precedes a chunk's bytes: a stream's ID, an offset and a length.
const longestChunkHead = 2*binary.MaxVarintLen64 + 2

// run builds the cells that a sender sends in one turn. All but the last have exactly cellSize bytes, so that the socket
// can hand them to the kernel in one call. Where the next chunk does not fit, zeros fill the cell.
type run struct {
	// bytes holds the cells one after another, each with space for its header.
	bytes []byte
	// The run may have up to limit cells, and the first has the number first.
	first uint32
	limit int
	list  [][]byte
	// loading is true if a source has returned ErrLoading. More will follow soon, so the run needs no parity.
	loading bool
}

func (r *run) reset(first uint32, limit int) {
	r.bytes, r.first, r.limit, r.loading = r.bytes[:0], first, limit, false
}

// room returns zero if the run can take no further chunk. Otherwise it returns at least the bytes that it can still take.
func (r *run) room() int {
	if left := r.limit*cellSize - len(r.bytes); left > longestChunkHead {
		return left
	}
	return 0
}

// add appends a chunk with as many of the bytes as fit in one cell. It returns that cell's number, and how many did.
func (r *run) add(stream uint64, f form, offset int64, bytes []byte) (number uint32, taken int) {
	if left := r.leftInCell(); left <= longestChunkHead {
		r.bytes = append(r.bytes, make([]byte, left+cellHeader)...)
	}
	number = r.first + uint32(len(r.bytes)/cellSize)
	head := len(r.bytes)
	r.bytes = appendChunkHead(r.bytes, stream, f, offset)
	if f != formSized {
		return number, 0
	}
	if left := r.leftInCell(); len(bytes) >= left {
		r.bytes = append(appendChunkHead(r.bytes[:head], stream, formRest, offset), bytes[:left]...)
		return number, left
	}
	taken = min(len(bytes), r.leftInCell()-2)
	r.bytes = append(binary.AppendUvarint(r.bytes, uint64(taken)), bytes[:taken]...)
	return number, taken
}

func (r *run) leftInCell() int { return (cellSize - len(r.bytes)%cellSize) % cellSize }

// cells returns the cells, which are valid until the next reset.
func (r *run) cells() [][]byte {
	r.list = r.list[:0]
	for at := 0; at < len(r.bytes); at += cellSize {
		r.list = append(r.list, r.bytes[at:min(at+cellSize, len(r.bytes))])
	}
	return r.list
}
