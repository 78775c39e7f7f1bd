package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"kestrel.example/skein/lab/report"
)

// reach counts a rare situation, for the report.
func (m *member) reach(format string, args ...any) {
	m.world.later(m.host, func() error {
		m.run.reached[fmt.Sprintf(format, args...)]++
		return nil
	})
}

// Coverage sums up which rare situations many runs have reached. Its zero value is empty, and any goroutine may add to it.
type Coverage struct {
	mu          sync.Mutex
	runs, times map[string]int
}

// Add takes in the report of a run.
func (c *Coverage) Add(rep *report.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.runs == nil {
		c.runs, c.times = map[string]int{}, map[string]int{}
	}
	reached, _ := rep.Extra["reached"].(map[string]int)
	for situation, times := range reached {
		c.runs[situation]++
		c.times[situation] += times
	}
}

// String returns a line for each situation.
func (c *Coverage) String() string {
	var text strings.Builder
	for _, situation := range slices.Sorted(maps.Keys(c.runs)) {
		fmt.Fprintf(&text, "%6d seeds, %7d times: %s\n", c.runs[situation], c.times[situation], situation)
	}
	return text.String()
}
