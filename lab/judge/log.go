package judge

import "kestrel.example/skein/internal/mono"

// A log is a series of records. Each is an unsigned varint, its op, and then that op's operands as
// signed varints. Ops from firstGot up are deliveries, and hold the step from the last Seq delivered.
type op uint8

const (
	opReset     op = iota // the cursor is zero again
	opTime                // microseconds to add to the cursor
	opChannel             // channel
	opSending             // Seq, microseconds since it was due
	opSent                // Seq, ref
	opRefused             // Seq, 0
	opConfirmed           // Seq, Evidence
	opMissing             // 1 if the driver looked, ref
	opSetBack             // 0, time in microseconds
	opHolder              // a phone that held what the last opMissing named
	opStored              // channel, Seq, time in microseconds
	opRepair              // fault, 0, copies in repairUnits
	opUsage               // 0, CPU nanoseconds, resident bytes
	opTraffic             // second, bytes up, bytes down, packets sent
	firstGot
)

// repairUnits is the number of parts that one copy of a message is counted in.
const repairUnits = 1e6

// cursor is what the records of a log are relative to.
type cursor struct{ at, channel, seq int64 }

func micros(t mono.Time) int64 { return int64(t) / 1000 }
