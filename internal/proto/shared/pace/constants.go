package pace

import "time"

// Allowance is the most bytes a second that a phone sends: 4.4 Mbit/s.
const Allowance = 550_000

// What a node allows itself.
const (
	// roomy is the bytes a second from which an uplink is not held to Allowance: 20 Mbit/s.
	roomy = 2_500_000
	// publishRoom is how many times the rate of its first copies a node allows itself, if that is more.
	// A carrier needs it for second copies and answers.
	publishRoom = 2.5
	// burstTime is for how long the allowance may be saved up. With it, no second holds over 5 Mbit.
	burstTime = 100 * time.Millisecond
	// lineTime is how much of a slow line's time one burst may take. It bounds the wait of a frame that comes next.
	lineTime = 50 * time.Millisecond
	// leastBurst is the bytes that may go at once on any line: two packets and a third behind them.
	leastBurst = 3000
	// quantum is the least time between two wake-ups for a backlog.
	quantum = 4 * time.Millisecond
)

// The queues.
const (
	// Frames wait in at most queueTime of the rate, or leastRoom bytes. Receivers that have less than their
	// share of that may take as much again.
	queueTime, leastRoom = time.Second, 256 << 10
	// longestRun is the most packets of one answer that others wait for: the pieces of a usual bundle, and its spares.
	longestRun = 12
	// historyShare is the bytes of history that may go for each byte of live frames, when both wait.
	historyShare = 1.0 / 6
	// Beyond its share, history leaves liveReserve of a burst free, since the stripes of one bundle can take most of
	// a burst. That also spaces history's packets, so that they do not overflow a short queue.
	liveReserve = 0.9
	// History may exceed Allowance once it has used nearlyAll of that for longBacklog. A short catch-up never does.
	nearlyAll, longBacklog = 0.85, time.Second
	// epoch is the time over which the channels' use of the uplink is counted.
	epoch = 500 * time.Millisecond
)

// cost is what a byte of each live class counts for when several wait. Their shares are in inverse proportion.
var cost = [History]int64{Control: 1, Publish: 2, Answer: 4, Relay: 6, Spare: 48}

// The rate controller.
const (
	// uplinkTarget and pathTarget are the standing queues that count as congestion. A neighbour's downlink takes
	// bursts from many senders at once, so it is allowed more.
	uplinkTarget, pathTarget = 25 * time.Millisecond, 60 * time.Millisecond
	// leastQueued is the bytes that a sender may always have in a queue, as in TCP Vegas. So it keeps a share of
	// a queue that others fill, and one packet's time on a slow line is not congestion.
	leastQueued = 2200
	// slightJitter is the mean change of delay that counts as jitter even if no packet overtakes another.
	slightJitter = 8 * time.Millisecond
	// witnesses is how many neighbours must see a queue for it to be the uplink's.
	witnesses = 3
	// lasting is how long a queue must stand if what was sent cannot explain it. A radio's stall is shorter.
	lasting = 300 * time.Millisecond
	// After a cut, the rate rises by firstStep in a round trip, and each further step is half as large again.
	// Near the last limit no step is over kneeStep.
	firstStep, kneeStep = 0.01, 0.08
	// fairStep is the least rise, in bytes a second, so that senders that share a queue tend to equal parts.
	fairStep = 5500
	// usable is the part of what a line has carried that is sent after a cut.
	usable = 0.95
	// daring is how many times its proven rate a line is tried with, unless a queue has shown its limit.
	daring = 1.5
	// surely is the bytes a second that an uplink is taken to carry until it has proved more: 32 kbit/s.
	surely = 4000
	// likely is the same where a wrong guess costs little: 0.3 Mbit/s.
	likely = 40_000
	// firstWindow is the bytes of history that are sent before anything has been proved, as in TCP.
	firstWindow = 12_000
	// settling is how long the samples still show a cut, and forgetQueue how long a line is treated as congested.
	settling, forgetQueue = 2 * time.Second, 10 * time.Second
	// batch is how many samples are judged together.
	batch = 8
)

// Packet trains.
const (
	// A train lasts trainTime at the proven rate, so it cannot overflow a queue. The first has firstTrain bytes.
	trainTime, firstTrain = 40 * time.Millisecond, 6000
	// trainPerLink is the most bytes of one train that go to one neighbour.
	trainPerLink = 16_000
	// A busy node that has met a limit tries again after settling, then half as often each time, up to rarestRetrain.
	rarestRetrain = 64 * time.Second
)
