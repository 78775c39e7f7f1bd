package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/skein/lab"
)

// Shortfall is a figure that misses its target.
type Shortfall struct {
	// Path leads to the figure in the report's JSON, as in "channels.0.wait_ms.p99".
	Path   string
	Value  Figure
	Target string
}

func (s Shortfall) String() string { return fmt.Sprintf("%s = %v, not %s", s.Path, s.Value, s.Target) }

// Shortfalls compares a report with the targets for its scenario, and with those for all scenarios.
// A figure that the report lacks counts as Endless.
func Shortfalls(r *Report) []Shortfall {
	targets := loadTargets()
	wanted := targets["all"]
	maps.Copy(wanted, targets[r.Name])
	figures := *r
	figures.Extra = nil // the only part that may fail to encode
	var tree any
	data, _ := json.Marshal(figures)
	_ = json.Unmarshal(data, &tree)

	var short []Shortfall
	for _, path := range slices.Sorted(maps.Keys(wanted)) {
		if value := lookUp(tree, path); !meets(value, wanted[path]) {
			short = append(short, Shortfall{path, value, wanted[path]})
		}
	}
	return short
}

func loadTargets() map[string]map[string]string {
	var targets map[string]map[string]string
	if err := toml.Unmarshal(lab.Targets, &targets); err != nil {
		panic(err) // the file is compiled in
	}
	return targets
}

// lookUp follows a path of keys and indexes. The index "worst" stands for the item with the greatest figure.
func lookUp(tree any, path string) Figure {
	step, rest, _ := strings.Cut(path, ".")
	switch node := tree.(type) {
	case float64:
		if path == "" {
			return Figure(node)
		}
	case map[string]any:
		return lookUp(node[step], rest)
	case []any:
		if i, err := strconv.Atoi(step); err == nil && i < len(node) {
			return lookUp(node[i], rest)
		} else if step == "worst" && len(node) > 0 {
			var worst Figure
			for _, item := range node {
				worst = max(worst, lookUp(item, rest))
			}
			return worst
		}
	}
	return Endless
}

func meets(value Figure, target string) bool {
	sign, number, _ := strings.Cut(target, " ")
	limit, err := strconv.ParseFloat(number, 64)
	return err == nil && value != Endless &&
		(sign == "<=" && value <= Figure(limit) || sign == ">=" && value >= Figure(limit))
}
