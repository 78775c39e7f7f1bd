package spread

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func tune(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return v
	}
	return value
}

var tracing = os.Getenv("TRACE") != ""

func (s *Spreader) trace(args ...any) {
	if tracing {
		sib, sup := 0, 0
		for _, l := range s.links.All {
			if l.Colour == s.links.Colour {
				sib++
			}
			sup += s.supplies.At(l).stripes.Len()
		}
		fmt.Fprintln(os.Stderr, "R", int(time.Duration(s.links.Now).Milliseconds()), len(s.links.All), sib, sup, int(s.stripe.reach), int(s.stripe.depth), s.flags, s.links.Colour, fmt.Sprintln(args...))
	}
}
