package session

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// longestHold is for how long a welcome waits for early calls that are being answered on another goroutine. An answer
// that misses the welcome costs its caller a second round trip.
const longestHold = 50 * time.Millisecond

// Poster has a function run on the goroutine that drives an endpoint, followed by a Flush. Functions run in the order of posting.
type Poster func(func(now mono.Time))

// Remote returns the request for a handler on another goroutine than the endpoint's. That handler may call From, Addr,
// Open, Answer and Do.
func (r Request) Remote(post Poster) Request {
	if r.post = post; r.Early {
		r.guest.awaited++
	}
	return r
}

// Do runs a function that uses the request's session. It does so at once, unless the request is remote. The function
// gets the request as its endpoint's own handler would.
func (r Request) Do(now mono.Time, use func(now mono.Time, local Request)) {
	if r.post == nil {
		use(now, r)
		return
	}
	local := r
	local.post = nil
	r.post(func(now mono.Time) { use(now, local) })
}

// Back is the reverse of Do. Code that runs inside the endpoint, such as a stream's source, uses it to have a function run as an
// input of the node's engine. Functions run later, those of one effort in order, and are dropped only if the node closes.
func (r Request) Back(effort Effort, call func(now mono.Time)) {
	r.guest.endpoint.config.Back(effort, call)
}

// Effort says what such a function will probably cost the engine.
type Effort uint8

const (
	// Slight is for one that does next to nothing.
	Slight Effort = iota
	// Heavy is for one that reads a chunk of a log.
	Heavy
)

func (r Request) answerRemotely(answer []byte) {
	r.Do(0, func(_ mono.Time, local Request) {
		if local.Answer(answer); local.Early {
			local.guest.awaited--
		}
	})
}
