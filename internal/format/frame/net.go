package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
)

// The frames by which members follow a change of introducers.
const (
	KindMove  Kind = 52
	KindMoved Kind = 53
)

// Move is a list of introducers that replaces those of any lower edition.
//
//	edition | count | (length, "host:port") ...
type Move struct {
	Edition uint64   `json:"edition"`
	List    []string `json:"list"`
}

// Append appends the frame.
func (f Move) Append(b []byte) []byte {
	return hosts.AppendTexts(binary.AppendUvarint(append(b, byte(KindMove)), f.Edition), f.List)
}

// ReadMove reads the frame after its kind.
func ReadMove(r *wire.Reader) Move { return Move{r.Uvarint(), hosts.ReadTexts(r)} }

// AppendMoved appends the answer to a Move: the edition that the sender has on disk.
//
//	edition
func AppendMoved(b []byte, edition uint64) []byte {
	return binary.AppendUvarint(append(b, byte(KindMoved)), edition)
}
