package judge

import (
	"encoding/binary"
	"errors"
	"fmt"

	"kestrel.example/skein/internal/base/mono"
)

// A log is a series of records. Each is an unsigned varint, its op, and then that op's operands as
// signed varints. Ops from firstGot up are deliveries, and hold the step from the last Seq delivered.
type op uint8

const (
	opReset      op = iota // the cursor is zero again
	opTime                 // microseconds to add to the cursor
	opChannel              // channel
	opSending              // Seq, microseconds since it was due
	opSent                 // Seq, ref
	opRefused              // Seq, 0
	opConfirmed            // Seq, Evidence
	opMissing              // 1 if the driver looked, ref
	opSetBack              // 0, time in microseconds
	opHolder               // a phone that held what the last opMissing named
	opStored               // channel, Seq, time in microseconds
	opRepair               // fault, 0, copies in repairUnits
	opUsage                // 0, CPU nanoseconds, resident bytes
	opTraffic              // second, bytes up, bytes down, packets sent
	opSkipped              // first Seq, count, Grounds
	opMarked               // the Marks of the next delivery
	opGaveUp               // Seq or plan.Corrupt
	opKeeps                // entries
	opRetry                // Seq, the Seq of its post
	opNap                  // 1 if it begins or 0 if it ends, 0
	opLook                 // when it began, microseconds that it took or -1
	opLookCost             // when it began, bytes
	opKept                 // channel, Seq, time in microseconds
	opKeeperSync           // when it was called, 0
	opPushed               // phone, Seq, microseconds that it is on its way
	opPushWoke
	opEncoded     // Seq, bytes
	opBundleBytes // arrived, used
	opDiscarded   // bytes
	opPreviewed   // Seq, 0
	opMentions    // Seq, phone
	opListens     // 1 if it is promised pushes, 0
	opSubscribed  // 0, 0
	firstGot
)

// repairUnits is the number of parts that one copy of a message is counted in.
const repairUnits = 1e6

// cursor is what the records of a log are relative to.
type cursor struct {
	at, channel, seq int64
	marks            Marks
}

func micros(t mono.Time) int64 { return int64(t) / 1000 }

// operands says how many each op has.
var operands = [firstGot]int{
	opTime: 1, opChannel: 1, opSending: 2, opSent: 2, opRefused: 2, opConfirmed: 2, opMissing: 2, opSetBack: 2,
	opHolder: 1, opStored: 3, opRepair: 3, opUsage: 3, opTraffic: 4, opSkipped: 3, opGaveUp: 1, opKeeps: 1,
	opMarked: 1, opRetry: 2, opNap: 2, opLook: 2, opLookCost: 2, opKept: 3, opKeeperSync: 2, opPushed: 3,
	opEncoded: 2, opBundleBytes: 2, opDiscarded: 1, opPreviewed: 2, opMentions: 2, opListens: 2, opSubscribed: 2,
}

// parse reads a log into s. It ignores a last record that is cut short.
func (s *story) parse(log []byte) error {
	var c cursor
	t := s.thread(0)
	for len(log) > 0 {
		code, n := uint64(log[0]), 1
		if code >= 0x80 {
			if code, n = binary.Uvarint(log); n <= 0 {
				return varintError(n)
			}
		}
		log = log[n:]
		if code >= uint64(firstGot) {
			step := code - uint64(firstGot)
			c.seq += int64(step>>1) ^ -int64(step&1)
			if t.knows(c.seq) {
				t.events = append(t.events, event{c.at, uint32(c.seq), got, c.marks})
			} else {
				s.garbled++
			}
			c.marks = 0
			continue
		}
		var args [4]int64
		for i := range operands[code] {
			if args[i], n = binary.Varint(log); n <= 0 {
				return varintError(n)
			}
			log = log[n:]
		}
		switch op(code) {
		case opReset:
			c, t = cursor{}, s.thread(0)
		case opTime:
			c.at += args[0]
		case opMarked:
			c.marks = Marks(args[0])
		case opChannel:
			t = s.thread(args[0])
		default:
			if !s.apply(op(code), args, c.at, t) {
				return fmt.Errorf("record %d%v at %d µs does not fit the plan", code, args[:operands[code]], c.at)
			}
		}
	}
	return nil
}

func varintError(n int) error {
	if n == 0 {
		return nil
	}
	return errors.New("a number in it is too long")
}
