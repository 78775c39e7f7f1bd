package gossip

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"
	"time"
)

// Tuning holds what a user of gossipsub can change to trade bytes against waits.
type Tuning struct {
	// IDBytes is how much of a message's hash names it in gossip.
	IDBytes int
	// Batch is the least time between two writes to one peer.
	Batch time.Duration
	// Dials is how many others a member dials. About as many dial it.
	Dials int
	// Degree is the mesh's target and least size, and MaxDegree its greatest. With 0 nobody relays.
	Degree, MaxDegree int
	// Lazy is how many peers outside the mesh are told of recent IDs at each heartbeat.
	Lazy int
	// Rounds is in how many heartbeats an ID is told.
	Rounds    int
	Heartbeat time.Duration
	// Flood makes an author send to all its peers, and not only to its mesh.
	Flood bool
	// IDontWant tells the mesh of each arrival, however small, so that it does not send another copy.
	IDontWant bool
	// Score keeps the peers that are first with messages in the mesh.
	Score bool
}

// ParseTuning reads changes to go-waku's values, such as "id=8,batch=20ms". Empty text changes nothing.
func ParseTuning(text string) (t Tuning, err error) {
	f := flag.NewFlagSet("tuning", flag.ContinueOnError)
	f.SetOutput(io.Discard)
	f.IntVar(&t.IDBytes, "id", sha256.Size, "")
	f.DurationVar(&t.Batch, "batch", 0, "")
	f.IntVar(&t.Dials, "dials", 5, "")
	f.IntVar(&t.Degree, "degree", 4, "")
	f.IntVar(&t.MaxDegree, "max", 8, "")
	f.IntVar(&t.Lazy, "lazy", 4, "")
	f.IntVar(&t.Rounds, "rounds", 3, "")
	f.DurationVar(&t.Heartbeat, "heartbeat", time.Second, "")
	f.BoolVar(&t.Flood, "flood", true, "")
	f.BoolVar(&t.IDontWant, "idontwant", false, "")
	f.BoolVar(&t.Score, "score", true, "")
	var args []string
	for setting := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		args = append(args, "-"+setting)
	}
	if err = f.Parse(args); err == nil {
		err = t.check()
	}
	if err != nil {
		return t, fmt.Errorf("tuning %q: %w", text, err)
	}
	return t, nil
}

func (t Tuning) check() error {
	switch {
	case t.IDBytes < 1 || t.IDBytes > sha256.Size:
		return fmt.Errorf("id must be from 1 to %d", sha256.Size)
	case t.Dials < 1 || t.Rounds < 1 || t.Heartbeat <= 0:
		return errors.New("dials, rounds and heartbeat must be above 0")
	case t.Batch < 0 || t.Lazy < 0:
		return errors.New("batch and lazy must not be negative")
	case t.MaxDegree < t.Degree || t.Degree < 2 && (t.Degree != 0 || t.MaxDegree != 0):
		return errors.New("degree must be from 2 to max, or both must be 0")
	}
	return nil
}
