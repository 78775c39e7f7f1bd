package capacity

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// usualHeads is about how many a look finds after the benchmark's sends.
const usualHeads = 12

// Load is what one server is offered.
type Load struct {
	text string
	// Wakes and Sends are in calls a second.
	Wakes, Sends int
	// Readers is how many phones read backlogs, as fast as they can.
	Readers int
	// Cold has each wake come from a phone that has no resumption ticket.
	Cold bool
	// Heads is how many each channel has when the wakes begin. Each phone lacks those of Behind of its channels.
	Heads, Behind int
	// Alone has messages go to the measured keeper only, so that a small machine can load it fully. Its siblings copy them by polls.
	Alone bool
	// Reading has the authors cite the heads that a keeper shows, as phones do.
	Reading bool
	// Rest, if it is longer than the load, is after how long the CPU and the memory are measured.
	Rest time.Duration
	// Only, unless empty, is a part of the names of the systems that get this load.
	Only string
}

// ParseLoad reads a text such as "wakes=5000,sends=2000,cold,only=new".
func ParseLoad(text string) (load Load, err error) {
	load.text, load.Heads = text, usualHeads
	for part := range strings.SplitSeq(text, ",") {
		switch name, value, _ := strings.Cut(part, "="); name {
		case "wakes":
			load.Wakes, err = parseCount(value)
		case "sends":
			load.Sends, err = parseCount(value)
		case "readers":
			load.Readers, err = parseCount(value)
		case "heads":
			load.Heads, err = parseCount(value)
		case "behind":
			load.Behind, err = parseCount(value)
		case "rest":
			load.Rest, err = time.ParseDuration(value)
		case "cold":
			load.Cold = true
		case "alone":
			load.Alone = true
		case "reading":
			load.Reading = true
		case "only":
			load.Only = value
		default:
			err = fmt.Errorf("a load has no part %q", name)
		}
		if err != nil {
			return load, err
		}
	}
	return load, nil
}

func parseCount(text string) (int, error) {
	count, err := strconv.ParseUint(text, 10, 24)
	return int(count), err
}

func (l Load) String() string { return l.text }
