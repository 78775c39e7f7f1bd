package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// table hands out the values of one TOML table, and notes what is wrong with them by key.
type table struct {
	path     string // ends in a dot, or is empty at the top
	values   map[string]any
	known    []string
	problems *problems
}

// problems collects one error for each key that is wrong.
type problems []error

func (p *problems) add(key, format string, args ...any) {
	*p = append(*p, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, args...)))
}

// converter turns a TOML value into a T, or says what it wanted instead.
type converter[T any] func(value any) (result T, want string)

// get returns the value of key, or fallback if the table has none.
func get[T any](t *table, key string, convert converter[T], fallback T) T {
	t.known = append(t.known, key)
	value, ok := t.values[key]
	if !ok {
		return fallback
	}
	result, want := convert(value)
	if want != "" {
		if text, ok := value.(string); ok {
			value = fmt.Sprintf("%q", text)
		}
		t.problems.add(t.path+key, "want %s, not %v", want, value)
		return fallback
	}
	return result
}

// need returns the value of a key that has no default.
func need[T any](t *table, key string, convert converter[T]) T {
	if !t.has(key) {
		t.problems.add(t.path+key, "this key is required")
	}
	var zero T
	return get(t, key, convert, zero)
}

func (t *table) has(key string) bool {
	_, ok := t.values[key]
	return ok
}

// child reads the table under key, which may be absent.
func child[T any](t *table, key string, read func(*table) T) T {
	values := get(t, key, as[map[string]any]("a table, written ["+key+"]"), nil)
	return readTable(t.path+key+".", values, t.problems, read)
}

// children reads the list of tables under key, which may be absent.
func children[T any](t *table, key string, read func(*table) T) []T {
	var all []T
	for i, item := range get(t, key, as[[]any]("a list of tables, written [["+key+"]]"), nil) {
		path := fmt.Sprintf("%s%s[%d]", t.path, key, i)
		if values, ok := item.(map[string]any); ok {
			all = append(all, readTable(path+".", values, t.problems, read))
		} else {
			t.problems.add(path, "want a table, not %v", item)
		}
	}
	return all
}

// readTable calls read, and then reports the keys that read did not ask for.
func readTable[T any](path string, values map[string]any, found *problems, read func(*table) T) T {
	t := &table{path: path, values: values, problems: found}
	result := read(t)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(t.known, key) {
			found.add(path+key, "unknown key; the keys here are %s", strings.Join(t.known, ", "))
		}
	}
	return result
}

func as[T any](want string) converter[T] {
	return func(value any) (T, string) {
		result, ok := value.(T)
		if !ok {
			return result, want
		}
		return result, ""
	}
}

func whole(value any) (int, string) {
	if f, ok := value.(float64); ok && f == float64(int32(f)) {
		return int(f), ""
	}
	n, want := as[int64]("a whole number")(value)
	return int(n), want
}

func number(value any) (float64, string) {
	if n, ok := value.(int64); ok {
		return float64(n), ""
	}
	return as[float64]("a number")(value)
}

func duration(value any) (time.Duration, string) {
	text, _ := value.(string)
	d, err := time.ParseDuration(text)
	if err != nil {
		return 0, `a duration in quotes, such as "250ms" or "1m30s"`
	}
	return d, ""
}

// pair accepts [low, high], and a single value as both.
func pair[T int | float64 | time.Duration](convert converter[T]) converter[Range[T]] {
	return func(value any) (Range[T], string) {
		items, ok := value.([]any)
		if !ok {
			items = []any{value, value}
		}
		if len(items) != 2 {
			return Range[T]{}, "a pair [low, high]"
		}
		var bounds [2]T
		for i, item := range items {
			var want string
			if bounds[i], want = convert(item); want != "" {
				return Range[T]{}, "a pair [low, high], each " + want
			}
		}
		return Range[T]{bounds[0], bounds[1]}, ""
	}
}

func oneOf[T ~uint8](names []string) converter[T] {
	return func(value any) (T, string) {
		text, _ := value.(string)
		i := slices.Index(names, text)
		if i < 0 {
			return 0, "one of " + strings.Join(names, ", ")
		}
		return T(i), ""
	}
}
