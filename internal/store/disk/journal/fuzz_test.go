package journal

import (
	"encoding/binary"
	"slices"
	"testing"
)

// The fuzzer cannot guess a sum, so the first entry's is set for it.
func FuzzEntries(f *testing.F) {
	items := []item{{kind: kindCreate, name: "log", parts: [][]byte{{1}, {2, 3}}}, {kind: kindNote, name: "a", twin: "b", parts: [][]byte{{4}}}}
	first := slices.Concat(encodeEntry(head{generation: 1}, labelSize, items)...)
	f.Add(first)
	f.Add(slices.Concat(first, slices.Concat(encodeEntry(head{generation: 1}, labelSize+int64(len(first)), items)...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		half := slices.Concat(make([]byte, labelSize), data, make([]byte, labelSize))
		if len(data) >= headSize {
			size := min(len(data), headSize+int(binary.BigEndian.Uint32(data[headSize-4:])))
			binary.BigEndian.PutUint32(half[labelSize:], checksum(labelSize, data[sumSize:size]))
		}
		all, _ := copies{half, half}.entries()
		for _, e := range all {
			if e.end > labelSize+int64(len(data)) || len(e.places) != len(e.items) {
				t.Fatalf("an entry ends at %d, with %d places for %d items", e.end, len(e.places), len(e.items))
			}
		}
		new(replay).add(all)
	})
}
