// Package dump writes the private state of a channel as text, to explain why a member is not getting on.
package dump

import (
	"fmt"
	"io"
	"maps"
	"net/netip"
	"path"
	"reflect"
	"slices"
	"strings"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// A list shows its first maxItems entries.
const maxItems = 6

// parts names the fields of a channel that decide what it fetches, and from whom.
var parts = []string{"onVisit", "wokeAt", "feeding", "following", "planner", "client"}

// opened names the packages whose structs are shown behind a pointer. Others would lead to all of the node.
var opened = []string{"feed", "rpc", "linkplan"}

// Channel writes a channel's status, its gaps and its client. It leaves out zero fields, and gives times in seconds from now.
func Channel(out io.Writer, now mono.Time, c *engine.Channel) {
	w := writer{now: now, seen: map[pointer]int{}}
	fields := reflect.ValueOf(c).Elem()
	fmt.Fprintf(out, "status: %s\n", w.text(reflect.ValueOf(c.StatusAt(now))))
	graph := fields.FieldByName("graph").Elem()
	parked, gaps := keysOf(graph.FieldByName("parked")), keysOf(graph.FieldByName("waiting"))
	gaps = slices.DeleteFunc(gaps, func(id wire.ID) bool { return slices.Contains(parked, id) })
	fmt.Fprintf(out, "parked: %s\ngaps: %s\n", w.text(reflect.ValueOf(parked)), w.text(reflect.ValueOf(gaps)))
	for _, name := range parts {
		fmt.Fprintf(out, "%s: %s\n", name, w.text(fields.FieldByName(name)))
	}
}

func keysOf(m reflect.Value) (ids []wire.ID) {
	for _, key := range m.MapKeys() {
		ids = append(ids, idOf(key))
	}
	slices.SortFunc(ids, wire.ID.Compare)
	return ids
}

// idOf copies an ID, since reflection gives out no private value whole.
func idOf(v reflect.Value) wire.ID {
	id := wire.ID{Height: v.FieldByName("Height").Uint()}
	for i := range id.Hash {
		id.Hash[i] = byte(v.FieldByName("Hash").Index(i).Uint())
	}
	return id
}

type pointer struct {
	to reflect.Type
	at uintptr
}

type writer struct {
	now mono.Time
	// seen numbers the pointers that have been followed.
	seen map[pointer]int
}

func (w writer) text(v reflect.Value) string {
	switch v.Type() {
	case reflect.TypeFor[mono.Time]():
		if mono.Time(v.Int()) == mono.Never {
			return "never"
		}
		return fmt.Sprintf("%+.2fs", mono.Time(v.Int()).Sub(w.now).Seconds())
	case reflect.TypeFor[wire.ID]():
		id := idOf(v)
		return fmt.Sprintf("%d-%x", id.Height, id.Hash[:2])
	case reflect.TypeFor[netip.AddrPort](): // the key beside it says who that is
		return "set"
	case reflect.TypeFor[wire.Key]():
		return fmt.Sprintf("key-%02x%02x", v.Index(0).Uint(), v.Index(1).Uint())
	}
	switch v.Kind() {
	case reflect.Pointer:
		return w.target(v)
	case reflect.Struct:
		return w.fields(v)
	case reflect.Slice, reflect.Array:
		return w.list(v)
	case reflect.Map:
		return w.keys(v)
	case reflect.Func, reflect.Interface, reflect.Chan:
		return "set"
	default:
		return fmt.Sprint(v)
	}
}

func (w writer) target(v reflect.Value) string {
	if v.IsNil() {
		return "nil"
	}
	if !slices.Contains(opened, path.Base(v.Type().Elem().PkgPath())) {
		return "set"
	}
	p := pointer{v.Type(), v.Pointer()}
	if number, seen := w.seen[p]; seen {
		return fmt.Sprintf("#%d", number)
	}
	number := len(w.seen) + 1
	w.seen[p] = number
	return fmt.Sprintf("#%d=%s", number, w.text(v.Elem()))
}

func (w writer) fields(v reflect.Value) string {
	var shown []string
	for i := range v.NumField() {
		if field := v.Field(i); !field.IsZero() {
			shown = append(shown, v.Type().Field(i).Name+":"+w.text(field))
		}
	}
	return "{" + strings.Join(shown, " ") + "}"
}

func (w writer) list(v reflect.Value) string {
	if v.Type().Elem().Kind() == reflect.Uint8 {
		return fmt.Sprintf("(%d bytes)", v.Len())
	}
	var shown []string
	for i := range min(v.Len(), maxItems) {
		shown = append(shown, w.text(v.Index(i)))
	}
	return bracket(shown, v.Len())
}

func (w writer) keys(v reflect.Value) string {
	shown := map[string]bool{}
	for _, key := range v.MapKeys() {
		shown[w.text(key)] = true
	}
	return bracket(slices.Sorted(maps.Keys(shown))[:min(len(shown), maxItems)], v.Len())
}

func bracket(shown []string, count int) string {
	if count > len(shown) {
		shown = append(shown, fmt.Sprintf("of %d", count))
	}
	return "[" + strings.Join(shown, " ") + "]"
}
