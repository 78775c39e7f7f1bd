package carrier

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

func (c *Carrier) trace(args ...any) {
	if tracing {
		var colours [16]int
		for _, l := range c.links.All {
			colours[l.Colour]++
		}
		addr, _ := c.host.Reachable()
		fmt.Fprintln(os.Stderr, time.Duration(c.links.Now).Round(time.Millisecond), addr, "rank", c.rank(), "lag", c.lag().Round(time.Millisecond), "n", c.links.Members, colours, args)
	}
}
