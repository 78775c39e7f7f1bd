package sim

import (
	"reflect"

	"kestrel.example/skein/internal/proto/engine"
)

// counters is a sum of engine.Counters.
type counters engine.Counters

// add adds the counters of all of a node's channels.
func (c *counters) add(node *engine.Node) {
	for _, channel := range node.Channels() {
		c.merge(counters(channel.Status().Counters))
	}
}

func (c *counters) merge(other counters) {
	sum := reflect.ValueOf(c).Elem()
	for field, value := range reflect.ValueOf(other).Fields() {
		total := sum.FieldByIndex(field.Index)
		total.SetUint(total.Uint() + value.Uint())
	}
}

func (c *counters) byName() map[string]uint64 {
	named := map[string]uint64{}
	for field, value := range reflect.ValueOf(*c).Fields() {
		named[field.Name] = value.Uint()
	}
	return named
}
